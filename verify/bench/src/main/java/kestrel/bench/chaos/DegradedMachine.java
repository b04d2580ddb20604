package kestrel.bench.chaos;

import java.util.List;
import java.util.Map;
import kestrel.bench.Settings;
import kestrel.pipeline.spec.Setting;

/** One illness on each patient in turn. Trading must recover while the illness stays. */
record DegradedMachine(DegradationKind illness, List<FaultTarget> patients) implements Scenario {
    @Override
    public Map<Setting, Long> arrange(Settings settings, Scale scale) {
        return Map.of(Setting.AILMENTS, 1L);
    }

    @Override
    public void play(Stage stage, Scale scale) {
        DegradationInjector ward = new DegradationInjector(stage);
        long termsBefore = stage.termsLed();
        for (FaultTarget patient : patients) {
            stage.run.pass(scale.outage());
            String name = patient.choose(stage);
            int notesFrom = stage.target.output(name).length();
            ward.inflict(illness, name);
            ward.awaitPassedOver(name, illness.degradation, notesFrom);
            if (patient == FaultTarget.FUNDS_LEADER) {
                ward.awaitOtherLeader(List.of(name));
            }
            ward.awaitService();
            stage.run.pass(scale.outage());
            ward.cure(List.of(name));
        }
        stage.run.pass(scale.outage());
        stage.run.figure("elections", stage.termsLed() - termsBefore);
    }
}
