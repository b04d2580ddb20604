package kestrel.bench.chaos;

import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import kestrel.bench.Run;
import kestrel.bench.Settings;
import kestrel.bench.Summary;
import kestrel.bench.Target;
import kestrel.cluster.ClusterPlan;
import kestrel.cluster.CommandException;
import kestrel.cluster.Layout;
import kestrel.cluster.injection.InjectedFault;
import kestrel.pipeline.spec.Setting;
import kestrel.pipeline.spec.Tuning;
import kestrel.protocol.Words;

/** A named scenario: the bench's traffic and checks, with faults. */
public final class Chaos {
    static final long NEVER_MILLIS = Duration.ofDays(30).toMillis();

    private final String name;
    private final Scenario scenario;
    private boolean hasChosenPorts;

    private Chaos(String name, Scenario scenario) {
        this.name = name;
        this.scenario = scenario;
    }

    public static List<String> names() {
        return List.copyOf(scenarios().keySet());
    }

    public static Chaos named(String name) {
        Scenario scenario = scenarios().get(name);
        if (scenario == null) {
            throw new CommandException("no scenario is called " + name + "; chaos --list names them");
        }
        return new Chaos(name, scenario);
    }

    /** The layout that the scenario is meant for. */
    public Layout layout() {
        return scenario.layout();
    }

    /** The funds partitions that it needs, unless the user asks for more. */
    public int partitions() {
        return scenario.partitions();
    }

    /** Adapts the traffic and the cluster's plan, except for the cluster settings that the plan already has. */
    public void arrange(Settings settings, Scale scale, ClusterPlan plan) {
        if (settings.workload.hasSideShow()) {
            throw new CommandException("--workload " + settings.workload + " is only for bench");
        }
        hasChosenPorts = plan.basePort != 0;
        settings.readAfterFills = true;
        settings.cancelEverything = true;
        Map<Setting, Long> tuning = new HashMap<>(scenario.arrange(settings, scale));
        if (scale.linkMbit() > 0 && tuning.put(Setting.AILMENTS, 1L) != null) {
            throw new CommandException("--link-mbit cannot go with " + name + ", which sets the links itself");
        }
        tuning.putAll(plan.tuning.overrides());
        plan.tuning = new Tuning(tuning);
        scenario.layOut(plan);
    }

    public Summary run(Target target, Settings settings, Scale scale) {
        if (!scenario.needsStandby()) {
            return play(target, settings, scale);
        }
        try (SecondSite standby = new SecondSite(target, hasChosenPorts)) {
            target.addStandby(standby.cluster());
            return play(target, settings, scale);
        }
    }

    private Summary play(Target target, Settings settings, Scale scale) {
        try (Run run = new Run(target, settings)) {
            run.figure("scenario", name);
            run.start();
            Stage stage = new Stage(run, target, settings.seed);
            try {
                stage.awaitHealthy();
                if (scale.linkMbit() > 0) {
                    InjectedFault narrow = InjectedFault.link(0, scale.linkMbit() * 125_000);
                    stage.processes().forEach(process -> narrow.inflict(target.folder(), process));
                }
                scenario.play(stage, scale);
                if (!target.isUpgraded()) {
                    PeakMemory.report(stage);
                }
            } catch (CommandException e) {
                return run.abandon(String.valueOf(e.getMessage()));
            }
            Summary summary = run.finish();
            scenario.conclude(summary);
            return summary;
        }
    }

    private static Map<String, Scenario> scenarios() {
        Map<String, Scenario> all = new LinkedHashMap<>();
        all.put("random", new RandomMix());
        all.put("overload", new Overload(false));
        all.put("surge", new Overload(true));
        all.put("lose-shard", new LostShard());
        all.put("lose-partition", new PartitionLoss());
        all.put("lose-zone", new ZoneLoss());
        all.put("silent-failures", new SilentFailures(List.of(SilentFailures.Kind.values())));
        for (SilentFailures.Kind kind : SilentFailures.Kind.values()) {
            all.put("silent-failures-" + word(kind), new SilentFailures(List.of(kind)));
        }
        all.put("wrong-elections", new Depositions());
        all.put("hand-overs", new HandOvers());
        all.put("long-run", new LongRun());
        all.put("snapshot-stall", new SnapshotStall());
        all.put("replay-storm", new ReplayStorm(ReplayStorm.Variant.ALL));
        all.put("replay-storm-one-twin", new ReplayStorm(ReplayStorm.Variant.ONE_TWIN));
        all.put("replay-storm-corrupt", new ReplayStorm(ReplayStorm.Variant.CORRUPT));
        all.put("restart-times", new RestartTimes());
        all.put("rolling-upgrade", new RollingUpgrade(false, false));
        all.put("rolling-upgrade-kills", new RollingUpgrade(true, false));
        all.put("rolling-upgrade-standby", new RollingUpgrade(false, true));
        all.put("rolling-upgrade-standby-kills", new RollingUpgrade(true, true));
        all.put("settlement-lag", new SettlementLag(SettlementLag.Variant.PLAIN));
        all.put("settlement-lag-small-budget", new SettlementLag(SettlementLag.Variant.SMALL_BUDGET));
        all.put("settlement-lag-shard-kills", new SettlementLag(SettlementLag.Variant.SHARD_KILLS));
        for (Hogging hogging : Hogging.values()) {
            all.put(word(hogging), hogging);
        }
        for (Runbook runbook : Runbook.values()) {
            all.put(word(runbook), runbook);
        }
        for (Expansion expansion : Expansion.values()) {
            all.put(word(expansion), expansion);
        }
        for (SiteChange change : SiteChange.values()) {
            all.put(word(change), change);
        }
        for (Fault fault : Fault.values()) {
            all.put(word(fault), new InTurn(fault, fault.victims()));
            for (Victim victim : fault.victims()) {
                all.put(word(fault) + "-" + word(victim), new InTurn(fault, List.of(victim)));
            }
        }
        for (DegradationKind kind : DegradationKind.values()) {
            all.put(word(kind), new DegradedMachine(kind, kind.victims()));
            for (FaultTarget victim : kind.victims()) {
                all.put(word(kind) + "-" + word(victim), new DegradedMachine(kind, List.of(victim)));
            }
        }
        for (Complication complication : Complication.values()) {
            all.put(word(complication), complication);
        }
        return all;
    }

    private static String word(Enum<?> value) {
        return Words.of(value).replace('_', '-');
    }
}
