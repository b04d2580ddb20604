package kestrel.funds.shares;

import java.util.ArrayList;
import java.util.List;
import kestrel.funds.Waiters;
import kestrel.protocol.Stamp;
import kestrel.protocol.funds.Envelope;
import kestrel.state.LeaderContext;
import org.agrona.collections.Long2ObjectHashMap;

/**
 * The rate limiter of each API key, and a decaying count of what each has lately sent, so that an overload is charged
 * to the keys that cause it. There are only as many as operators have made keys.
 */
public final class Throttles {
    private static final long HALF_LIFE_NANOS = 250_000_000;

    private final Waiters clock;
    private final LeaderContext context;
    private final Stalls stalls;
    private final Long2ObjectHashMap<Throttle> byKey = new Long2ObjectHashMap<>();

    private final List<Throttle> active = new ArrayList<>();
    private long recentRequests;
    private long halvedNanos;

    public Throttles(Waiters clock, LeaderContext context) {
        this.clock = clock;
        this.context = context;
        stalls = new Stalls(Stamp.micros(context.stampFloor()));
    }

    /** For each turn, and each message before it is decided. */
    public void watchForStall() {
        stalls.observe(context.micros());
    }

    public Throttle of(Envelope sender) {
        Throttle throttle = byKey.get(sender.keyTag());
        if (throttle == null) {
            throttle = new Throttle(sender.keyTag(), clock, stalls);
            byKey.put(sender.keyTag(), throttle);
        }
        throttle.setRate(sender.requestsPerSecond);
        return throttle;
    }

    public void count(Throttle key, int requests) {
        if (clock.now() - halvedNanos >= HALF_LIFE_NANOS) {
            halve();
        }
        if (key.recentRequests == 0 && requests > 0) {
            active.add(key);
        }
        key.recentRequests += requests;
        recentRequests += requests;
    }

    /** Whether the key has lately sent less than half as much as the average, so that an overload is not its doing. */
    public boolean isLight(Throttle key) {
        return key.recentRequests * active.size() * 2 < recentRequests;
    }

    private void halve() {
        long halvings = Math.min((clock.now() - halvedNanos) / HALF_LIFE_NANOS, Long.SIZE - 1);
        halvedNanos = clock.now();
        recentRequests = 0;
        for (Throttle key : active) {
            key.recentRequests >>= halvings;
            recentRequests += key.recentRequests;
        }
        active.removeIf(key -> key.recentRequests == 0);
    }
}
