package kestrel.pipeline;

import java.util.List;
import kestrel.log.Log;
import kestrel.pipeline.spec.Setting;

/** How much of a log others still need: its consumers by their pins, and resuming clients for a while. */
final class Retention {
    private static final long ASK_PEERS_NANOS = 1_000_000_000;

    private final Host host;
    private final String service;
    private final Store.Owner<?> owner;
    private final long graceNanos;
    // The log's end at the last two multiples of the grace period.
    private long olderEnd;
    private long newerEnd;
    private long markAt;

    private long lastPinned;
    private long askPeersAt;

    Retention(Host host, String service, Store.Owner<?> owner, long graceNanos) {
        this.host = host;
        this.service = service;
        this.owner = owner;
        this.graceNanos = graceNanos;
    }

    /** {@code recoverable} is how far the copy itself could do without its log. */
    void tick(long nowNanos, Log log, long recoverable) {
        if (nowNanos >= markAt) {
            markAt = nowNanos + graceNanos;
            olderEnd = newerEnd;
            newerEnd = log.end();
        }
        long pinned = pinned();
        boolean stale = pinned == lastPinned
                && recoverable - Math.max(pinned, log.start()) >= log.options().segmentBytes();
        if (stale && nowNanos >= askPeersAt) {
            owner.peers().forEach(peer -> host.pins.askOf(peer, service));
        }
        if (!stale || nowNanos >= askPeersAt) {
            askPeersAt = nowNanos + ASK_PEERS_NANOS;
        }
        lastPinned = pinned;
    }

    /** The lowest pin of any consumer. */
    long pinned() {
        List<String> consumers = owner.consumers();
        if (consumers == null) {
            return 0;
        }
        long floor = Long.MAX_VALUE;
        for (String consumer : consumers) {
            floor = Math.min(floor, host.pins.of(service, consumer));
        }
        return floor;
    }

    long floor(Log log) {
        // In this order, since an owner learns what it needs when it learns who its consumers are.
        long pinned = Math.min(log.end(), pinned());
        long floor = host.isHeld() ? 0 : Math.min(pinned, owner.neededFrom());
        if (floor <= olderEnd || graceNanos == 0) {
            return floor;
        }
        boolean roomy =
                !host.isShortOfDisk() && host.diskBytes() < host.tuning().get(Setting.DISK_BUDGET_BYTES) / 4;
        return roomy ? olderEnd : floor;
    }
}
