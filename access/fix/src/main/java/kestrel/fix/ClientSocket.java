package kestrel.fix;

import io.netty.buffer.ByteBuf;

/** The bytes to and from one FIX engine. Its owner tells the {@link Connection} what arrives. */
public interface ClientSocket {
    boolean isOpen();

    /** Whether it ended with an error, as it does if the peer closes with bytes unread. */
    default boolean wasReset() {
        return false;
    }

    /** False while the peer is slow to read. */
    boolean isWritable();

    /** An empty buffer, for {@link #write}. */
    ByteBuf buffer(int capacity);

    void write(ByteBuf bytes);

    /** The peer has a seat, and is no longer one of the strangers that make room for each other. */
    default void onSeated() {}

    void pauseReading(boolean paused);

    /** Closes once what has been written has left. */
    void closeSoon();

    void close();
}
