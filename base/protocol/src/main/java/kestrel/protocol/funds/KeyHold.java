package kestrel.protocol.funds;

import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;

/**
 * From a leader to a gateway, in place of a reply: a key has its share of the queue, so read nothing more from it for now.
 * In place of the key's tag it may have the number of one of the gateway's connections.
 * The leader repeats this for as long as it is so, so a new leader or link has no hold to undo.
 */
public final class KeyHold {
    /** As the connection that the reply is for. */
    public static final long NO_CONNECTION = 0;

    public static final long REPEAT_NANOS = 5_000_000;

    /** Longer than an overloaded leader's turns, and shorter than what a key that is held has waiting will take. */
    public static final long LASTS_NANOS = 100_000_000;

    private KeyHold() {}

    public static void write(long keyTag, Encoder out) {
        out.varint(NO_CONNECTION).i64(keyTag);
    }

    /** For a connection whose messages the leader has dropped, and drops from now on. A gateway of 0.7.0 only holds it. */
    public static void writeClosing(long connection, Encoder out) {
        write(connection, out);
        out.flag(true);
    }

    /** After the tag. */
    public static boolean readIsClosing(Decoder in) {
        return in.hasRemaining() && in.flag();
    }

    /** After the connection. */
    public static long readKeyTag(Decoder in) {
        return in.i64();
    }
}
