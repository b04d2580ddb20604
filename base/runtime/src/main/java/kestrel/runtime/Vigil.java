package kestrel.runtime;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandle;
import java.util.concurrent.Semaphore;

/**
 * A thread that keeps its core from falling asleep, and gives way to any other at once. Waking a core takes tens of
 * microseconds, several times in each sync.
 *
 * <p>It waits for a spin lock of the C library. Spinning in Java, it would hold up every collection for as long as others
 * had its core.
 */
final class Vigil {
    private final MethodHandle tryLock = Linux.find("pthread_spin_trylock", ValueLayout.ADDRESS);
    private final MethodHandle lock = Linux.find("pthread_spin_lock", ValueLayout.ADDRESS);
    private final MethodHandle unlock = Linux.find("pthread_spin_unlock", ValueLayout.ADDRESS);
    private final MemorySegment spinLock = Arena.ofAuto().allocate(ValueLayout.JAVA_LONG);
    private final Semaphore begun = new Semaphore(0);
    private volatile int threadId;
    private boolean on;

    Vigil() {
        Linux.succeeds(Linux.find("pthread_spin_init", ValueLayout.ADDRESS, ValueLayout.JAVA_INT), spinLock, 0);
        Thread.ofPlatform().name("vigil").daemon().start(this::serve);
    }

    /** Zero until the thread is ready, and for good where it would not give way. */
    int threadId() {
        return threadId;
    }

    void set(boolean wanted) {
        if (wanted && !on && threadId != 0 && Linux.succeeds(tryLock, spinLock)) {
            on = true;
            begun.release();
        } else if (on && !wanted) {
            on = false;
            Linux.succeeds(unlock, spinLock);
        }
    }

    private void serve() {
        try {
            // The first calls take the JVM's own locks, so they are made at the usual priority.
            Linux linux = new Linux();
            spin();
            threadId = linux.runOnlyWhenIdle() ? Linux.threadId() : 0;
        } catch (IOException _) {
            return;
        }
        while (true) {
            begun.acquireUninterruptibly();
            spin();
        }
    }

    private void spin() {
        Linux.succeeds(lock, spinLock);
        Linux.succeeds(unlock, spinLock);
    }
}
