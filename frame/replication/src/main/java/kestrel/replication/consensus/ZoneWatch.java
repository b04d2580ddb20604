package kestrel.replication.consensus;

import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import kestrel.pipeline.Host;
import kestrel.pipeline.spec.ClusterSpec;
import kestrel.pipeline.spec.ProcessSpec;
import kestrel.pipeline.spec.Role;
import kestrel.pipeline.stream.PeerProbe;
import kestrel.platform.Agent;
import org.jspecify.annotations.Nullable;

/**
 * Finds out whether a silent leader's whole zone has gone. One machine's silence may be its usual noise, so a noisy or new leader is
 * given long. But separate machines seldom stall together. So when the leader is late, some of its <em>neighbours</em>, which are
 * other machines of its zone, are asked for an echo. If none answers, the leader's own threshold no longer matters.
 * See journal/failure-detector.md.
 */
final class ZoneWatch {
    private static final int LEAST_NEIGHBOURS = 2;
    private static final int MOST_NEIGHBOURS = 4;
    private static final long UPKEEP_NANOS = 250_000_000;

    /** A zone that is back this soon after an election was only slow, as when its links drop out for moments. */
    private static final long HICCUP_NANOS = 1_000_000_000;

    /** Only the leader's own threshold then counts for this long, so such a zone costs no more elections than before. */
    private static final long DISTRUST_NANOS = 60_000_000_000L;

    private static final long NEVER = Agent.IDLE;

    private final Host host;
    private final String member;
    private final long askAfterNanos;
    private final long answerNanos;
    private @Nullable ClusterSpec spec;
    private List<PeerProbe> neighbours = List.of();
    private long upkeepAt;
    private long trustedFrom = Long.MIN_VALUE;

    // The silence under way.
    private long askAt = NEVER;
    private long askedAt = NEVER;
    private boolean isSuspect;

    /** @param thresholdNanos the shortest silence after which the zone is suspected */
    ZoneWatch(Host host, String member, long thresholdNanos) {
        this.host = host;
        this.member = member;
        // An idle leader's heartbeats come after half of it.
        askAfterNanos = thresholdNanos * 3 / 5;
        answerNanos = thresholdNanos - askAfterNanos;
    }

    /** The member leads, and owes another append. */
    void expect(long nowNanos) {
        askAt = neighbours.isEmpty() || nowNanos < trustedFrom ? NEVER : nowNanos + askAfterNanos;
    }

    /** The member is heard again, and this one has stopped following it meanwhile. A suspicion that deposed nobody cost nothing. */
    void onDeposedMemberHeard(long nowNanos) {
        if (isSuspect && nowNanos - askedAt < HICCUP_NANOS) {
            trustedFrom = nowNanos + DISTRUST_NANOS;
        }
        forget();
    }

    void forget() {
        askAt = NEVER;
        askedAt = NEVER;
        isSuspect = false;
    }

    /**
     * Call it in each turn. Returns when the next is due.
     *
     * @param isFollowed whether this member still takes the watched one for its leader
     */
    long step(boolean isFollowed, long nowNanos) {
        if (nowNanos >= upkeepAt) {
            upkeepAt = nowNanos + UPKEEP_NANOS;
            followSpec();
            neighbours.forEach(neighbour -> neighbour.calibrate(nowNanos));
        }
        if (nowNanos >= askAt) {
            askAt = NEVER;
            askedAt = nowNanos;
            neighbours.forEach(neighbour -> neighbour.probe(nowNanos));
        }
        if (askedAt == NEVER || isSuspect) {
            return askAt;
        }
        if (!isUnanswered()) {
            // The machines of a zone seldom all fail in the same millisecond.
            askedAt = NEVER;
            askAt = isFollowed ? nowNanos + answerNanos : NEVER;
            return askAt;
        }
        // A busy neighbour is given long for its echo, so the steadier ones decide.
        isSuspect = neighbours.stream().filter(PeerProbe::isSuspect).count() >= LEAST_NEIGHBOURS
                && nowNanos >= askedAt + answerNanos;
        // The probes are watched later in the turn, so what they find is seen only in the next.
        return isSuspect ? NEVER : Math.max(askedAt + answerNanos, nowNanos + answerNanos / 8);
    }

    /** Once true, it stays so until the silence ends. */
    boolean isSuspect() {
        return isSuspect;
    }

    /** Whether the neighbours have been asked and none has answered yet, which is enough to agree with another's suspicion. */
    boolean isUnanswered() {
        return askedAt != NEVER
                && neighbours.stream().filter(PeerProbe::isConnected).count() >= LEAST_NEIGHBOURS
                && neighbours.stream().filter(PeerProbe::isConnected).allMatch(PeerProbe::owesAnswer);
    }

    /** Members come first, since every process has links to them anyway. */
    private void followSpec() {
        ClusterSpec latest = host.mesh().spec();
        if (latest.equals(spec)) {
            return;
        }
        spec = latest;
        ProcessSpec watched = latest.process(member);
        Set<String> machines = new HashSet<>();
        machines.add(watched.address().host());
        machines.add(latest.process(host.mesh().self()).address().host());
        List<ProcessSpec> chosen = latest.processes().stream()
                .filter(process -> process.zone().equals(watched.zone()))
                .sorted(Comparator.comparing(process -> process.role() != Role.FUNDS))
                .filter(process -> machines.add(process.address().host()))
                .limit(MOST_NEIGHBOURS)
                .toList();
        neighbours = chosen.size() < LEAST_NEIGHBOURS
                ? List.of()
                : chosen.stream()
                        .map(process -> host.upstreams().probeOf(process.name()))
                        .toList();
        forget();
    }
}
