package kestrel.bench.door;

import java.util.Arrays;
import java.util.List;

/** The ways in which a run's traffic can reach the venue. */
public enum Door {
    BINARY(300_000),
    HTTP(20_000),
    WEBSOCKET(100_000),
    FIX(100_000),
    /** The connections take the other doors in turn. */
    ALL(40_000);

    private final long defaultRate;

    Door(long defaultRate) {
        this.defaultRate = defaultRate;
    }

    public long defaultRate() {
        return defaultRate;
    }

    /** The doors that the connections take in turn. */
    public List<Door> each() {
        return this == ALL ? Arrays.stream(values()).filter(door -> door != ALL).toList() : List.of(this);
    }

    DoorClient connect(Entrance entrance, Seat seat) {
        return switch (this) {
            case BINARY -> new BinaryClient(seat.binary().get());
            case HTTP -> new HttpClient(entrance, seat);
            case WEBSOCKET -> new WebSocketClient(entrance, seat);
            case FIX -> new FixClient(entrance, seat);
            case ALL -> each().get(seat.number() % each().size()).connect(entrance, seat);
        };
    }
}
