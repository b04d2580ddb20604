package kestrel.peers;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import java.util.concurrent.Callable;
import java.util.concurrent.ThreadLocalRandom;
import kestrel.bench.workload.Population;
import kestrel.bench.workload.Workload;
import kestrel.cluster.CommandException;
import kestrel.cluster.Progress;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "peers/compare",
        sortOptions = false,
        showDefaultValues = true,
        usageHelpWidth = 110,
        description = "Measures Kestrel, Aeron Cluster and exchange-core under the same open-loop load.")
public final class Compare implements Callable<Integer> {
    /** Starting, funding and checking, beyond a trial's own seconds. */
    private static final Duration OVERHEAD = Duration.ofMinutes(10);

    enum Arrivals {
        BURSTY,
        STEADY
    }

    enum Waiting {
        PARK,
        SPIN
    }

    @Option(names = "--systems", split = ",", paramLabel = "S", description = "Which to measure.")
    List<Contender> systems = List.of(Contender.values());

    @Option(names = "--rates", split = ",", paramLabel = "R", description = "Mean messages a second.")
    List<Long> rates = List.of(100_000L, 300_000L, 1_000_000L, 2_000_000L);

    @Option(names = "--seconds", paramLabel = "S", description = "Measured time of each run.")
    int seconds = 10;

    @Option(names = "--warmup", paramLabel = "S", description = "Seconds of traffic before that.")
    int warmUpSeconds = 5;

    @Option(
            names = "--arrivals",
            paramLabel = "A",
            description = "steady, or bursty: milliseconds at 10 times the mean.")
    Arrivals arrivals = Arrivals.BURSTY;

    @Option(names = "--wait", split = ",", paramLabel = "W", description = "How idle threads wait: park, spin or both.")
    List<Waiting> waits = List.of(Waiting.PARK);

    @Option(
            names = "--kill-leader",
            description = "Kill the leader in each run. exchange-core, with none, is left out.")
    boolean killLeader;

    @Option(names = "--accounts", paramLabel = "N", description = "Funded accounts.")
    long accounts = 2_000_000;

    @Option(names = "--seed", paramLabel = "N", description = "The traffic's seed, new each time.")
    long seed = ThreadLocalRandom.current().nextLong(1_000_000_000);

    @Option(names = "--svg", paramLabel = "FILE", description = "Where the chart goes.")
    Path svg = Path.of("compare.svg");

    @Option(names = "--dir", paramLabel = "D", description = "An existing folder on the disk to measure.")
    Path dir = Path.of(System.getProperty("java.io.tmpdir"));

    @Option(names = "--base-port", paramLabel = "N", description = "The first of 100 loopback ports.")
    int basePort = 12_000;

    @Option(names = "--set", paramLabel = "NAME=VALUE", description = "Changes a peer's setting. May be repeated.")
    Map<String, String> settings = new LinkedHashMap<>();

    @Option(
            names = "--kestrel",
            paramLabel = "OPTION",
            description = "Passed to Kestrel, as in --kestrel=--layout=venue.")
    List<String> kestrelOptions = new ArrayList<>();

    @Option(names = "--launcher", paramLabel = "FILE", description = "The kestrel script, perhaps of another checkout.")
    Path launcher = Path.of(System.getProperty("kestrel.launcher", "./kestrel"));

    @Option(
            names = {"-h", "--help"},
            usageHelp = true,
            description = "Shows this help.")
    boolean help;

    public static void main(String[] args) {
        System.exit(commandLine().execute(args));
    }

    static CommandLine commandLine() {
        return new CommandLine(new Compare())
                .setCaseInsensitiveEnumValuesAllowed(true)
                .setExecutionExceptionHandler((problem, command, _) -> {
                    if (!(problem instanceof CommandException)) {
                        throw problem;
                    }
                    command.getErr().println("compare: " + problem.getMessage());
                    return 1;
                });
    }

    @Override
    public Integer call() throws IOException, InterruptedException {
        List<Series> all = systems.stream()
                .distinct()
                .filter(system -> !killLeader || system != Contender.EXCHANGE_CORE)
                .flatMap(system -> waits.stream().distinct().map(wait -> new Series(system, wait == Waiting.SPIN)))
                .toList();
        require(!all.isEmpty(), "exchange-core has no leader to kill");
        validate();
        // Systems take turns at each rate, so that a change in the machine's mood falls on all of them.
        for (long rate : new TreeSet<>(rates)) {
            for (Series series : all) {
                measure(series, rate);
            }
        }
        String title = "%s arrivals%s, %d s after %d s of warm-up, %d cores, seed %d"
                .formatted(
                        arrivals == Arrivals.STEADY ? "Steady" : "Bursty",
                        killLeader ? ", leader killed" : "",
                        seconds,
                        warmUpSeconds,
                        Runtime.getRuntime().availableProcessors(),
                        seed);
        System.out.print(title + "\n\n" + Table.of(all) + (killLeader ? "" : "\n" + Table.highestRates(all)));
        if (all.stream().anyMatch(series -> !series.figures.isEmpty())) {
            Files.writeString(svg, Chart.of(title, all));
            Progress.say("the chart is in " + svg);
        }
        return all.stream().anyMatch(Series::hasFailed) ? 1 : 0;
    }

    private void validate() throws IOException {
        require(
                rates.stream().allMatch(rate -> rate >= 100 && rate <= 100_000_000),
                "--rates must be from 100 to 100000000");
        require(seconds >= 1 && seconds <= 3600, "--seconds must be from 1 to 3600");
        require(warmUpSeconds >= 0 && warmUpSeconds <= 3600, "--warmup must be from 0 to 3600");
        require(accounts >= Population.MIN_ACCOUNTS, "--accounts must be at least " + Population.MIN_ACCOUNTS);
        require(basePort >= 1024 && basePort <= 65_400, "--base-port must be from 1024 to 65400");
        require(Files.isDirectory(dir) && Files.isWritable(dir), "--dir " + dir + " is not a writable folder");
        require(
                !Files.getFileStore(dir).type().equals("tmpfs"),
                dir + " is in memory, where a sync costs nothing; name a disk with --dir");
        Path chartFolder = svg.toAbsolutePath().getParent();
        require(
                chartFolder != null && Files.isWritable(chartFolder) && !Files.isDirectory(svg),
                "--svg " + svg + " cannot be written");
    }

    private void measure(Series series, long rate) throws InterruptedException {
        Progress.say("== %s at %d a second".formatted(series.name(), rate));
        long diskBytes = rate * (warmUpSeconds + seconds) * series.contender.diskBytesPerMessage;
        try (Workspace workspace = new Workspace()) {
            Path disk = workspace.diskFolder(dir, diskBytes);
            Trial trial = new Trial(
                    rate,
                    arrivals == Arrivals.STEADY ? Workload.STEADY : Workload.DEFAULT,
                    seed,
                    warmUpSeconds,
                    seconds,
                    accounts,
                    series.spin,
                    killLeader,
                    basePort,
                    disk,
                    workspace.memoryFolder(dir),
                    settings);
            String summary = workspace.run(
                    series.contender.command(trial, launcher, kestrelOptions),
                    OVERHEAD.plusSeconds((long) warmUpSeconds + seconds));
            Progress.say(summary);
            series.figures.put(rate, Figures.parse(summary));
        } catch (CommandException | IOException e) {
            series.failures.put(rate, String.valueOf(e.getMessage()));
        }
    }

    private static void require(boolean holds, String problem) {
        if (!holds) {
            throw new CommandException(problem);
        }
    }
}
