package kestrel.simulator;

import java.nio.file.NoSuchFileException;
import java.time.Duration;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import kestrel.log.ForeignDataException;
import kestrel.node.Node;
import kestrel.pipeline.health.Sickness;
import kestrel.pipeline.health.Vital;
import kestrel.pipeline.spec.ProcessSpec;
import kestrel.pipeline.spec.Role;
import kestrel.pipeline.stream.Source;
import kestrel.platform.Agent;
import kestrel.platform.Platform;
import kestrel.simworld.DiskFault;
import kestrel.simworld.Host;
import kestrel.simworld.World;
import org.jspecify.annotations.Nullable;

/** One machine of the cluster, with the supervisor that starts its node again whenever it stops. */
final class Machine {
    private static final Duration LEAVING_TIME = Duration.ofSeconds(2);

    final ProcessSpec process;
    final Host host;
    private final World world;
    private final Function<Platform, Node> program;
    private final BooleanSupplier mayGiveUp;
    private final Set<String> deleted = new HashSet<>();
    private @Nullable BiFunction<Platform, Node, Agent> companion;
    private @Nullable Node node;
    private long downUntilNanos;
    private boolean damaged;
    private boolean foreign;

    /** {@code mayGiveUp} holds once a run is beyond repair, when stopping on a broken invariant is the right answer. */
    Machine(World world, ProcessSpec process, Function<Platform, Node> program, BooleanSupplier mayGiveUp) {
        this.world = world;
        this.process = process;
        this.program = program;
        this.mayGiveUp = mayGiveUp;
        host = world.host(process.name());
        host.onCrash(this::onCrash);
    }

    String name() {
        return process.name();
    }

    boolean isFunds() {
        return process.role() == Role.FUNDS;
    }

    boolean isGateway() {
        return process.role() == Role.GATEWAY;
    }

    boolean isLive() {
        return host.isRunning() && node != null && node.status().live();
    }

    boolean leads() {
        return host.isRunning() && node != null && node.status().leader();
    }

    @Nullable
    Sickness sickness() {
        return host.isRunning() && node != null ? node.status().sickness() : null;
    }

    long vital(Vital vital) {
        return host.isRunning() && node != null ? node.vitals().sum(vital) : 0;
    }

    Collection<Source> sources() {
        return host.isRunning() && node != null ? node.sources() : List.of();
    }

    void stop(boolean powerLost, Duration outage) {
        if (powerLost) {
            host.cutPower();
        } else {
            host.kill();
        }
        downUntilNanos = Math.max(downUntilNanos, world.nanos() + outage.toNanos());
        world.after(outage.toNanos(), this::startIfDue);
    }

    /** As a supervisor does: it asks, and kills the node when that is ready or its time is up. */
    void leave(Duration outage) {
        Node asked = node;
        if (!host.isRunning() || asked == null) {
            return;
        }
        world.note(name(), "* is asked to stop");
        Runnable end = () -> {
            if (asked.equals(node) && host.isRunning()) {
                stop(false, outage);
            }
        };
        asked.leave(() -> world.after(0, end));
        world.after(LEAVING_TIME.toNanos(), end);
    }

    /** From now on, the process runs this agent beside its node. */
    void restartWith(BiFunction<Platform, Node, Agent> agent) {
        companion = agent;
        stop(false, Duration.ZERO);
    }

    void destroy() {
        host.cutPower();
        downUntilNanos = Long.MAX_VALUE;
    }

    boolean isDestroyed() {
        return downUntilNanos == Long.MAX_VALUE;
    }

    void startIfDue() {
        if (!host.isRunning() && world.nanos() >= downUntilNanos) {
            node = null;
            deleted.clear();
            var _ = host.tryStart(this::start);
        }
    }

    private Agent start(Platform platform) {
        Node started = program.apply(platform);
        node = started;
        if (companion == null) {
            return started;
        }
        Agent other = companion.apply(platform, started);
        return nowNanos -> Math.min(started.step(nowNanos), other.step(nowNanos));
    }

    /** A node that finds its files changing under it may stop, and be started again. */
    void expectDamage() {
        damaged = true;
    }

    /** A node may also stop when it turns to one of these files, which it had been using. */
    void expectMissing(List<String> paths) {
        deleted.addAll(paths);
    }

    /** While the disk is another cluster's, the node may refuse it, and the operator then empties it. */
    void holdsForeignData(boolean holds) {
        foreign = holds;
    }

    boolean holdsForeignData() {
        return foreign;
    }

    @Override
    public String toString() {
        return name();
    }

    String describe() {
        if (!host.isRunning() || node == null) {
            return name() + " is down";
        }
        StringBuilder text =
                new StringBuilder(name() + (isLive() ? " is live" : " is recovering") + (leads() ? " and leads" : ""));
        if (sickness() != null) {
            text.append(", with ").append(sickness());
        }
        node.status()
                .services()
                .forEach(service -> text.append("; %s %d..%d settled %d%s%s"
                        .formatted(
                                service.service(),
                                service.start(),
                                service.end(),
                                service.settled(),
                                service.live() ? "" : ", not live",
                                service.whole() ? "" : ", not whole")));
        return text.toString();
    }

    private void onCrash(RuntimeException cause) {
        String message = String.valueOf(cause.getMessage());
        if (cause instanceof ForeignDataException && foreign) {
            foreign = false;
            host.disk().wipe();
        } else if (!DiskFault.caused(cause)
                && !(cause.getCause() instanceof NoSuchFileException missing && deleted.contains(missing.getFile()))
                && !(damaged && message.endsWith("start the process again") && message.contains("damaged"))
                && !(mayGiveUp.getAsBoolean() && message.startsWith("broken invariant"))) {
            throw new Failure(name() + " stopped: " + cause, cause);
        }
    }
}
