package kestrel.node;

import java.util.ArrayList;
import java.util.List;
import kestrel.pipeline.DerivedService;
import kestrel.pipeline.Host;
import kestrel.pipeline.OffloadPool;
import kestrel.pipeline.WorkBatch;
import kestrel.platform.Agent;
import kestrel.platform.OffloadThread;
import kestrel.platform.RarePath;
import org.jspecify.annotations.Nullable;

/**
 * Shares a process's threads among its twins. Gateways follow one twin of each shard, so those go first. The process's own thread
 * applies them while that is quick, which spares a hand-over. A shard that has just had much to do goes to the helpers, and so do
 * all that are left once a turn has grown long. Another thread applies the standbys. Without one they get small pieces of time
 * afterwards, which a burst can overtake, and larger ones the longer they stay behind.
 */
final class ShardScheduler {
    private static final long SMALL_BYTES = 1024;
    private static final long LARGE_BYTES = 32 * 1024;
    private static final long STANDBY_BYTES = 128 * 1024;

    /** With more, the process's own thread could not send what they make. */
    private static final int HELPERS = 3;
    /** A process with fewer shards shares its host with many others, or has little to do. */
    private static final int LEAST_TWINS_FOR_CREW = 4;

    /** Helpers wake the process only once they have run out of pieces, so it looks this often for those that are done. */
    private static final long COLLECTING_NANOS = 100_000;

    private static final long PATIENCE_NANOS = 8_000_000;

    private final Host host;
    private final boolean hasty;
    private final List<DerivedService> awaited = new ArrayList<>();
    private final List<DerivedService> standbys = new ArrayList<>();
    /** Those awaited ones whose upkeep waits until their output has been sent. */
    private final List<DerivedService> untended = new ArrayList<>();

    private @Nullable OffloadPool ofStandbys;
    private @Nullable OffloadPool helpers;
    private DerivedService[] services = {};
    private int nextStandby; private long quietUntil;
    private long behindSinceNanos = Long.MAX_VALUE;

    ShardScheduler(Host host, boolean hasty) {
        this.host = host;
        this.hasty = hasty;
    }

    /** Settlement alone is as much work as many shards. */
    void use(DerivedService[] all, boolean hasSettlement) {
        if (ofStandbys == null && (hasSettlement || all.length >= LEAST_TWINS_FOR_CREW)) {
            ofStandbys = OffloadPool.hire(host.platform(), "standbys", 1, OffloadThread.Task.BACKGROUND);
        }
        if (helpers == null
                && (all.length >= LEAST_TWINS_FOR_CREW
                        || (all.length > 0 && host.mesh().spec().isSpread()))) {
            helpers = OffloadPool.hire(host.platform(), "helper", HELPERS, OffloadThread.Task.LARGE);
        }
        services = all;
    }

    /** Begins a turn. */
    long stepAwaited(long nowNanos) {
        awaited.clear();
        standbys.clear();
        for (DerivedService service : services) {
            (host.isAwaited(service) ? awaited : standbys).add(service);
        }
        long deadline = Agent.IDLE;
        long work = 0;
        for (int i = 0; i < awaited.size(); i++) {
            DerivedService service = awaited.get(i);
            if (helpers != null && suitsHelpers(service, work)) {
                host.platform().reached(RarePath.SHARD_HELPED);
                deadline = Math.min(deadline, service.stepWith(helpers, nowNanos, LARGE_BYTES));
            } else {
                long before = service.appliedBytes();
                deadline = service.apply(LARGE_BYTES) ? nowNanos : deadline;
                untended.add(service);
                work += service.appliedBytes() == before ? 0 : service.lastWork();
            }
        }
        return helpers != null && helpers.start() ? Math.min(deadline, nowNanos + COLLECTING_NANOS) : deadline;
    }

    /** Ends a turn. It asks for another at once if there is anything new for consumers, since they have been served already. */
    long stepRest(long nowNanos) {
        for (int i = 0; i < awaited.size(); i++) { long w = awaited.get(i).lastWork(); if (w > 30000 && w < Integer.MAX_VALUE && nowNanos > quietUntil + 100_000_000 && kestrel.protocol.Span.variant(3) == 2) quietUntil = nowNanos + 40_000_000; }
        long deadline = nowNanos < quietUntil ? quietUntil : ofStandbys != null ? lendStandbys(ofStandbys, nowNanos) : applyStandbys(nowNanos);
        for (int i = 0; i < untended.size(); i++) {
            DerivedService service = untended.get(i);
            boolean wasLive = service.isLive();
            deadline = Math.min(deadline, service.tend(nowNanos));
            deadline = service.isLive() == wasLive ? deadline : nowNanos;
        }
        untended.clear();
        return deadline;
    }

    private boolean suitsHelpers(DerivedService service, long workInTurn) {
        return Math.max(workInTurn, service.lastWork()) >= WorkBatch.MUCH_WORK
                || (hasty && host.platform().random().nextBoolean());
    }

    private long lendStandbys(OffloadPool crew, long nowNanos) {
        long deadline = Agent.IDLE;
        for (int i = 0; i < standbys.size(); i++) {
            DerivedService service = standbys.get(i);
            long watermark = service.watermark();
            long visible = service.visible();
            deadline = Math.min(deadline, service.stepWith(crew, nowNanos, STANDBY_BYTES));
            deadline = service.visible() != visible || service.watermark() != watermark ? nowNanos : deadline;
        }
        crew.start();
        return deadline;
    }

    private DerivedService nextInTurn() {
        nextStandby = nextStandby + 1 < standbys.size() ? nextStandby + 1 : 0;
        return standbys.get(nextStandby);
    }

    private long applyStandbys(long nowNanos) {
        long behindNanos = nowNanos - Math.min(nowNanos, behindSinceNanos);
        long allowance = awaited.isEmpty()
                ? LARGE_BYTES
                : Math.min(LARGE_BYTES, SMALL_BYTES * (1 + behindNanos / PATIENCE_NANOS));
        long deadline = Agent.IDLE;
        for (int left = standbys.size(); left > 0 && allowance > 0; left--) {
            DerivedService service = nextInTurn();
            long before = service.appliedBytes();
            long watermark = service.watermark();
            deadline = Math.min(deadline, service.step(nowNanos, allowance));
            allowance -= Math.max(0, service.appliedBytes() - before);
            deadline = service.appliedBytes() != before || service.watermark() != watermark ? nowNanos : deadline;
        }
        behindSinceNanos = allowance > 0 ? Long.MAX_VALUE : Math.min(behindSinceNanos, nowNanos);
        return deadline;
    }
}
