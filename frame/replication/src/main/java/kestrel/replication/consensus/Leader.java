package kestrel.replication.consensus;

import java.util.Arrays;
import java.util.function.Predicate;
import kestrel.pipeline.Store;
import kestrel.pipeline.spec.Setting;
import kestrel.platform.Agent;
import kestrel.platform.RarePath;
import kestrel.protocol.Decoder;
import kestrel.state.Invariant;
import org.jspecify.annotations.Nullable;

/**
 * A leader's replication for one term: it feeds the followers, finds what has committed, and marks members out and in.
 *
 * <p>Invariants, each checked where it could break:
 *
 * <ul>
 *   <li>Its log only grows.
 *   <li>It commits only what a quorum has synced, which is two members that count, and so nothing that it lacks itself.
 *   <li>The membership changes one step at a time: an entry with the last change commits before the next is made.
 * </ul>
 */
public final class Leader {
    private static final long RENEWAL_NANOS = 2_000_000_000L;

    /** One write for the entries, one for the notice of their sync, and one to spare. */
    private static final int PACES_PER_APPEND = 3;

    final long term;

    private final Group group;
    private final ReplicatedLog log;
    private final FollowerFeed[] feeds;
    private final long termStart;
    private final long markOutNanos;
    private final long maintenanceNanos;
    private final CommitLag lag;
    private Membership membership;
    /** Entries after this position carry the current membership. */
    private long changedAt;

    // A commit that a member which is out has yet to reach, and since when.
    private long sought;
    private long soughtAt;

    // The log's end, since when it has been there, and whether the pair's lease needs it to move.
    private long quietEnd;
    private long quietSince;
    private boolean owesRenewal;
    /** Whether an entry tells of a commit of this term. A member that restarts knows only of such commits. */
    private boolean hasLoggedCommit;

    Leader(Group group, ReplicatedLog log, Store<?> store, long voteNanos, long nowNanos) {
        lag = new CommitLag(voteNanos);
        this.group = group;
        term = group.term();
        this.log = log;
        feeds = group.peers.stream()
                .map(peer -> new FollowerFeed(group, peer, log, store, nowNanos))
                .toArray(FollowerFeed[]::new);
        termStart = log.log.end();
        changedAt = termStart;
        membership = Membership.of(log.tail().epoch());
        markOutNanos = group.host.tuning().nanos(Setting.MARK_OUT_MS);
        maintenanceNanos = group.host.tuning().nanos(Setting.MAINTENANCE_MS);
    }

    /** What the next entry records. */
    public long epoch() {
        return membership.epoch(term);
    }

    /** Whether an entry must be appended for the term or the membership to take effect, or to renew the {@link PairLease}. */
    public boolean needsEntry() {
        return log.log.end() == changedAt || (owesRenewal && log.log.end() == quietEnd);
    }

    /**
     * The least time between two batches. It is zero unless commits are far behind, as on a narrow link that no other
     * follower can stand in for. Few large batches then leave the most of that link to requests.
     */
    public long batchSpacingNanos() {
        // With a member out, no other cure is coming, and marking it in waits behind the same queue.
        long limitNanos = membership.phase() == Membership.Phase.ALL ? 2 * group.timeoutNanos : group.timeoutNanos / 3;
        return lag.nanos() > limitNanos ? group.timeoutNanos : 0;
    }

    /**
     * How far apart appends should be, so that no paced link holds one back. Every later hop then has few enough packets to
     * send each at once, and a request waits for its turn here alone. Zero unless links are paced. See journal/batch-cadence.md.
     */
    public long cadenceNanos() {
        long first = feeds[feeds[0].isConnected() ? 0 : 1].paceNanos();
        long second = feeds[feeds[1].isConnected() ? 1 : 0].paceNanos();
        return first == 0
                ? 0
                : (kestrel.platform.Trial.is("nocadence")
                                ? 0
                                : kestrel.platform.Trial.is("cadence2") ? 2 : PACES_PER_APPEND)
                        * Math.min(first, second);
    }

    boolean hasNoEntry() {
        return log.log.end() == termStart;
    }

    boolean isEstablished() {
        return log.commit() > termStart;
    }

    void onAppended(int member, Decoder reply, long nowNanos) {
        feedOf(member).onAppended(reply, nowNanos);
    }

    /** Whether no member that could make a majority has been heard from for too long. */
    boolean isAlone(long nowNanos) {
        long patienceNanos = group.leaderWatch.patienceNanos(nowNanos);
        for (FollowerFeed feed : feeds) {
            // Where answers have been slow, a new election would meet the same link.
            long limitNanos = 3 * Math.max(patienceNanos, feed.isConnected() ? lag.lastNanos() : 0);
            if (membership.counts(feed.member) && nowNanos - feed.heardAt() < limitNanos) {
                return false;
            }
        }
        return true;
    }

    /** The follower that would lead best, or else soonest, among those that {@code wanted} accepts. Null if none keeps up. */
    @Nullable
    FollowerFeed successor(Predicate<String> wanted, long nowNanos) {
        return Arrays.stream(feeds)
                .filter(feed -> wanted.test(group.name(feed.member))
                        && membership.counts(feed.member)
                        && !feed.mayStop()
                        && (isKeepingUp(feed, nowNanos)
                                || (hasNoEntry() && feed.hasAnswered() && feed.synced() >= termStart)))
                .reduce(this::betterSuccessor)
                .orElse(null);
    }

    private FollowerFeed betterSuccessor(FollowerFeed one, FollowerFeed other) {
        if (group.penalties[one.member].isWorseThan(group.penalties[other.member])) {
            return other;
        }
        if (group.penalties[other.member].isWorseThan(group.penalties[one.member])) {
            return one;
        }
        return other.synced() > one.synced() ? other : one;
    }

    /** The follower that has said that it is about to be stopped, or an empty text. */
    String inMaintenance() {
        return Arrays.stream(feeds)
                .filter(FollowerFeed::mayStop)
                .map(feed -> group.name(feed.member))
                .findFirst()
                .orElse("");
    }

    void advanceCommit(long nowNanos) {
        if (log.log.end() != quietEnd) {
            Invariant.check(log.log.end() >= Math.max(quietEnd, termStart), "a leader's log only grows");
            quietEnd = log.log.end();
            quietSince = nowNanos;
            hasLoggedCommit = isEstablished();
        }
        long own = log.log.durable();
        long first = membership.counts(feeds[0].member) ? feeds[0].synced() : 0;
        long second = membership.counts(feeds[1].member) ? feeds[1].synced() : 0;
        long onTwo = Math.max(Math.min(first, second), Math.min(own, Math.max(first, second)));
        Invariant.check(onTwo <= log.log.end(), "a quorum has synced nothing that its leader lacks");
        // Raft's rule: earlier terms' entries commit only with one of this term.
        if (onTwo > termStart) {
            log.commitTo(onTwo);
        }
        lag.observe(log.log.end(), log.commit(), nowNanos);
        owesRenewal = membership.phase() == Membership.Phase.OUT
                && (nowNanos - quietSince > RENEWAL_NANOS || (isEstablished() && !hasLoggedCommit));
        if (log.commit() > changedAt) {
            reviewMembership(nowNanos);
        }
    }

    public long replicate(long nowNanos) {
        long deadline = Agent.IDLE;
        for (int i = 0; i < feeds.length; i++) {
            FollowerFeed other = feeds[1 - i];
            long sharedDurable = membership.counts(feeds[i].member) ? log.log.durable() : 0;
            boolean isSpare = membership.counts(other.member) && isKeepingUp(other, nowNanos);
            deadline = Math.min(deadline, feeds[i].step(nowNanos, sharedDurable, isSpare));
        }
        return deadline;
    }

    private void reviewMembership(long nowNanos) {
        int member = membership.member();
        switch (membership.phase()) {
            case ALL -> {
                for (int i = 0; i < feeds.length; i++) {
                    if (staysAway(feeds[i], nowNanos)
                            && !feeds[1 - i].mayStop()
                            && isKeepingUp(feeds[1 - i], nowNanos)) {
                        change(new Membership(Membership.Phase.LEAVING, feeds[i].member));
                        return;
                    }
                }
            }
            case LEAVING -> {
                change(new Membership(Membership.Phase.OUT, member));
                group.reached(RarePath.MEMBER_MARKED_OUT);
                group.note(
                        group.name(member)
                                + " is marked out; until it is back, trading needs both other members. Start it or replace its machine, and restart no other member meanwhile");
            }
            case OUT -> {
                if (hasCaughtUp(feedOf(member), nowNanos)) {
                    change(new Membership(Membership.Phase.JOINING, member));
                }
            }
            case MAINTENANCE -> change(new Membership(Membership.Phase.LEAVING, member));
            case JOINING -> {
                change(Membership.ALL);
                group.reached(RarePath.MEMBER_MARKED_IN);
                group.note(group.name(member) + " has caught up and counts again");
            }
        }
    }

    private FollowerFeed feedOf(int member) {
        return feeds[feeds[0].member == member ? 0 : 1];
    }

    private boolean staysAway(FollowerFeed feed, long nowNanos) {
        return nowNanos - feed.countedAt() > (feed.mayStop() ? maintenanceNanos : markOutNanos)
                && !isOnlyOutOfReach(feed, nowNanos);
    }

    /** The trouble may then be the leader's own, and marking the follower out would leave no majority without the leader. */
    private boolean isOnlyOutOfReach(FollowerFeed feed, long nowNanos) {
        return nowNanos - feed.heardAt() > Math.min(group.timeoutNanos, markOutNanos) && group.vouchedFor[feed.member];
    }

    /** By time, since under load a distant member is always as many bytes behind as are on their way. */
    private boolean hasCaughtUp(FollowerFeed feed, long nowNanos) {
        if (nowNanos - soughtAt > markOutNanos || sought <= changedAt) {
            sought = log.commit();
            soughtAt = nowNanos;
        }
        return isKeepingUp(feed, nowNanos) || (isAnswering(feed, nowNanos) && feed.synced() >= sought);
    }

    private boolean isKeepingUp(FollowerFeed feed, long nowNanos) {
        return isAnswering(feed, nowNanos) && feed.synced() + log.log.options().blockBytes() >= log.commit();
    }

    private boolean isAnswering(FollowerFeed feed, long nowNanos) {
        return feed.hasAnswered()
                && nowNanos - feed.countedAt() < Math.min(group.timeoutNanos, markOutNanos)
                && feed.synced() > changedAt;
    }

    private void change(Membership next) {
        Invariant.check(log.commit() > changedAt, "the membership changes one step at a time");
        membership = next;
        changedAt = log.log.end();
    }
}
