package kestrel.pipeline.spec;

import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.stream.Stream;
import kestrel.platform.Address;
import kestrel.protocol.Enrolment;
import kestrel.protocol.Words;
import org.jspecify.annotations.Nullable;

/**
 * One process of a cluster.
 *
 * @param address where it listens for other processes and for tools
 * @param partition for a funds member, its partition or {@link ClusterSpec#ORDER}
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

    public boolean keepsOrderLog() {
        return partition == ClusterSpec.ORDER;
    }

    /** Its role as operators know it. */
    public String roleName() {
        return keepsOrderLog() ? Enrolment.ORDER_ROLE : Words.of(role);
    }

    /** Every address that it listens on. */
    public List<Address> addresses() {
        return Stream.of(address, clientAddress, endpoints.fix(), endpoints.http(), endpoints.metrics())
                .filter(Objects::nonNull)
                .toList();
    }

    /** The same process elsewhere. Its other ports keep their distance from the first. */
    public ProcessSpec movedTo(Address to, String newZone) {
        if (to.equals(address)) {
            return new ProcessSpec(name, role, address, partition, clientAddress, newZone, endpoints);
        }
        return new ProcessSpec(
                name,
                role,
                to,
                partition,
                beside(clientAddress, to),
                newZone,
                new Endpoints(
                        beside(endpoints.fix(), to), beside(endpoints.http(), to), beside(endpoints.metrics(), to)));
    }

    private @Nullable Address beside(@Nullable Address old, Address to) {
        return old == null
                ? null
                : new Address(to.host(), Math.floorMod(old.port() + to.port() - address.port(), 1 << 16));
    }

    public static ProcessSpec of(Enrolment enrolment) {
        boolean orders = enrolment.role().equals(Enrolment.ORDER_ROLE);
        return new ProcessSpec(
                enrolment.name(),
                orders ? Role.FUNDS : Role.valueOf(enrolment.role().toUpperCase(Locale.ROOT)),
                new Address(enrolment.host(), enrolment.port()),
                orders ? ClusterSpec.ORDER : 0,
                enrolment.clientPort() == 0 ? null : new Address(enrolment.host(), enrolment.clientPort()),
                enrolment.zone());
    }

    ProcessSpec in(int fundsPartition) {
        return new ProcessSpec(name, role, address, fundsPartition, clientAddress, zone, endpoints);
    }

    public Enrolment enrolment() {
        return new Enrolment(
                name,
                roleName(),
                address.host(),
                address.port(),
                clientAddress == null ? 0 : clientAddress.port(),
                zone);
    }

    /** How much can take both down: 2 on one host, 1 in one zone, and otherwise 0. */
    public int closeness(ProcessSpec other) {
        return address.host().equals(other.address.host()) ? 2 : zone.equals(other.zone) ? 1 : 0;
    }
}
