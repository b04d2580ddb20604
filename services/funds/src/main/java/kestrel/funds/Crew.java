package kestrel.funds;

import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntConsumer;
import kestrel.state.GroupedTable;

/** Prototype: runs one task for each account group. The caller takes group 0, and any that no thread has begun. */
final class Crew {
    static final int LEAST_STEPS = Integer.parseInt(System.getenv().getOrDefault("K_LEAST", "48"));
    private static final long LINGER_NANOS = Long.parseLong(System.getenv().getOrDefault("K_LINGER", "300")) * 1000;
    private static final int PAD = 32;
    private static final int IDLE = 0;
    private static final int OFFERED = 1;
    private static final int TAKEN = 2;

    private final AtomicLongArray words = new AtomicLongArray((GroupedTable.GROUPS + 1) * PAD);
    private final Thread[] threads = new Thread[GroupedTable.GROUPS];
    private IntConsumer task = _ -> {};

    void run(IntConsumer next) {
        task = next;
        for (int group = 1; group < threads.length; group++) {
            int own = group;
            words.set(group * PAD, OFFERED);
            if (threads[group] == null) {
                threads[group] = Thread.ofPlatform().name("group").daemon().start(() -> serve(own));
            } else if (words.get(group * PAD + 1) != 0) {
                LockSupport.unpark(threads[group]);
            }
        }
        next.accept(0);
        for (int group = 1; group < threads.length; group++) {
            tryRun(group);
        }
        for (int group = 1; group < threads.length; group++) {
            while (words.get(group * PAD) != IDLE) {
                Thread.onSpinWait();
            }
        }
    }

    private boolean tryRun(int group) {
        if (words.get(group * PAD) != OFFERED || !words.compareAndSet(group * PAD, OFFERED, TAKEN)) {
            return false;
        }
        task.accept(group);
        words.set(group * PAD, IDLE);
        return true;
    }

    private void serve(int group) {
        long until = 0;
        while (true) {
            if (tryRun(group)) {
                until = System.nanoTime() + LINGER_NANOS;
            } else if (System.nanoTime() < until) {
                Thread.onSpinWait();
            } else {
                words.set(group * PAD + 1, 1);
                if (words.get(group * PAD) != OFFERED) {
                    LockSupport.park();
                }
                words.set(group * PAD + 1, 0);
                until = System.nanoTime() + LINGER_NANOS;
            }
        }
    }
}
