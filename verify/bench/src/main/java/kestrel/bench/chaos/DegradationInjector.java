package kestrel.bench.chaos;

import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import kestrel.cluster.injection.InjectedFault;
import kestrel.pipeline.health.Degradation;
import kestrel.pipeline.health.ProcessStatus;
import kestrel.protocol.Words;

/** Makes machines degraded, and requires that the cluster passes over them while they stay so. */
final class DegradationInjector {
    private static final Duration UNREFUSED = Duration.ofMillis(500);

    private final Stage stage;
    private final Set<String> faulty = new HashSet<>();

    DegradationInjector(Stage stage) {
        this.stage = stage;
    }

    void inflict(DegradationKind illness, String patient) {
        inflict(illness.injectedFaults(stage, patient));
        stage.injected(Words.of(illness).replace('_', ' ') + " on " + patient);
    }

    void inflict(Map<String, InjectedFault> injectedFaults) {
        injectedFaults.forEach((process, injectedFault) -> injectedFault.inflict(stage.target.folder(), process));
        faulty.addAll(injectedFaults.keySet());
    }

    /** Its own notes are the proof, since a process with a narrow link may be too slow to give its status. */
    void awaitPassedOver(String patient, Degradation cause, int notesFrom) {
        stage.expect(
                patient + " to be found degraded, with " + Words.of(cause),
                () -> stage.target.output(patient).indexOf(cause.describe(), notesFrom) >= 0);
    }

    void awaitOtherLeader(List<String> patients) {
        int partition = stage.target.folder().member(patients.getFirst()).partition();
        List<String> others = stage.target.folder().spec().members(partition).stream()
                .filter(member -> !patients.contains(member))
                .toList();
        stage.expect(
                "one of " + others + " to lead",
                () -> stage.target.statuses(others).values().stream().anyMatch(ProcessStatus::leader));
    }

    /** Results come, and nothing is refused. */
    void awaitService() {
        stage.expect("orders that are not refused", () -> {
            long refusals = stage.run.load().refusals();
            stage.run.pass(UNREFUSED);
            return stage.run.load().refusals() == refusals;
        });
        stage.awaitResults();
    }

    void relent() {
        faulty.forEach(process -> InjectedFault.NONE.inflict(stage.target.folder(), process));
        faulty.clear();
    }

    void cure(List<String> patients) {
        relent();
        stage.awaitHealthy();
        stage.expect(
                patients + " to be well again",
                () -> patients.stream().allMatch(name -> stage.answer(name).degradation() == null));
    }
}
