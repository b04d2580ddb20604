package kestrel.bench.chaos;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import kestrel.bench.OtherRelease;
import kestrel.bench.load.Load;
import kestrel.cluster.Cluster;
import kestrel.cluster.ClusterFolder;
import kestrel.cluster.CommandException;
import kestrel.cluster.LocalProcesses;
import kestrel.operations.Restarts;
import kestrel.operations.Site;
import kestrel.pipeline.spec.Role;
import kestrel.pipeline.spec.ServiceNames;
import kestrel.protocol.Release;
import org.jspecify.annotations.Nullable;

/**
 * The steps of the {@link RollingUpgrade} scenario: it restarts the processes one by one into the next release, back,
 * and forward again, and then finalizes, while clients keep trading.
 */
final class UpgradeSteps {
    enum Version {
        OLD,
        NEW
    }

    private final Stage stage;
    private final OtherRelease next;
    private final Duration calm;
    private final boolean withKills;
    private final @Nullable StandbyUpgrade standby;
    private final ClusterFolder folder;
    private final LocalProcesses processes;
    private final Starts starts;

    UpgradeSteps(Stage stage, OtherRelease next, Duration calm, boolean withKills, @Nullable StandbyUpgrade standby) {
        this.standby = standby;
        this.stage = stage;
        this.next = next;
        this.calm = calm;
        this.withKills = withKills;
        folder = stage.target.folder();
        processes = stage.target.processes();
        starts = new Starts(folder);
    }

    void play() {
        long refusedBefore = stage.run.load().refusals();
        // Each site is once a release ahead of the other.
        atStandby(far -> far.roll(Version.NEW));
        roll(Version.NEW, "went forward");
        atStandby(far -> far.roll(Version.OLD));
        roll(Version.OLD, "went back");
        roll(Version.NEW, "went forward again");
        atStandby(StandbyUpgrade::requireNoFinalization);
        atStandby(far -> far.roll(Version.NEW));
        // This release's tools can ask the processes nothing after the finalization.
        List<String> victims = oneOfEachKind();
        stage.target.cluster().close();
        atStandby(_ -> stage.target.standby().close());
        operate(List.of("upgrade", "finalize"));
        stage.target.upgradedTo(next);
        stage.injected("finalized the upgrade");
        if (withKills) {
            victims.forEach(this::returnWithOldRelease);
        }
        atStandby(StandbyUpgrade::afterFinalization);
        stage.run.pass(calm);
        stage.awaitResults();
        long refused = stage.run.load().refusals() - refusedBefore;
        if (refused > 0 && !withKills) {
            stage.run.violation(refused + " requests were refused during the upgrade");
        }
        stage.requireRunning(stage.processes());
        starts.surprises().forEach(stage.run::violation);
    }

    private void atStandby(Consumer<StandbyUpgrade> step) {
        if (standby != null) {
            step.accept(standby);
        }
    }

    /** It rests half way, where members and twins run different releases. */
    private void roll(Version to, String done) {
        List<String> all = stage.processes();
        List<String> twins = stage.holders(stage.busiestShard());
        List<String> firstHalf = IntStream.range(0, all.size())
                .filter(i -> twins.contains(all.get(i)) ? all.get(i).equals(twins.getFirst()) : i % 2 == 0)
                .mapToObj(all::get)
                .toList();
        restart(to, firstHalf);
        if (withKills) {
            oneOfEachKind().forEach(this::crash);
        }
        restart(to, all.stream().filter(name -> !firstHalf.contains(name)).toList());
        stage.injected(done);
    }

    /** @param release null for this one */
    static void restart(Stage stage, Cluster cluster, @Nullable OtherRelease release, List<String> names) {
        if (release != null) {
            cluster.processes().disown();
            stage.meanwhile(() -> release.run(
                    cluster.folder(),
                    Stream.concat(Stream.of("restart"), names.stream()).toArray(String[]::new)));
        } else {
            stage.meanwhile(() -> {
                try (Site site = new Site(cluster, Load.PATIENCE)) {
                    Restarts.roll(site, names);
                }
            });
        }
    }

    private void restart(Version to, List<String> names) {
        restart(stage, stage.target.cluster(), to == Version.NEW ? next : null, names);
        stage.awaitHealthy();
        for (String name : names) {
            starts.expect(name);
            if (versionOf(name) != to) {
                throw new CommandException("after its restart " + name + " runs "
                        + stage.answer(name).release().name() + "; --to must name a release with later rules");
            }
        }
        stage.run.pass(calm);
    }

    private void crash(String name) {
        Version version = versionOf(name);
        stage.kill(List.of(name));
        stage.awaitResults();
        start(version, name);
        stage.awaitHealthy();
    }

    private void returnWithOldRelease(String name) {
        stage.kill(List.of(name));
        List<String> before = files(name);
        // It ends before it notes a start.
        stage.start(List.of(name));
        var _ = stage.run.await(Load.PATIENCE, () -> processes.exitCause(name).isPresent());
        String cause = processes
                .exitCause(name)
                .orElseThrow(() -> new CommandException(name + " runs the old release after the finalization"));
        stage.injected("started the old release as " + name + ", which said: " + cause);
        if (!cause.contains("run the later release")) {
            stage.run.violation(name + " did not say that its release is too old");
        }
        if (!files(name).equals(before)) {
            stage.run.violation("the old release changed the files of " + name);
        }
        start(Version.NEW, name);
        stage.awaitResults();
    }

    private void start(Version version, String name) {
        starts.expect(name);
        if (version == Version.NEW) {
            operate(List.of("up"));
        } else {
            stage.start(List.of(name));
        }
    }

    private List<String> oneOfEachKind() {
        return List.of(
                Victim.FUNDS_LEADER.choose(stage).first(),
                stage.pick(stage.holders(stage.busiestShard())),
                stage.pick(stage.holders(ServiceNames.SETTLEMENT)),
                stage.pick(stage.processes(Role.GATEWAY)));
    }

    /** With the next release. */
    private void operate(List<String> command) {
        processes.disown();
        stage.meanwhile(() -> next.run(folder, command.toArray(String[]::new)));
    }

    private Version versionOf(String name) {
        return stage.answer(name).release().latestRules() > Release.THIS.latestRules() ? Version.NEW : Version.OLD;
    }

    /** Each with its size and the time of its last change. */
    private List<String> files(String name) {
        Path data = stage.dataDir(name);
        List<String> files = new ArrayList<>();
        try (Stream<Path> paths = Files.exists(data) ? Files.walk(data) : Stream.empty()) {
            for (Path path : paths.sorted().toList()) {
                files.add(path + " " + Files.size(path) + " " + Files.getLastModifiedTime(path));
            }
        } catch (IOException e) {
            throw CommandException.cannot("list", data, e);
        }
        return files;
    }
}
