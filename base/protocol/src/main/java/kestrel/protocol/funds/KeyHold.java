package kestrel.protocol.funds;

import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;

/**
 * From a leader to a gateway, in place of a reply: a key has its share of the queue, so send no more than so many bytes of it for now.
 * In place of the key's tag it may have the number of one of the gateway's connections.
 * The leader repeats this for as long as it is so, and no hold outlasts a leader or a link.
 *
 * <p>A gateway of 0.7.0 reads only the tag, and then sends nothing.
 */
public final class KeyHold {
    /** As the connection that the reply is for. */
    public static final long NO_CONNECTION = 0;

    public static final long REPEAT_NANOS = 5_000_000;

    /** Unless the leader ends it. This outlasts its longest turns, or a backlog would pour in whenever it is busiest. */
    public static final long LASTS_NANOS = 1_000_000_000;

    public static final long BRIEF_NANOS = 20_000_000;

    /** As the bytes, it ends a hold. */
    public static final long UNLIMITED = Long.MAX_VALUE;

    /** In place of the bytes, for a hold that allows none, and ends by itself after {@link #BRIEF_NANOS}. A leader of 0.7.0 sends no other. */
    public static final long BRIEF = -2;

    /** In place of the bytes, for a connection whose messages the leader has dropped, and drops from now on. */
    public static final long CLOSING = -1;

    /** A request that is like the one before it takes a few bytes, and costs as much as any other. */
    private static final int LEAST_REQUEST_BYTES = 20;

    private KeyHold() {}

    /** The bytes that a message counts as. */
    public static int weight(int length, int requests) {
        return Math.max(length, requests * LEAST_REQUEST_BYTES);
    }

    public static void write(long keyTag, long bytes, Encoder out) {
        out.varint(NO_CONNECTION).i64(keyTag).signed(bytes);
    }

    /** After the connection. */
    public static long readKeyTag(Decoder in) {
        return in.i64();
    }

    /** After the tag. */
    public static long readBytes(Decoder in) {
        return in.hasRemaining() ? in.signed() : BRIEF;
    }
}
