package kestrel.platform;

/** One end of a connection. On the wire a frame is its length, as four little-endian bytes, then its bytes. */
public interface Connection {
    /** The largest frame that a new connection accepts, until its peer has authenticated. */
    int FIRST_FRAME_LIMIT = 4096;

    /** Copies one frame, to leave at the end of the turn, or soon after on a paced link. Does nothing unless the connection is open. */
    void send(byte[] bytes, int offset, int length);

    /** Sends what is queued now, ahead of the rest of the turn's work, unless the link's pace holds it back. */
    void flush();

    /** How far apart the {@link Pacer} keeps its writes while it is busy, or zero if none is ever held back. */
    default long paceNanos() {
        return 0;
    }

    /**
     * Says that it carries clients' requests, to a peer that so many processes send theirs. See {@link Pacer#sharedGapNanos}. The threads
     * that serve those clients follow its pace as of the last call.
     */
    default void carryClients(int senders) {}

    /** Bytes that the peer's slowness keeps queued here. The sender must bound them. */
    long unsentBytes();

    /** A larger incoming frame closes the connection. */
    void limitFrames(int maxBytes);

    /**
     * Counts the memory of frames that have come in part. The meter is then the connection's own. Once it refuses, nothing more is
     * delivered. A network that carries whole frames has nothing to count.
     */
    default void meterFrames(MemoryBudget.Meter meter) {}

    /** Pushes back on the peer. Frames already read may still be delivered. */
    void pauseReading(boolean paused);

    /** Sends what the peer will take at once, and closes. The listener hears nothing more, not even {@code onClose}. */
    void close();

    interface Listener {
        void onOpen(Connection connection);

        /** The bytes are valid only during the call. */
        void onFrame(byte[] bytes, int offset, int length);

        /** Some of a frame has come, and the rest is still due. A crowd's listeners are not told. */
        default void onPartOfFrame() {}

        void onClose(String cause);
    }
}
