package kestrel.pipeline.stream;

import kestrel.pipeline.Store;
import kestrel.protocol.Decoder;

/** A service's log, as its consumers see it. */
public interface Source {
    Store<?> store();

    /** The end of what may leave this process: committed, or open to being recomputed. */
    long visible();

    /** Every entry with a stamp up to this lies before {@link #visible}. */
    long watermark();

    /** Whether the service has caught up. */
    boolean isLive();

    /** Why the service cannot catch up by itself, or an empty text. */
    default String deadEnd() {
        return "";
    }

    /** Whether it cannot go on without a snapshot from elsewhere, and so takes a tool's. */
    default boolean takesOffers() {
        return !deadEnd().isEmpty();
    }

    /** What the service waits for that may yet come by itself, or an empty text. */
    default String waitsFor() {
        return "";
    }

    /** Whether the service has moved to other processes, and is here only for their repairs. */
    default boolean isRetired() {
        return false;
    }

    /** Whether consumers should use another replica if they can. */
    default boolean isBusy() {
        return false;
    }

    /** Log that the service has produced again since it started, and found identical. */
    default long regeneratedBytes() {
        return 0;
    }

    /** Narrows an entry's payload to a lane's slice, and returns false if it has none. */
    default boolean narrow(long stamp, Decoder payload, int lane) {
        return false;
    }

    /** Narrows an entry's payload to what concerns other funds partitions than its stamp's, if the log can. */
    default void digest(int knownPartitions, long stamp, Decoder payload) {}

    /** Narrows the payload of a shard's entry to its trades, which may leave nothing. */
    default void narrowToTrades(long stamp, Decoder payload) {}

    /** A consumer has already taken this much of the log. */
    default void onConsumerAt(long position) {}
}
