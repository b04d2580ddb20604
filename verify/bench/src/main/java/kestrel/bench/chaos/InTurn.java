package kestrel.bench.chaos;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import kestrel.bench.Settings;
import kestrel.bench.chaos.Fault.Episode;
import kestrel.pipeline.spec.Setting;

/** A chaos scenario that injects one kind of fault into each victim in turn, with a full recovery in between. */
record InTurn(Fault fault, List<Victim> victims) implements Scenario {
    @Override
    public Map<Setting, Long> arrange(Settings settings, Scale scale) {
        // Kills and pauses are how failover is timed, so they run with the usual settings.
        if (fault == Fault.KILL || fault == Fault.PAUSE) {
            return Map.of();
        }
        Map<Setting, Long> tuning = new HashMap<>(Scenario.churning(settings));
        if (fault == Fault.LOSE) {
            tuning.put(Setting.REPLACE_TWIN_MS, 3000L);
        }
        return tuning;
    }

    @Override
    public void play(Stage stage, Scale scale) {
        for (Victim victim : victims) {
            stage.run.pass(scale.outage());
            Episode episode = fault.on(stage, victim.choose(stage));
            episode.prepare();
            long refusedBefore = stage.run.load().refusals();
            episode.strike();
            stage.run.pass(scale.outage());
            if (victim.sparesTrading()) {
                stage.awaitResults();
            } else if (victim == Victim.TWINS) {
                stage.expect(
                        "refusals while the shard is away",
                        () -> stage.run.load().refusals() > refusedBefore);
            }
            episode.relent();
            stage.awaitHealthy();
            episode.confirm();
        }
        stage.run.pass(scale.outage());
    }
}
