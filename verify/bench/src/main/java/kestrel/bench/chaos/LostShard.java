package kestrel.bench.chaos;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import kestrel.bench.Settings;
import kestrel.bench.load.Load;
import kestrel.cluster.ClusterFolder;
import kestrel.operations.ArchivedBackups;
import kestrel.operations.ShardRebuild;
import kestrel.operations.Site;
import kestrel.pipeline.spec.ServiceNames;
import kestrel.pipeline.spec.Setting;

/** Both machines of the busiest shard lose their disks, once funds has trimmed its log past the last backup. */
final class LostShard implements Scenario {
    @Override
    public Map<Setting, Long> arrange(Settings settings, Scale scale) {
        return settings.rate >= 200_000 ? Map.of() : Runbook.REPLACE_MACHINE.arrange(settings, scale);
    }

    @Override
    public void play(Stage stage, Scale scale) {
        stage.run.pass(scale.outage());
        try (Site site = new Site(stage.target.cluster(), Load.PATIENCE)) {
            stage.run.load().beginPhase("backup");
            long began = System.nanoTime();
            var _ = ArchivedBackups.take(site);
            stage.run.figure(
                    "backup_ms", Duration.ofNanos(System.nanoTime() - began).toMillis());
        }
        stage.run.load().beginPhase("before");
        String funds = ServiceNames.funds(0);
        List<String> members = stage.holders(funds);
        long backedUp =
                stage.answer(members.getFirst()).service(funds).orElseThrow().end();
        stage.expect(
                "funds to trim its log",
                Stage.LONGEST_SNAPSHOT_CYCLE,
                () -> members.stream()
                        .allMatch(member -> stage.status(member, funds)
                                .filter(log -> log.start() > backedUp)
                                .isPresent()));

        String shard = stage.busiestShard();
        List<String> twins = stage.holders(shard);
        stage.run.load().beginPhase("during");
        long lost = System.nanoTime();
        stage.kill(twins);
        twins.forEach(twin -> ClusterFolder.deleteTree(stage.dataDir(twin)));
        stage.start(twins);
        stage.awaitResults();
        try (Site site = new Site(stage.target.cluster(), Load.PATIENCE)) {
            List<String> rebuilt = ShardRebuild.run(site, List.of(), null);
            if (!rebuilt.contains(shard)) {
                stage.run.violation(shard + " came back without being rebuilt");
            }
            stage.run.figure("rebuilt_shards", (long) rebuilt.size());
        }
        stage.run.figure(
                "rebuild_ms", Duration.ofNanos(System.nanoTime() - lost).toMillis());
        stage.run.load().beginPhase("after");
        stage.awaitHealthy();
        stage.run.pass(scale.outage());
    }
}
