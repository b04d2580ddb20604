package kestrel.operations;

import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Map;
import kestrel.cluster.CommandException;
import kestrel.pipeline.spec.ProcessSpec;
import kestrel.platform.Address;

/**
 * Where a restored cluster's processes go.
 *
 * @param hosts new hosts by old, for those that change
 * @param basePort where the lowest port goes, with all others following, or zero to keep them
 */
record Rehoming(Map<String, String> hosts, int basePort) {
    void requireKnown(List<ProcessSpec> members) {
        List<String> known = members.stream()
                .map(member -> member.address().host())
                .distinct()
                .toList();
        for (String host : hosts.keySet()) {
            if (!known.contains(host)) {
                throw new CommandException(
                        "the backup has no process on " + host + "; its hosts are " + String.join(", ", known));
            }
        }
    }

    List<ProcessSpec> apply(List<ProcessSpec> members) {
        IntSummaryStatistics ports = members.stream()
                .flatMap(member -> member.addresses().stream())
                .mapToInt(Address::port)
                .summaryStatistics();
        int shift = basePort == 0 ? 0 : basePort - ports.getMin();
        if (basePort < 0 || (long) ports.getMax() + shift > 65_535) {
            throw new CommandException("the base port must be from 1 to " + (65_535 - ports.getMax() + ports.getMin()));
        }
        return members.stream()
                .map(member -> {
                    String old = member.address().host();
                    String host = hosts.getOrDefault(old, old);
                    return member.movedTo(
                            new Address(host, member.address().port() + shift),
                            member.zone().equals(old) ? host : member.zone());
                })
                .toList();
    }
}
