package kestrel.bench.chaos;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import kestrel.bench.Settings;
import kestrel.bench.chaos.Fault.Episode;
import kestrel.bench.chaos.Victim.Choice;
import kestrel.pipeline.spec.Role;
import kestrel.pipeline.spec.Setting;

/**
 * Rounds of up to three overlapping faults, some followed by a kill during the recovery. A round harms at most one
 * disk of each service, and the next starts only when every log is verified, so the cluster must survive them all.
 */
final class RandomMix implements Scenario {
    private static final int MAX_FAULTS = 3;
    private static final List<Fault> DISK_FAULTS =
            Arrays.stream(Fault.values()).filter(Fault::harmsDisk).toList();

    @Override
    public Map<Setting, Long> arrange(Settings settings, Scale scale) {
        return Scenario.churning(settings);
    }

    @Override
    public void play(Stage stage, Scale scale) {
        long endNanos = System.nanoTime() + scale.time().toNanos();
        do {
            List<String> killed = new ArrayList<>();
            List<Episode> round = draw(stage, killed);
            round.forEach(Episode::prepare);
            inRandomOrder(stage, round, scale, Episode::strike);
            inRandomOrder(stage, round, scale, Episode::relent);
            if (!killed.isEmpty() && stage.random.nextInt(3) == 0) {
                List<String> again = List.of(stage.pick(killed));
                stage.kill(again);
                stage.start(again);
            }
            stage.awaitHealthy();
            round.forEach(Episode::confirm);
            stage.run.pass(upTo(stage, scale.outage()));
        } while (System.nanoTime() < endNanos);
    }

    private static List<Episode> draw(Stage stage, List<String> killed) {
        List<Episode> round = new ArrayList<>();
        Set<String> struck = new HashSet<>();
        Set<Role> badDisks = new HashSet<>();
        for (int left = 1 + stage.random.nextInt(MAX_FAULTS); left > 0; left--) {
            Fault fault =
                    stage.pick(List.of(Fault.KILL, Fault.PAUSE, stage.pick(DISK_FAULTS), stage.pick(DISK_FAULTS)));
            Choice victim = stage.pick(fault.victims()).choose(stage);
            if (!fault.harmsDisk() && stage.random.nextInt(4) == 0) {
                victim = new Choice(List.of(stage.pick(stage.processes())), "");
            }
            Role role = stage.target.folder().member(victim.first()).role();
            if (Collections.disjoint(struck, victim.processes()) && (!fault.harmsDisk() || badDisks.add(role))) {
                struck.addAll(victim.processes());
                round.add(fault.on(stage, victim));
                // A process killed between dropping a damaged snapshot and saying so would leave no proof of it.
                if (fault != Fault.PAUSE && !(round.getLast() instanceof Episodes.BadSnapshot)) {
                    killed.addAll(victim.processes());
                }
            }
        }
        return round;
    }

    private static void inRandomOrder(Stage stage, List<Episode> round, Scale scale, Consumer<Episode> step) {
        Collections.shuffle(round, stage.random);
        for (Episode episode : round) {
            step.accept(episode);
            stage.run.pass(upTo(stage, scale.outage()));
        }
    }

    /** Short times are the likelier, since they overlap with elections and recovery. */
    private static Duration upTo(Stage stage, Duration longest) {
        double share = stage.random.nextDouble();
        return Duration.ofNanos((long) (longest.toNanos() * share * share));
    }
}
