package kestrel.bench.api;

import java.util.Arrays;
import java.util.List;

/** The ways in which a run's traffic can reach the venue. */
public enum ApiKind {
    BINARY(300_000),
    WEBSOCKET(100_000),
    FIX(100_000),
    /** Last, since its share of all is less than a market maker's, and a sender's last accounts have none. */
    HTTP(20_000),
    /** The other APIs share the traffic in proportion to their own rates. */
    ALL(300_000);

    private final long defaultRate;

    ApiKind(long defaultRate) {
        this.defaultRate = defaultRate;
    }

    public long defaultRate() {
        return defaultRate;
    }

    /** The APIs that share the traffic. */
    public List<ApiKind> each() {
        return this == ALL ? Arrays.stream(values()).filter(api -> api != ALL).toList() : List.of(this);
    }

    public ApiClient connect(ApiEndpoints entrance, ClientContext seat) {
        return switch (this) {
            case BINARY -> new BinaryClient(seat.binary().get());
            case HTTP -> new HttpClient(entrance, seat);
            case WEBSOCKET -> new WebSocketClient(entrance, seat);
            case FIX -> new FixClient(entrance, seat);
            case ALL -> throw new IllegalArgumentException("a connection has one door");
        };
    }
}
