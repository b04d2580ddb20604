package kestrel.cluster;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import kestrel.pipeline.spec.ClusterSpec;
import kestrel.pipeline.spec.Endpoints;
import kestrel.pipeline.spec.ProcessSpec;
import kestrel.pipeline.spec.Role;
import kestrel.pipeline.spec.Setting;
import kestrel.pipeline.spec.Tuning;
import kestrel.platform.Address;
import kestrel.protocol.Words;
import org.jspecify.annotations.Nullable;

/** The choices for a new cluster, apart from its listing. The defaults give a test cluster on loopback. */
public final class ClusterPlan {
    public static final int DEFAULT_SHARDS = 40;
    public static final int MAX_SHARDS = 1024;
    public static final int MAX_PARTITIONS = 64;

    private static final String LOOPBACK = "127.0.0.1";

    private static final int MAX_RELAYS = 100;
    private static final int MAX_PORT = 65_535;
    private static final int AUTOMATIC_PORTS = 12_000;
    private static final int LAST_AUTOMATIC_PORT = 32_000;
    private static final int PORT_LANES = 32;
    /** A JVM goes round its ports, so that its next cluster does not take those of one that is down. */
    private static final AtomicInteger portsTried =
            new AtomicInteger(ThreadLocalRandom.current().nextInt(AUTOMATIC_PORTS));

    private static final int FIRST_UNPRIVILEGED_PORT = 1024;
    private static final Path OUTGOING_PORTS = Path.of("/proc/sys/net/ipv4/ip_local_port_range");
    private static final int PORT_SEARCHES = 100;

    /** The folder, or the bucket's file, of the venue's witness. */
    public @Nullable Path witness;

    /** Whether a cluster that is given no witness, and runs on this machine alone, gets a {@link LocalWitness}. */
    public boolean makesWitness;

    public int matching;
    public int gateways = 2;
    public int spares = 1;

    /** The first of a run of ports, or zero to find a run that is free on this machine. */
    public int basePort;

    /** Takes ports as outgoing connections do, so that a short-lived cluster cannot take those of one that is down. */
    public boolean passingPorts;

    public boolean spin;

    /** Whether generated money and traffic may be sent to the cluster. */
    public boolean test = true;

    /** Processes are spread over these. */
    public List<String> hosts = List.of(LOOPBACK);

    /** Exceptions to {@link #hosts}, by process name. */
    public final Map<String, String> hostOf = new LinkedHashMap<>();

    /** Zones by host. A host that has none is a zone of its own. */
    public final Map<String, String> zoneOf = new LinkedHashMap<>();

    /** Whether to encrypt, or null to do so unless all is on loopback. */
    public @Nullable Boolean tls;

    public Tuning tuning = Tuning.DEFAULT;

    public ClusterPlan(Layout layout) {
        matching = layout.matchingProcesses();
    }

    public static int checkShards(int shards) {
        require(shards >= 1 && shards <= MAX_SHARDS, "shards must be from 1 to " + MAX_SHARDS);
        return shards;
    }

    /** Adds spares to serve as {@link Relays}. */
    public void useRelays(int relays) {
        require(relays == 0 || (relays >= 2 && relays <= MAX_RELAYS), "relays must be 0, or from 2 to " + MAX_RELAYS);
        if (relays > 0) {
            spares += relays;
            tuning = tuning.with(Setting.RELAYS, relays);
        }
    }

    boolean usesTls(List<ProcessSpec> members) {
        return tls == null ? ClusterFile.leavesLoopback(members) : tls;
    }

    List<ProcessSpec> members(int partitions) {
        require(partitions >= 1 && partitions <= MAX_PARTITIONS, "partitions must be from 1 to " + MAX_PARTITIONS);
        require(matching >= 2 && matching <= 2 * MAX_SHARDS, "matching processes must be from 2 to " + 2 * MAX_SHARDS);
        require(gateways >= 1 && gateways <= 1000, "gateways must be from 1 to 1000");
        require(spares >= 0 && spares <= 1000, "spares must be from 0 to 1000");
        Map<Role, Integer> counts = new LinkedHashMap<>();
        counts.put(Role.FUNDS, ClusterSpec.MEMBERS * (partitions > 1 ? partitions + 1 : 1));
        counts.put(Role.MATCHING, matching);
        counts.put(Role.SETTLEMENT, 2);
        counts.put(Role.GATEWAY, gateways);
        counts.put(Role.SPARE, spares);
        int processes = counts.values().stream().mapToInt(Integer::intValue).sum();
        int ports = 2 * processes + 3 * gateways;
        int[] port = passingPorts ? findPassingPorts(ports) : runOfPorts(ports);
        int firstHttp = gateways + processes;
        int firstFix = firstHttp + gateways;
        int firstMetrics = firstFix + gateways;
        Map<String, String> chosen = chooseHosts(counts, partitions);
        List<ProcessSpec> members = new ArrayList<>();
        counts.forEach((role, count) -> {
            for (int i = 0; i < count; i++) {
                String name = name(role, i, partitions);
                String host = Objects.requireNonNull(chosen.get(name));
                require(host.matches("[A-Za-z0-9_.:-]+"), "'" + host + "' is not a host name or address");
                require(zone(host).matches("[A-Za-z0-9_.:-]+"), "'" + zone(host) + "' is not a zone name");
                members.add(new ProcessSpec(
                        name,
                        role,
                        new Address(host, port[gateways + members.size()]),
                        role != Role.FUNDS
                                ? 0
                                : i / ClusterSpec.MEMBERS < partitions ? i / ClusterSpec.MEMBERS : ClusterSpec.ORDER,
                        role == Role.GATEWAY ? new Address(host, port[i]) : null,
                        zone(host),
                        new Endpoints(
                                role == Role.GATEWAY ? new Address(host, port[firstFix + i]) : null,
                                role == Role.GATEWAY ? new Address(host, port[firstHttp + i]) : null,
                                new Address(host, port[firstMetrics + members.size()]))));
            }
        });
        for (String name : hostOf.keySet()) {
            require(members.stream().anyMatch(member -> member.name().equals(name)), "there is no process " + name);
        }
        return members;
    }

    /** Fails unless this machine can give a cluster the ports that it asks for. */
    public void checkPortsAreFree(int partitions) {
        members(partitions).stream()
                .flatMap(member -> member.addresses().stream())
                .mapToInt(Address::port)
                .filter(port -> !isFree(port))
                .min()
                .ifPresent(port -> {
                    throw new CommandException("port " + port + " is in use; choose another base port");
                });
    }

    /** Copies of one log choose first, while every zone still has a free host. */
    private Map<String, String> chooseHosts(Map<Role, Integer> counts, int partitions) {
        HostChooser chooser = new HostChooser(hosts, this::zone);
        hostOf.values().forEach(chooser::reserve);
        Map<String, String> chosen = new HashMap<>();
        for (Role role : List.of(Role.FUNDS, Role.SETTLEMENT, Role.GATEWAY, Role.MATCHING, Role.SPARE)) {
            int groupSize = role == Role.FUNDS ? ClusterSpec.MEMBERS : 2 * MAX_SHARDS;
            boolean copies = role == Role.FUNDS || role == Role.SETTLEMENT;
            IntStream.range(0, counts.getOrDefault(role, 0))
                    .mapToObj(i -> name(role, i, partitions))
                    .gather(Gatherers.windowFixed(groupSize))
                    .forEach(group -> chosen.putAll(chooser.choose(group, hostOf, copies)));
        }
        return chosen;
    }

    String zone(String host) {
        return zoneOf.getOrDefault(host, host);
    }

    /** The order log's members follow those of the partitions. */
    private static String name(Role role, int index, int partitions) {
        int beyond = index - ClusterSpec.MEMBERS * partitions;
        return role == Role.FUNDS && beyond >= 0 ? FolderEdits.orderMemberName(beyond) : Words.of(role) + "-" + index;
    }

    private int[] runOfPorts(int count) {
        int first = basePort == 0 ? findFreePorts(count) : basePort;
        require(
                first > 0 && first <= MAX_PORT + 1 - count,
                "the base port must be from 1 to " + (MAX_PORT + 1 - count));
        return IntStream.range(first, first + count).toArray();
    }

    private static int[] findPassingPorts(int count) {
        return IntStream.generate(ClusterPlan::findPassingPort)
                .distinct()
                .limit(count)
                .toArray();
    }

    private static int findPassingPort() {
        try (ServerSocket socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            return socket.getLocalPort();
        } catch (IOException e) {
            throw CommandException.cannot("find", "a free port", e);
        }
    }

    /**
     * A cluster's ports look free while it is down, so JVMs that make clusters side by side can each take a lane. The
     * property is off since a lane has fewer ports; the system tests set it for each fork. It prevents clashes, and its
     * gain was not measured (journal/commands.md). The lanes lie below the usual range if there is room, since the
     * commands that a test starts as processes of their own have no lane.
     */
    public static int findFreePorts(int count) {
        Integer lane = Integer.getInteger("kestrel.portLane");
        int width = AUTOMATIC_PORTS / (lane == null ? 1 : PORT_LANES);
        int lowest = endOfAutomaticPorts() - AUTOMATIC_PORTS;
        if (lane != null) {
            boolean roomBelow = lowest - AUTOMATIC_PORTS >= FIRST_UNPRIVILEGED_PORT;
            lowest += Math.floorMod(lane, PORT_LANES) * width - (roomBelow ? AUTOMATIC_PORTS : 0);
        }
        for (int search = 0; search < PORT_SEARCHES; search++) {
            int first = lowest + portsTried.getAndAdd(count) % width;
            if (first + count <= lowest + width
                    && IntStream.range(first, first + count).allMatch(ClusterPlan::isFree)) {
                return first;
            }
        }
        throw new CommandException("found no " + count + " free ports in a row; give a base port");
    }

    /** Below the ports of outgoing connections if there is room, since one of those can take a restarting process's port. */
    private static int endOfAutomaticPorts() {
        try {
            int outgoing = Integer.parseInt(
                    Files.readAllLines(OUTGOING_PORTS).getFirst().split("\\s", 2)[0]);
            boolean roomBelow = outgoing - AUTOMATIC_PORTS >= FIRST_UNPRIVILEGED_PORT;
            return roomBelow ? Math.min(outgoing, LAST_AUTOMATIC_PORT) : LAST_AUTOMATIC_PORT;
        } catch (IOException _) {
            return LAST_AUTOMATIC_PORT;
        }
    }

    private static boolean isFree(int port) {
        try (ServerSocket _ = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
            return true;
        } catch (IOException _) {
            return false;
        }
    }

    private static void require(boolean holds, String problem) {
        if (!holds) {
            throw new CommandException(problem);
        }
    }
}
