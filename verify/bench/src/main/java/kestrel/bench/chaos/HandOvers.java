package kestrel.bench.chaos;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import kestrel.bench.Settings;
import kestrel.bench.load.Load;
import kestrel.operations.Restarts;
import kestrel.operations.Site;
import kestrel.pipeline.spec.Setting;

/** Passes the lead of partition 0 round its members, with default settings. The first two go to members that have never led. */
final class HandOvers implements Scenario {
    @Override
    public Map<Setting, Long> arrange(Settings settings, Scale scale) {
        return Map.of();
    }

    @Override
    public void play(Stage stage, Scale scale) {
        List<String> members = stage.target.folder().spec().members(0);
        int leader = members.indexOf(
                stage.leaders().stream().filter(members::contains).findFirst().orElseThrow());
        long refusedBefore = stage.run.load().refusals();
        List<Double> gaps = new ArrayList<>();
        try (Site site = new Site(stage.target.cluster(), Load.PATIENCE)) {
            var _ = stage.run.takeLongestGapNanos();
            for (long left = Math.max(1, scale.time().dividedBy(scale.outage())); left > 0; left--) {
                leader = (leader + 1) % members.size();
                stage.injected("handed the lead to " + Restarts.handOver(site, 0, members.get(leader)));
                stage.run.pass(scale.outage());
                gaps.add(Math.round(stage.run.takeLongestGapNanos() / 1e5) / 10.0);
            }
        }
        stage.run.figure("hand_over_gap_ms", Collections.max(gaps));
        stage.run.figure("hand_over_gaps_ms", gaps);
        if (stage.run.load().refusals() > refusedBefore) {
            stage.run.violation(stage.run.load().refusals() - refusedBefore + " requests were refused in hand-overs");
        }
    }
}
