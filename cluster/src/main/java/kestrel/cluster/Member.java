package kestrel.cluster;

import kestrel.platform.Address;
import org.jspecify.annotations.Nullable;

/**
 * One process of a cluster.
 *
 * @param partition for funds; otherwise zero
 * @param address where the other processes and the tools reach it
 * @param clientAddress for a gateway, where clients reach it
 */
public record Member(
        String name,
        Role role,
        int partition,
        Address address,
        @Nullable Address clientAddress) {
    public Member {
        if (!name.matches("[a-z][a-z0-9-]{0,39}")) {
            throw new CommandException("'" + name + "' is not a process name: use a-z, 0-9 and -");
        }
        if ((role == Role.GATEWAY) != (clientAddress != null)) {
            throw new CommandException(name + ": gateways, and only gateways, have a client address");
        }
    }
}
