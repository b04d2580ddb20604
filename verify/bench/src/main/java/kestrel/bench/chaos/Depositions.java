package kestrel.bench.chaos;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import kestrel.bench.Settings;
import kestrel.bench.load.Load;
import kestrel.cluster.CommandException;
import kestrel.pipeline.health.ProcessStatus;
import kestrel.pipeline.spec.Role;
import kestrel.pipeline.spec.Setting;

/**
 * Deposes healthy leaders as fast as the cluster allows. Each is paused until another member leads, and the next is chosen once it is a
 * follower again. The least failure timeout makes that several times a second.
 */
final class Depositions implements Scenario {
    private static final long FAILURE_TIMEOUT_MILLIS = 10;
    private static final Duration GLANCE = Duration.ofMillis(1);
    /** So that each leader has decided something. */
    private static final Duration TENURE = Duration.ofMillis(50);

    private static final Pattern UNDO = Pattern.compile("undid \\d+ bytes .* in (\\d+) microseconds");

    @Override
    public Map<Setting, Long> arrange(Settings settings, Scale scale) {
        return Map.of(Setting.FAILURE_TIMEOUT_MS, FAILURE_TIMEOUT_MILLIS);
    }

    @Override
    public void play(Stage stage, Scale scale) {
        List<Double> returns = new ArrayList<>();
        for (long endNanos = System.nanoTime() + scale.time().toNanos(); System.nanoTime() < endNanos; ) {
            returns.add(depose(stage, stage.pick(stage.leaders())));
            stage.run.pass(TENURE);
        }
        stage.awaitHealthy();

        List<Long> undoMicros = stage.processes(Role.FUNDS).stream()
                .flatMap(member -> stage.target.output(member).lines())
                .map(UNDO::matcher)
                .filter(Matcher::find)
                .map(note -> Long.parseLong(note.group(1)))
                .sorted()
                .toList();
        Collections.sort(returns);
        stage.run.figure("deposed_leaders", returns.size());
        stage.run.figure("follower_again_median_ms", returns.get(returns.size() / 2));
        stage.run.figure("follower_again_longest_ms", returns.getLast());
        stage.run.figure("undos", undoMicros.size());
        if (!undoMicros.isEmpty()) {
            stage.run.figure("undo_median_us", undoMicros.get(undoMicros.size() / 2));
            stage.run.figure("undo_longest_us", undoMicros.getLast());
        }
    }

    /** Returns the milliseconds from the end of its pause until it has caught up, and could lead again. */
    private static double depose(Stage stage, String leader) {
        int partition = stage.target.folder().member(leader).partition();
        List<String> others = stage.processes(other -> other.role() == Role.FUNDS
                && other.partition() == partition
                && !other.name().equals(leader));
        stage.target.processes().pause(List.of(leader));
        try {
            awaitAny(stage, others, "a successor to " + leader, status -> status.leader() && status.live());
        } finally {
            stage.target.processes().resume(List.of(leader));
        }
        long resumedNanos = System.nanoTime();
        // Its first answer may be from before it has read that it is deposed, and it may even be elected again.
        awaitAny(
                stage,
                List.of(leader),
                leader + " to follow",
                status -> status.live() && (!status.leader() || !isAnyLeader(stage, others)));
        return Math.round((System.nanoTime() - resumedNanos) / 1e5) / 10.0;
    }

    private static boolean isAnyLeader(Stage stage, List<String> members) {
        return stage.target.statuses(members).values().stream().anyMatch(ProcessStatus::leader);
    }

    /** It looks more often than {@link Stage#expect} does. */
    private static void awaitAny(Stage stage, List<String> members, String what, Predicate<ProcessStatus> test) {
        long endNanos = System.nanoTime() + Load.PATIENCE.toNanos();
        while (stage.target.statuses(members).values().stream().noneMatch(test)) {
            if (System.nanoTime() > endNanos) {
                throw new CommandException("waited " + Load.PATIENCE.toSeconds() + " s in vain for " + what);
            }
            LockSupport.parkNanos(GLANCE.toNanos());
        }
    }
}
