package kestrel.cli.warm.driver;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import kestrel.cli.warm.Compilers;
import kestrel.cli.warm.WarmUp;
import kestrel.cli.warm.WarmUpCluster;
import kestrel.cli.warm.WarmUpNode;
import kestrel.cli.warm.WarmUpPlan;
import kestrel.cluster.ClusterFolder;
import kestrel.cluster.LocalProcesses;
import kestrel.pipeline.spec.ClusterSpec;
import kestrel.protocol.Listing;
import kestrel.runtime.EventLoop;
import kestrel.runtime.LoopThread;
import kestrel.runtime.Wait;

/**
 * The JVM of a {@link WarmUpCluster}. It plays the processes that nobody else does, and sends traffic and passes the lead
 * round until the real processes' compilers are quiet. It deletes the folder and ends then, or when its standard input closes.
 */
public final class WarmUpDriver {
    /** For which each member leads. */
    private static final Duration TERM = Duration.ofMillis(200);
    /** Code that runs once a batch reaches the optimising compiler only after thousands of them. */
    private static final long LEAST_RESULTS = 200_000;

    private static final Duration LEAVING = Duration.ofSeconds(2);

    private final WarmUpPlan plan;
    private final Listing listing;
    private final ClusterFolder folder;
    private final LocalProcesses processes;
    private final List<LoopThread> loops = new CopyOnWriteArrayList<>();
    private final Map<String, Compilers> compilers = new HashMap<>();
    private final CompletableFuture<?> dismissed = CompletableFuture.runAsync(WarmUpDriver::awaitEndOfInput);

    private WarmUpDriver(Path path, WarmUpPlan plan) throws IOException {
        this.plan = plan;
        listing = plan.listing();
        Files.createFile(WarmUpCluster.runningMark(path));
        folder = ClusterFolder.create(path, plan.cluster(), listing);
        processes = new LocalProcesses(folder);
    }

    public static void main(String[] args) {
        long startNanos = System.nanoTime();
        Locale.setDefault(Locale.ROOT);
        Path path = Path.of(args[0]);
        WarmUpPlan plan = WarmUpPlan.parse(List.of(args).subList(1, args.length));
        try {
            WarmUpDriver driver = new WarmUpDriver(path, plan);
            Runtime.getRuntime().addShutdownHook(new Thread(driver::clearUp));
            driver.run(startNanos + plan.limit().toNanos());
        } catch (IOException | RuntimeException e) {
            WarmUp.failed(e);
        }
        System.exit(0);
    }

    private void run(long endNanos) {
        folder.names().stream()
                .filter(name -> !plan.hosted().contains(name))
                .forEach(name -> loops.add(WarmUpNode.start(folder, name)));
        if (plan.rate() == 0) {
            Wait.until(plan.limit(), dismissed::isDone);
            return;
        }
        CompletableFuture<WarmUpTraffic> made = new CompletableFuture<>();
        LoopThread loop = LoopThread.start("drill", EventLoop.Options.defaults().withNotes(_ -> {}), platform -> {
            made.complete(new WarmUpTraffic(platform, folder, listing, plan));
            return made.join();
        });
        loops.add(loop);
        WarmUpTraffic traffic = made.join();
        for (int term = 0; !Wait.until(TERM, dismissed::isDone) && System.nanoTime() - endNanos < 0; term++) {
            long results = loop.call(traffic::results);
            if (term % ClusterSpec.MEMBERS == 0 && areHostedQuiet() && results >= LEAST_RESULTS) {
                return;
            }
            if (results > 0) {
                for (int group : folder.spec().groups()) {
                    List<String> members = folder.spec().members(group);
                    String leader = plan.leaderIn(term, members);
                    loop.post(() -> traffic.handOverTo(leader, members));
                }
            }
        }
    }

    private boolean areHostedQuiet() {
        boolean quiet = true;
        for (String name : plan.hosted()) {
            processes.pid(name).ifPresent(pid -> compilers.computeIfAbsent(name, _ -> Compilers.of(pid)));
            Compilers its = compilers.get(name);
            quiet &= its != null && its.activity(System.nanoTime()) == Compilers.Activity.QUIET;
        }
        return quiet;
    }

    private void clearUp() {
        var _ = WarmUpCluster.runningMark(folder.path()).toFile().delete();
        try {
            loops.reversed().forEach(LoopThread::close);
        } finally {
            Wait.until(LEAVING, () -> processes.running(plan.hosted()).isEmpty());
            WarmUpCluster.discard(folder.path());
        }
    }

    private static void awaitEndOfInput() {
        try {
            System.in.transferTo(OutputStream.nullOutputStream());
        } catch (IOException _) {
            // That is an end too.
        }
    }
}
