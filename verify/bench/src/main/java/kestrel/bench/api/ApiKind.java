package kestrel.bench.api;

import java.util.List;

/** The ways in which a run's traffic can reach the venue. */
public enum ApiKind {
    BINARY(300_000),
    WEBSOCKET(100_000),
    FIX(100_000),
    /** Last, since its share of all is less than a market maker's, and a sender's last accounts have none. */
    HTTP(20_000),
    /** The other APIs share the traffic in proportion to their own rates. */
    ALL(300_000),
    /** Half of the connections, and of the traffic, are binary and half are WebSockets. */
    MIXED(300_000);

    private final long defaultRate;

    ApiKind(long defaultRate) {
        this.defaultRate = defaultRate;
    }

    public long defaultRate() {
        return defaultRate;
    }

    /** The APIs that share the traffic. */
    public List<ApiKind> each() {
        return switch (this) {
            case ALL -> List.of(BINARY, WEBSOCKET, FIX, HTTP);
            case MIXED -> List.of(BINARY, WEBSOCKET);
            default -> List.of(this);
        };
    }

    /** The weight of each of those. */
    List<Long> shares() {
        return each().stream().map(api -> this == MIXED ? 1 : api.defaultRate).toList();
    }

    public ApiClient connect(ApiEndpoints endpoints, ClientContext clientContext) {
        return switch (this) {
            case BINARY -> new BinaryClient(clientContext.binary().get());
            case HTTP -> new HttpClient(endpoints, clientContext);
            case WEBSOCKET -> new WebSocketClient(endpoints, clientContext);
            case FIX -> new FixClient(endpoints, clientContext);
            case ALL, MIXED -> throw new IllegalArgumentException("a connection has one API");
        };
    }
}
