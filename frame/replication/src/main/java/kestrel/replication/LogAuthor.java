package kestrel.replication;

/**
 * The part of a leader that produces new log entries, for one term. A funds partition's is the {@link Sequencer}, and
 * the order log's is the {@link Orderer}.
 */
interface LogAuthor {
    /** Whether it has more requests than it can decide. */
    default boolean isFlooded() {
        return false;
    }

    /** Puts every change that the machine has made into the log. The caller then has the machine to itself. */
    default void sealNow() {}

    /** Runs while the member still leads, and may append its last entry. */
    void close();
}
