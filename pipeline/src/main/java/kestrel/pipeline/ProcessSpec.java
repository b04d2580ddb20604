package kestrel.pipeline;

import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import kestrel.protocol.Enrolment;
import java.util.Locale;
import kestrel.protocol.Words;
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
        String zone,
        Endpoints endpoints) {
    public ProcessSpec(
            String name, Role role, Address address, int partition, @Nullable Address clientAddress, String zone) {
        this(name, role, address, partition, clientAddress, zone, Endpoints.NONE);
    }

    /** A process whose host is a zone of its own. */
    public ProcessSpec(String name, Role role, Address address, int partition, @Nullable Address clientAddress) {
        this(name, role, address, partition, clientAddress, address.host());
    }

    /** Every address that it listens on. */
    public List<Address> addresses() {
        return Stream.of(address, clientAddress, endpoints.fix(), endpoints.http(), endpoints.metrics())
                .filter(Objects::nonNull)
                .toList();
    }

    /** How much can take both down: 2 on one host, 1 in one zone, and otherwise 0. */
    public static ProcessSpec of(Enrolment enrolment, int partition) {
 return new ProcessSpec(enrolment.name(), Role.valueOf(enrolment.role().toUpperCase(Locale.ROOT)), new Address(enrolment.host(), enrolment.port()), partition,
   enrolment.clientPort() == 0 ? null : new Address(enrolment.host(), enrolment.clientPort()), enrolment.zone());
}

public Enrolment enrolment() {
 return new Enrolment(name, Words.of(role), address.host(), address.port(), clientAddress == null ? 0 : clientAddress.port(), zone);
}

/** How much can take both down: 2 on one host, 1 in one zone, and otherwise 0. */
    public int closeness(ProcessSpec other) {
        return address.host().equals(other.address.host()) ? 2 : zone.equals(other.zone) ? 1 : 0;
    }
}
