package kestrel.simulator;

import java.nio.file.NoSuchFileException;
import java.time.Duration;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import java.util.regex.Pattern;
import kestrel.log.ForeignDataException;
import kestrel.node.Node;
import kestrel.pipeline.health.Degradation;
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

    private static final Pattern SAYS_TOO_OLD = Pattern.compile("run the (later release|release that wrote it)");

    final ProcessSpec process;
    final Host host;
    private final World world;
    private final Program.Launch launch;
    private final BooleanSupplier mayGiveUp;
    private final BooleanSupplier finalized;
    private final Set<String> deleted = new HashSet<>();
    private @Nullable BiFunction<Platform, Node, Agent> companion;
    private Program.Installation installed = NodeProgram.INSTALLATION;
    private @Nullable Program node;
    private long downUntilNanos;
    private boolean damaged;
    private boolean foreign;
    private boolean replaced;

    Machine(
            World world,
            ProcessSpec process,
            Program.Launch launch,
            BooleanSupplier mayGiveUp,
            BooleanSupplier finalized) {
        this(world, process, world.host(process.name()), launch, mayGiveUp, finalized);
    }

    /** {@code mayGiveUp} holds once a run is beyond repair, when stopping on a broken invariant is the right answer. */
    Machine(
            World world,
            ProcessSpec process,
            Host host,
            Program.Launch launch,
            BooleanSupplier mayGiveUp,
            BooleanSupplier finalized) {
        this.world = world;
        this.process = process;
        this.launch = launch;
        this.finalized = finalized;
        this.mayGiveUp = mayGiveUp;
        this.host = host;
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
    Degradation degradation() {
        return host.isRunning() && node != null ? node.status().degradation() : null;
    }

    long vital(Vital vital) {
        return host.isRunning() && node != null ? node.vital(vital) : 0;
    }

    List<Program.HeldLog> logs() {
        return host.isRunning() && node != null ? node.logs() : List.of();
    }

    /** More than {@link #logs} shows, but not for a machine that may run the old release. */
    Collection<Source> sources() {
        return host.isRunning() && node != null ? ((NodeProgram) node).node.sources() : List.of();
    }

    /** For its next start. */
    void install(Program.Installation release) {
        installed = release;
    }

    /** Installed, or still running. */
    boolean hasOldRelease() {
        return !NodeProgram.INSTALLATION.equals(installed)
                || (host.isRunning() && node != null && !(node instanceof NodeProgram));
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
        Program asked = node;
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

    /** For one that was taken for destroyed. It has its disk. */
    void revive() {
        downUntilNanos = 0;
    }

    /** It runs on until it hears that another machine has its name. */
    void giveUp() {
        replaced = true;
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
        Program started = installed.start(launch, platform);
        node = started;
        if (companion == null) {
            return started;
        }
        Agent other = companion.apply(platform, ((NodeProgram) started).node);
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
        if (degradation() != null) {
            text.append(", with ").append(degradation());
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
        if (SAYS_TOO_OLD.matcher(message).find() && hasOldRelease() && finalized.getAsBoolean()) {
            installed = NodeProgram.INSTALLATION;
        } else if (cause.getClass().getName().equals(ForeignDataException.class.getName()) && foreign) {
            // By name, since it may be the old release's class.
            foreign = false;
            host.disk().wipe();
        } else if (!DiskFault.caused(cause)
                && !(cause.getCause() instanceof NoSuchFileException missing && deleted.contains(missing.getFile()))
                && !(damaged && message.endsWith("start the process again") && message.contains("damaged"))
                && !(replaced && message.contains("has been replaced"))
                && !(mayGiveUp.getAsBoolean() && message.startsWith("broken invariant"))) {
            throw new Failure(name() + " stopped: " + cause, cause);
        }
    }
}
