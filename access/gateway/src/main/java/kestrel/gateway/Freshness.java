package kestrel.gateway;

import java.util.function.Consumer;
import kestrel.platform.Agent;

/**
 * Makes sure that the gateway has heard of every key, pair or asset, before it calls one unknown. A gateway that was paused or is
 * cut off may lack one that is in use elsewhere. It asks the first partition, which decides them.
 */
final class Freshness implements Agent {
    private final Probe probe;

    Freshness(Backend backend, Forwarder forwarder) {
        probe = new Probe(backend, forwarder, () -> 0);
    }

    /** The answer is true once the venue is at least as new as funds' is now, and false if funds is out of reach. */
    void confirm(Consumer<Boolean> answer) {
        probe.ask(places -> answer.accept(places != null));
    }

    /** Call it after the latest venue has been taken. */
    @Override
    public long step(long nowNanos) {
        return probe.step(nowNanos);
    }
}
