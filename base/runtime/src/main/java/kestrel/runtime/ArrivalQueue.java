package kestrel.runtime;

import java.util.ArrayDeque;
import kestrel.platform.Agent;

/**
 * The sockets that one thread has been given and does not read yet. A TLS handshake costs as much as dozens of requests, so a crowd that
 * was read at once would silence the thread's other connections, whose clients would then arrive again too.
 *
 * <p>While the queue is long the newest go first. In order of arrival, each would be served just as its client gave up and dialled again,
 * and nobody would ever get in. See journal/crowd-collapse.md. It belongs to its thread.
 */
public final class ArrivalQueue implements Agent {
    /**
     * About as much work as a turn's busiest traffic. It must not grow with the length of the turns: a logon takes nine of them, and
     * would then outlast its client's patience.
     */
    public static final int PER_TURN = 32;

    /** Once the oldest has waited this long, the newest go first. */
    public static final long LONG_WAIT_NANOS = 1_000_000_000;
    /** One that has waited this long is refused. */
    public static final long LONGEST_WAIT_NANOS = 5_000_000_000L;

    private record Arrival(long nanos, Runnable admit, Runnable refuse) {}

    private final ArrayDeque<Arrival> waiting = new ArrayDeque<>();

    /** Exactly one of the two will run. */
    public void add(long nowNanos, Runnable admit, Runnable refuse) {
        waiting.add(new Arrival(nowNanos, admit, refuse));
    }

    public void refuseAll() {
        while (!waiting.isEmpty()) {
            waiting.removeFirst().refuse.run();
        }
    }

    @Override
    public long step(long nowNanos) {
        for (int allowed = PER_TURN; allowed > 0 && !waiting.isEmpty(); allowed--) {
            boolean isLong = nowNanos - waiting.getFirst().nanos >= LONG_WAIT_NANOS;
            (isLong ? waiting.removeLast() : waiting.removeFirst()).admit.run();
        }
        while (!waiting.isEmpty() && nowNanos - waiting.getFirst().nanos >= LONGEST_WAIT_NANOS) {
            waiting.removeFirst().refuse.run();
        }
        return waiting.isEmpty() ? IDLE : nowNanos;
    }
}
