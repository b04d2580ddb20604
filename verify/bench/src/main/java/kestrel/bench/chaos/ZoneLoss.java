package kestrel.bench.chaos;

import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import kestrel.bench.Settings;
import kestrel.bench.chaos.Fault.Episode;
import kestrel.cluster.ClusterPlan;
import kestrel.pipeline.spec.Setting;

/** The zone with the most leaders falls silent, to clients too, with no connection closed. The other two must serve everyone. */
final class ZoneLoss implements Scenario {
    /** A host with no zone is a zone of its own. */
    private static final List<String> ZONES = List.of("127.0.0.1", "127.0.0.2", "127.0.0.3");

    private static final Duration FAILOVER = Duration.ofSeconds(3);

    @Override
    public Map<Setting, Long> arrange(Settings settings, Scale scale) {
        return Map.of();
    }

    @Override
    public void layOut(ClusterPlan plan) {
        plan.hosts = ZONES;
        plan.gateways = Math.max(plan.gateways, ZONES.size());
    }

    @Override
    public void play(Stage stage, Scale scale) {
        stage.run.load().beginPhase("before");
        stage.run.pass(scale.outage());
        List<String> led = zonesOfLeaders(stage);
        String zone = commonest(led);
        stage.run.figure("leaders", led.size());
        stage.run.figure("leaders_lost", Collections.frequency(led, zone));
        Episode silence = Fault.PAUSE.on(stage, new Victim.Choice(processesIn(stage, zone), ""));

        stage.run.load().beginPhase("failover");
        silence.strike();
        stage.run.pass(FAILOVER);
        stage.run.load().beginPhase("two_zones");
        new Ward(stage).awaitService();
        stage.expect("the backlog to be answered", () -> stage.run.load().isWithin(FAILOVER.dividedBy(10)));
        stage.run.pass(scale.outage());

        stage.run.load().beginPhase("rejoining");
        silence.relent();
        stage.awaitHealthy();
    }

    static List<String> zonesOfLeaders(Stage stage) {
        return stage.leaders().stream()
                .map(leader -> stage.target.folder().member(leader).zone())
                .toList();
    }

    static String commonest(List<String> zones) {
        return Collections.max(ZONES, Comparator.comparingInt(each -> Collections.frequency(zones, each)));
    }

    static List<String> processesIn(Stage stage, String zone) {
        return stage.processes(member -> member.zone().equals(zone));
    }
}
