package kestrel.cluster;

import java.util.ArrayList;
import java.util.List;
import java.util.function.ToIntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import kestrel.pipeline.spec.ClusterSpec;
import kestrel.pipeline.spec.ProcessSpec;
import kestrel.pipeline.spec.Role;
import kestrel.pipeline.spec.Tuning;
import kestrel.platform.Address;
import kestrel.protocol.Placement;
import org.jspecify.annotations.Nullable;

/** Chooses a standby's processes: members for each of the live site's replicated logs, and at least as many of every other kind. */
final class StandbyProcesses {
    private StandbyProcesses() {}

    /** @param given its hosts and ports, or null for free ports on loopback */
    static List<ProcessSpec> mirror(List<ProcessSpec> live, @Nullable ClusterPlan given) {
        ToIntFunction<Role> count = role ->
                (int) live.stream().filter(process -> process.role() == role).count();
        ClusterPlan plan = given == null ? new ClusterPlan(Layout.SMALL) : given;
        plan.matching = Math.max(Placement.TWINS, count.applyAsInt(Role.MATCHING));
        plan.gateways = count.applyAsInt(Role.GATEWAY);
        plan.spares = count.applyAsInt(Role.SPARE);
        return plan.members(new ClusterSpec(0, "", live, Tuning.DEFAULT).partitions());
    }

    /** The old site's keep their names and addresses. Those that the venue has gained since are added on its hosts. */
    static List<ProcessSpec> ofOldSite(List<ProcessSpec> live, List<ProcessSpec> old) {
        List<ProcessSpec> wanted = mirror(live, planBeside(old, live));
        // A split that was called off can leave members of a log that is not in use.
        List<ProcessSpec> all = new ArrayList<>(old.stream()
                .filter(process -> process.role() != Role.FUNDS || countLike(process, wanted) > 0)
                .toList());
        for (int i = 0; i < wanted.size(); i++) {
            ProcessSpec process = wanted.get(i);
            if (countLike(process, all) <= countLike(process, wanted.subList(0, i))) {
                all.add(withUnusedName(process, all));
                Progress.say("the old site gets " + all.getLast().name() + " at " + process.address());
            }
        }
        return List.copyOf(all);
    }

    /** The old site's hosts and zones, with ports above all that either site has there. */
    private static ClusterPlan planBeside(List<ProcessSpec> old, List<ProcessSpec> live) {
        ClusterPlan plan = new ClusterPlan(Layout.SMALL);
        old.forEach(process -> plan.zoneOf.putIfAbsent(process.address().host(), process.zone()));
        plan.hosts = List.copyOf(plan.zoneOf.keySet());
        plan.basePort = 1
                + Stream.concat(old.stream(), live.stream())
                        .flatMap(process -> process.addresses().stream())
                        .filter(address -> plan.hosts.contains(address.host()))
                        .mapToInt(Address::port)
                        .max()
                        .orElseThrow();
        return plan;
    }

    private static long countLike(ProcessSpec process, List<ProcessSpec> among) {
        return among.stream()
                .filter(other -> other.role() == process.role() && other.partition() == process.partition())
                .count();
    }

    private static ProcessSpec withUnusedName(ProcessSpec process, List<ProcessSpec> others) {
        String name = IntStream.iterate(0, number -> number + 1)
                .mapToObj(number -> process.name().replaceFirst("[0-9]+$", Integer.toString(number)))
                .filter(candidate ->
                        others.stream().noneMatch(other -> other.name().equals(candidate)))
                .findFirst()
                .orElseThrow();
        return new ProcessSpec(
                name,
                process.role(),
                process.address(),
                process.partition(),
                process.clientAddress(),
                process.zone(),
                process.endpoints());
    }
}
