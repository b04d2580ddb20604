package kestrel.pipeline;

import kestrel.platform.Address;
import org.jspecify.annotations.Nullable;

/**
 * One process of a cluster.
 *
 * @param address where it listens for other processes and for tools
 * @param partition for a funds member, its partition
 * @param clientAddress for a gateway, where it listens for clients
 * @param zone names the machines that may fail together with this one
 */
public record ProcessSpec(
        String name,
        Role role,
        Address address,
        int partition,
        @Nullable Address clientAddress,
        String zone) {
    /** A process whose host is a zone of its own. */
    public ProcessSpec(String name, Role role, Address address, int partition, @Nullable Address clientAddress) {
        this(name, role, address, partition, clientAddress, address.host());
    }

    /** How much can take both down: 2 on one host, 1 in one zone, and otherwise 0. */
    public int closeness(ProcessSpec other) {
        return address.host().equals(other.address.host()) ? 2 : zone.equals(other.zone) ? 1 : 0;
    }
}
