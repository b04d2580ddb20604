package kestrel.funds.shares;

import java.util.ArrayList;
import java.util.List;
import kestrel.funds.Waiters;
import kestrel.protocol.funds.Envelope;
import org.agrona.collections.Long2ObjectHashMap;

/** Each key's throttle. There are only as many as operators have made keys. */
public final class Throttles {
    private static final long HALF_LIFE_NANOS = 250_000_000;

    private final Waiters clock;
    private final Long2ObjectHashMap<Throttle> byKey = new Long2ObjectHashMap<>();

    private final List<Throttle> active = new ArrayList<>();
    private long recentRequests;
    private long halvedNanos;

    public Throttles(Waiters clock) {
        this.clock = clock;
    }

    public Throttle of(Envelope sender) {
        Throttle throttle = byKey.computeIfAbsent(sender.keyTag(), keyTag -> new Throttle(keyTag, clock));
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
