package kestrel.cli.machines;

import java.io.File;
import java.io.UncheckedIOException;
import java.lang.reflect.Constructor;
import java.net.MalformedURLException;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import kestrel.cli.machines.Chain.Stage;

/**
 * Prints what a request costs each state machine. {@code verify/bench/time-machines} starts it. Several builds take turns in one
 * JVM, so that their ratios mean something on a busy host too.
 */
public final class MachineTimes {
    /** Requests in a row for one build. */
    static final int TURN = 20_000;

    private static final int WARMING_TURNS = Integer.getInteger("warming", 120);
    private static final int TIMED_TURNS = Integer.getInteger("turns", 100);

    private static final List<String> APIS =
            List.of(System.getenv().getOrDefault("API", "binary").split(",", -1));

    private MachineTimes() {}

    /** Takes a workload, batch sizes with commas, accounts, a seed, and then each build's class path. */
    public static void main(String[] args) {
        List<Object> rigs = Arrays.stream(args, 4, args.length)
                .flatMap(classPath -> APIS.stream().map(api -> List.of(classPath, api)))
                .toList()
                .parallelStream()
                .map(rig ->
                        load(rig.getFirst(), args[0], Long.parseLong(args[2]), Long.parseLong(args[3]), rig.getLast()))
                .toList();
        int[] batchSizes =
                Stream.of(args[1].split(",", -1)).mapToInt(Integer::parseInt).toArray();
        rigs.parallelStream()
                .forEach(rig -> IntStream.range(0, WARMING_TURNS)
                        .forEach(turn -> runTurn(rig, batchSizes[turn % batchSizes.length])));
        System.out.println(
                "ns a request, and as a share of the first build's: leader (deciding + feedback), follower, matching, settlement, reducing");
        for (int batchSize : batchSizes) {
            List<long[][]> turns = new ArrayList<>();
            for (int turn = 0; turn < TIMED_TURNS; turn++) {
                turns.add(rigs.stream().map(rig -> runTurn(rig, batchSize)).toArray(long[][]::new));
            }
            for (int build = 0; build < rigs.size(); build++) {
                System.out.printf(
                        "%s, batches of %d, build %d: %s%n", args[0], batchSize, build + 1, describe(turns, build));
            }
        }
        for (int build = 0; build < rigs.size(); build++) {
            System.out.printf("build %d: %s%n", build + 1, ((Supplier<?>) rigs.get(build)).get());
        }
    }

    private static long[] runTurn(Object rig, int batchSize) {
        return (long[]) ((IntFunction<?>) rig).apply(batchSize);
    }

    private static String describe(List<long[][]> turns, int build) {
        return "%s (%s + %s), %s, %s, %s, %s"
                .formatted(
                        figure(turns, build, Stage.DECIDING, Stage.FEEDBACK),
                        figure(turns, build, Stage.DECIDING),
                        figure(turns, build, Stage.FEEDBACK),
                        figure(turns, build, Stage.FOLLOWER),
                        figure(turns, build, Stage.MATCHING),
                        figure(turns, build, Stage.SETTLEMENT),
                        figure(turns, build, Stage.REDUCING));
    }

    private static String figure(List<long[][]> turns, int build, Stage... stages) {
        String nanos = "%.0f".formatted(median(turns, turn -> sum(turn[build], stages) / TURN));
        return build == 0
                ? nanos
                : nanos + " %.2f".formatted(median(turns, turn -> sum(turn[build], stages) / sum(turn[0], stages)));
    }

    private static double sum(long[] spentNanos, Stage... stages) {
        return Stream.of(stages)
                .mapToDouble(stage -> spentNanos[stage.ordinal()])
                .sum();
    }

    private static double median(List<long[][]> turns, ToDoubleFunction<long[][]> figure) {
        return turns.stream().mapToDouble(figure).sorted().toArray()[turns.size() / 2];
    }

    private static Object load(String classPath, String workload, long accounts, long seed, String api) {
        URL[] urls = Stream.of(classPath.split(File.pathSeparator, -1))
                .map(MachineTimes::url)
                .toArray(URL[]::new);
        try {
            Constructor<?> rig = new URLClassLoader(urls, ClassLoader.getPlatformClassLoader())
                    .loadClass(Rig.class.getName())
                    .getConstructors()[0];
            // The rig of 0.6.0 reads its one API from the environment.
            return rig.newInstance(
                    Arrays.copyOf(new Object[] {workload, accounts, seed, api}, rig.getParameterCount()));
        } catch (ReflectiveOperationException e) {
            throw new IllegalArgumentException("cannot run the rig on " + classPath, e);
        }
    }

    private static URL url(String path) {
        try {
            return Path.of(path).toUri().toURL();
        } catch (MalformedURLException e) {
            throw new UncheckedIOException(e);
        }
    }
}
