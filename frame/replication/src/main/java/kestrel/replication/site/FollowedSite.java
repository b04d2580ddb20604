package kestrel.replication.site;

import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import kestrel.pipeline.mesh.Leaders;
import kestrel.pipeline.mesh.Link;
import kestrel.pipeline.mesh.Mesh;
import kestrel.pipeline.mesh.MessageType;
import kestrel.pipeline.spec.ServiceNames;
import kestrel.pipeline.stream.Upstreams;
import kestrel.platform.Agent;
import kestrel.protocol.Encoder;
import kestrel.protocol.Placement;
import kestrel.replication.Learner;
import kestrel.replication.consensus.Group;
import kestrel.replication.consensus.ReplicatedLog;
import kestrel.state.Heaps;

/**
 * A standby member's connection to the live site: it copies that site's log as a {@link Learner}, reports its progress,
 * and measures its lag. The live site's members treat it as a tool, so it has no vote there.
 */
final class FollowedSite implements Agent {
    private static final long REPORT_GAP_NANOS = 100_000_000;
    /** Little beside the distance between two regions, and the live site's members then seldom turn aside for the standby. */
    private static final long PACE_NANOS = 10_000_000;

    private final Group group;
    private final Mesh mesh;
    private final Upstreams upstreams;
    private final Leaders leaders;

    private long reportedCopied;
    private long reportAt;
    private long toldLagNanos;
    private long heardAt;
    private boolean hasHeard;
    private boolean asking;
    private long askAt;
    private long provedCommit = -1;
    private Heaps heaps = Heaps.UNKNOWN;

    FollowedSite(Group group, SiteSpec.Standby spec, Supplier<SiteLease.Answer> lease) {
        this.group = group;
        mesh = new Mesh(group.host.platform(), spec.followed(), "(standby " + group.name(group.self) + ")");
        upstreams = new Upstreams(mesh);
        leaders = new Leaders(mesh);
        heardAt = mesh.platform().nanos();
        mesh.on(MessageType.ASK_SITE_LEASE, (from, question) -> {
            long call = question.varint();
            boolean isMeant = question.i64() == spec.pairing();
            if (from.equals(leaders.leader(group.partition))) {
                toldLagNanos = question.varint();
                heaps = new Heaps(question.i64(), question.i64(), question.i64(), 1);
                heardAt = mesh.platform().nanos();
                hasHeard = true;
            }
            SiteLease.Answer answer = isMeant ? lease.get() : SiteLease.Answer.UNSURE;
            from.begin(MessageType.REPLY).varint(call).code(answer);
            from.send();
        });
    }

    /** The live site's members may have moved since this site's folder was made. */
    void presume(Placement logged) {
        leaders.presume(logged);
    }

    Learner learn(ReplicatedLog log) {
        List<String> members = Upstreams.preferring(mesh.spec().members(group.partition), group.self);
        return new Learner(upstreams, ServiceNames.funds(group.partition), members, log, PACE_NANOS);
    }

    /** A commit that the live site made after this process started, or -1 until one is known. */
    long provedCommit() {
        return provedCommit;
    }

    /** For a member that has given up its log, and must catch up with a later commit. */
    void forgetProof() {
        mesh.reconnect();
        provedCommit = -1;
    }

    Heaps heaps() {
        return heaps;
    }

    boolean isHeard(long nowNanos) {
        return hasHeard && silentNanos(nowNanos) < StandbyProgress.SILENCE_NANOS;
    }

    long silentNanos(long nowNanos) {
        return nowNanos - heardAt;
    }

    /** As the live site's leader measures it. While that is silent, the standby may lack all that it has done since. */
    long lagNanos(long nowNanos) {
        return toldLagNanos + (isHeard(nowNanos) ? 0 : silentNanos(nowNanos));
    }

    /** Transfers wait for the leader to hear of each step. The others need only know where to ask for their leases. */
    void report(long copied, long nowNanos, Supplier<StandbyProgress.Report> report) {
        Link leader = leaders.leader(group.partition);
        if (nowNanos >= reportAt) {
            reportAt = nowNanos + REPORT_GAP_NANOS;
            leaders.links().forEach(link -> send(link, report.get()));
        } else if (copied != reportedCopied && leader != null) {
            send(leader, report.get());
        }
        reportedCopied = copied;
    }

    void passOn(SiteRequest request, Consumer<String> answer) {
        Link leader = leaders.leader(0);
        if (leader == null) {
            answer.accept("");
        } else {
            leader.call(
                    MessageType.CHANGE_SITES,
                    request.write(),
                    reply -> answer.accept(reply == null ? "" : reply.text()));
        }
    }

    @Override
    public long step(long nowNanos) {
        Link leader = leaders.leader(group.partition);
        // Only partition 0 is asked for leases, which tell it that the other site is there.
        heardAt = group.partition != 0 && leader != null ? nowNanos : heardAt;
        if (provedCommit < 0 && !asking && leader != null && nowNanos >= askAt) {
            asking = true;
            askAt = nowNanos + REPORT_GAP_NANOS;
            leader.call(MessageType.ASK_COMMIT, new Encoder(0), reply -> {
                asking = false;
                provedCommit = reply != null && reply.hasRemaining() ? reply.varint() : -1;
            });
        }
        return Math.min(reportAt, Math.min(upstreams.step(nowNanos), mesh.step(nowNanos)));
    }

    void close() {
        mesh.close();
    }

    private static void send(Link link, StandbyProgress.Report report) {
        report.write(link.begin(MessageType.STANDBY_PROGRESS));
        link.send();
    }
}
