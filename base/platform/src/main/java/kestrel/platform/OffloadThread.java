package kestrel.platform;

/**
 * A second thread for a state machine, so that the process's own can go on with sockets and logs. Tasks run one at a time,
 * in order, there or on the caller's thread, whichever is quicker. Each sees what those before it did, and the process takes
 * a turn after each. A throw stops the process.
 */
public interface OffloadThread {
    enum Task {
        /** Quicker than any hand-over. */
        TRIVIAL,
        /** Clients wait for it, and it is quicker than waking a thread. */
        SMALL,
        /** Clients wait for it. */
        LARGE,
        /** Nobody waits for it. */
        BACKGROUND
    }

    /** Runs every task on the caller's thread. */
    OffloadThread NONE = new OffloadThread() {
        @Override
        public boolean hasThread() {
            return false;
        }

        @Override
        public long run(Task kind, Runnable task) {
            task.run();
            return 0;
        }

        @Override
        public boolean hasEnded(long ticket) {
            return true;
        }

        @Override
        public boolean isIdle() {
            return true;
        }

        @Override
        public void drain() {}
    };

    /** False on a host with too few cores, where every task runs on the caller's thread. */
    boolean hasThread();

    /** Returns the ticket for {@link #hasEnded}. */
    long run(Task kind, Runnable task);

    /** Once this is true, the caller sees all that the task did. */
    boolean hasEnded(long ticket);

    /** Whether every task has ended. */
    boolean isIdle();

    /** Blocks until every task has ended. */
    void drain();
}
