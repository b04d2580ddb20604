package kestrel.peers.aeron;

import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;

/** The numbered messages that await their echoes. Each repeats its number, so every echoed byte is checked. */
final class EchoWindow {
    static final int MESSAGE_BYTES = 64;

    private final long[] dueNanos;
    private long added;
    private long sent;
    private long echoed;

    /** The capacity is a power of two. */
    EchoWindow(int capacity) {
        dueNanos = new long[capacity];
    }

    boolean isFull() {
        return added - echoed == dueNanos.length;
    }

    boolean isEmpty() {
        return added == echoed;
    }

    boolean hasUnsent() {
        return sent < added;
    }

    void add(long due) {
        dueNanos[slot(added++)] = due;
    }

    void writeNext(MutableDirectBuffer buffer, int offset) {
        for (int at = 0; at < MESSAGE_BYTES; at += Long.BYTES) {
            buffer.putLong(offset + at, sent);
        }
        sent++;
    }

    /** After a change of leader, when messages and echoes may have been lost. */
    void resendAll() {
        sent = echoed;
    }

    /** Returns whether this is the echo that comes next. Any other is a repeat, or will be repeated. */
    boolean accept(DirectBuffer buffer, int offset, int length) {
        long number = buffer.getLong(offset);
        boolean intact = length == MESSAGE_BYTES && number < added;
        for (int at = 0; intact && at < MESSAGE_BYTES; at += Long.BYTES) {
            intact = buffer.getLong(offset + at) == number;
        }
        if (!intact) {
            throw new IllegalStateException("an echo matches no message that was sent");
        }
        if (number != echoed) {
            return false;
        }
        sent = Math.max(sent, ++echoed);
        return true;
    }

    /** When the message whose echo was accepted last had been due. */
    long acceptedDueNanos() {
        return dueNanos[slot(echoed - 1)];
    }

    private int slot(long number) {
        return (int) number & (dueNanos.length - 1);
    }
}
