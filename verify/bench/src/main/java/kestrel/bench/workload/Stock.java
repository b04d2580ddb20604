package kestrel.bench.workload;

import java.util.stream.Stream;

/**
 * The same messages as a {@link Traffic}'s, at the same times, but made ahead in calm moments. Making one costs a sender a
 * fifth of its time, which in a burst would count as the venue's latency.
 */
public final class Stock {
    /** More than a sender's part of a burst at the default rate. */
    private static final int CAPACITY = 2048;

    /** Several times what a calm turn sends, and too few to hold that turn up. */
    private static final int MADE_AT_ONCE = 8;

    private final Traffic traffic;
    private final Message[] messages =
            Stream.generate(Message::new).limit(CAPACITY).toArray(Message[]::new);
    private final long[] dueNanos = new long[CAPACITY];
    private int first;
    private int count;

    public Stock(Traffic traffic) {
        this.traffic = traffic;
    }

    /** See {@link Traffic#dueNanos}. */
    public long dueNanos() {
        return count == 0 ? traffic.dueNanos() : dueNanos[first];
    }

    public void next(Message message) {
        if (count == 0) {
            traffic.next(message);
            return;
        }
        message.kind = messages[first].kind;
        message.request.copyFrom(messages[first].request);
        first = (first + 1) % CAPACITY;
        count--;
    }

    public void topUp() {
        for (int i = 0; i < MADE_AT_ONCE && count < CAPACITY && traffic.dueNanos() != Long.MAX_VALUE; i++) {
            int place = (first + count++) % CAPACITY;
            dueNanos[place] = traffic.dueNanos();
            traffic.next(messages[place]);
        }
    }
}
