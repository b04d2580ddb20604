package kestrel.simulator;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Collectors;
import kestrel.node.Node;
import kestrel.pipeline.health.Inspector;
import kestrel.pipeline.spec.ClusterSpec;
import kestrel.pipeline.spec.ProcessSpec;
import kestrel.pipeline.spec.ServiceNames;
import kestrel.pipeline.spec.Wiring;
import kestrel.protocol.Placement;
import kestrel.protocol.Rulebook;
import kestrel.simworld.Host;
import kestrel.simworld.SimDisk;
import kestrel.simworld.World;
import org.jspecify.annotations.Nullable;

/** The production nodes on simulated machines, watched from a machine that no fault touches. */
final class Cluster {
    private static final Duration ROUND = Duration.ofMillis(50);
    private static final long GENESIS_MICROS = 1_700_000_000_000_000L;

    final Blueprint blueprint;
    final List<Machine> machines = new ArrayList<>();
    final Host watcher;
    final Inspector inspector;
    final LogAgreement logs = new LogAgreement();
    private final Map<String, Machine> byName = new HashMap<>();
    private final SimDisk sharedArchive;
    private final @Nullable Map<String, SimDisk> ownArchives;
    private final World world;
    private final boolean hastyHelper;

    /** The cluster file that has every machine. */
    private ClusterSpec latest;

    private boolean beyondRepair;

    Cluster(World world, Blueprint blueprint) {
        this(world, blueprint, false);
    }

    Cluster(World world, Blueprint blueprint, boolean hostsOwnArchives) {
        this.world = world;
        this.blueprint = blueprint;
        sharedArchive = new SimDisk(world.newRandom());
        ownArchives = hostsOwnArchives ? new TreeMap<>() : null;
        // No run has the load at which a helper thread would take shards by itself.
        hastyHelper = Math.floorMod(blueprint.spec().id() >> 2, 4) == 0;
        latest = blueprint.spec();
        for (ProcessSpec process : latest.processes()) {
            Machine machine = addMachine(latest, process);
            if (machine.isFunds()) {
                Node.init(blueprint.spec(), process.name(), machine.host.disk(), blueprint.venue(), GENESIS_MICROS);
            }
        }
        watcher = world.host("watcher");
        inspector = watcher.start(platform -> new Inspector(platform, blueprint.spec()));
        makeRound();
    }

    /** Three machines for the next funds partition, with empty disks. Only they have it in their cluster file. */
    List<ProcessSpec> addMembers() {
        return addMembers(latest.partitions());
    }

    /** The same for the order log, unless it has its members already. */
    List<ProcessSpec> addOrderMembers() {
        return latest.hasOrderLog() ? List.of() : addMembers(ClusterSpec.ORDER);
    }

    private List<ProcessSpec> addMembers(int partition) {
        List<ProcessSpec> processes = new ArrayList<>(latest.processes());
        Blueprint.addMembers(processes, partition);
        latest = new ClusterSpec(
                latest.id(),
                latest.secret(),
                latest.isSpread() ? processes : Blueprint.onOneHost(processes),
                latest.tuning());
        List<ProcessSpec> members =
                latest.members(partition).stream().map(latest::process).toList();
        members.forEach(member -> addMachine(latest, member));
        return members;
    }

    /** Starts a successor with an empty disk. Only its own cluster file has its address. */
    Machine replace(Machine old, ProcessSpec successor) {
        old.giveUp();
        machines.remove(old);
        latest = latest.with(new Placement(List.of()).withEnrolled(List.of(successor.enrolment())));
        return addMachine(latest, successor, world.host(successor.address().host()));
    }

    /** Another machine for that process, with the same cluster file. The old one is not told. */
    Machine addAtAddressOf(Machine old) {
        world.network().share(old.process.address());
        machines.remove(old);
        return addMachine(latest, old.process, world.host(old.name() + "-again"));
    }

    void cutOff(List<Machine> side) {
        for (Machine inside : side) {
            machines.stream()
                    .filter(other -> !side.contains(other))
                    .forEach(other -> world.network().cutBothWays(inside.host, other.host));
        }
    }

    /** By the latest placement that has committed. */
    Wiring wiring() {
        return new Wiring(blueprint.spec(), Objects.requireNonNullElse(inspector.venue(), blueprint.venue()));
    }

    /** Every copy of every service. */
    List<ServiceReplica> copies() {
        List<ServiceReplica> copies = new ArrayList<>();
        Wiring wiring = wiring();
        machines.stream()
                .filter(machine -> machine.isFunds() && wiring.spec().groups().contains(machine.process.partition()))
                .forEach(member ->
                        copies.add(new ServiceReplica(ServiceNames.funds(member.process.partition()), member)));
        for (int index = 0; index <= wiring.venue().placement().settlementIndex(); index++) {
            for (String twin : wiring.twins(index)) {
                copies.add(new ServiceReplica(wiring.service(index), machine(twin)));
            }
        }
        return copies;
    }

    /** The machines that hold a copy of the service. */
    List<Machine> holders(String service) {
        return copies().stream()
                .filter(copy -> copy.service().equals(service))
                .map(ServiceReplica::machine)
                .toList();
    }

    List<SimDisk> archives() {
        return ownArchives == null ? List.of(sharedArchive) : List.copyOf(ownArchives.values());
    }

    /** Empty if the archive is shared. */
    Optional<SimDisk> archiveOf(Machine machine) {
        return Optional.ofNullable(ownArchives == null ? null : ownArchives.get(machine.host.name()));
    }

    /** Whether a service has in fact had two bad copies at once. Only that excuses staying down. */
    boolean isBeyondRepair() {
        return beyondRepair;
    }

    void markBeyondRepair() {
        beyondRepair = true;
    }

    /** Whether this release's rules are the active ones. */
    boolean isFinalized() {
        return wiring().venue().rulebook() == Rulebook.LATEST;
    }

    boolean isLive() {
        return machines.stream().allMatch(machine -> machine.isDestroyed() || machine.isLive());
    }

    String describe() {
        return machines.stream().map(Machine::describe).collect(Collectors.joining("\n  ", "\n  ", ""));
    }

    private Machine addMachine(ClusterSpec file, ProcessSpec process) {
        return addMachine(file, process, world.host(process.name()));
    }

    private Machine addMachine(ClusterSpec file, ProcessSpec process, Host host) {
        SimDisk disk = host.disk();
        SimDisk archive = ownArchives == null
                ? sharedArchive
                : ownArchives.computeIfAbsent(host.name(), _ -> host.disk("archive"));
        var launch = new Program.Launch(file, process.name(), disk, archive, blueprint.tradesPerEntry(), hastyHelper);
        Machine machine = new Machine(world, process, host, launch, this::isBeyondRepair, this::isFinalized);
        machines.add(machine);
        byName.put(process.name(), machine);
        return machine;
    }

    private Machine machine(String name) {
        return Objects.requireNonNull(byName.get(name));
    }

    /** Brings {@link #logs} up to date. */
    void readLogs() {
        machines.forEach(this::readLogs);
    }

    LogAgreement currentLogs() {
        readLogs();
        return logs;
    }

    void readLogs(Machine machine) {
        machine.logs().forEach(log -> logs.check(log, world.nanos()));
    }

    private void makeRound() {
        for (Machine machine : machines) {
            machine.startIfDue();
            readLogs(machine);
        }
        world.after(ROUND.toNanos(), this::makeRound);
    }
}
