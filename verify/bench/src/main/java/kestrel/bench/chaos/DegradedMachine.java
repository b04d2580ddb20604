package kestrel.bench.chaos;

import java.util.List;
import java.util.Map;
import kestrel.bench.Settings;
import kestrel.pipeline.spec.Setting;

/** A chaos scenario: injects one kind of slowness into each target process in turn. Trading must recover while the fault is still there. */
record DegradedMachine(DegradationKind degradation, List<FaultTarget> targets) implements Scenario {
    @Override
    public Map<Setting, Long> arrange(Settings settings, Scale scale) {
        return Map.of(Setting.AILMENTS, 1L);
    }

    @Override
    public void play(Stage stage, Scale scale) {
        DegradationInjector injector = new DegradationInjector(stage);
        long termsBefore = stage.termsLed();
        for (FaultTarget target : targets) {
            stage.run.pass(scale.outage());
            String name = target.choose(stage);
            int notesFrom = stage.target.output(name).length();
            injector.inflict(degradation, name);
            injector.awaitPassedOver(name, degradation.degradation, notesFrom);
            if (target == FaultTarget.FUNDS_LEADER) {
                injector.awaitOtherLeader(List.of(name));
            }
            injector.awaitService();
            stage.run.pass(scale.outage());
            injector.cure(List.of(name));
        }
        stage.run.pass(scale.outage());
        stage.run.figure("elections", stage.termsLed() - termsBefore);
    }
}
