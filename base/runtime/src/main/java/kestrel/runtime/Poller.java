package kestrel.runtime;

/** A thread that polls for a moment before it sleeps, while no other wants its core. Any thread may call these. */
interface Poller {
    void setOwnsCore(boolean owns);

    /** Whether any client waits for its work now. */
    default boolean isAwaited() {
        return true;
    }

    /** How much work it has had so far, given how long its thread has run. Polling is not work. */
    long workedNanos(long ranNanos);
}
