package kestrel.pipeline.mesh;

import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import kestrel.protocol.StopLease;

/**
 * Asks the leader of partition 0 for a lease to stop one process for maintenance. Of two processes that cover for each
 * other, only the first to ask gets one.
 *
 * @param covers the processes that must go on running meanwhile
 * @param lapsed leases that their holders have outlived
 */
public record StopRequest(StopLease lease, List<String> covers, List<StopLease> lapsed) {
    /** A cover that may be about to stop itself. */
    public Optional<String> rivalAmong(List<StopLease> logged) {
        return others(logged).map(StopLease::process).filter(covers::contains).findFirst();
    }

    public List<StopLease> addTo(List<StopLease> logged) {
        return Stream.concat(others(logged), Stream.of(lease)).toList();
    }

    private Stream<StopLease> others(List<StopLease> logged) {
        return logged.stream().filter(other -> !other.process().equals(lease.process()) && !lapsed.contains(other));
    }

    public Encoder write(Encoder out) {
        lease.write(out);
        return out.list(covers, (name, to) -> to.text(name)).list(lapsed, StopLease::write);
    }

    public static StopRequest read(Decoder in) {
        return new StopRequest(StopLease.read(in), in.list(Decoder::text), in.list(StopLease::read));
    }
}
