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

    void inflict(DegradationKind kind, String victim) {
        inflict(kind.injectedFaults(stage, victim));
        stage.injected(Words.of(kind).replace('_', ' ') + " on " + victim);
    }

    void inflict(Map<String, InjectedFault> injectedFaults) {
        injectedFaults.forEach((process, injectedFault) -> injectedFault.inflict(stage.target.folder(), process));
        faulty.addAll(injectedFaults.keySet());
    }

    /** Its own notes are the proof, since a process with a narrow link may be too slow to give its status. */
    void awaitPassedOver(String victim, Degradation cause, int notesFrom) {
        stage.expect(
                victim + " to be found degraded, with " + Words.of(cause),
                () -> stage.target.output(victim).indexOf(cause.describe(), notesFrom) >= 0);
    }

    void awaitOtherLeader(List<String> victims) {
        int partition = stage.target.folder().member(victims.getFirst()).partition();
        List<String> others = stage.target.folder().spec().members(partition).stream()
                .filter(member -> !victims.contains(member))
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

    void cure(List<String> victims) {
        relent();
        stage.awaitHealthy();
        stage.expect(
                victims + " to be well again",
                () -> victims.stream().allMatch(name -> stage.answer(name).degradation() == null));
    }
}
