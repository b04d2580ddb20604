package kestrel.cluster;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Starts a crowd of processes on one host: those with the most to load first, and the rest as cores come free. Started all at once they
 * would share the cores equally, and the largest would finish long after the others, with most cores idle (journal/restart-cost.md).
 */
final class StartOrder {
    /** Fewer are started at once. */
    static final int CROWD = 16;

    /** A process that is starting keeps its own thread and a compiler busy. */
    private static final int THREADS_EACH = 2;

    /** It takes a process about this long to show in the count of running threads. */
    private static final long GAP_NANOS = 15_000_000;

    /** Other programs may keep the cores busy for good. */
    private static final int MOST_GAPS = 3;

    private final int cores;
    private final IntSupplier runningThreads;
    private final Runnable pause;

    StartOrder(int cores, IntSupplier runningThreads, Runnable pause) {
        this.cores = cores;
        this.runningThreads = runningThreads;
        this.pause = pause;
    }

    static StartOrder onThisHost() {
        return new StartOrder(
                Runtime.getRuntime().availableProcessors(),
                StartOrder::countRunningThreads,
                () -> LockSupport.parkNanos(GAP_NANOS));
    }

    void forEach(List<String> names, ToLongFunction<String> bytesToLoad, Consumer<String> start) {
        if (names.size() < CROWD) {
            names.forEach(start);
            return;
        }
        Map<String, Long> bytes = names.stream().collect(Collectors.toMap(name -> name, bytesToLoad::applyAsLong));
        List<String> inOrder = names.stream()
                .sorted(Comparator.comparingLong(name -> -bytes.getOrDefault(name, 0L)))
                .toList();
        for (int i = 0; i < inOrder.size(); i++) {
            if (i >= cores / THREADS_EACH) {
                awaitCore();
            }
            start.accept(inOrder.get(i));
        }
    }

    /** Of all the files in a folder, or zero if they cannot be listed. It only sets an order. */
    static long bytesIn(Path folder) {
        try (Stream<Path> files = Files.walk(folder)) {
            return files.mapToLong(file -> file.toFile().length()).sum();
        } catch (IOException | UncheckedIOException _) {
            return 0;
        }
    }

    private void awaitCore() {
        int gaps = 0;
        do {
            pause.run();
        } while (++gaps < MOST_GAPS && runningThreads.getAsInt() > cores);
    }

    /** Zero where Linux does not say. */
    private static int countRunningThreads() {
        try {
            return Integer.parseInt(Files.readString(Path.of("/proc/loadavg")).split("[ /]", -1)[3]);
        } catch (IOException | RuntimeException _) {
            return 0;
        }
    }
}
