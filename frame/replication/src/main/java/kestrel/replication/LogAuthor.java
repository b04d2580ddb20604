package kestrel.replication;

/** Writes a leader's entries, from its takeover until it steps down. */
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
