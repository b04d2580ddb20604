package kestrel.simulator;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import kestrel.pipeline.mesh.Relays;
import kestrel.pipeline.spec.ClusterSpec;
import kestrel.protocol.Words;
import kestrel.simworld.Host;
import kestrel.simworld.Packets;
import kestrel.simworld.World;

/** Reports the network load of a simulated run: the packets of the busiest machine in each role. */
final class PacketCount {
    private PacketCount() {}

    static List<String> lines(World world, ClusterSpec spec) {
        List<String> relays = Relays.of(spec);
        Map<String, List<Host>> byRole = spec.processes().stream()
                .collect(Collectors.groupingBy(
                        process -> relays.contains(process.name()) ? "relay" : Words.of(process.role()),
                        TreeMap::new,
                        Collectors.mapping(
                                process -> world.host(process.address().host()), Collectors.toList())));
        double seconds = world.nanos() / 1e9;
        List<String> lines = new ArrayList<>();
        byRole.forEach((role, hosts) -> lines.add(String.format(
                Locale.ROOT,
                "%d of %s: at most %.0f packets a second out, %.0f in, and %d peers",
                hosts.size(),
                role,
                most(hosts, Packets::sent) / seconds,
                most(hosts, Packets::received) / seconds,
                most(hosts, Packets::peers))));
        return lines;
    }

    private static long most(List<Host> hosts, ToLongFunction<Packets> count) {
        return hosts.stream().map(Host::packets).mapToLong(count).max().orElseThrow();
    }
}
