package kestrel.platform;

import java.util.random.RandomGenerator;

/**
 * Everything outside a process that its code may touch. A real machine and the simulator both implement it.
 *
 * <p>One thread runs a process. Each turn it delivers network and {@link Worker} callbacks, calls {@link Agent#step},
 * and flushes the connections. The tasks of workers and offload threads may use only what says so.
 */
public interface Platform {
    /** Throws on any thread but the process's, so that a stray call stops the process before it can garble anything. */
    void requireOwnThread();

    /** A monotonic clock that starts near zero. */
    long nanos();

    /** Time since the Unix epoch. It may be wrong, and may jump either way. */
    long wallMicros();

    /**
     * Rises by the time for which the machine was suspended, which {@link #nanos} leaves out, as far as the system knows of it.
     * It is right to about 10 ms, and too slow to ask every turn.
     */
    default long suspendedNanos() {
        return 0;
    }

    /** Unpredictable on a real machine, seeded in the simulator. */
    RandomGenerator random();

    Network network();

    Worker newWorker(String name);

    /** A worker that clients wait for, whose thread the platform may favour. */
    default Worker newUrgentWorker(String name) {
        return newWorker(name);
    }

    /** {@link OffloadThread#NONE} on a host with too few cores. */
    OffloadThread newOffloadThread(String name);

    /** {@link SpareThread#NONE} on a host with too few cores. */
    SpareThread newSpareThread(String name);

    /** The most that the heap may hold. It never changes, and any thread may ask. */
    long heapBytes();

    /** How many more sockets clients may open and still leave some for arrivals. It may be negative, and any thread may ask. */
    default long freeFiles() {
        return Integer.MAX_VALUE;
    }

    /** What the heap holds now, with its garbage. */
    default long usedHeapBytes() {
        return 0;
    }

    /** Says that about this much is going to be allocated at once. It may block, and any thread may call it. */
    default void expectMemory(long bytes) {}

    /** Frees all that is no longer used, which stops the whole process meanwhile. Any thread may call it. */
    default void collectGarbage() {}

    /** Whether the process's thread now keeps a core busy between turns, so that nobody has to wake it. */
    default boolean polls() {
        return false;
    }

    /** Says whether clients wait for this process, as they do until it is first called. Only then is polling worth a core. */
    default void setAwaited(boolean awaited) {}

    /** The share of its time that the process's thread has lately waited for a core because of other programs. */
    default double starvedShare() {
        return 0;
    }

    /** The same, also where it is no sign of degradation, since the whole cluster shares the host. */
    default double crowdedShare() {
        return starvedShare();
    }

    /** For how long the whole process has stood still since its start, other than for its own garbage, as far as that is measured. */
    default long stalledNanos() {
        return 0;
    }

    /** How long this machine's processor now takes over a fixed piece of work, or zero if that is not known. */
    default long workNanos() {
        return 0;
    }

    /** What other processes on this machine know this one by, or zero if they cannot. */
    default long processId() {
        return 0;
    }

    /** Whether that process of this machine is on its way out. Its connections may look open for a while yet. */
    default boolean isEnding(long processId) {
        return false;
    }

    /** Tells the operator what happened. */
    void note(String message);

    /** Counts that a rare path ran, so that the simulator can prove that it reaches them all. */
    default void reached(RarePath path) {}
}
