package kestrel.simulator;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import kestrel.platform.RarePath;
import kestrel.protocol.Words;

/**
 * Runs a range of simulator seeds in parallel, and sums up their results: the failures, the faults that struck, and the
 * rare recovery paths that no run reached.
 */
public final class Batch {
    public static final int LEAST_MACHINES = Scenario.LEAST_MACHINES;

    /**
     * From this many runs on, a rare path that none has reached means that the simulator has lost its grip. The rarest comes
     * in about one run of 200, so 250 runs miss it by chance about once in three times, and these about once in 100.
     */
    public static final int RUNS_THAT_REACH_EVERY_PATH = 1000;

    /** A machine of a run holds about 7 MB, and the collector needs as much again to keep up. */
    private static final long HEAP_BYTES_PER_MACHINE = 16 << 20;

    private static final int MOST_MACHINES_BY_SEED = 25;

    private final List<Result> failures = new ArrayList<>();
    private final Map<Result.Ending, Long> endings = new EnumMap<>(Result.Ending.class);
    private final Map<Fault, Long> faults = new EnumMap<>(Fault.class);
    private final Map<RarePath, Long> rarePaths = new EnumMap<>(RarePath.class);
    private Duration simulated = Duration.ZERO;
    private long runs;
    private long accepted;
    private long fills;

    private Batch() {}

    /** A run for each core, or as many as the heap has room for. With zero machines, each seed picks a small number. */
    public static int threadsFor(int machines) {
        Runtime jvm = Runtime.getRuntime();
        long runBytes = HEAP_BYTES_PER_MACHINE * (machines == 0 ? MOST_MACHINES_BY_SEED : machines);
        return Math.clamp(jvm.maxMemory() / runBytes, 1, jvm.availableProcessors());
    }

    /** {@code finished} hears of each run as it ends, on one thread at a time. */
    public static Batch run(long firstSeed, int runs, int machines, int threads, Consumer<Result> finished) {
        return run(firstSeed, runs, seed -> Run.forSeed(seed, machines, false, null), threads, false, finished);
    }

    /** With {@code untilFailure} no run starts after one has failed. The lowest failing seed is still found. */
    public static Batch run(
            long firstSeed,
            int runs,
            LongFunction<Result> story,
            int threads,
            boolean untilFailure,
            Consumer<Result> finished) {
        Batch batch = new Batch();
        AtomicLong taken = new AtomicLong();
        Runnable work = () -> {
            for (long i = taken.getAndIncrement(); i < runs; i = taken.getAndIncrement()) {
                Result result = story.apply(firstSeed + i);
                if (untilFailure && result.failed()) {
                    taken.set(runs);
                }
                batch.add(result, finished);
            }
        };
        try (ExecutorService pool = Executors.newFixedThreadPool(threads)) {
            Stream.generate(() -> CompletableFuture.runAsync(work, pool))
                    .limit(threads)
                    .toList()
                    .forEach(CompletableFuture::join);
        }
        return batch;
    }

    public static Batch of(Result result) {
        Batch batch = new Batch();
        batch.add(result, _ -> {});
        return batch;
    }

    public List<Result> failures() {
        return failures.stream().sorted(Comparator.comparingLong(Result::seed)).toList();
    }

    public List<RarePath> missedPaths() {
        return Arrays.stream(RarePath.values())
                .filter(path -> path != RarePath.STATE_RELOADED && !rarePaths.containsKey(path))
                .toList();
    }

    public long count(Result.Ending ending) {
        return endings.getOrDefault(ending, 0L);
    }

    Set<Fault> struck() {
        return faults.keySet();
    }

    long fills() {
        return fills;
    }

    public String summary() {
        return "runs: " + runs + " (" + list(endings) + ")\n"
                + "simulated: " + simulated.toSeconds() + " s, " + accepted + " accepted requests, " + fills
                + " fills\n"
                + "faults: " + list(faults) + "\n"
                + "rare paths: " + list(rarePaths);
    }

    private synchronized void add(Result result, Consumer<Result> finished) {
        runs++;
        accepted += result.accepted();
        fills += result.fills();
        simulated = simulated.plus(result.simulated());
        endings.merge(result.ending(), 1L, Long::sum);
        result.faults().forEach((fault, count) -> faults.merge(fault, count, Long::sum));
        result.rarePaths().forEach((path, count) -> rarePaths.merge(path, count, Long::sum));
        if (result.failed()) {
            failures.add(result);
        }
        finished.accept(result);
    }

    private static String list(Map<? extends Enum<?>, Long> counts) {
        return counts.entrySet().stream()
                .map(entry -> Words.of(entry.getKey()) + " " + entry.getValue())
                .collect(Collectors.joining(", "));
    }
}
