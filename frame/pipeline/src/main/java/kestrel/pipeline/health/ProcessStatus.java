package kestrel.pipeline.health;

import java.util.List;
import java.util.Optional;
import kestrel.pipeline.spec.ServiceNames;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import kestrel.protocol.Release;
import org.jspecify.annotations.Nullable;

/**
 * What a process says of itself. It is live once all that it runs has caught up.
 *
 * @param degradation why it is passed over, or null while it is well
 */
public record ProcessStatus(
        boolean live,
        boolean leader,
        long diskBytes,
        long snapshotStallNanos,
        List<ServiceStatus> services,
        @Nullable Degradation degradation,
        Warming warming,
        Release release) {
    private static final String SHARD_PREFIX = ServiceNames.shard(0).replace("0", "");

    public ProcessStatus(
            boolean live,
            boolean leader,
            long diskBytes,
            long snapshotStallNanos,
            List<ServiceStatus> services,
            @Nullable Degradation degradation) {
        this(live, leader, diskBytes, snapshotStallNanos, services, degradation, Warming.NO, Release.THIS);
    }

    public ProcessStatus with(Warming now) {
        return new ProcessStatus(live, leader, diskBytes, snapshotStallNanos, services, degradation, now, release);
    }

    /** The matching shards that it runs. */
    public List<Integer> shards() {
        return services.stream()
                .map(ServiceStatus::service)
                .filter(name -> name.startsWith(SHARD_PREFIX))
                .map(name -> Integer.valueOf(name.substring(SHARD_PREFIX.length())))
                .sorted()
                .toList();
    }

    public Optional<ServiceStatus> service(String name) {
        return services.stream().filter(status -> status.service().equals(name)).findFirst();
    }

    public void write(Encoder out) {
        out.flag(live).flag(leader).varint(diskBytes).varint(snapshotStallNanos).list(services, ServiceStatus::write);
        Degradation.write(degradation, out);
        release.write(out.code(warming));
    }

    public static ProcessStatus read(Decoder in) {
        return new ProcessStatus(
                in.flag(),
                in.flag(),
                in.varint(),
                in.varint(),
                in.list(ServiceStatus::read),
                Degradation.read(in),
                in.code(Warming.values()),
                Release.read(in));
    }
}
