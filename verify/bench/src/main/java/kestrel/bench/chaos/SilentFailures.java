package kestrel.bench.chaos;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import kestrel.bench.Settings;
import kestrel.bench.Summary;
import kestrel.bench.chaos.Fault.Episode;
import kestrel.cluster.ClusterPlan;
import kestrel.cluster.CommandException;
import kestrel.cluster.Progress;
import kestrel.pipeline.health.Vital;
import kestrel.pipeline.spec.Role;
import kestrel.pipeline.spec.Setting;
import kestrel.protocol.Words;

/**
 * Something falls silent for 3 s in every 10 s, with default settings, in three zones. Each kind of victim has its own minute, and the
 * worst minute is the run's result. Faults follow the clock, and do not wait for the cluster to recover from the last one.
 */
record SilentFailures(List<Kind> kinds) implements Scenario {
    enum Kind {
        LEADER,
        FOLLOWER,
        TWIN,
        GATEWAY,
        ZONE
    }

    private static final Duration ROUND = Duration.ofSeconds(10);
    private static final Duration BEFORE = Duration.ofSeconds(2);
    private static final Duration SILENCE = Duration.ofSeconds(3);

    /** For which the gateways' requests are counted, to find the busiest. */
    private static final Duration SAMPLE = Duration.ofMillis(500);

    @Override
    public Map<Setting, Long> arrange(Settings settings, Scale scale) {
        if (scale.time().compareTo(ROUND) < 0) {
            throw new CommandException("--seconds must be at least " + ROUND.toSeconds() + ", the time of one failure");
        }
        return Map.of();
    }

    @Override
    public void layOut(ClusterPlan plan) {
        new ZoneLoss().layOut(plan);
    }

    @Override
    public void play(Stage stage, Scale scale) {
        for (Kind kind : kinds) {
            stage.run.load().beginPhase(Words.of(kind));
            var _ = stage.run.takeLongestGapNanos();
            List<Double> gaps = new ArrayList<>();
            for (int round = 0; round < scale.time().dividedBy(ROUND); round++) {
                gaps.add(playRound(stage, kind, round));
            }
            stage.run.figure(Words.of(kind) + "_gap_ms", Collections.max(gaps));
            stage.run.figure(Words.of(kind) + "_gaps_ms", gaps);
        }
        stage.run.load().beginPhase("after");
        stage.awaitHealthy();
    }

    @Override
    public void conclude(Summary summary) {
        String worst = kinds.stream()
                .map(Words::of)
                .max(Comparator.comparingLong(
                        kind -> summary.latency("result_" + kind).percentileMicros(99)))
                .orElseThrow();
        summary.figure("worst_kind", worst);
        summary.reportAsResult("result_" + worst);
    }

    /** Returns the round's longest gap, in milliseconds. */
    private static double playRound(Stage stage, Kind kind, int round) {
        long endNanos = System.nanoTime() + ROUND.toNanos();
        stage.run.pass(BEFORE);
        Episode silence = Fault.PAUSE.on(stage, new Victim.Choice(victims(stage, kind, round), ""));
        long silentUntilNanos = System.nanoTime() + SILENCE.toNanos();
        silence.strike();
        passUntil(stage, silentUntilNanos);
        double during = takeGapMillis(stage);
        silence.relent();
        passUntil(stage, endNanos);
        double after = takeGapMillis(stage);
        Progress.say(String.format(
                Locale.ROOT, "%s: gap %.1f ms at the silence, %.1f ms at the return", Words.of(kind), during, after));
        return Math.max(during, after);
    }

    private static List<String> victims(Stage stage, Kind kind, int round) {
        return switch (kind) {
            case LEADER -> List.of(inTurn(stage.leaders(), round));
            case FOLLOWER -> Victim.FUNDS_FOLLOWER.choose(stage).processes();
            // Gateways start on both twins, and leave the one that was paused last. So the other is always awaited.
            case TWIN -> List.of(inTurn(stage.holders(stage.busiestShard()), round));
            case GATEWAY -> List.of(busiestGateway(stage));
            case ZONE -> ZoneLoss.processesIn(stage, ZoneLoss.commonest(ZoneLoss.zonesOfLeaders(stage)));
        };
    }

    private static String inTurn(List<String> processes, int round) {
        return processes.get(round % processes.size());
    }

    private static String busiestGateway(Stage stage) {
        List<String> gateways = stage.processes(Role.GATEWAY);
        Map<String, Long> forwarded = new HashMap<>();
        gateways.forEach(gateway -> forwarded.put(gateway, requestsOf(stage, gateway)));
        stage.run.pass(SAMPLE);
        forwarded.replaceAll((gateway, before) -> requestsOf(stage, gateway) - before);
        return Collections.max(gateways, Comparator.comparingLong(gateway -> forwarded.getOrDefault(gateway, 0L)));
    }

    private static long requestsOf(Stage stage, String gateway) {
        return stage.vitals(gateway).sum(Vital.GATEWAY_REQUESTS_TOTAL);
    }

    private static void passUntil(Stage stage, long nanos) {
        stage.run.pass(Duration.ofNanos(nanos - System.nanoTime()));
    }

    private static double takeGapMillis(Stage stage) {
        return Math.round(stage.run.takeLongestGapNanos() / 1e5) / 10.0;
    }
}
