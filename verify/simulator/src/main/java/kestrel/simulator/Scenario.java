package kestrel.simulator;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.random.RandomGenerator;
import kestrel.pipeline.mesh.Relays;
import kestrel.pipeline.spec.ClusterSpec;
import kestrel.pipeline.spec.Setting;
import kestrel.pipeline.spec.Tuning;

/**
 * The parameters of one simulated run, drawn from its seed: the cluster's size, the traffic, the settings and the kinds
 * of fault.
 *
 * @param beyondRepair whether disks go bad without limit, so that the cluster may rightly stay down
 * @param losesMachines whether, after the storm, some machines go for good and the rest restart without them
 */
record Scenario(
        int partitions,
        int matchingProcesses,
        int shards,
        int pairs,
        int traders,
        int accountsPerTrader,
        Duration requestGap,
        Duration storm,
        Duration faultGap,
        List<Fault> faults,
        boolean beyondRepair,
        boolean losesMachines,
        Tuning tuning) {
    static final int GATEWAYS = 2;
    static final int SETTLEMENT_PROCESSES = 2;
    private static final int OTHER_PROCESSES = GATEWAYS + SETTLEMENT_PROCESSES + 1;
    private static final int LEAST_MATCHING_PROCESSES = 2;
    static final int LEAST_MACHINES = OTHER_PROCESSES + ClusterSpec.MEMBERS + LEAST_MATCHING_PROCESSES;

    /** With zero machines, the seed picks a small number. */
    static Scenario draw(RandomGenerator random, int machines) {
        int partitions = Dice.pick(random, List.of(1, 1, 1, 2, 2, 3));
        int matching = random.nextInt(LEAST_MATCHING_PROCESSES, 4);
        int shards = random.nextInt(1, 4);
        int relays = machines > 0 ? Relays.suiting(machines) : Dice.pick(random, List.of(0, 0, 0, 2));
        if (machines > 0) {
            partitions = Math.min(partitions, Math.max(1, (machines - LEAST_MACHINES) / ClusterSpec.MEMBERS));
            matching =
                    machines - relays - OTHER_PROCESSES - ClusterSpec.MEMBERS * (partitions > 1 ? partitions + 1 : 1);
            shards = Math.max(shards, matching / 2);
        }
        double share = Dice.pick(random, List.of(0.15, 0.4, 1.0));
        List<Fault> faults = Arrays.stream(Fault.values())
                .filter(fault -> !Fault.OF_PLOTS.contains(fault) && random.nextDouble() < share)
                .toList();
        boolean beyondRepair = random.nextInt(10) == 0;
        return new Scenario(
                partitions,
                matching,
                shards,
                shards + random.nextInt(3),
                random.nextInt(1, 4),
                random.nextInt(2, 5),
                Duration.ofMillis(random.nextInt(10, 60)),
                Duration.ofMillis(random.nextInt(2000, 7000)),
                Duration.ofMillis(Dice.pick(random, List.of(100, 250, 600))),
                faults.isEmpty() ? List.of(Fault.POWER_LOSS) : faults,
                beyondRepair,
                !beyondRepair && random.nextInt(5) == 0,
                drawTuning(random).with(Setting.RELAYS, relays));
    }

    /** With a budget of only a few segments of the funds log. */
    Scenario withSmallBudget() {
        long segment = 64 * 1024;
        return with(
                faults, tuning.with(Setting.FUNDS_SEGMENT_BYTES, segment).with(Setting.DISK_BUDGET_BYTES, 6 * segment));
    }

    /** With so many requests that some of each kind arrive while expired orders are still on the books. */
    Scenario withDenseTraffic() {
        return with(Duration.ofMillis(3L * traders), faults, tuning);
    }

    /** With a leader that waits for commits after a few requests. */
    Scenario withLittleUndo() {
        return with(faults, tuning.with(Setting.UNDO_BYTES, 1024));
    }

    /** Together, they strike about as often as the others do. */
    Scenario withMore(List<Fault> more) {
        List<Fault> all = new ArrayList<>(faults);
        more.forEach(fault -> all.addAll(Collections.nCopies(Math.ceilDiv(faults.size(), more.size()), fault)));
        return with(List.copyOf(all), tuning);
    }

    private Scenario with(List<Fault> newFaults, Tuning newTuning) {
        return with(requestGap, newFaults, newTuning);
    }

    private Scenario with(Duration newRequestGap, List<Fault> newFaults, Tuning newTuning) {
        return new Scenario(
                partitions,
                matchingProcesses,
                shards,
                pairs,
                traders,
                accountsPerTrader,
                newRequestGap,
                storm,
                faultGap,
                newFaults,
                beyondRepair,
                losesMachines,
                newTuning);
    }

    int accounts() {
        return traders * accountsPerTrader;
    }

    /** Whether the storm leaves every clock alone. */
    boolean hasTrueClocks() {
        return !faults.contains(Fault.CLOCK_JUMP) && !faults.contains(Fault.CLOCK_DRIFT);
    }

    Duration time(Setting setting) {
        return Duration.ofNanos(tuning.nanos(setting));
    }

    /** Everything is tiny, so that segments roll, memory overflows to disk and logs are trimmed all the time. */
    private static Tuning drawTuning(RandomGenerator random) {
        return Tuning.DEFAULT
                .with(Setting.HELD_BATCHES, 3)
                .with(Setting.FAILURE_TIMEOUT_MS, random.nextInt(80, 250))
                .with(Setting.LINK_TIMEOUT_MS, random.nextInt(400, 2000))
                .with(Setting.MARK_OUT_MS, random.nextInt(200, 1200))
                .with(Setting.REPLACE_TWIN_MS, random.nextInt(500, 2000))
                .with(Setting.BATCH_GAP_US, random.nextInt(1000))
                .with(Setting.FUNDS_SEGMENT_BYTES, 512 << random.nextInt(5))
                .with(Setting.FUNDS_CACHE_BYTES, 512 << random.nextInt(6))
                .with(Setting.SEGMENT_BYTES, 512 << random.nextInt(3))
                .with(Setting.CACHE_BYTES, 512 << random.nextInt(5))
                .with(Setting.SNAPSHOT_REPLAY_BYTES, 1024 << random.nextInt(5))
                .with(Setting.SNAPSHOT_PINNED_BYTES, 4096 << random.nextInt(4))
                .with(Setting.SNAPSHOT_INTERVAL_MS, random.nextInt(200, 1500))
                .with(Setting.RESUME_GRACE_MS, Dice.pick(random, List.of(400, 1500, 3000, 30_000)))
                .with(Setting.SCRUB_INTERVAL_MS, random.nextInt(500, 4000))
                .with(Setting.DISK_RESERVE_BYTES, Dice.pick(random, List.of(0, 1 << 20)));
    }
}
