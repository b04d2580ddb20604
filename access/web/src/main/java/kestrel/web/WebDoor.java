package kestrel.web;

import io.netty.channel.Channel;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import kestrel.doors.Door;
import kestrel.doors.DoorLoop;
import kestrel.doors.Doors;
import kestrel.platform.ConnectionShares;

/** A gateway's HTTP and WebSocket door. */
public final class WebDoor implements Door {
    private final List<Route> routes;
    private final Prices prices;
    private final ConnectionShares shares = new ConnectionShares(MAX_CONNECTIONS);
    private final LedgerPages ledger;
    private final Map<DoorLoop, Shift> shifts = new ConcurrentHashMap<>();

    /** {@code more} are served beside the trading API, which has {@code /openapi.json} and {@code /v1/}. */
    public WebDoor(Doors doors, LedgerSource source, List<Route> more) {
        prices = new Prices(doors.marketData());
        ledger = new LedgerPages(doors.site().spec().secret(), source);
        routes = Stream.concat(Api.routes().stream(), more.stream()).toList();
    }

    @Override
    public boolean answersWithoutVenue() {
        return true;
    }

    @Override
    public void accept(Channel channel, DoorLoop loop) {
        Shift shift = shifts.computeIfAbsent(loop, _ -> new Shift(loop, routes, prices, ledger, channel.eventLoop()));
        new HttpConnection(shift, shares, channel).start();
    }
}
