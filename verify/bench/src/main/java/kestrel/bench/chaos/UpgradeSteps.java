package kestrel.bench.chaos;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import kestrel.bench.OtherRelease;
import kestrel.bench.load.Load;
import kestrel.cluster.ClusterFolder;
import kestrel.cluster.CommandException;
import kestrel.cluster.LocalProcesses;
import kestrel.operations.Restarts;
import kestrel.operations.Site;
import kestrel.pipeline.spec.Role;
import kestrel.pipeline.spec.ServiceNames;
import kestrel.protocol.Release;
import kestrel.runtime.Futures;

/** One run of a {@link RollingUpgrade}. */
final class UpgradeSteps {
    private enum Version {
        OLD,
        NEW
    }

    private final Stage stage;
    private final OtherRelease next;
    private final Duration calm;
    private final boolean withKills;
    private final ClusterFolder folder;
    private final LocalProcesses processes;

    /** A restart also starts a process that has crashed, so only the count shows that. */
    private final Map<String, Long> expectedStarts = new HashMap<>();

    UpgradeSteps(Stage stage, OtherRelease next, Duration calm, boolean withKills) {
        this.stage = stage;
        this.next = next;
        this.calm = calm;
        this.withKills = withKills;
        folder = stage.target.folder();
        processes = stage.target.processes();
        stage.processes().forEach(name -> expectedStarts.put(name, starts(name)));
    }

    void play() {
        long refusedBefore = stage.run.load().refusals();
        roll(Version.NEW, "went forward");
        roll(Version.OLD, "went back");
        roll(Version.NEW, "went forward again");
        // This release's tools can ask the processes nothing after the finalization.
        List<String> victims = oneOfEachKind();
        stage.target.cluster().close();
        operate(List.of("upgrade", "finalize"));
        stage.target.upgradedTo(next);
        stage.injected("finalized the upgrade");
        if (withKills) {
            victims.forEach(this::returnWithOldRelease);
        }
        stage.run.pass(calm);
        stage.awaitResults();
        long refused = stage.run.load().refusals() - refusedBefore;
        if (refused > 0 && !withKills) {
            stage.run.violation(refused + " requests were refused during the upgrade");
        }
        stage.requireRunning(stage.processes());
        expectedStarts.forEach((name, expected) -> {
            if (starts(name) != expected) {
                stage.run.violation(name + " started " + starts(name) + " times, and not " + expected);
            }
        });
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

    private void restart(Version to, List<String> names) {
        if (to == Version.NEW) {
            operate(Stream.concat(Stream.of("restart"), names.stream()).toList());
        } else {
            meanwhile(() -> {
                try (Site site = new Site(stage.target.cluster(), Load.PATIENCE)) {
                    Restarts.roll(site, names);
                }
            });
        }
        stage.awaitHealthy();
        for (String name : names) {
            expectStart(name);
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
        expectStart(name);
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
        meanwhile(() -> next.run(folder, command.toArray(String[]::new)));
    }

    /** The run goes on reporting its progress. */
    private void meanwhile(Runnable work) {
        CompletableFuture<Void> done = CompletableFuture.runAsync(work, Thread.ofPlatform()::start);
        while (!done.isDone()) {
            var _ = stage.run.await(Load.PATIENCE, done::isDone);
        }
        Futures.join(done);
    }

    private Version versionOf(String name) {
        return stage.answer(name).release().latestRules() > Release.THIS.latestRules() ? Version.NEW : Version.OLD;
    }

    private void expectStart(String name) {
        expectedStarts.merge(name, 1L, Long::sum);
    }

    private long starts(String name) {
        return stage.target
                .output(name)
                .lines()
                .filter(note -> note.contains(name + " starts as pid "))
                .count();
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
