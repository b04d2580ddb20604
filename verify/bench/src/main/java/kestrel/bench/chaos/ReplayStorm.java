package kestrel.bench.chaos;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import kestrel.bench.Settings;
import kestrel.cluster.Layout;
import kestrel.pipeline.health.ServiceStatus;
import kestrel.pipeline.spec.Role;
import kestrel.pipeline.spec.Setting;

/** Matching processes are killed just before the deep shard's snapshot is due, and started together. */
record ReplayStorm(Variant variant) implements Scenario {
    enum Variant {
        ALL,
        /** As many as leave every shard one live twin. */
        ONE_TWIN,
        /** All, and every newest snapshot is damaged. */
        CORRUPT
    }

    @Override
    public Layout layout() {
        return Layout.VENUE;
    }

    @Override
    public Map<Setting, Long> arrange(Settings settings, Scale scale) {
        settings.deepOrders = scale.restingOrders();
        return Scenario.snapshotsWithinSeconds(settings);
    }

    @Override
    public void play(Stage stage, Scale scale) {
        List<String> victims = variant == Variant.ONE_TWIN ? oneTwinOfEach(stage) : stage.processes(Role.MATCHING);
        stage.run.load().beginPhase("before");
        int snapshots = variant == Variant.CORRUPT ? 2 : 1;
        stage.expect(
                snapshots + " snapshots of every shard",
                Stage.LONGEST_SNAPSHOT_CYCLE,
                () -> services(stage, victims)
                        .allMatch(status -> status.snapshots().size() >= snapshots));
        List<Runnable> damage = new ArrayList<>();
        List<Runnable> proofs = new ArrayList<>();
        if (variant == Variant.CORRUPT) {
            victims.forEach(victim -> services(stage, List.of(victim))
                    .forEach(status -> damage.add(() -> {
                        String path = SnapshotDamage.FLIPPED.inflict(stage, victim, status.service());
                        proofs.add(() -> SnapshotDamage.confirmNoticed(stage, victim, path));
                    })));
        }
        String shard = stage.busiestShard();
        List<String> deep = stage.holders(shard);
        for (String v : System.getenv("TRY").split(" ")) {
            System.setProperty("try.first", v.split("/")[0]);
            System.setProperty("try.gap", v.split("/")[1]);
            stage.awaitSnapshotNearlyDue(deep, shard);
            stage.kill(victims);
            long t0 = System.nanoTime();
            long[] at = new long[2];
            stage.start(victims);
            List<String> small = victims.stream().filter(n -> !deep.contains(n)).toList();
            stage.expect("storm", () -> {
                if (at[0] == 0 && stage.areLive(deep)) at[0] = System.nanoTime() - t0;
                if (at[1] == 0 && stage.areLive(small)) at[1] = System.nanoTime() - t0;
                return at[0] > 0 && at[1] > 0;
            });
            System.err.println("STORM " + v + " deep " + at[0] / 1_000_000 + " small " + at[1] / 1_000_000 + " MB " + services(stage, victims).mapToLong(ServiceStatus::regeneratedBytes).sum() / 1_000_000);
            stage.run.pass(java.time.Duration.ofSeconds(13));
        }
        System.err.println("DONE");
        stage.awaitSnapshotNearlyDue(
                stage.holders(shard).stream().filter(victims::contains).toList(), shard);

        stage.run.load().beginPhase("down");
        stage.kill(victims);
        damage.forEach(Runnable::run);
        stage.run.load().beginPhase("during");
        stage.run.figure("recovery_ms", stage.timeStart(victims).toMillis());

        stage.run.load().beginPhase("after");
        proofs.forEach(Runnable::run);
        long regenerated = services(stage, victims)
                .mapToLong(ServiceStatus::regeneratedBytes)
                .sum();
        if (regenerated == 0) {
            stage.run.violation("no restarted shard regenerated any of its log");
        }
        stage.run.figure("regenerated_bytes", regenerated);
        stage.run.figure("restarted_processes", (long) victims.size());
        stage.run.figure("damaged_snapshots", (long) proofs.size());
        stage.run.figure("resting_orders", scale.restingOrders());
        stage.awaitHealthy();
        stage.run.pass(scale.outage());
    }

    /** Starts with a twin of the deep shard, and adds every process that shares no service with those chosen. */
    private static List<String> oneTwinOfEach(Stage stage) {
        List<String> candidates = new ArrayList<>(stage.processes(Role.MATCHING));
        candidates.addFirst(stage.holders(stage.busiestShard()).getFirst());
        List<String> chosen = new ArrayList<>();
        Set<String> losingATwin = new HashSet<>();
        for (String candidate : candidates) {
            List<String> held = services(stage, List.of(candidate))
                    .map(ServiceStatus::service)
                    .toList();
            if (Collections.disjoint(held, losingATwin)) {
                losingATwin.addAll(held);
                chosen.add(candidate);
            }
        }
        return chosen;
    }

    private static Stream<ServiceStatus> services(Stage stage, List<String> processes) {
        return processes.stream().flatMap(process -> stage.answer(process).services().stream());
    }
}
