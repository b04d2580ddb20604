package kestrel.replication.consensus;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import kestrel.log.Block;
import kestrel.log.Cursor;
import kestrel.pipeline.Store;
import kestrel.pipeline.mesh.MemberAddresses.Tenure;
import kestrel.pipeline.mesh.MessageType;
import kestrel.pipeline.spec.ClusterSpec;
import kestrel.platform.Agent;
import kestrel.platform.RarePath;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import org.jspecify.annotations.Nullable;

/**
 * A restarted member cannot tell a torn write from a lost commit, or a good disk from an old one. So before it votes or
 * counts, it hears from enough members to miss no commit, takes the highest term, and catches up with the best log.
 */
public final class Recovery {
    private static final long COMPLAINT_NANOS = 5_000_000_000L;
    static final String REMEDY = ". Start what is down. If its machine is lost, run kestrel process replace";
    public static final int BLOCK = 1;
    private static final int TRIMMED = 2;

    /** A member's term and log, whether it has lost a log that it had, whether it leads, whether it has seen the asker's machine recovered, and which machines it takes for the members. */
    record Standing(
            long term,
            Tail tail,
            PairLease.Times times,
            boolean refilling,
            boolean leads,
            boolean knowsAsker,
            List<Tenure> members) {
        void write(Encoder out) {
            tail.write(out.varint(term));
            times.write(out).flag(refilling).flag(leads).flag(knowsAsker).list(members, Tenure::write);
        }

        static Standing read(Decoder in) {
            return new Standing(
                    in.varint(),
                    Tail.read(in),
                    PairLease.Times.read(in),
                    in.flag(),
                    in.flag(),
                    in.flag(),
                    in.list(Tenure::read));
        }
    }

    private final Group group;
    private final Store<?> store;
    private final Map<Integer, Standing> standings = new TreeMap<>();
    /** For each of those members, when its first answer came, and for how long since then it is known to have given such answers. */
    private final long[] firstAnsweredAt = new long[ClusterSpec.MEMBERS];

    private final long[] answeredFor = new long[ClusterSpec.MEMBERS];

    /** The log to reach; null until enough members have answered. */
    private @Nullable Tail target;

    /** Answers to questions asked before this time no longer count. */
    private long askedFrom;

    private boolean heldLease;
    private boolean pulling;
    private boolean pullFromEnd;
    private long pulledTo;
    private int pulledChain;
    private long askAt;
    private long pullAt;
    private long complainAt;
    private @Nullable String deadEnd;
    private @Nullable String awaited;

    /** {@code known} is for a member that has kept running, and must only regain the log that it had. */
    Recovery(Group group, Store<?> store, @Nullable Tail known) {
        this.group = group;
        this.store = store;
        target = known;
        heldLease = known != null;
        askedFrom = group.host.platform().nanos();
        complainAt = group.host.platform().nanos() + COMPLAINT_NANOS;
    }

    static Recovery afterStart(Group group, Store<?> store) {
        return new Recovery(group, store, null);
    }

    /** Whether this member's term is at least any that it may have forgotten, so that it can follow a leader. */
    boolean knowsTerm() {
        return target != null;
    }

    @Nullable
    String deadEnd() {
        return deadEnd;
    }

    @Nullable
    String waitsFor() {
        return awaited;
    }

    boolean isDone(ReplicatedLog log) {
        return target != null
                && !target.isAfter(log.tail())
                && !pulling
                && log.log.durable() >= Math.min(target.position(), log.log.end());
    }

    void onStanding(int member, long askedAt, Standing standing) {
        if (askedAt >= askedFrom) {
            Standing before = standings.put(member, standing);
            if (before == null || !before.members().equals(standing.members())) {
                firstAnsweredAt[member] = group.host.platform().nanos();
            }
            answeredFor[member] = askedAt - firstAnsweredAt[member];
        }
    }

    /**
     * For when another member may have restarted. An entry can move from its unsynced tail to the third member, and
     * commit there with this member's forgotten sync, so an answer from before and one from after could both miss it.
     */
    void askAfresh() {
        standings.clear();
        askedFrom = group.host.platform().nanos() + 1;
        askAt = askedFrom;
    }

    /** While a leader is feeding this member, the target stays as it is and nothing is pulled. */
    long step(long nowNanos, ReplicatedLog log, BooleanSupplier following) {
        if (following.getAsBoolean()) {
            return Agent.IDLE;
        }
        if (nowNanos >= askAt) {
            askAt = nowNanos + group.retryNanos();
            for (Group.Peer peer : group.peers) {
                peer.link().begin(MessageType.ASK_STANDING).varint(nowNanos);
                peer.link().send();
            }
        }
        // Such an answer is a replaced machine's, or that of a member which could still go on with one.
        standings.values().removeIf(standing -> !standing.members().equals(group.tenures()));
        if (group.isRefilling()) {
            // This may be a successor that nobody has told so, whom the others answer though they dial the old machine.
            standings.keySet().removeIf(member -> !group.host.mesh().isDialledBy(group.name(member)));
        }
        int best = group.self;
        Tail bestTail = log.tail();
        for (Map.Entry<Integer, Standing> answer : standings.entrySet()) {
            if (answer.getValue().tail().isAfter(bestTail)) {
                best = answer.getKey();
                bestTail = answer.getValue().tail();
            }
        }
        Membership membership = Membership.of(bestTail.epoch());
        String silent = silentMember(membership, log);
        if (silent != null && membership.isOut(group.self) && isToldThatItIsOut()) {
            silent = null;
            group.restsOnOneWord = true;
        }
        String lost = silent == null ? lostLogs(membership) : null;
        awaited = silent == null && lost == null ? predecessorsLease(log) : silent;
        String obstacle = awaited == null ? lost : awaited;
        // It is told only once it has been noted, and no longer than it holds.
        deadEnd = nowNanos >= complainAt || lost == null ? lost : deadEnd;
        if (obstacle == null) {
            adopt(bestTail);
        } else if (nowNanos >= complainAt) {
            complainAt = nowNanos + COMPLAINT_NANOS;
            group.note("cannot rejoin yet: " + obstacle);
        }
        if (target != null && best != group.self && !pulling && nowNanos >= pullAt && !isDone(log)) {
            pull(best, log, following);
        }
        return askAt;
    }

    /** Answers another member's pull with this log's tail and the entries at a position, committed or not. */
    static void servePull(Store<?> store, @Nullable ReplicatedLog log, Cursor from, Consumer<Encoder> answer) {
        Encoder out = new Encoder();
        if (log == null || from.position() >= log.log.end()) {
            answer.accept(out);
            return;
        }
        log.tail().write(out);
        Block cached = log.log.cached(from.position());
        if (from.position() < log.log.start()) {
            answer.accept(out.u8(TRIMMED).varint(log.log.start()));
        } else if (cached == null) {
            Block block = new Block(0);
            store.read(from, Long.MAX_VALUE, block, found -> {
                if (!found && log.log.equals(store.log())) {
                    log.requireReadableEnd(from);
                }
                answer.accept(found ? withBlock(out, block, from) : out.clear());
            });
        } else {
            answer.accept(cached.isBoundary(from.position()) ? withBlock(out, cached, from) : out.clear());
        }
    }

    private static Encoder withBlock(Encoder out, Block block, Cursor from) {
        block.write(from.position(), block.end(), out.u8(BLOCK));
        return out;
    }

    /**
     * Every commit and election needs the leader that says so, and no other can count on a sync that this member has lost.
     * If that leader is a replaced machine, the two can do nothing.
     */
    private boolean isToldThatItIsOut() {
        return standings.values().stream()
                .anyMatch(standing -> standing.leads()
                        && Membership.of(standing.tail().epoch()).isOut(group.self));
    }

    private @Nullable String silentMember(Membership membership, ReplicatedLog log) {
        for (Group.Peer peer : group.peers) {
            if (!standings.containsKey(peer.index()) && !(membership.isOut(peer.index()) && holdsLease(log))) {
                return "waiting to hear from " + group.name(peer.index())
                        + ", which may hold commits that this disk lacks" + REMEDY;
            }
        }
        return null;
    }

    /** Once is enough: no successor of the other member can count from then on unless this one hears of it. */
    private boolean holdsLease(ReplicatedLog log) {
        PairLease.Times own = PairLease.Times.of(group, log);
        heldLease |= !isSuccessor()
                && standings.values().stream().anyMatch(standing -> PairLease.holds(own, standing.times()));
        return heldLease;
    }

    private boolean isSuccessor() {
        return group.isSuccessor(group.self) && standings.values().stream().noneMatch(Standing::knowsAsker);
    }

    private @Nullable String predecessorsLease(ReplicatedLog log) {
        PairLease.Times own = PairLease.Times.of(group, log);
        for (Map.Entry<Integer, Standing> answer : standings.entrySet()) {
            Membership theirs = Membership.of(answer.getValue().tail().epoch());
            if (isSuccessor()
                    && !theirs.equals(Membership.ALL)
                    && theirs.counts(group.self)
                    && theirs.counts(answer.getKey())
                    && !PairLease.hasEnded(own, answer.getValue().times(), answeredFor[answer.getKey()])) {
                return "waiting for about half a minute, until the machine that it replaces can no longer go on without "
                        + group.name(theirs.member());
            }
        }
        return null;
    }

    private @Nullable String lostLogs(Membership membership) {
        int emptyLogs = group.isRefilling() && !membership.isOut(group.self) ? 1 : 0;
        for (Map.Entry<Integer, Standing> answer : standings.entrySet()) {
            emptyLogs += answer.getValue().refilling() && !membership.isOut(answer.getKey()) ? 1 : 0;
        }
        return emptyLogs > 1
                ? emptyLogs
                        + " members have lost their logs, so acknowledged requests may be gone. Put their disks back, or see the runbooks for a forced recovery"
                : null;
    }

    private void adopt(Tail best) {
        if (target == null) {
            long term = Math.max(group.term(), best.term());
            for (Standing standing : standings.values()) {
                term = Math.max(term, standing.term());
            }
            // It may have voted in that term and forgotten, so it counts its vote as spent.
            group.record(term, group.self);
            if (standings.size() < group.peers.size()) {
                group.reached(RarePath.RECOVERED_WITHOUT_OUT_MEMBER);
            }
        } else if (best.term() > group.term()) {
            group.record(best.term(), group.self);
        }
        // A later answer replaces an earlier one, whose unsynced end may be gone.
        target = best;
    }

    private void pull(int member, ReplicatedLog log, BooleanSupplier following) {
        Cursor first = pullFromEnd ? new Cursor(log.log.end(), log.log.endChain()) : log.commitCursor();
        Cursor from = pulledTo > log.commit() ? new Cursor(pulledTo, pulledChain) : first;
        Encoder question = new Encoder();
        from.write(question);
        pulling = true;
        group.host.mesh().link(group.name(member)).call(MessageType.PULL, question, answer -> {
            pulling = false;
            pulledTo = 0;
            if (answer == null
                    || !answer.hasRemaining()
                    || following.getAsBoolean()
                    || !log.log.equals(store.log())
                    || !take(answer, log)) {
                pullAt = group.host.platform().nanos() + group.retryNanos();
                // The other member may be unable to read entries that this one already holds.
                pullFromEnd = !pullFromEnd;
            }
        });
    }

    private boolean take(Decoder answer, ReplicatedLog log) {
        Tail theirs = Tail.read(answer);
        if (!theirs.isAfter(log.tail()) || theirs.term() > group.term()) {
            return false;
        }
        if (answer.u8() == TRIMMED) {
            long start = answer.varint();
            store.replaceWith(header -> log.commit() < start && header.output().position() >= start);
            return false;
        }
        Block block = new Block(answer.remaining()).read(answer);
        if (!log.merge(block)) {
            return false;
        }
        pulledTo = block.end();
        pulledChain = block.chainAt(pulledTo);
        return true;
    }
}
