package kestrel.gateway;

import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * The steps by which a gateway that is asked to stop hands its clients over. It has failed {@code /ready} from the start, and serves
 * as usual until each client has been asked to go.
 *
 * <p>The FIX and web APIs go first, since their sessions are clients of the binary API and would otherwise move twice.
 */
final class Drain {

    static final long MOST_DELAY_NANOS = 10_000_000_000L;
    /** For a distant client's logon elsewhere, beside the time over which a crowd spreads its moves. */
    static final long MOVING_NANOS = 1_000_000_000;

    private static final long CHECK_NANOS = 5_000_000;

    private enum Stage {
        /** Load balancers are given time to see {@code /ready} fail. */
        DELAY,
        OTHER_APIS,
        /** Binary clients have been told of an impairment, which makes them log on elsewhere and then leave. */
        MOVING,
        /** Those that have nowhere to go are no longer read, and get the answers that are under way. */
        ANSWERING,
        OVER
    }

    private final BinaryApi api;
    private final Services services;
    private final Probe probe;
    private final Consumer<Runnable> otherApis;
    private Stage stage = Stage.DELAY;
    private long stageEndNanos;
    private boolean otherApisAreOver;
    private int askedPartition;

    /** {@code otherApis} starts to drain those, and runs its argument on this thread when they have no connection left. */
    Drain(BinaryApi api, Services services, Consumer<Runnable> otherApis, long delayNanos, long nowNanos) {
        this.api = api;
        this.services = services;
        this.otherApis = otherApis;
        probe = services.newProbe(() -> askedPartition);
        stageEndNanos = nowNanos + Math.min(delayNanos, MOST_DELAY_NANOS);
    }

    boolean isOver() {
        return stage == Stage.OVER;
    }

    long step(long nowNanos) {
        if (stage == Stage.DELAY && nowNanos >= stageEndNanos) {
            stage = Stage.OTHER_APIS;
            otherApis.accept(() -> otherApisAreOver = true);
        }
        if (stage == Stage.OTHER_APIS && otherApisAreOver) {
            stage = Stage.MOVING;
            stageEndNanos = nowNanos + MOVING_NANOS + TimeUnit.MILLISECONDS.toNanos(api.paceMillis());
            api.askClientsToLeave();
        }
        if (stage == Stage.MOVING && api.connections.isEmpty()) {
            stage = Stage.OVER;
        } else if (stage == Stage.MOVING && nowNanos >= stageEndNanos) {
            stage = Stage.ANSWERING;
            api.stopReading();
            probe.ask(_ -> onAnswered());
        }
        return Math.min(probe.step(nowNanos), nowNanos + CHECK_NANOS);
    }

    /** Unless it has a backlog, a leader answers the probe after all that this gateway sent before. */
    private void onAnswered() {
        if (++askedPartition < services.venue().listing().partitions()) {
            probe.ask(_ -> onAnswered());
        } else {
            api.closeAll();
            stage = Stage.OVER;
        }
    }
}
