package kestrel.pipeline.health;

import java.util.List;
import kestrel.log.SnapshotHeader;
import kestrel.log.Snapshots;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;

/**
 * One replica of one service, for operators and tools. Positions are in its own log.
 *
 * @param lost what its archive lacks of the log, that no other replica was found to have
 * @param settled the end of what is final and durable
 * @param loadedAt where the snapshot that it started from ended, or zero
 * @param regeneratedBytes log that it produced again after starting, and found identical
 * @param snapshotDuePercent how near its next snapshot is
 * @param snapshotStallNanos the longest that its latest snapshot held the process's thread at once
 * @param deadEnd why it cannot catch up by itself, or an empty text
 * @param waitsFor what holds it up and may yet pass, or an empty text
 */
public record ServiceStatus(
        String service,
        boolean live,
        ReplicaIntegrity integrity,
        List<Hole> lost,
        long start,
        long end,
        long settled,
        long watermark,
        long diskBytes,
        long loadedAt,
        long regeneratedBytes,
        int snapshotDuePercent,
        long snapshotStallNanos,
        String deadEnd,
        String waitsFor,
        List<Snapshots.Kept> snapshots) {
    public boolean whole() {
        return integrity.isVerified();
    }

    /** What a member holds that has lost its log, and has not recovered, vouches for nothing. So no tool may count on it. */
    public ServiceStatus ofLostLog() {
        return new ServiceStatus(
                service,
                false,
                ReplicaIntegrity.LOG_HOLE,
                List.of(),
                0,
                0,
                0,
                0,
                diskBytes,
                loadedAt,
                0,
                0,
                0,
                deadEnd,
                waitsFor,
                List.of());
    }

    public void write(Encoder out) {
        out.text(service)
                .flag(live)
                .code(integrity)
                .list(lost, Hole::write)
                .varint(start)
                .varint(end)
                .varint(settled)
                .i64(watermark);
        out.varint(diskBytes).varint(loadedAt).varint(regeneratedBytes).signed(snapshotDuePercent);
        out.varint(snapshotStallNanos).text(deadEnd).text(waitsFor);
        out.list(
                snapshots,
                (kept, item) -> kept.header().write(item.varint(kept.number()).varint(kept.bytes())));
    }

    public static ServiceStatus read(Decoder in) {
        return new ServiceStatus(
                in.text(),
                in.flag(),
                in.code(ReplicaIntegrity.values()),
                in.list(Hole::read),
                in.varint(),
                in.varint(),
                in.varint(),
                in.i64(),
                in.varint(),
                in.varint(),
                in.varint(),
                (int) in.signed(),
                in.varint(),
                in.text(),
                in.text(),
                in.list(ServiceStatus::readKept));
    }

    private static Snapshots.Kept readKept(Decoder in) {
        long number = in.varint();
        long bytes = in.varint();
        return new Snapshots.Kept(number, SnapshotHeader.read(in), bytes);
    }
}
