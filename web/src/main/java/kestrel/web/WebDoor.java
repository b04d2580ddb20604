package kestrel.web;

import io.netty.channel.Channel;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import kestrel.doors.Door;
import kestrel.doors.DoorLoop;

/** A gateway's HTTP and WebSocket door. */
public final class WebDoor implements Door {
    private final List<Route> routes;
    private final Map<DoorLoop, Shift> shifts = new ConcurrentHashMap<>();

    /** {@code more} are served beside the trading API, which has {@code /openapi.json} and {@code /v1/}. */
    public WebDoor(List<Route> more) {
        routes = List.copyOf(more);
    }

    @Override
    public void accept(Channel channel, DoorLoop loop) {
        Shift shift = shifts.computeIfAbsent(loop, _ -> new Shift(loop, routes, channel.eventLoop()));
        new HttpConnection(shift, channel).start();
    }
}
