package kestrel.simulator;

import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import kestrel.gateway.Gateway;
import kestrel.node.Node;
import kestrel.pipeline.health.Inspector;
import kestrel.pipeline.mesh.MessageType;
import kestrel.pipeline.spec.ClusterSpec;
import kestrel.pipeline.spec.ProcessSpec;
import kestrel.pipeline.spec.Role;
import kestrel.platform.Address;
import kestrel.platform.Disk;
import kestrel.protocol.Encoder;
import kestrel.replication.site.SiteRequest;
import kestrel.replication.site.SiteSpec;
import kestrel.replication.site.SiteStatus;
import kestrel.simworld.Host;
import kestrel.simworld.SimDisk;
import kestrel.simworld.World;

/**
 * One site of a simulated venue that has a standby or a rival: its machines, which run the production nodes, and an
 * operator's tool that no fault touches.
 */
final class SimSite {
    private static final Duration ROUND = Duration.ofMillis(50);
    private static final long GENESIS_MICROS = 1_700_000_000_000_000L;

    final ClusterSpec spec;
    final List<Machine> machines = new ArrayList<>();
    private final World world;
    private final Disk witness;
    private final Function<Disk, SiteSpec> site;
    private final int tradesPerEntry;
    private final SimDisk archive;
    private final Host tool;
    private final Inspector inspector;
    private final LogAgreement logs = new LogAgreement();
    private final Map<String, WitnessMount> mounts = new TreeMap<>();
    private final List<WitnessMount> archiveMounts = new ArrayList<>();
    private final Map<String, SiteStatus> statuses = new TreeMap<>();

    /** A standby starts from the venue's first entry, and so catches up from the other site's archive. */
    SimSite(World world, Blueprint blueprint, ClusterSpec spec, Disk witness, Function<Disk, SiteSpec> site) {
        this(
                world,
                blueprint,
                spec,
                witness,
                site,
                disks -> disks.forEach(
                        (member, disk) -> Node.init(spec, member, disk, blueprint.venue(), GENESIS_MICROS)));
    }

    /** {@code fill} gives the funds members' disks, by name, their first files. */
    SimSite(
            World world,
            Blueprint blueprint,
            ClusterSpec spec,
            Disk witness,
            Function<Disk, SiteSpec> site,
            Consumer<Map<String, Disk>> fill) {
        this.world = world;
        this.spec = spec;
        this.witness = witness;
        this.site = site;
        tradesPerEntry = blueprint.tradesPerEntry();
        archive = new SimDisk(world.newRandom());
        Map<String, Disk> disks = new LinkedHashMap<>();
        for (ProcessSpec process : spec.processes()) {
            Machine machine = addMachine(process, process.address().host());
            if (process.role() == Role.FUNDS) {
                disks.put(process.name(), machine.host.disk());
            }
        }
        fill.accept(disks);
        tool = world.host("tool of " + machines.getFirst().name());
        inspector = tool.start(platform -> new Inspector(platform, spec));
        makeRound();
    }

    /** Another machine for that process, with an empty disk. The old one runs on. */
    Machine addAtAddressOf(Machine old) {
        world.network().share(old.process.address());
        return addMachine(
                spec.processes().stream()
                        .filter(process -> process.address().equals(old.process.address()))
                        .findFirst()
                        .orElseThrow(),
                old.name() + "-again");
    }

    private Machine addMachine(ProcessSpec process, String name) {
        Host host = world.host(name);
        WitnessMount mount = new WitnessMount(witness, host.disk("mount point"));
        mounts.put(name, mount);
        WitnessMount archiveMount = new WitnessMount(archive, archive);
        archiveMounts.add(archiveMount);
        var launch = new Program.Launch(spec, process.name(), host.disk(), archiveMount, tradesPerEntry, false);
        machines.add(new Machine(
                world,
                new ProcessSpec(name, process.role(), process.address(), process.partition(), process.clientAddress()),
                launch,
                () -> false,
                () -> false));
        machines.getLast().install((given, platform) -> new NodeProgram(given, site.apply(mount), platform));
        if (process.role() == Role.GATEWAY) {
            Machine gateway = machines.getLast();
            host.onCrash(cause -> {
                if (!Gateway.MOVED.equals(cause.getMessage())) {
                    throw new Failure(name + " stopped: " + cause, cause);
                }
                world.after(0, gateway::destroy);
            });
        }
        return machines.getLast();
    }

    List<Machine> members() {
        return machines.stream().filter(Machine::isFunds).toList();
    }

    List<Address> gateways() {
        return spec.processes().stream()
                .map(ProcessSpec::clientAddress)
                .filter(Objects::nonNull)
                .toList();
    }

    boolean leads() {
        return machines.stream()
                .anyMatch(machine -> machine.isFunds() && !machine.process.keepsOrderLog() && machine.leads());
    }

    SimBackup backUp() {
        return SimBackup.of(spec, logs);
    }

    WitnessMount mountOf(Machine machine) {
        return Objects.requireNonNull(mounts.get(machine.name()));
    }

    void setWitness(WitnessMount.State state) {
        mounts.values().forEach(mount -> mount.state = state);
    }

    void loseArchive() {
        archiveMounts.forEach(mount -> mount.state = WitnessMount.State.FAILING);
    }

    /** How many members said so when they were last asked. */
    long count(Predicate<SiteStatus> test) {
        return statuses.values().stream().filter(test).count();
    }

    /** Asks every member. The listener hears each refusal. */
    void ask(SiteRequest request, Consumer<String> refusals) {
        tool.post(() -> spec.members(0)
                .forEach(member -> inspector.call(member, MessageType.CHANGE_SITES, request.write(), reply -> {
                    String why = reply == null ? "" : reply.text();
                    if (!why.isEmpty()) {
                        refusals.accept(why);
                    }
                })));
    }

    String describe() {
        return machines.stream().map(Machine::describe).collect(Collectors.joining("\n  ", "\n  ", "\n  ")) + statuses;
    }

    LogAgreement currentLogs() {
        machines.forEach(this::readLogs);
        return logs;
    }

    private void readLogs(Machine machine) {
        machine.logs().forEach(log -> logs.check(log, world.nanos()));
    }

    private void makeRound() {
        for (Machine machine : machines) {
            machine.startIfDue();
            readLogs(machine);
        }
        tool.post(() -> spec.members(0)
                .forEach(member -> inspector.call(
                        member,
                        MessageType.ASK_SITES,
                        new Encoder(0),
                        reply -> statuses.compute(member, (_, _) -> reply == null ? null : SiteStatus.read(reply)))));
        world.after(ROUND.toNanos(), this::makeRound);
    }
}
