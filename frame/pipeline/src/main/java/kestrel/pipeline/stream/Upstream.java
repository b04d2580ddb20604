package kestrel.pipeline.stream;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import kestrel.log.Cursor;
import kestrel.pipeline.health.StageMarks;
import kestrel.platform.Agent;
import kestrel.platform.RarePath;
import kestrel.protocol.Decoder;
import kestrel.state.Invariant;
import org.jspecify.annotations.Nullable;

/**
 * One log, or one lane of it, taken in order from whichever replica has it. It moves to another replica when the connection
 * closes, when the process in use falls silent ({@link PeerProbe}), or when another stays ahead of it, as while it recovers.
 *
 * <p>Entries wait here, within a window, until the consumer takes them with {@link #entry} and {@link #advance}.
 */
public final class Upstream {
    private static final long OVERTAKEN_NANOS = 2 * StreamSpec.TIP_NANOS;
    /** The tip of a replica that sends a learner its backlog waits behind megabytes, all of which a move would throw away. */
    private static final long BULK_OVERTAKEN_NANOS = 3_000_000_000L;

    private static final long REVIEW_NANOS = 500_000_000;
    /** A replica that brings entries this long after another has them, so many times in a row, is left for a while. */
    private static final long LATE_NANOS = 8_000_000;

    private static final int LATE_TIMES = 4;
    private static final long SHUNNED_NANOS = 30_000_000_000L;

    /** A replica that has been away has cold code and a backlog of upkeep, and may well fail again. */
    private static final long PROBATION_NANOS = 10_000_000_000L;

    /** The head start that a new stream gives its preferred replica. */
    private static final long FIRST_ANSWER_NANOS = 2_000_000;

    private static final long NONE = -1;

    private final Upstreams all;
    private final boolean isSpread;
    private final @Nullable Cursor claimed;
    private StreamSpec spec;
    private StreamBuffer buffer;
    private List<UpstreamReplica> copies = List.of();
    private @Nullable UpstreamReplica active;
    private long receivedBytes;
    private long grantedBytes;
    private long servedAt;
    private long reviewAt;
    private long slowedNanos;

    // A standby's tip that the active replica has yet to reach, and since when.
    private long overtakenAt = NONE;
    private long rivalPosition;
    private long rivalWatermark;
    private boolean rivalHasEntries;
    private long probeAt = Agent.IDLE;
    private int lateTimes;

    /** Whether {@link Upstreams} will step it in this turn. */
    boolean stirred;
    /** False only while no replica has ended. Consumers ask in every turn. */
    private boolean anyEnded;

    private boolean finished;

    Upstream(Upstreams all, StreamSpec spec, @Nullable Cursor from, boolean trusted) {
        claimed = trusted ? null : from;
        this.all = all;
        isSpread = all.mesh().spec().isSpread();
        this.spec = spec;
        buffer = new StreamBuffer(from);
        servedAt = all.mesh().platform().nanos();
    }

    public String service() {
        return spec.service();
    }

    public boolean hasNext() {
        return buffer.hasNext();
    }

    public int waitingBytes() {
        return buffer.size();
    }

    /** The next entry's stamp. */
    public long stamp() {
        return buffer.stamp();
    }

    /** The next entry's payload, from its start. It is valid until {@link #advance} or the end of the turn. */
    public Decoder entry() {
        return buffer.entry();
    }

    public void advance() {
        all.stageMarks.onEntry(StageMarks.Point.TAKEN, spec, buffer.stamp());
        buffer.advance();
        stir();
    }

    /** The end of the next entry. */
    public Cursor entryEnd() {
        return buffer.entryEnd();
    }

    /** The furthest that a replica which answers is known to reach. */
    public long tip() {
        long tip = 0;
        for (int i = 0; i < copies.size(); i++) {
            tip = copies.get(i).isServing() ? Math.max(tip, copies.get(i).tipPosition) : tip;
        }
        return tip;
    }

    /** For a log that is known to have no entry up to this stamp, whether or not any replica says so. */
    public void skipTo(long watermark) {
        buffer.skipTo(watermark);
    }

    /** False until a stream that starts at the end has learnt where that is. */
    public boolean hasCursor() {
        return buffer.hasCursor();
    }

    /** Where to resume so that the next entry is the first one not yet taken. */
    public Cursor cursor() {
        return new Cursor(position(), chain());
    }

    public long position() {
        return buffer.position();
    }

    public int chain() {
        return buffer.chain();
    }

    /** Every entry with a stamp up to this has been taken. */
    public long watermark() {
        return buffer.watermark();
    }

    /** Whether all has been taken that the replicas were last known to hold, and the one in use is itself live. */
    public boolean isCaughtUp() {
        if (finished) {
            return true;
        }
        if (active == null || !active.isServing() || !active.live || !hasCursor()) {
            return false;
        }
        for (int i = 0; i < copies.size(); i++) {
            if (copies.get(i).isServing() && copies.get(i).tipPosition > position()) {
                return false;
            }
        }
        return true;
    }

    /** Whether more has been taken than any replica that answers now holds. */
    public boolean isAheadOfCopies() {
        return !finished && copies.stream().noneMatch(copy -> copy.isServing() && copy.tipPosition >= position());
    }

    /** Whether some replica that is live answers. */
    public boolean hasLiveCopy() {
        return copies.stream().anyMatch(copy -> copy.isServing() && copy.live);
    }

    /** Whether every replica answers and is live, so that none can be beyond {@link #tip} unheard. */
    public boolean hasAllCopiesLive() {
        return copies.stream().allMatch(copy -> copy.isServing() && copy.live);
    }

    /** Whether the next entry has been trimmed from every replica that can be reached. The stream keeps trying. */
    public boolean isTrimmed() {
        return isEnded(StreamEnd.TRIMMED);
    }

    /** Whether no replica that can be reached can read at the cursor, as when it is not one of this log's. */
    public boolean isUnreadable() {
        return isEnded(StreamEnd.UNREADABLE);
    }

    /** As {@link #isUnreadable}, but it waits for a replica that is away or is repairing its log. */
    public boolean isUnreadableEverywhere() {
        return isUnreadable()
                && copies.stream().allMatch(copy -> copy.ended == StreamEnd.UNREADABLE && !copy.repairing);
    }

    /** Whether a replica has another history than the one taken so far. A service must then stop. */
    public boolean isDiverged() {
        for (int i = 0; i < copies.size(); i++) {
            if (copies.get(i).ended == StreamEnd.DIVERGED) {
                return true;
            }
        }
        return false;
    }

    /** Stops the process if {@link #isDiverged}. */
    public void requireOneHistory() {
        if (isDiverged()) {
            throw Invariant.broken(
                    "a copy of the " + spec.service() + " log differs from what was consumed before position "
                            + position() + "; data has been lost or changed");
        }
    }

    /** Tells every replica that this consumer no longer needs what lies before a position. Repeat it now and then. */
    public void pin(String consumer, long position) {
        copies.forEach(copy -> copy.pin(spec.service(), consumer, position));
    }

    /** Changes the processes that hold the log; the first is preferred. */
    public void useCopies(List<String> processes) {
        List<UpstreamReplica> old = new ArrayList<>(copies);
        List<UpstreamReplica> next = new ArrayList<>();
        for (String process : processes) {
            UpstreamReplica copy = old.stream()
                    .filter(known -> known.link.peer().equals(process))
                    .findFirst()
                    .orElseGet(() -> all.newCopy(this, process));
            old.remove(copy);
            next.add(copy);
        }
        old.forEach(all::release);
        // Its slot may go to another stream at once.
        active = next.contains(active) ? active : null;
        // A twin that gateways have just turned to must not stay with the follower that feeds standbys and replays.
        if (!copies.isEmpty() && !next.isEmpty() && !copies.getFirst().equals(next.getFirst())) {
            reviewAt = 0;
        }
        copies = next;
        stir();
    }

    /** Changes what is wanted of the same log from the next entry on. What has arrived and is not taken comes again. */
    public void want(StreamSpec changed) {
        if (!changed.equals(spec)) {
            spec = changed;
            buffer = new StreamBuffer(hasCursor() ? cursor() : null);
            activate(active);
        }
    }

    public StreamSpec spec() {
        return spec;
    }

    /** Has entries sent at most this often, on top of the stream's own pace. Zero lifts that. */
    public void slowTo(long paceNanos) {
        if (paceNanos != slowedNanos) {
            slowedNanos = paceNanos;
            activate(active);
        }
    }

    public void close() {
        useCopies(List.of());
        all.closed(this);
    }

    /** For a log that has nothing more for this consumer, ever. The stream then stands at the given cursor, past every stamp. */
    public void finish(Cursor at) {
        close();
        finished = true;
        buffer = new StreamBuffer(at);
        buffer.skipTo(Long.MAX_VALUE);
    }

    public boolean isFinished() {
        return finished;
    }

    /** Every cursor but a claimed one was given out by a replica. */
    boolean isUnproven(@Nullable Cursor from) {
        return from != null && from.equals(claimed);
    }

    /** Something has changed that {@link #step} may have to act on. */
    void stir() {
        if (!stirred) {
            stirred = true;
            all.stepSoon(this);
        }
    }

    void onCopyEnded() {
        anyEnded = true;
        stir();
    }

    /** Returns false if the replica has only repeated the cursor, which it does before it tries to read. */
    boolean onEntries(UpstreamReplica from, Decoder message) {
        Invariant.check(from.equals(active), "entries come from the copy in use");
        long before = buffer.receivedPosition();
        receivedBytes += buffer.receive(message);
        return before != buffer.receivedPosition() || from.tipPosition <= before;
    }

    long step(long nowNanos) {
        long deadline = Agent.IDLE;
        if (active != null && !active.isSubscribed()) {
            active = null;
        }
        if (active == null) {
            activate(best(nowNanos));
        }
        anyEnded = false;
        for (int i = 0; i < copies.size(); i++) {
            UpstreamReplica copy = copies.get(i);
            anyEnded |= copy.ended != null;
            if (!copy.isSubscribed() && copy.ended != StreamEnd.DIVERGED) {
                if (nowNanos >= copy.retryAt()) {
                    copy.subscribe(all.nextSerial(), spec, buffer.received(), 0);
                } else {
                    deadline = Math.min(deadline, copy.retryAt());
                }
            }
        }
        if (active == null) {
            return deadline;
        }
        if (active.answered && active.ended == null) {
            servedAt = nowNanos;
        }
        if (buffer.size() < spec.windowBytes() / 2 && grantedBytes - receivedBytes < spec.windowBytes() / 2) {
            grantedBytes = receivedBytes + spec.windowBytes();
            active.grant(grantedBytes);
        }
        if (active.peer.isSuspect() && leaveSilentReplica(nowNanos, active)) {
            return nowNanos;
        }
        if (nowNanos >= reviewAt) {
            review(nowNanos, active);
        }
        return Math.min(deadline, watchRivals(nowNanos, Objects.requireNonNull(active)));
    }

    /** It does not wait for another to get ahead, since none will while the same failure has the log's leader replaced. */
    private boolean leaveSilentReplica(long nowNanos, UpstreamReplica current) {
        UpstreamReplica other = best(nowNanos);
        if (other == null
                || !other.isServing()
                || other.ended != null
                || other.peer.isSuspect()
                || other.nanosBehind(current) > StreamSpec.FAR_BEHIND_NANOS) {
            return false;
        }
        switchTo(other, nowNanos);
        other.peer.probe(nowNanos);
        return true;
    }

    private void switchTo(UpstreamReplica other, long nowNanos) {
        all.mesh().platform().reached(RarePath.STREAM_SWITCHED);
        activate(other);
        reviewAt = nowNanos + REVIEW_NANOS;
    }

    private long watchRivals(long nowNanos, UpstreamReplica current) {
        if (overtakenAt != NONE && !isAhead(rivalPosition, rivalWatermark, current)) {
            if (rivalHasEntries) {
                lateTimes = nowNanos - overtakenAt > LATE_NANOS ? lateTimes + 1 : 0;
            }
            overtakenAt = NONE;
            if (lateTimes >= LATE_TIMES && leaveSlowCopy(nowNanos, current)) {
                return nowNanos;
            }
        }
        long patienceNanos = patienceWith(current);
        if (overtakenAt != NONE && nowNanos < overtakenAt + patienceNanos) {
            return Math.min(overtakenAt + patienceNanos, probeIfLate(nowNanos, current));
        }
        UpstreamReplica rival = null;
        for (int i = 0; i < copies.size(); i++) {
            UpstreamReplica copy = copies.get(i);
            if (copy.isServing()
                    && !copy.peer.isSuspect()
                    && isAhead(copy.tipPosition, copy.tipWatermark, rival == null ? current : rival)) {
                rival = copy;
            }
        }
        if (rival == null) {
            overtakenAt = NONE;
            return Agent.IDLE;
        }
        if (overtakenAt != NONE) {
            switchTo(rival, nowNanos);
            return nowNanos;
        }
        overtakenAt = nowNanos;
        rivalHasEntries = rival.tipPosition > current.tipPosition;
        rivalPosition = rival.tipPosition;
        rivalWatermark = rival.tipWatermark;
        // A lane hears of entries that have nothing for it only at the pace of its progress.
        long owedNanos = PeerProbe.LEAST_QUIET_NANOS + (spec.lane() < 0 ? 0 : spec.progressNanos());
        probeAt = rivalHasEntries && isAwaited() ? nowNanos + owedNanos : Agent.IDLE;
        return Math.min(overtakenAt + patienceNanos, probeAt);
    }

    private long patienceWith(UpstreamReplica current) {
        if (!current.hasEverAnswered) {
            return FIRST_ANSWER_NANOS;
        }
        boolean isInBulk =
                spec.lane() == StreamSpec.WHOLE_WITH_ARCHIVE && current.tipPosition > buffer.receivedPosition();
        return isInBulk ? BULK_OVERTAKEN_NANOS : OVERTAKEN_NANOS;
    }

    /** A link with little traffic is not probed for being quiet, but only once it owes entries that another replica has. */
    private long probeIfLate(long nowNanos, UpstreamReplica current) {
        if (nowNanos >= probeAt) {
            probeAt = Agent.IDLE;
            current.peer.probe(nowNanos);
        }
        return probeAt;
    }

    /** Whether a client may be waiting for each entry. */
    private boolean isAwaited() {
        return spec.paceNanos() == 0 && slowedNanos == 0;
    }

    /** Only where a client waits, and where one machine can be slower than another. */
    private boolean leaveSlowCopy(long nowNanos, UpstreamReplica current) {
        lateTimes = 0;
        if (!isSpread || !isAwaited()) {
            return false;
        }
        for (UpstreamReplica copy : copies) {
            if (!copy.equals(current) && copy.isSound() && nowNanos >= copy.shunnedUntil) {
                current.shunnedUntil = nowNanos + SHUNNED_NANOS;
                activate(copy);
                return true;
            }
        }
        return false;
    }

    private static boolean isAhead(long position, long watermark, UpstreamReplica of) {
        return !of.answered || position > of.tipPosition || (position == of.tipPosition && watermark > of.tipWatermark);
    }

    /** Has the standbys compare their history with ours, and moves to a preferred replica that is keeping up. */
    private void review(long nowNanos, UpstreamReplica current) {
        reviewAt = nowNanos + REVIEW_NANOS;
        Cursor received = buffer.received();
        UpstreamReplica preferred = null;
        UpstreamReplica onProbation = null;
        for (UpstreamReplica copy : copies) {
            if (copy.hasEverAnswered
                    && (!copy.isServing() || copy.nanosBehind(current) > StreamSpec.FAR_BEHIND_NANOS)) {
                copy.onProbationUntil = nowNanos + PROBATION_NANOS;
            }
            if (!copy.isServing() || received == null) {
                continue;
            }
            copy.checkChain(received);
            copy.peer.calibrate(nowNanos);
            boolean isInUse = copy.equals(current);
            if (copy.isSound()
                    && copy.nanosBehind(current) < OVERTAKEN_NANOS
                    && (isInUse || nowNanos >= copy.shunnedUntil)
                    && copy.link.silentNanos(nowNanos) < REVIEW_NANOS) {
                if (isInUse || nowNanos >= copy.onProbationUntil) {
                    preferred = preferred == null ? copy : preferred;
                } else {
                    onProbation = onProbation == null ? copy : onProbation;
                }
            }
        }
        preferred = preferred == null ? onProbation : preferred;
        if (preferred != null && !preferred.equals(current)) {
            activate(preferred);
        }
    }

    /** The replica to try next: one known to be live and not busy if possible, else any that may answer. */
    private @Nullable UpstreamReplica best(long nowNanos) {
        UpstreamReplica best = null;
        int bestRank = 0;
        for (int i = 0; i < copies.size(); i++) {
            UpstreamReplica copy = copies.get(i);
            int rank;
            if (copy.isServing() && copy.ended == null && !copy.peer.isSuspect()) {
                rank = !copy.live ? 3 : copy.busy ? 4 : 5;
            } else if (copy.isSubscribed() || (copy.ended != StreamEnd.DIVERGED && nowNanos >= copy.retryAt())) {
                rank = copy.ended == null && !copy.peer.isSuspect() ? 2 : 1;
            } else {
                rank = 0;
            }
            if (rank > bestRank) {
                best = copy;
                bestRank = rank;
            }
        }
        return best;
    }

    private void activate(@Nullable UpstreamReplica copy) {
        if (copy == null) {
            return;
        }
        if (active != null) {
            active.subscribe(all.nextSerial(), spec, buffer.received(), 0);
        }
        active = copy;
        stir();
        overtakenAt = NONE;
        lateTimes = 0;
        receivedBytes = 0;
        grantedBytes = Math.max(1, spec.windowBytes() - buffer.size());
        copy.subscribe(all.nextSerial(), spec.slowedTo(slowedNanos), buffer.received(), grantedBytes);
    }

    private boolean isEnded(StreamEnd why) {
        int ended = 0;
        for (int i = 0; anyEnded && i < copies.size(); i++) {
            ended += copies.get(i).ended == why ? 1 : 0;
        }
        return ended > 0
                && !hasNext()
                && (ended == copies.size() || all.mesh().platform().nanos() - servedAt > REVIEW_NANOS);
    }
}
