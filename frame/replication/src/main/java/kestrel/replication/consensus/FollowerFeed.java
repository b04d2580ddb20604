package kestrel.replication.consensus;

import kestrel.log.Block;
import kestrel.log.Cursor;
import kestrel.pipeline.Store;
import kestrel.pipeline.mesh.Link;
import kestrel.pipeline.mesh.MessageType;
import kestrel.pipeline.spec.Setting;
import kestrel.platform.Agent;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import kestrel.state.Invariant;
import org.jspecify.annotations.Nullable;

/**
 * A leader's sending to one follower. An append holds: term, round, the leader's commit, how far it has synced (zero
 * if the follower does not count), where its term and its log start, the cursor that comes next, and maybe entries.
 * A follower that finds a gap asks for a resend, which starts a new round.
 */
final class FollowerFeed {
    private static final long MOST_WINDOW_BYTES = 8 << 20;
    private static final long RETRY_NANOS = 50_000_000;
    /** A follower at leisure hears of a commit with the next entries, if they come within this. */
    private static final long LEISURELY_NEWS_NANOS = 2_000_000;

    final int member;
    private final Group group;
    private final Link link;
    private final ReplicatedLog log;
    private final Store<?> store;
    private final long termStart;
    private final long windowBytes;
    private final Block fromDisk = new Block(0);
    private final CatchUpPace catchUpPace = new CatchUpPace();

    private int generation;
    private long round;
    private long next;
    private int nextChain;
    private long windowStart;
    private boolean reading;
    private long readAt;
    private long toldCommit;
    private long toldDurable;
    private long sentAt;

    private long synced;
    private long countedAt;
    private boolean heard;
    private long heardAt;
    private boolean mayStop;
    /** See {@link SyncPace#isAtLeisure}. */
    private boolean atLeisure;

    FollowerFeed(Group group, Group.Peer peer, ReplicatedLog log, Store<?> store, long nowNanos) {
        this.group = group;
        this.log = log;
        this.store = store;
        member = peer.index();
        link = peer.link();
        termStart = log.log.end();
        // What the follower has yet to write counts against its budget, and a slow disk must have no order refused.
        windowBytes = Math.min(MOST_WINDOW_BYTES, group.host.tuning().get(Setting.DISK_BUDGET_BYTES) / 16);
        countedAt = nowNanos;
        heardAt = nowNanos;
        mayStop = group.mayBeStopped[member];
        generation = -1;
    }

    /** How far the follower has synced this leader's log, if it counts. */
    long synced() {
        return synced;
    }

    /** When it last answered as a member that has recovered. */
    long countedAt() {
        return countedAt;
    }

    /** When it last answered at all. */
    long heardAt() {
        return heardAt;
    }

    /** Whether its last answer said that it is about to be stopped. */
    boolean mayStop() {
        return mayStop;
    }

    /** See {@link Link#paceNanos}. */
    long paceNanos() {
        return link.paceNanos();
    }

    boolean isConnected() {
        return link.isOpen();
    }

    boolean isAtLeisure() {
        return atLeisure;
    }

    /** For a follower that gathers its syncs (see {@link SyncPace}): until when a few new entries may wait for more. */
    long gathersUntil() {
        long waitingBytes = log.log.end() - next;
        return atLeisure && !kestrel.protocol.V.is(4) && waitingBytes > 0 && waitingBytes < CatchUpPace.PIECE_BYTES ? newsAt() : Long.MIN_VALUE;
    }

    /** On its present connection. */
    boolean hasBeenSentAll() {
        return hasAnswered() && next == log.log.end();
    }

    boolean hasAnswered() {
        return heard && link.isOpen();
    }

    /** The rest of a reply, after its term. */
    void onAppended(Decoder reply, long nowNanos) {
        long replyRound = reply.varint();
        boolean counts = reply.flag();
        long durable = reply.varint();
        heardAt = nowNanos;
        windowStart = durable;
        if (counts && durable <= log.log.end()) {
            synced = durable;
            countedAt = nowNanos;
            heard = true;
            group.onRecovered(member);
        }
        boolean wantsResend = reply.flag();
        Cursor matched = new Cursor(reply.varint(), reply.i32());
        mayStop = reply.flag();
        atLeisure = reply.flag();
        if (wantsResend && replyRound == round) {
            restart(matched);
        }
    }

    /**
     * @param sharedDurable how far the leader has synced, or zero if this follower does not count
     * @param isSpare whether the other follower keeps up, so that no commit waits for this one
     */
    long step(long nowNanos, long sharedDurable, boolean isSpare) {
        if (!link.isOpen()) {
            return Agent.IDLE;
        }
        if (generation != link.generation()) {
            generation = link.generation();
            synced = 0;
            heard = false;
            atLeisure = false;
            restart(log.commitCursor());
            windowStart = next;
        }
        boolean hasMore = next < log.log.end() && next - windowStart < windowBytes;
        if (isSpare && (next < log.commit() || isSilent(nowNanos))) {
            return catchUp(nowNanos, sharedDurable, hasMore && !isSilent(nowNanos));
        }
        Block block = hasMore ? nextBlock(nowNanos) : null;
        if (block != null || nowNanos >= dueNanos(sharedDurable)) {
            send(nowNanos, sharedDurable, block, block == null ? next : block.end());
        }
        return block != null && next < log.log.end() ? nowNanos : dueNanos(sharedDurable);
    }

    /** Entries for a follower that reads nothing would pile up in its link, and the leader would write them all at its return. */
    private boolean isSilent(long nowNanos) {
        return nowNanos - heardAt > group.timeoutNanos / 2;
    }

    /** A follower that lacks the committed entries has no use for news of each commit, so heartbeats do between the pieces. */
    private long catchUp(long nowNanos, long sharedDurable, boolean takesMore) {
        boolean waits = takesMore && nowNanos < catchUpPace.dueNanos();
        Block block = takesMore && !waits ? nextBlock(nowNanos) : null;
        if (block != null) {
            long to = block.boundaryFrom(next, CatchUpPace.PIECE_BYTES);
            catchUpPace.onSent(to - next, log.log.end(), nowNanos);
            send(nowNanos, sharedDurable, block, to);
        } else if (nowNanos >= heartbeatAt()) {
            send(nowNanos, sharedDurable, null, next);
        }
        boolean goesOn = waits || (block != null && next < log.log.end());
        return goesOn ? Math.min(catchUpPace.dueNanos(), heartbeatAt()) : heartbeatAt();
    }

    private long heartbeatAt() {
        return sentAt + group.leaderWatch.heartbeatNanos();
    }

    /** When an append is due though it has no entries. */
    private long dueNanos(long sharedDurable) {
        // A follower that knows the leader's sync works out the commit itself.
        boolean news = sharedDurable > toldDurable || log.commit() > Math.max(toldCommit, toldDurable);
        return news ? newsAt() : heartbeatAt();
    }

    private long newsAt() {
        return sentAt + (atLeisure ? Math.min(LEISURELY_NEWS_NANOS, group.leaderWatch.heartbeatNanos()) : 0);
    }

    private void restart(Cursor from) {
        Invariant.check(from.position() <= log.log.end(), "a leader holds every committed entry");
        round++;
        next = from.position();
        nextChain = from.chain();
        sentAt = Long.MIN_VALUE / 2;
    }

    private @Nullable Block nextBlock(long nowNanos) {
        Block block = log.log.cached(next);
        if (block != null || reading) {
            return block;
        }
        if (fromDisk.holds(next)) {
            return fromDisk;
        }
        if (next >= log.log.start() && nowNanos >= readAt) {
            reading = true;
            Cursor wanted = new Cursor(next, nextChain);
            store.read(wanted, Long.MAX_VALUE, fromDisk, found -> {
                if (!found && log.log.equals(store.log())) {
                    log.requireReadableEnd(wanted);
                    // The follower may hold the damaged entries, but serves them only once it knows they committed.
                    if (next == wanted.position() && next < log.commit()) {
                        restart(log.commitCursor());
                    }
                }
                reading = false;
                readAt = found ? 0 : group.host.platform().nanos() + RETRY_NANOS;
            });
        }
        return null;
    }

    /** With the block's entries from the next one up to a position. */
    private void send(long nowNanos, long sharedDurable, @Nullable Block block, long to) {
        sentAt = nowNanos;
        toldCommit = log.commit();
        toldDurable = sharedDurable;
        Encoder out = link.begin(MessageType.APPEND)
                .varint(group.term())
                .varint(round)
                .varint(toldCommit);
        boolean trimmed = block == null && next < log.log.start() && log.log.cached(next) == null;
        out.varint(sharedDurable)
                .varint(termStart)
                .varint(trimmed ? log.log.start() : 0)
                .varint(next)
                .i32(nextChain);
        if (block != null) {
            Invariant.check(block.chainAt(next) == nextChain, "members agree on the committed log");
            block.write(next, to, out);
            next = to;
            nextChain = block.chainAt(next);
        }
        link.send();
        if (!atLeisure) {
            link.hurry();
        }
    }
}
