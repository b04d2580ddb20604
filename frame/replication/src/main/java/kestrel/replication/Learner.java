package kestrel.replication;

import java.util.List;
import java.util.function.Predicate;
import kestrel.log.Cursor;
import kestrel.pipeline.MaintenanceSchedule;
import kestrel.pipeline.stream.StreamSpec;
import kestrel.pipeline.stream.Upstream;
import kestrel.pipeline.stream.Upstreams;
import kestrel.protocol.Decoder;
import kestrel.replication.consensus.ReplicatedLog;

/**
 * Copies a funds partition's committed entries to a log of its own, from whichever member serves. To the members it is a reader
 * like any other: it has no vote, no commit waits for it, and they keep nothing for it. What they have trimmed comes from their archive.
 */
public final class Learner {
    private static final long PACE_NANOS = 2_000_000;

    /** Well within the head start of a new partition, at any rate of trading. */
    private static final long KEEPS_UP_WITHIN_NANOS = 2 * MaintenanceSchedule.TICK_NANOS;

    private static final long MOST_UNAPPLIED_BYTES = 8 << 20;

    private final ReplicatedLog log;
    private final Upstream source;
    private final Decoder view = new Decoder();
    private boolean hasLast;

    // The end of the members' log that the state has yet to reach, and when that was first seen.
    private long target;
    private long targetSeenAt;
    private boolean keepsUp;

    /** The members are in the order of preference. */
    public Learner(Upstreams upstreams, String service, List<String> members, ReplicatedLog log) {
        this(upstreams, service, members, log, PACE_NANOS);
    }

    /** Entries come, and are synced, at most once in {@code paceNanos}. */
    public Learner(Upstreams upstreams, String service, List<String> members, ReplicatedLog log, long paceNanos) {
        this.log = log;
        StreamSpec all = new StreamSpec(service, StreamSpec.WHOLE_WITH_ARCHIVE, paceNanos, paceNanos);
        source = upstreams.open(all, members, new Cursor(log.log.end(), log.log.endChain()));
    }

    /**
     * Appends what has arrived, as far as the owner's state can follow.
     *
     * @param isLast whether an entry, given by its payload, is the last to be copied
     */
    public void copy(long appliedPosition, Predicate<Decoder> isLast) {
        append(appliedPosition, entry -> {
            hasLast = isLast.test(entry);
            return true;
        });
        log.commitAll();
    }

    /** As {@link #copy}, for an owner that decides itself what is committed. It waits at an entry that is not admitted. */
    public void append(long appliedPosition, Predicate<Decoder> admits) {
        while (!hasLast && source.hasNext() && log.log.end() - appliedPosition < MOST_UNAPPLIED_BYTES) {
            Decoder entry = source.entry();
            if (!admits.test(view.wrap(entry.array(), entry.offset(), entry.remaining()))) {
                break;
            }
            log.append(source.stamp(), entry);
            source.advance();
        }
        log.log.flush();
    }

    boolean hasLast() {
        return hasLast;
    }

    /** Whether no member that answers can give the next entry, from its log or its archive. That may pass. */
    public boolean lacksNext() {
        return source.isUnreadable();
    }

    /** Whether its log is of another history than the members'. */
    public boolean isDiverged() {
        return source.isDiverged();
    }

    /** How far it is behind the furthest member that answers. */
    long bytesBehind() {
        return source.tip() - log.log.end();
    }

    /** Whether the last end of the members' log that was seen has been applied, and soon enough. Ask at every tick. */
    boolean hasKeptUp(long appliedPosition, long nowNanos) {
        boolean inTime = target > 0 && nowNanos - targetSeenAt <= KEEPS_UP_WITHIN_NANOS;
        if (appliedPosition < target) {
            keepsUp &= inTime;
        } else {
            target = source.tip();
            targetSeenAt = nowNanos;
            keepsUp = inTime && source.hasLiveCopy();
        }
        return keepsUp;
    }

    /** Only for an owner that the venue lists among the log's consumers, and that must therefore say what it still needs. */
    void pin(String consumer, long position) {
        source.pin(consumer, position);
    }

    public void close() {
        source.close();
    }
}
