package kestrel.replication.consensus;

import java.util.List;
import kestrel.pipeline.Host;
import kestrel.pipeline.mesh.Link;
import kestrel.platform.Agent;
import kestrel.platform.SilenceDetector;
import kestrel.protocol.Rulebook;

/**
 * A member's watch for a silent leader, with a {@link SilenceDetector} and a {@link ZoneWatch} for each other member. Suspicion only
 * starts a pre-vote. Stepping down, marking out and all else go by the whole failure timeout. See journal/failure-detector.md.
 */
final class LeaderWatch {
    /** Of its own threshold. Two followers never hear the leader at quite the same moments. */
    private static final double SECONDING_SHARE = 2.0 / 3;

    /** An operator who raises the timeout does so to ride out long pauses, which even a steady leader may have. */
    private static final long MOST_SAVED_NANOS = 90_000_000;

    private static final class Watched {
        final Group.Peer peer;
        final SilenceDetector detector;
        final ZoneWatch zone;
        /** Of its last append. */
        long term;

        long framesHeard;

        Watched(Group.Peer peer, SilenceDetector detector, ZoneWatch zone) {
            this.zone = zone;
            this.peer = peer;
            this.detector = detector;
        }
    }

    private final long timeoutNanos;
    private final long leastNanos;
    private final Watched[] watched;

    LeaderWatch(Host host, List<Group.Peer> peers, long timeoutNanos) {
        this.timeoutNanos = timeoutNanos;
        leastNanos = Math.max(timeoutNanos / 4, timeoutNanos - MOST_SAVED_NANOS);
        long shortestNanos = timeoutNanos / 4 == leastNanos ? timeoutNanos / 6 : leastNanos;
        watched = peers.stream()
                .map(peer -> new Watched(
                        peer,
                        new SilenceDetector(shortestNanos, leastNanos, timeoutNanos),
                        new ZoneWatch(host, peer.link().peer(), shortestNanos)))
                .toArray(Watched[]::new);
    }

    /** How often an idle leader sends. */
    long heartbeatNanos() {
        return Math.min(timeoutNanos / 6, leastNanos / 3);
    }

    /** The sender leads this term, and owes another append. */
    void onAppend(int member, Link link, long term, long nowNanos) {
        Watched leader = of(member);
        // A new leader takes on the load, perhaps with cold code. One of 0.6.0 must load its state again if it is
        // deposed.
        if (term != leader.term || !link.peerKnows(Rulebook.V0_7)) {
            leader.detector.allowForNoise(nowNanos);
        }
        if (term != leader.term) {
            leader.term = term;
            leader.detector.forget();
        }
        leader.zone.forget();
        onHeard(leader, nowNanos);
        leader.detector.expect(nowNanos);
        leader.zone.expect(nowNanos);
    }

    /** The time until that member is heard again says nothing of its noise. */
    void onDisconnected(int member) {
        of(member).detector.forget();
        of(member).zone.forget();
    }

    /**
     * Call it in each turn. Returns when the next is due.
     *
     * @param leader the member that this one follows, or {@link Group#NOBODY}
     */
    long step(int leader, long nowNanos) {
        long deadline = Agent.IDLE;
        for (Watched one : watched) {
            long framesHeard = one.peer.link().framesHeard();
            // A leader that was only late learns that it is deposed before it sends another append.
            if (framesHeard != one.framesHeard && one.peer.index() != leader) {
                onHeard(one, nowNanos);
                one.zone.onDeposedMemberHeard(nowNanos);
            }
            one.framesHeard = framesHeard;
            deadline = Math.min(deadline, one.zone.step(one.peer.index() == leader, nowNanos));
            if (!one.detector.isSuspect(nowNanos)) {
                deadline = Math.min(deadline, one.detector.nextLookNanos());
            }
        }
        return deadline;
    }

    boolean suspects(int member, long nowNanos) {
        return of(member).detector.isSuspect(nowNanos) || suspectsZoneOf(member);
    }

    boolean suspectsZoneOf(int member) {
        return of(member).zone.isSuspect();
    }

    /** Whether it has been silent for long enough to agree with another follower that suspects it. */
    boolean seconds(int member, long nowNanos) {
        Watched leader = of(member);
        return leader.detector.isSilentFor(SECONDING_SHARE, nowNanos)
                || leader.zone.isSuspect()
                || leader.zone.isUnanswered();
    }

    long thresholdNanos(int member, long nowNanos) {
        return of(member).detector.thresholdNanos(nowNanos);
    }

    /** The failure timeout, or more while members have been later than that and still alive. */
    long patienceNanos(long nowNanos) {
        long nanos = timeoutNanos;
        for (Watched one : watched) {
            nanos = Math.max(nanos, one.detector.thresholdNanos(nowNanos));
        }
        return nanos;
    }

    private void onHeard(Watched sender, long nowNanos) {
        boolean wasFalseAlarm = sender.detector.isSuspect(nowNanos) && !sender.detector.isFault(nowNanos);
        sender.detector.onHeard(nowNanos);
        if (wasFalseAlarm) {
            // On a crowded host the next leader will be as late.
            long sharedNanos = Math.min(sender.detector.thresholdNanos(nowNanos), 2 * timeoutNanos);
            for (Watched one : watched) {
                one.detector.shareFalseAlarm(sharedNanos, nowNanos);
            }
        }
    }

    private Watched of(int member) {
        return watched[watched[0].peer.index() == member ? 0 : 1];
    }
}
