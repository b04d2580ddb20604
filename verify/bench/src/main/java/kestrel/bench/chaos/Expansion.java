package kestrel.bench.chaos;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import kestrel.bench.Settings;
import kestrel.bench.load.Load;
import kestrel.bench.load.WaitStatistics;
import kestrel.client.ClientException;
import kestrel.cluster.CommandException;
import kestrel.operations.HotShards;
import kestrel.operations.Partitions;
import kestrel.operations.Site;
import kestrel.pipeline.spec.Role;
import kestrel.pipeline.spec.ServiceNames;
import kestrel.pipeline.spec.Setting;
import kestrel.protocol.Listing;

/**
 * Chaos scenarios that grow the cluster while traffic runs: they add funds partitions, or give the busiest pair's shard
 * processes of its own.
 */
enum Expansion implements Scenario {
    ADD_PARTITION,
    /** Two more partitions, and meanwhile the processes concerned are killed in turn. */
    ADD_PARTITION_KILLS,
    HOT_PAIR;

    private static final Duration LONGEST_GAP_BETWEEN_KILLS = Duration.ofSeconds(2);

    @Override
    public Map<Setting, Long> arrange(Settings settings, Scale scale) {
        return this == ADD_PARTITION_KILLS ? Scenario.churning(settings) : Scenario.snapshotsWithinSeconds(settings);
    }

    @Override
    public void play(Stage stage, Scale scale) {
        stage.run.load().beginPhase("before");
        stage.run.pass(scale.outage());
        stage.run.load().beginPhase("during");
        switch (this) {
            case ADD_PARTITION -> addUndisturbed(stage, scale);
            case ADD_PARTITION_KILLS -> {
                addAmongKills(stage, false);
                addAmongKills(stage, true);
            }
            case HOT_PAIR -> isolate(stage);
        }
        stage.awaitHealthy();
        stage.run.load().beginPhase("after");
        stage.run.pass(scale.outage());
    }

    private static void addUndisturbed(Stage stage, Scale scale) {
        Listing grown = stage.target.listing().withSplit(0);
        int added = grown.partitions() - 1;
        Supplier<WaitStatistics> moving = stage.run.load().follow(account -> grown.partitionOf(account) == added);
        Supplier<WaitStatistics> staying = stage.run.load().follow(account -> grown.partitionOf(account) != added);
        long startNanos = System.nanoTime();
        stage.injected("added funds partition " + add(stage, 0));
        stage.run.figure("command_ms", millis(System.nanoTime() - startNanos));
        stage.run.pass(scale.outage());
        WaitStatistics moved = moving.get();
        WaitStatistics stayed = staying.get();
        stage.run.figure("moved_pause_ms", millis(moved.refusedForNanos()));
        stage.run.figure("moved_longest_wait_ms", millis(moved.longestWaitNanos()));
        stage.run.figure("others_longest_wait_ms", millis(stayed.longestWaitNanos()));
        if (stayed.refusals() > 0) {
            stage.run.violation(stayed.refusals() + " requests were refused for accounts that did not move");
        }
    }

    /** The command fails if it loses a member that it started, and is then run again. Starting those takes most of its time. */
    private static void addAmongKills(Stage stage, boolean onceCopying) {
        int added = stage.target.folder().spec().partitions();
        boolean done = false;
        while (!done) {
            CompletableFuture<Integer> command =
                    CompletableFuture.supplyAsync(() -> add(stage, -1), Thread.ofPlatform()::start);
            if (onceCopying) {
                stage.run.await(Load.PATIENCE, () -> command.isDone() || isCopying(stage, added));
                killOne(stage, stage.processes(Role.FUNDS));
            }
            killUntilEnd(stage, command);
            Throwable failure = command.isCompletedExceptionally() ? command.exceptionNow() : null;
            if (failure != null && !(failure instanceof CommandException || failure instanceof ClientException)) {
                throw new IllegalStateException(failure);
            }
            done = failure == null;
            stage.injected(done ? "added funds partition " + command.join() : "the command failed: " + failure);
        }
        if (stage.target.folder().spec().partitions() != added + 1) {
            stage.run.violation("repeating the command added more than one partition");
        }
    }

    private static void killUntilEnd(Stage stage, CompletableFuture<?> command) {
        while (!stage.run.await(
                Duration.ofNanos(stage.random.nextLong(LONGEST_GAP_BETWEEN_KILLS.toNanos())), command::isDone)) {
            killOne(stage, stage.random.nextInt(3) == 0 ? stage.processes() : stage.processes(Role.FUNDS));
        }
    }

    private static void killOne(Stage stage, List<String> candidates) {
        List<String> victim = List.of(stage.pick(stage.target.processes().running(candidates)));
        stage.kill(victim);
        stage.start(victim);
        stage.awaitLive(victim, Load.PATIENCE);
    }

    private static boolean isCopying(Stage stage, int added) {
        return stage.processes(process -> process.role() == Role.FUNDS && process.partition() == added).stream()
                .flatMap(member -> stage.status(member, ServiceNames.funds(added)).stream())
                .anyMatch(copy -> copy.end() > 0);
    }

    private static int add(Stage stage, int from) {
        try (Site site = new Site(stage.target.cluster(), Load.PATIENCE)) {
            return new Partitions(site)
                    .add(
                            from,
                            List.of(Runbook.HERE, Runbook.HERE, Runbook.HERE),
                            List.of(Runbook.HERE, Runbook.HERE, Runbook.HERE));
        }
    }

    private static void isolate(Stage stage) {
        long refusals = stage.run.load().refusals();
        long startNanos = System.nanoTime();
        try (Site site = new Site(stage.target.cluster(), Load.PATIENCE)) {
            stage.injected(HotShards.isolate(
                    site, stage.target.listing().pairs().getFirst().name()));
        }
        stage.run.figure("command_ms", millis(System.nanoTime() - startNanos));
        stage.expect(
                "the busiest shard to run alone",
                () -> stage.holders(stage.busiestShard()).stream()
                        .allMatch(holder -> stage.answer(holder).services().size() == 1));
        if (stage.run.load().refusals() > refusals) {
            stage.run.violation(stage.run.load().refusals() - refusals + " requests were refused during planned work");
        }
    }

    private static long millis(long nanos) {
        return Duration.ofNanos(nanos).toMillis();
    }
}
