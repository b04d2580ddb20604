package kestrel.log;

import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import kestrel.platform.Disk;
import kestrel.platform.DiskFile;

/** Runs tasks that share a disk. One runs at a time, and before each call of the disk a seed picks which goes on. */
final class Interleaving {
    private final SplittableRandom random;
    private final List<Semaphore> waiting = new ArrayList<>();

    private Interleaving(long seed) {
        random = new SplittableRandom(seed);
    }

    static void run(long seed, Disk disk, List<Consumer<Disk>> tasks) {
        Interleaving turns = new Interleaving(seed);
        CompletableFuture<?>[] ends =
                tasks.stream().map(task -> turns.start(disk, task)).toArray(CompletableFuture<?>[]::new);
        turns.passOn();
        CompletableFuture.allOf(ends).join();
    }

    private CompletableFuture<Void> start(Disk disk, Consumer<Disk> task) {
        Semaphore turn = new Semaphore(0);
        waiting.add(turn);
        return CompletableFuture.runAsync(
                () -> {
                    turn.acquireUninterruptibly();
                    try {
                        task.accept(takingTurns(Disk.class, disk, turn));
                    } finally {
                        waiting.remove(turn);
                        passOn();
                    }
                },
                Thread::startVirtualThread);
    }

    private <T> T takingTurns(Class<T> type, T target, Semaphore turn) {
        return type.cast(Proxy.newProxyInstance(
                type.getClassLoader(), new Class<?>[] {type}, (_, method, arguments) -> {
                    // Long runs reach states that strict turns never would.
                    if (random.nextInt(8) == 0) {
                        passOn();
                        turn.acquireUninterruptibly();
                    }
                    try {
                        Object result = method.invoke(target, arguments);
                        return result instanceof DiskFile file ? takingTurns(DiskFile.class, file, turn) : result;
                    } catch (InvocationTargetException e) {
                        throw e.getCause();
                    }
                }));
    }

    private void passOn() {
        if (!waiting.isEmpty()) {
            waiting.get(random.nextInt(waiting.size())).release();
        }
    }
}
