package kestrel.cluster;

import com.sun.management.OperatingSystemMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import kestrel.pipeline.spec.ProcessSpec;
import kestrel.pipeline.spec.Role;
import kestrel.platform.Address;
import kestrel.protocol.Placement;

/**
 * Divides a host's memory between the cluster's processes on it. Each heap may reach most of the host, so limits that
 * followed the heaps would admit more than all of them can hold together.
 */
final class MemoryShares {
    private static final long MIB = 1 << 20;

    /** The rest is for the system and the tools. */
    private static final double USABLE = 0.9;

    /** What funds leaves out of any heap when it sets its limits. */
    private static final long UNTABLED_BYTES = 512 * MIB;

    /** What a process needs with empty tables, and what full tables add at the default limits. */
    private record Need(long fixedBytes, long tableBytes) {
        static Need of(Role role) {
            return switch (role) {
                case FUNDS -> new Need(512 * MIB, 24_064 * MIB);
                case SETTLEMENT, SPARE -> new Need(256 * MIB, 8_448 * MIB);
                case MATCHING -> new Need(192 * MIB, 11_008 * MIB);
                case GATEWAY -> new Need(256 * MIB, 0);
            };
        }
    }

    private MemoryShares() {}

    /** The most that a process may count on, or zero if nothing but its heap limits it. */
    static long ofThisHost(ProcessSpec process, List<ProcessSpec> members) {
        List<Role> neighbours = members.stream()
                .filter(member -> shareHost(member.address(), process.address()))
                .map(MemoryShares::sizedAs)
                .toList();
        // Processes that meet on loopback are in one container, if in any. Others may have a limit each.
        return neighbours.size() == 1
                ? 0
                : of(sizedAs(process), neighbours, process.address().isLoopback() ? limitBytes() : physicalBytes());
    }

    /** {@code roles} has an entry for each process on the host. */
    static long of(Role role, List<Role> roles, long hostBytes) {
        long fixed = roles.stream().mapToLong(each -> Need.of(each).fixedBytes).sum();
        // However many processes share the books, each order is on two. A spare fills as another process ends.
        long books = Math.min(Placement.TWINS, count(roles, Role.MATCHING));
        long ledgers = Math.max(count(roles, Role.SETTLEMENT), Math.min(1, count(roles, Role.SPARE)));
        long tables = count(roles, Role.FUNDS) * Need.of(Role.FUNDS).tableBytes
                + books * Need.of(Role.MATCHING).tableBytes
                + ledgers * Need.of(Role.SETTLEMENT).tableBytes;
        double scale = Math.max(0, hostBytes * USABLE - fixed) / Math.max(1, tables);
        Need need = Need.of(role);
        return scale >= 1 ? 0 : Math.max(need.fixedBytes, UNTABLED_BYTES) + (long) (need.tableBytes * scale);
    }

    /** The order log has no tables to speak of. */
    private static Role sizedAs(ProcessSpec process) {
        return process.keepsOrderLog() ? Role.GATEWAY : process.role();
    }

    private static long count(List<Role> roles, Role role) {
        return roles.stream().filter(role::equals).count();
    }

    private static boolean shareHost(Address one, Address other) {
        return one.host().equals(other.host()) || (one.isLoopback() && other.isLoopback());
    }

    /** The JVM follows the control group's limit. */
    private static long limitBytes() {
        return ((OperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean()).getTotalMemorySize();
    }

    private static long physicalBytes() {
        try {
            String total = Files.readAllLines(Path.of("/proc/meminfo")).getFirst();
            return Long.parseLong(total.replaceAll("[^0-9]", "")) << 10;
        } catch (IOException _) {
            return limitBytes();
        }
    }
}
