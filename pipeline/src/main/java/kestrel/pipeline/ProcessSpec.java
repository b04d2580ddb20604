package kestrel.pipeline;

import kestrel.platform.Address;
import org.jspecify.annotations.Nullable;

/**
 * One process of a cluster.
 *
 * @param address where it listens for other processes and for tools
 * @param partition for a funds member, its partition
 * @param clientAddress for a gateway, where it listens for clients
 */
public record ProcessSpec(
        String name,
        Role role,
        Address address,
        int partition,
        @Nullable Address clientAddress) {}
