package kestrel.cluster.legacy;

import java.util.ArrayList;
import java.util.IntSummaryStatistics;
import java.util.List;
import kestrel.cluster.FolderEdits;
import kestrel.pipeline.spec.ClusterSpec;
import kestrel.pipeline.spec.ProcessSpec;
import kestrel.pipeline.spec.Role;
import kestrel.platform.Address;

/** Gives an order log to a cluster file that has several partitions and names none, as those of releases up to 0.6.0 do. */
public final class OrderMembers {
    private static final int PORTS = 2 * ClusterSpec.MEMBERS;
    private static final int FIRST_UNPRIVILEGED_PORT = 1024;

    private OrderMembers() {}

    /**
     * The members run beside those of partition 0. Every host must come to the same addresses by itself, so they take the ports below
     * the cluster's first: processes that were added later took those above its last.
     */
    public static List<ProcessSpec> addIfMissing(List<ProcessSpec> processes) {
        if (processes.stream().anyMatch(ProcessSpec::keepsOrderLog)
                || processes.stream().allMatch(process -> process.partition() == 0)) {
            return processes;
        }
        List<ProcessSpec> first = processes.stream()
                .filter(process -> process.role() == Role.FUNDS && process.partition() == 0)
                .toList();
        IntSummaryStatistics taken = processes.stream()
                .flatMap(process -> process.addresses().stream())
                .mapToInt(Address::port)
                .summaryStatistics();
        int port = taken.getMin() - PORTS >= FIRST_UNPRIVILEGED_PORT ? taken.getMin() - PORTS : taken.getMax() + 1;
        List<ProcessSpec> all = new ArrayList<>(processes);
        for (int i = 0; i < first.size(); i++) {
            ProcessSpec neighbour = first.get(i);
            all.add(FolderEdits.laidOut(
                    FolderEdits.orderMemberName(i),
                    Role.FUNDS,
                    ClusterSpec.ORDER,
                    new Address(neighbour.address().host(), port + 2 * i),
                    neighbour.zone()));
        }
        return List.copyOf(all);
    }
}
