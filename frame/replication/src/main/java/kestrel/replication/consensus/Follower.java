package kestrel.replication.consensus;

import kestrel.log.Block;
import kestrel.pipeline.Store;
import kestrel.pipeline.mesh.Link;
import kestrel.pipeline.mesh.MessageType;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import kestrel.state.Invariant;

/** A member's dealings with one leader over one connection: it takes entries, learns of commits, and says what is synced. */
final class Follower {
    final Link link;
    /** The leader's index. */
    final int member;

    final long term;
    private final Group group;
    private final ReplicatedLog log;
    private final Store<?> store;
    private final Block block;

    /** Up to here this log is known to be the leader's. */
    private long matched;

    private long round;
    private long leaderCommit;
    private long leaderDurable;
    private long termStart;
    private long heardAt;
    private boolean caughtUp;
    private boolean wantsResend;
    private boolean owesReply;
    private long toldDurable = -1;
    private boolean toldAtLeisure;
    private long toldAt;

    Follower(Group group, ReplicatedLog log, Store<?> store, Link link, Block scratch) {
        this.group = group;
        this.log = log;
        this.store = store;
        this.link = link;
        member = group.indexOf(link);
        block = scratch;
        term = group.term();
        matched = log.commit();
    }

    long heardAt() {
        return heardAt;
    }

    /** Whether it has at some point known of every commit that the leader knew of. */
    boolean hasCaughtUp() {
        return caughtUp;
    }

    /** The rest of an append, after its term. See {@link FollowerFeed}. */
    void onAppend(Decoder message, long nowNanos) {
if(heardAt!=0&&nowNanos-heardAt>4_000_000)kestrel.platform.T.e("silence",(nowNanos-heardAt)/1000,0);        heardAt = nowNanos;
        owesReply = true;
        round = message.varint();
        leaderCommit = message.varint();
        leaderDurable = message.varint();
        termStart = message.varint();
        Invariant.check(
                log.commit() <= termStart || log.commitTerm() >= term,
                "a leader holds what earlier terms committed; a history has been lost");
        long leaderStart = message.varint();
        long position = message.varint();
        matched = Math.max(matched, log.commit());
        int chain = message.i32();
        // The leader need not send again what this member already holds, and with a damaged disk may not be able to.
        if (position > matched && log.reaches(position, chain)) {
            matched = position;
        }
        if (matched < leaderStart) {
            // If it catches up by other means meanwhile, it keeps its log, on which commits may then rest.
            store.replaceWith(
                    header -> log.commit() < leaderStart && header.output().position() >= leaderStart);
        } else if (position > matched || position < leaderStart) {
            wantsResend = true;
        } else if (message.hasRemaining()) {
            Invariant.check(log.merge(block.read(message)), "a leader's entries follow on from those it sent before");
            matched = Math.max(matched, block.end());
        }
    }

    /** See {@link SyncPace#isAtLeisure}. */
    void step(long nowNanos, boolean recovered, boolean atLeisure) {
        // Committed entries are not compared with the leader's, and a later term's, from a snapshot, are not this
        // leader's.
        boolean counts = recovered && log.commitTerm() <= term;
        long durable = Math.min(matched, log.log.durable());
        log.commitTo(Math.min(matched, leaderCommit));
        matched = Math.max(matched, log.commit());
        // The leader and this member are a majority, so an entry of this term that both have synced is committed.
        long onBoth = Math.min(durable, leaderDurable);
        if (counts && onBoth > termStart) {
            log.commitTo(onBoth);
        }
        caughtUp |= leaderCommit > termStart && log.commit() >= leaderCommit;
        boolean news = durable != toldDurable || atLeisure != toldAtLeisure;
        if (wantsResend || news || (owesReply && nowNanos - toldAt >= group.retryNanos() * 3 / 4)) {
            Encoder out = link.begin(MessageType.APPENDED)
                    .varint(term)
                    .varint(round)
                    .flag(counts)
                    .varint(durable);
            out.flag(wantsResend).varint(matched).i32(wantsResend ? log.chainAt(matched) : 0);
            out.flag(group.mayStop).flag(atLeisure);
            link.send();
            toldDurable = durable;
            toldAtLeisure = atLeisure;
            toldAt = nowNanos;
            wantsResend = false;
            owesReply = false;
        }
    }
}
