package kestrel.replication.consensus;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import kestrel.log.Block;
import kestrel.log.Cursor;
import kestrel.pipeline.Store;
import kestrel.pipeline.health.Health;
import kestrel.pipeline.mesh.Link;
import kestrel.pipeline.mesh.MemberAddresses.Tenure;
import kestrel.pipeline.mesh.Mesh;
import kestrel.pipeline.mesh.MessageType;
import kestrel.pipeline.spec.ClusterSpec;
import kestrel.pipeline.stream.QuorumView;
import kestrel.platform.Agent;
import kestrel.platform.RarePath;
import kestrel.protocol.Decoder;
import kestrel.state.Invariant;
import org.jspecify.annotations.Nullable;

/**
 * One member's part in agreeing on the log: recovering, following, standing for election or leading. This is Raft with pre-vote, but a
 * restarted member does not trust its own disk ({@link Recovery}), and a member that stays away is marked out ({@link Membership}).
 *
 * <p>Invariants, which {@link #checkInvariants} checks in every turn:
 *
 * <ul>
 *   <li>A member does not both lead and follow.
 *   <li>A leader has recovered, has its log, and has voted for itself in the present term, which is the one that it won.
 *   <li>Only a leader hands over.
 * </ul>
 *
 * <p>That a term has one leader is checked on each append. The models in {@code verify/model} check the protocol as a whole.
 */
public final class Consensus {
    private final Group group;
    private final SyncPace syncPace;
    private final Store<?> store;
    private final Runnable beforeStepDown;

    private final BooleanSupplier couldServe;
    private final LongSupplier venueMicros;
    private final Election election;
    private final StopNotices stopNotices;
    private final Block scratch = new Block(0);
    /** For each member, the serial of the link on which it last recovered. Older links are from an earlier life. */
    private final long[] recoveredOn = new long[ClusterSpec.MEMBERS];

    private @Nullable ReplicatedLog log;
    private @Nullable Recovery recovery;
    private @Nullable Follower follower;
    private @Nullable Leader leader;
    /** Whether the other follower suspects the leader, and this one has agreed since the last append. */
    private boolean hasSeconded;

    /** While the lead is being handed over: to whom, and until when that member may take to be sent the log. */
    private @Nullable FollowerFeed successor;

    private long handOverBy;
    private long timedCommit;

    private List<Tenure> tenures;
    private long ownChanges;
    private long peerChanges;

    /**
     * {@code beforeStepDown} runs while the member still leads, and may append its last entry. The member stands for
     * election only while {@code couldServe}, or to pass its log on; it votes either way. {@code venueMicros} is the time that an
     * entry would get now.
     */
    public Consensus(
            Group group,
            Store<?> store,
            Runnable beforeStepDown,
            BooleanSupplier couldServe,
            LongSupplier venueMicros) {
        this.group = group;
        syncPace = new SyncPace(group.host, store.service());
        this.store = store;
        this.beforeStepDown = beforeStepDown;
        this.couldServe = couldServe;
        this.venueMicros = venueMicros;
        election = new Election(group, couldServe, this::onStanding);
        stopNotices = new StopNotices(group);
        recovery = Recovery.afterStart(group, store);
        tenures = group.tenures();
        Mesh mesh = group.host.mesh();
        on(MessageType.ASK_STANDING, this::onAskStanding);
        on(MessageType.STANDING, (from, message) -> {
            if (recovery != null) {
                recovery.onStanding(group.indexOf(from), message.varint(), Recovery.Standing.read(message));
            }
        });
        mesh.onCall(
                MessageType.PULL, (question, answer) -> Recovery.servePull(store, log, Cursor.read(question), answer));
        on(MessageType.ASK_VOTE, this::onAskVote);
        on(MessageType.VOTE, this::onVote);
        on(MessageType.TAKE_OVER, this::onTakeOver);
        on(MessageType.APPEND, this::onAppend);
        on(MessageType.APPENDED, this::onAppended);
        mesh.onLinkChange(link -> {
            if (follower != null && follower.link.equals(link)) {
                group.leaderWatch.onDisconnected(follower.member);
                follower = null;
            }
            if (recovery != null && link.isOpen() && group.isPeer(link)) {
                recovery.askAfresh();
            }
        });
    }

    /** The message before may have told of a move, or of a later incarnation. */
    private void on(MessageType type, Mesh.Handler handler) {
        group.host.mesh().on(type, (from, message) -> {
            followIncarnations();
            followOwnMove();
            if (!group.incarnations.isDisplaced(from)) {
                handler.onMessage(from, message);
            }
        });
    }

    public @Nullable Leader leader() {
        return leader;
    }

    /** Whether this member has recovered, and leads or has caught up with a leader. */
    public boolean isCurrent() {
        return recovery == null
                && (leader != null ? leader.isEstablished() : follower != null && follower.hasCaughtUp());
    }

    /** After how long a silence this member would suspect its leader, or zero if it follows none. */
    public long suspicionNanos() {
        return follower == null
                ? 0
                : group.leaderWatch.thresholdNanos(
                        follower.member, group.host.platform().nanos());
    }

    public QuorumView quorumView(Map<String, Health> present) {
        Membership membership =
                log == null ? Membership.ALL : Membership.of(log.tail().epoch());
        return new QuorumView(
                membership.equals(Membership.ALL) ? "" : group.name(membership.member()),
                membership.phase() == Membership.Phase.OUT,
                leader == null ? "" : leader.inMaintenance(),
                recovery == null,
                present,
                group.host.mesh().linked());
    }

    /** Whether this member leads, but appends no more. */
    public boolean isHandingOver() {
        return successor != null;
    }

    /**
     * Stops appending, and passes the lead to a follower once that has been sent the whole log. If the follower fails, an
     * ordinary election follows. Returns false, having changed nothing, if no wanted follower is keeping up.
     */
    public boolean handOver(Predicate<String> wanted, long nowNanos) {
        if (leader != null && successor == null) {
            successor = leader.successor(wanted, nowNanos);
            if (successor != null) {
                handOverBy = nowNanos + group.timeoutNanos;
                beforeStepDown.run();
            }
        }
        return successor != null;
    }

    /** Whether this member has just handed over, and has yet to hear from a new leader. */
    public boolean awaitsSuccessor(long nowNanos) {
        return follower == null && nowNanos < handOverBy;
    }

    /** Why this member will not recover without an operator, if that is so. */
    public @Nullable String deadEnd() {
        return recovery == null || follower != null ? null : recovery.deadEnd();
    }

    /** What keeps this member from counting, or its group from having a leader, or null if nothing does. */
    public @Nullable String waitsFor() {
        if (log == null) {
            return null;
        }
        Membership membership = Membership.of(log.tail().epoch());
        if (follower != null || leader != null) {
            return membership.counts(group.self) ? null : "it is marked out, and counts again once it has caught up";
        }
        if (group.incarnations.isDisplaced()) {
            return "another machine has its name, and no member dials this one. Switch one of the two off";
        }
        if (recovery != null) {
            return recovery.waitsFor();
        }
        if (membership.equals(Membership.ALL)) {
            return "no leader is elected, which takes two members that have recovered";
        }
        return "no leader is elected, which takes "
                + IntStream.range(0, ClusterSpec.MEMBERS)
                        .filter(membership::counts)
                        .mapToObj(group::name)
                        .collect(Collectors.joining(" and "))
                + ", since " + group.name(membership.member()) + " is marked out" + Recovery.REMEDY;
    }

    /** Blocks until that is durable. The member's snapshot says nothing of the commits after it. */
    public void onLogLost() {
        group.note(
                "has a log that falls short of its snapshot, or none, so it counts as a lost disk until it has recovered");
        group.setRefilling(true);
    }

    public void open(ReplicatedLog opened) {
        log = opened;
    }

    /** For a member that has run since before its group could vote or commit, and so has nothing to recover. */
    public void found() {
        followIncarnations();
        followOwnMove();
        recovery = null;
        group.onRecovered();
        observe(Objects.requireNonNull(log).tail().term());
    }

    /** Blocks until that is durable. */
    public void skipToTerm(long term) {
        observe(term);
    }

    /** It takes no part until it is given a log again. */
    public void close(String cause) {
        stepDown(cause);
        follower = null;
        if (recovery == null) {
            recovery = new Recovery(group, store, Objects.requireNonNull(log).tail());
        }
        log = null;
    }

    public long step(long nowNanos) {
        checkInvariants();
        group.incarnations.step(nowNanos);
        followIncarnations();
        followOwnMove();
        stopNotices.step();
        ReplicatedLog current = log;
        if (current == null) {
            return Agent.IDLE;
        }
        group.onLastEntry(current.lastStamp());
        if (current.log.end() == 0) {
            group.setRefilling(true);
        }
        long deadline = group.leaderWatch.step(follower == null ? Group.NOBODY : follower.member, nowNanos);
        boolean suspects = follower != null && (hasSeconded || group.leaderWatch.suspects(follower.member, nowNanos));
        if (follower != null && suspects && nowNanos - follower.heardAt() >= group.timeoutNanos) {
            follower = null;
        }
        if (recovery != null) {
            deadline = Math.min(deadline, recovery.step(nowNanos, current, () -> follower != null));
            if (recovery.isDone(current)) {
                recovery = null;
                group.onRecovered();
                // A leader that is there gets a moment to show itself.
                election.standDown(nowNanos + group.retryNanos());
                group.note("recovered in term " + group.term() + ", with the log at " + current.log.end());
            }
        }
        if (leader != null && leader.isAlone(nowNanos)) {
            stepDown("it cannot reach a majority");
        }
        if (leader != null) {
            leader.advanceCommit(nowNanos);
            timeCommit(current);
            if (leader.hasNoEntry() && !couldServe.getAsBoolean()) {
                // It stood only to give its log to a member that can serve.
                handOver(_ -> true, nowNanos);
            }
            return successor == null ? deadline : passLead(leader, successor, nowNanos);
        }
        if (follower != null) {
            long syncAt = syncPace.flush(current.log, recovery != null, nowNanos);
            follower.step(nowNanos, recovery == null, recovery == null && syncPace.isAtLeisure());
            timeCommit(current);
            if (!suspects) {
                return Math.min(deadline, syncAt);
            }
            // It goes on following until the whole timeout has passed, so a suspicion that nobody shares changes
            // nothing.
            deadline = Math.min(deadline, follower.heardAt() + group.timeoutNanos);
        }
        current.log.flush();
        return recovery != null ? deadline : Math.min(deadline, election.campaign(nowNanos, current.tail()));
    }

    /**
     * Another machine has had this member's name, and may have voted and synced under it. So this one is as good as an old disk.
     * Nobody answers it, unless the name comes back to it. And after any move, a single word may have been a replaced machine's,
     * as may any word to a member that had no moves on its disk.
     */
    private void followOwnMove() {
        List<Tenure> before = tenures;
        tenures = group.tenures();
        if ((restsOnOneWord() || group.mayLackMoves())
                ? !tenures.equals(before)
                : !tenures.get(group.self).equals(before.get(group.self))) {
            recoverAfresh("it has been replaced");
        } else if (group.mayLackMoves() && isCurrent()) {
            group.onToldOfAllMoves();
        }
    }

    /** As for a move: a displaced member is as good as an old disk, and a word from before a peer's recovery may be a displaced machine's. */
    private void followIncarnations() {
        boolean peerChanged = peerChanges != group.incarnations.peerChanges();
        if (ownChanges != group.incarnations.ownChanges() || (peerChanged && restsOnOneWord())) {
            recoverAfresh("another machine has had its name");
        }
        if (recovery != null && (peerChanged || ownChanges != group.incarnations.ownChanges())) {
            recovery.askAfresh();
        }
        ownChanges = group.incarnations.ownChanges();
        peerChanges = group.incarnations.peerChanges();
    }

    private void checkInvariants() {
        if (leader == null) {
            Invariant.check(successor == null, "only a leader hands over");
            return;
        }
        Invariant.check(follower == null, "a member does not both lead and follow");
        Invariant.check(recovery == null && log != null, "a leader has recovered, and has its log");
        Invariant.check(
                leader.term == group.term() && group.votedFor() == group.self,
                "a leader has voted for itself in the present term");
    }

    private boolean restsOnOneWord() {
        if (recovery == null && log != null && group.restsOnOneWord) {
            group.restsOnOneWord = !Membership.of(log.tail().epoch()).counts(group.self);
        }
        return group.restsOnOneWord;
    }

    private void recoverAfresh(String cause) {
        stepDown(cause);
        follower = null;
        recovery = Recovery.afterStart(group, store);
    }

    private void timeCommit(ReplicatedLog current) {
        if (current.commit() != timedCommit && !current.allCountAtCommit() && isCurrent()) {
            PairLease.onCommit(group, current, venueMicros);
        }
        timedCommit = current.commit();
    }

    /** The message follows the last entry on one link. A candidate needs no sync of its log, which then overlaps the vote. */
    private long passLead(Leader leading, FollowerFeed to, long nowNanos) {
        long sendAt = leading.replicate(nowNanos);
        if (!to.hasBeenSentAll() && nowNanos < handOverBy) {
            return Math.min(sendAt, handOverBy);
        }
        Link link = group.host.mesh().link(group.name(to.member));
        link.begin(MessageType.TAKE_OVER).varint(group.term());
        link.send();
        stepDown("it hands over to " + link.peer());
        election.standDown(nowNanos + group.timeoutNanos);
        return nowNanos;
    }

    private void onTakeOver(Link from, Decoder message) {
        if (message.varint() == group.term()
                && log != null
                && recovery == null
                && follower != null
                && follower.link.equals(from)
                && election.takeOver(log.tail())) {
            group.reached(RarePath.LEAD_HANDED_OVER);
        }
    }

    private void onAskStanding(Link from, Decoder message) {
        int member = group.indexOf(from);
        // An append still on its way could commit here on the strength of a sync that the asker's disk has lost.
        recoveredOn[member] = Math.max(recoveredOn[member], from.serial());
        if (log != null || store.needsSnapshot()) {
            Tail tail = log == null ? new Tail(0, 0) : log.tail();
            new Recovery.Standing(
                            group.term(),
                            tail,
                            PairLease.Times.of(group, log),
                            group.isRefilling() || tail.position() == 0,
                            leader != null,
                            !group.isSuccessor(member),
                            group.tenures())
                    .write(from.begin(MessageType.STANDING).varint(message.varint()));
            from.send();
        }
    }

    private void onAskVote(Link from, Decoder message) {
        if (log == null || recovery != null) {
            return;
        }
        Election.Ask ask = Election.Ask.read(message);
        long now = group.host.platform().nanos();
        if (!ask.pre() && ask.term() > group.term()) {
            leaveTerm();
        }
        boolean hasLeader = leader != null || (follower != null && !group.leaderWatch.seconds(follower.member, now));
        // This member may be the one that should win, and need not wait for its own threshold.
        hasSeconded |= !hasLeader;
        if (election.onAsk(from, ask, log.tail(), hasLeader)) {
            election.standDown(now + group.timeoutNanos / 2);
        }
    }

    private void onVote(Link from, Decoder message) {
        observe(message.varint());
        if (log != null && recovery == null && leader == null && election.onVote(from, message, log.tail())) {
            long now = group.host.platform().nanos();
            election.standDown(now);
            leader = new Leader(group, log, store, now - election.stoodAt(), now);
            group.note("leads term " + group.term());
        }
    }

    private void onAppend(Link from, Decoder message) {
        int member = group.indexOf(from);
        long term = message.varint();
        if (from.serial() < recoveredOn[member]) {
            // The later link may have been that of a replaced machine. A sender that still lives then dials again.
            group.host.mesh().hangUpOn(from.peer());
            return;
        }
        if (log == null || (recovery != null && !recovery.knowsTerm())) {
            return;
        }
        if (term < group.term()) {
            from.begin(MessageType.APPENDED).varint(group.term());
            from.send();
            return;
        }
        observe(term);
        Invariant.check(leader == null, "a term has one leader");
        if (follower == null || !follower.link.equals(from)) {
            group.onRecovered(member);
            follower = new Follower(group, log, store, from, scratch);
        }
        election.standDown(0);
        hasSeconded = false;
        long now = group.host.platform().nanos();
        group.leaderWatch.onAppend(member, from, term, now);
        follower.onAppend(message, now);
    }

    private void onAppended(Link from, Decoder message) {
        long term = message.varint();
        observe(term);
        if (leader != null && term == group.term() && message.hasRemaining()) {
            leader.onAppended(
                    group.indexOf(from), message, group.host.platform().nanos());
        }
    }

    private void observe(long term) {
        if (term > group.term()) {
            leaveTerm();
            group.record(term, Group.NOBODY);
        }
    }

    private void onStanding() {
        long now = group.host.platform().nanos();
        if (follower != null && group.leaderWatch.seconds(follower.member, now)) {
            group.note("stands for election, since " + follower.link.peer() + " has been silent for "
                    + (now - follower.heardAt()) / 1_000_000 + " ms"
                    + (group.leaderWatch.suspectsZoneOf(follower.member)
                            ? ", as have its neighbours in the zone"
                            : ""));
        }
        leaveTerm();
    }

    private void leaveTerm() {
        stepDown("there is a later term");
        follower = null;
    }

    public void stepDown(String cause) {
        if (leader != null) {
            beforeStepDown.run();
            leader = null;
            successor = null;
            group.reached(RarePath.LEADER_STEPPED_DOWN);
            group.note("no longer leads term " + group.term() + ": " + cause);
        }
    }
}
