package kestrel.bench.chaos;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import kestrel.bench.Settings;
import kestrel.bench.load.Load;
import kestrel.cluster.ClusterFolder;
import kestrel.node.Defect;
import kestrel.operations.Asides;
import kestrel.operations.Growth;
import kestrel.operations.Readiness;
import kestrel.operations.Restarts;
import kestrel.operations.Site;
import kestrel.pipeline.spec.ProcessSpec;
import kestrel.pipeline.spec.Role;
import kestrel.pipeline.spec.ServiceNames;
import kestrel.pipeline.spec.Setting;
import kestrel.protocol.Stamp;

/** An operator's procedure from the manual, followed while traffic runs. */
enum Runbook implements Scenario {
    ROLLING_RESTART,
    GROW,
    REPLACE_MACHINE,
    SET_ASIDE;

    static final Growth.Place HERE = new Growth.Place("127.0.0.1", "127.0.0.1", 0);

    @Override
    public Map<Setting, Long> arrange(Settings settings, Scale scale) {
        Map<Setting, Long> tuning = new HashMap<>(Scenario.churning(settings));
        tuning.remove(Setting.RESUME_GRACE_MS);
        return tuning;
    }

    @Override
    public void play(Stage stage, Scale scale) {
        stage.run.pass(scale.outage());
        try (Site site = new Site(stage.target.cluster(), Load.PATIENCE)) {
            if (this == SET_ASIDE) {
                setAside(stage, site, scale);
            } else {
                withoutRefusals(stage, site);
            }
        }
        stage.awaitHealthy();
        stage.run.pass(scale.outage());
    }

    private void withoutRefusals(Stage stage, Site site) {
        long before = stage.run.load().refusals();
        switch (this) {
            case GROW -> grow(stage, new Growth(site));
            case REPLACE_MACHINE -> replace(stage, site);
            default -> {
                stage.injected("handed the lead to " + Restarts.handOver(site, 0, ""));
                Restarts.roll(site, List.of());
                stage.injected("restarted every process");
            }
        }
        if (stage.run.load().refusals() > before) {
            stage.run.violation(stage.run.load().refusals() - before + " requests were refused during planned work");
        }
    }

    private static void grow(Stage stage, Growth growth) {
        String old = stage.holders(stage.busiestShard()).getFirst();
        stage.injected("added " + growth.add(Role.GATEWAY, HERE).name());
        String added = growth.add(Role.MATCHING, HERE).name();
        growth.move(stage.busiestShard(), old, added);
        stage.injected("added " + added + ", and moved " + (1 + growth.balance()) + " twins");
        growth.remove(old);
        stage.injected("removed " + old);
        if (stage.answer(added).shards().isEmpty()) {
            stage.run.violation(added + " runs no shard");
        }
    }

    /** The funds leader and a matching process each lose their disk, and come back at another address. */
    private static void replace(Stage stage, Site site) {
        for (String name : List.of(
                Victim.FUNDS_LEADER.choose(stage).first(),
                stage.holders(stage.busiestShard()).getFirst())) {
            Readiness.await(site, name);
            stage.kill(List.of(name));
            ClusterFolder.deleteTree(stage.dataDir(name));
            ProcessSpec old = stage.target.folder().member(name);
            ProcessSpec moved = new Growth(site).replace(name, new Growth.Place("127.0.0.2", "127.0.0.2", 0));
            stage.injected("moved " + name + " from " + old.address() + " to " + moved.address());
            stage.awaitHealthy();
        }
    }

    private static void setAside(Stage stage, Site site, Scale scale) {
        String shard = stage.busiestShard();
        List<String> twins = stage.holders(shard);
        stage.kill(twins);
        Defect defect = new Defect(
                stage.target.listing().pairs().getFirst().shard(),
                Stamp.next(0, TimeUnit.MILLISECONDS.toMicros(System.currentTimeMillis()), 0));
        twins.forEach(twin -> defect.plant(stage.folder(twin, "")));
        stage.start(twins);
        stage.expect(
                "both twins to fail",
                () -> twins.stream()
                        .allMatch(twin -> stage.target.output(twin).contains(shard + " fails on the batch")));
        stage.injected(shard + " fails on one batch");
        stage.awaitResults();
        Asides.setAside(site, shard);
        String settlement = stage.holders(ServiceNames.SETTLEMENT).getFirst();
        long ledgerEnd = stage.answer(settlement)
                .service(ServiceNames.SETTLEMENT)
                .orElseThrow()
                .end();
        stage.run.pass(scale.outage());
        stage.expect(
                "the ledger to grow without the shard",
                () -> stage.status(settlement, ServiceNames.SETTLEMENT)
                        .filter(status -> status.end() > ledgerEnd + 1000)
                        .isPresent());
        twins.forEach(twin -> Defect.remove(stage.folder(twin, "")));
        Restarts.roll(site, twins);
        Asides.bringBack(site, shard);
        stage.injected("set aside, fixed and brought back " + shard);
    }
}
