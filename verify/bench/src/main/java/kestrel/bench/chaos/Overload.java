package kestrel.bench.chaos;

import java.time.Duration;
import java.util.Map;
import kestrel.bench.Settings;
import kestrel.bench.load.Load;
import kestrel.pipeline.spec.Setting;

/** For a while, far more is offered than the cluster can decide. Then the usual rate returns. */
final class Overload implements Scenario {
    /** Calm is back once no request has waited longer. */
    private static final Duration CALM_WAIT = Duration.ofMillis(20);

    private final boolean forgivesBacklog;

    /** @param forgivesBacklog whether senders give up what they could not even offer. Otherwise the recovery is mostly their own */
    Overload(boolean forgivesBacklog) {
        this.forgivesBacklog = forgivesBacklog;
    }

    @Override
    public Map<Setting, Long> arrange(Settings settings, Scale scale) {
        settings.peakRate = settings.rate * scale.surge();
        return Map.of();
    }

    @Override
    public void play(Stage stage, Scale scale) {
        Load load = stage.run.load();
        load.beginPhase("before");
        stage.run.pass(scale.outage());

        load.beginPhase("surge");
        long fromNanos = System.nanoTime();
        long resultsBefore = load.results();
        load.changePace(fromNanos, scale.surge());
        load.changePace(fromNanos + scale.outage().toNanos(), 1);
        stage.injected("offering " + scale.surge() + " times the rate");
        stage.run.pass(scale.outage());
        long endNanos = System.nanoTime();
        if (forgivesBacklog) {
            load.forgiveBacklog();
        }
        // One stall of the host can outlast a short surge.
        stage.expect("a result since the surge began", () -> load.results() > resultsBefore);
        stage.run.figure("surge_results_per_second", (long)
                Math.ceil((load.results() - resultsBefore) * 1e9 / (System.nanoTime() - fromNanos)));

        stage.expect("calm", () -> load.isWithin(CALM_WAIT));
        stage.run.figure("recovery_ms", (System.nanoTime() - endNanos) / 1_000_000);
        load.beginPhase("after");
        stage.run.pass(scale.outage());
    }
}
