package kestrel.pipeline;

import java.util.ArrayDeque;
import java.util.List;
import java.util.Objects;
import kestrel.log.Log;
import kestrel.pipeline.spec.ServiceNames;
import kestrel.pipeline.spec.Setting;

/** How much of a log others still need: its consumers by their pins, and resuming clients for a while. */
final class Retention {
    private static final long ASK_PEERS_NANOS = 1_000_000_000;
    private static final int ENDS_PER_GRACE = 16;

    private record End(long nanos, long position) {}

    private final Host host;
    private final String service;
    private final StoreOwner<?> owner;
    private final long graceNanos;
    /** Where the log has ended lately, oldest first. */
    private final ArrayDeque<End> ends = new ArrayDeque<>();
    /** Resuming clients may need what follows. */
    private long graceFrom;

    private long lastPinned;
    private long graceBytes;
    private long askPeersAt;

    Retention(Host host, String service, StoreOwner<?> owner, long graceNanos) {
        this.host = host;
        this.service = service;
        this.owner = owner;
        this.graceNanos = graceNanos;
    }

    /** {@code recoverable} is how far the replica itself could do without its log. */
    void tick(long nowNanos, Log log, long recoverable) {
        moveGrace(nowNanos, log.end());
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
        long unneeded = Math.min(recoverable, pinned);
        graceBytes = graceNanos == 0 || host.isHeld()
                ? 0
                : Math.max(0, segmentAt(log, unneeded) - Math.max(log.start(), log.heldFrom(unneeded)));
    }

    /** What could be trimmed at once but for the grace. */
    long graceBytes() {
        return graceBytes;
    }

    private static long segmentAt(Log log, long position) {
        return Objects.requireNonNullElse(log.segments().starts().floor(Math.min(position, log.durable() - 1)), 0L);
    }

    /** The lowest pin of any consumer. */
    long pinned() {
        List<String> consumers = owner.consumers();
        if (consumers == null) {
            return 0;
        }
        long floor = Long.MAX_VALUE;
        for (String consumer : consumers) {
            floor = Math.min(floor, neededBy(consumer, consumers));
        }
        return floor;
    }

    /**
     * A live site replaces a twin that stays away, and its pin goes with it. A standby can change no placement, so when the room is
     * needed the other twin's pin takes that one's place. A twin pins only with a verified log, and can give the absent one its snapshot.
     */
    private long neededBy(String consumer, List<String> consumers) {
        long needed = host.pins.of(service, consumer);
        if (owner.isAtStandby()
                && (host.hasUsedHalfOfDisk() || host.isShortOfDisk())
                && host.pins.stillNanos(service, consumer) > host.tuning().nanos(Setting.REPLACE_TWIN_MS)) {
            for (String other : consumers) {
                if (ServiceNames.areTwins(consumer, other) && host.pins.isPresent(service, other)) {
                    needed = Math.max(needed, host.pins.of(service, other));
                }
            }
        }
        return needed;
    }

    long floor(Log log) {
        long floor = host.isHeld() ? 0 : Math.min(log.end(), pinned());
        return graceNanos == 0 || host.isShortOfDisk() ? floor : Math.min(floor, graceFrom);
    }

    /** A disk that has used its share gives up the oldest part of the grace first. */
    private void moveGrace(long nowNanos, long end) {
        if (ends.isEmpty() || nowNanos - ends.getLast().nanos() >= graceNanos / ENDS_PER_GRACE) {
            ends.add(new End(nowNanos, end));
        }
        if (host.isPastItsShareOfDisk()) {
            graceFrom = ends.removeFirst().position();
        }
        while (!ends.isEmpty() && nowNanos - ends.getFirst().nanos() >= graceNanos) {
            graceFrom = ends.removeFirst().position();
        }
    }
}
