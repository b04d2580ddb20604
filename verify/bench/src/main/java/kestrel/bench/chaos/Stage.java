package kestrel.bench.chaos;

import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import kestrel.bench.Run;
import kestrel.bench.Target;
import kestrel.bench.load.Load;
import kestrel.cluster.CommandException;
import kestrel.cluster.Progress;
import kestrel.log.Folder;
import kestrel.pipeline.health.ProcessStatus;
import kestrel.pipeline.health.ServiceStatus;
import kestrel.pipeline.health.Vitals;
import kestrel.pipeline.spec.ProcessSpec;
import kestrel.pipeline.spec.Role;
import kestrel.pipeline.spec.ServiceNames;
import kestrel.runtime.FolderDisk;
import kestrel.runtime.Futures;

/**
 * The test cluster that a chaos scenario runs on, with traffic flowing, and the steps that scenarios are made of: find
 * a process, kill or start it, and wait for recovery. A step that does not come about, whether a fault that had no
 * effect or a recovery that did not finish, fails the scenario.
 */
final class Stage {
    static final Duration LONGEST_SNAPSHOT_CYCLE = Duration.ofMinutes(10);
    private static final int NEARLY_DUE_PERCENT = 90;

    final Run run;
    final Target target;
    final RandomGenerator random;
    private final Set<String> lost = new HashSet<>();
    private long faults;

    Stage(Run run, Target target, long seed) {
        this.run = run;
        this.target = target;
        random = new SplittableRandom(seed);
    }

    /** The processes that have not been lost for good. */
    List<String> processes() {
        return processes(_ -> true);
    }

    List<String> processes(Role role) {
        return processes(member -> member.role() == role);
    }

    List<String> processes(Predicate<ProcessSpec> wanted) {
        return target.folder().members().stream()
                .filter(wanted)
                .map(ProcessSpec::name)
                .filter(name -> !lost.contains(name))
                .toList();
    }

    /** The shard of the busiest pair, which also holds the deep book. */
    String busiestShard() {
        return ServiceNames.shard(target.listing().pairs().getFirst().shard());
    }

    /** The running processes that hold a service. */
    List<String> holders(String service) {
        return target.processes().running(processes()).stream()
                .filter(process -> answer(process).service(service).isPresent())
                .toList();
    }

    Optional<ServiceStatus> status(String process, String service) {
        return Optional.ofNullable(target.statuses(List.of(process)).get(process))
                .flatMap(status -> status.service(service));
    }

    /** The status of a process that should be running, which a busy machine may be slow to give. */
    ProcessStatus answer(String process) {
        Map<String, ProcessStatus> answers = new HashMap<>();
        expect("the status of " + process, () -> {
            answers.putAll(target.statuses(List.of(process)));
            return !answers.isEmpty();
        });
        return answers.values().iterator().next();
    }

    Vitals vitals(String process) {
        List<Vitals> answers = new ArrayList<>();
        expect("the vitals of " + process, () -> answers.addAll(target.cluster().vitals(List.of(process))));
        return answers.getFirst();
    }

    /** Of every partition, and of the order log. */
    List<String> leaders() {
        List<String> members = processes(Role.FUNDS);
        List<String> leaders = new ArrayList<>();
        expect("one leader for each partition", () -> {
            Map<String, ProcessStatus> statuses = target.statuses(members);
            leaders.clear();
            members.stream()
                    .filter(name ->
                            statuses.containsKey(name) && statuses.get(name).leader())
                    .forEach(leaders::add);
            return leaders.size() == target.folder().spec().groups().size();
        });
        return leaders;
    }

    /** A folder in a process's data, as the {@code log} module sees it. */
    Folder folder(String process, String path) {
        return new Folder(
                new FolderDisk(dataDir(process)), path, target.folder().spec().id());
    }

    Path dataDir(String process) {
        return target.folder().dataDir(process);
    }

    <T> T pick(List<T> choices) {
        return choices.get(random.nextInt(choices.size()));
    }

    /** By the members' notes. */
    long termsLed() {
        return processes(Role.FUNDS).stream()
                .flatMap(member -> target.output(member).lines())
                .filter(note -> note.contains("Z leads term "))
                .count();
    }

    void injected(String what) {
        Progress.say("fault: " + what);
        run.figure("faults", ++faults);
    }

    void kill(Collection<String> names) {
        requireRunning(names);
        target.processes().kill(names);
        injected("killed " + String.join(", ", names));
    }

    void lose(Collection<String> names) {
        kill(names);
        lost.addAll(names);
    }

    void start(Collection<String> names) {
        target.processes().start(names);
    }

    /** Starts them, and returns how long it took until all were live. */
    Duration timeStart(List<String> names) {
        long startNanos = System.nanoTime();
        start(names);
        awaitLive(names, Load.PATIENCE);
        return Duration.ofNanos(System.nanoTime() - startNanos);
    }

    /** Waits for the worst moment to kill one of these copies, when it would have the most to replay. */
    void awaitSnapshotNearlyDue(List<String> copies, String service) {
        expect(
                "a snapshot of " + service + " nearly due",
                LONGEST_SNAPSHOT_CYCLE,
                () -> copies.stream()
                        .flatMap(copy -> answer(copy).service(service).stream())
                        .anyMatch(status -> status.snapshotDuePercent() >= NEARLY_DUE_PERCENT));
    }

    void requireRunning(Collection<String> names) {
        List<String> gone = new ArrayList<>(names);
        gone.removeAll(target.processes().running(names));
        if (!gone.isEmpty()) {
            throw new CommandException(gone + " ended without being killed: " + target.unexpectedExits());
        }
    }

    void awaitLive(List<String> names, Duration limit) {
        expect(names + " live", limit, () -> areLive(names));
    }

    boolean areLive(List<String> names) {
        return all(names, ProcessStatus::live);
    }

    /** Waits until every process is live, every log has been found whole, and traffic flows. */
    void awaitHealthy() {
        awaitLive(processes(), Load.PATIENCE);
        expect(
                "every log whole",
                () -> all(processes(), status -> status.services().stream().allMatch(ServiceStatus::whole)));
        awaitResults();
    }

    /** The run goes on reporting its progress. */
    void meanwhile(Runnable work) {
        CompletableFuture<Void> done = CompletableFuture.runAsync(work, Thread.ofPlatform()::start);
        while (!done.isDone()) {
            var _ = run.await(Load.PATIENCE, done::isDone);
        }
        Futures.join(done);
    }

    void awaitResults() {
        long wanted = run.load().results() + 100;
        expect("results for clients", () -> run.load().results() >= wanted);
    }

    void expect(String what, BooleanSupplier condition) {
        expect(what, Load.PATIENCE, condition);
    }

    void expect(String what, Duration limit, BooleanSupplier condition) {
        boolean held = run.await(limit, () -> {
            List<String> exits = target.unexpectedExits();
            if (!exits.isEmpty()) {
                throw new CommandException(String.join("; ", exits));
            }
            return condition.getAsBoolean();
        });
        if (!held) {
            throw new CommandException("waited " + limit.toSeconds() + " s in vain for: " + what);
        }
    }

    private boolean all(List<String> names, Predicate<ProcessStatus> test) {
        Map<String, ProcessStatus> statuses = target.statuses(names);
        return statuses.size() == names.size() && statuses.values().stream().allMatch(test);
    }
}
