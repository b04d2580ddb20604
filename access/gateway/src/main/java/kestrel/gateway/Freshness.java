package kestrel.gateway;

import java.util.function.Consumer;
import java.util.function.IntSupplier;
import kestrel.platform.Agent;

/**
 * Makes sure that the gateway has heard of every key, pair or asset, before it calls one unknown. A gateway that was paused or is
 * cut off may lack one that is in use elsewhere. It asks the first partition, which decides them.
 */
final class Freshness implements Agent {
    private final Probe probe;
    private final Probe standIn;

    /** {@code otherPartition} is asked where the first fails, and another will do. */
    Freshness(Backend backend, Forwarder forwarder, IntSupplier otherPartition) {
        probe = new Probe(backend, forwarder, () -> 0);
        standIn = new Probe(backend, forwarder, otherPartition);
    }

    /** The answer is true once the venue is at least as new as funds' is now, and false if funds is out of reach. */
    void confirm(Consumer<Boolean> answer) {
        probe.ask(places -> answer.accept(places != null));
    }

    /**
     * The answer is true once the venue has every operator's change that is done. Any partition can show that, since a change is done
     * only once all have it.
     */
    void confirmDoneChanges(Consumer<Boolean> answer) {
        confirm(fresh -> {
            if (fresh) {
                answer.accept(true);
            } else {
                standIn.ask(places -> answer.accept(places != null));
            }
        });
    }

    /** Call it after the latest venue has been taken. */
    @Override
    public long step(long nowNanos) {
        long due = probe.step(nowNanos);
        return Math.min(due, standIn.step(nowNanos));
    }
}
