package kestrel.bench.chaos;

import java.time.Duration;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import kestrel.bench.Settings;
import kestrel.bench.load.WaitStatistics;
import kestrel.pipeline.spec.Setting;
import kestrel.protocol.Listing;

/** All members of the last funds partition fall silent. The other partitions' accounts must be served throughout. */
final class PartitionLoss implements Scenario {
    /** Long enough for the partition to count as away. */
    private static final Duration LEAST_OUTAGE = Duration.ofSeconds(3);

    @Override
    public int partitions() {
        return 2;
    }

    @Override
    public Map<Setting, Long> arrange(Settings settings, Scale scale) {
        return Map.of();
    }

    @Override
    public void play(Stage stage, Scale scale) {
        var load = stage.run.load();
        load.beginPhase("before");
        stage.run.pass(scale.outage());
        Listing listing = stage.target.listing();
        int lost = listing.partitions() - 1;
        Supplier<WaitStatistics> others = load.follow(account -> listing.partitionOf(account) != lost);
        var silence = Fault.PAUSE.on(
                stage, new Victim.Choice(stage.target.folder().spec().members(lost), ""));

        load.beginPhase("during");
        silence.strike();
        stage.run.pass(LEAST_OUTAGE);
        long results = load.results();
        stage.expect("results for the other partitions' accounts", () -> load.results() > results);
        stage.run.pass(scale.outage());
        WaitStatistics met = others.get();
        stage.run.figure("others_longest_wait_ms", TimeUnit.NANOSECONDS.toMillis(met.longestWaitNanos()));
        stage.run.figure("others_refused", met.refusals());

        load.beginPhase("after");
        silence.relent();
        stage.awaitHealthy();
    }
}
