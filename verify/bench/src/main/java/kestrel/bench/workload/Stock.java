package kestrel.bench.workload;

import java.util.stream.Stream;
import org.agrona.BitUtil;

/**
 * A buffer of a {@link Traffic}'s messages, generated ahead while the sender is idle. Generating one costs a sender a
 * fifth of its time, which in a burst would be measured as the venue's latency. The messages and their times stay the
 * same.
 */
public final class Stock {
    /** More than a sender's part of a burst at the default rate. */
    private static final int BURST = 2048;

    /** Several times what a calm turn sends, and too few to hold that turn up. */
    private static final int MADE_AT_ONCE = 8;

    private final Traffic traffic;
    private final Message[] messages;
    private final long[] dueNanos;
    private int first;
    private int count;

    public Stock(Traffic traffic) {
        this.traffic = traffic;
        int capacity = BitUtil.findNextPositivePowerOfTwo(BURST + traffic.mostDueAtOnce());
        messages = Stream.generate(Message::new).limit(capacity).toArray(Message[]::new);
        dueNanos = new long[capacity];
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
        first = (first + 1) & (messages.length - 1);
        count--;
    }

    public void topUp() {
        for (int i = 0; i < MADE_AT_ONCE && count < messages.length && traffic.dueNanos() != Long.MAX_VALUE; i++) {
            int place = (first + count++) & (messages.length - 1);
            dueNanos[place] = traffic.dueNanos();
            traffic.next(messages[place]);
        }
    }
}
