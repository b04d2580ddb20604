package kestrel.replication.watch;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import kestrel.pipeline.mesh.Leaders;
import kestrel.pipeline.mesh.Link;
import kestrel.pipeline.mesh.Mesh;
import kestrel.pipeline.mesh.MessageType;
import kestrel.platform.Worker;
import kestrel.protocol.Encoder;
import kestrel.protocol.Venue;
import kestrel.replication.watch.OldArchives.Posting;
import org.jspecify.annotations.Nullable;

/**
 * Ends the cluster that a restored venue takes the place of, once funds is asked to open or to pay. Any member of the asked
 * partition may post the notice, since not every host need reach the old archives. When the old cluster's {@link Fence} has had
 * the time to see it, the first partition logs that. Nothing here is stored: the client asks again, and so would a new leader.
 */
public final class OldCluster {
    private static final long NEVER = Long.MAX_VALUE;
    private static final long TELL_GAP_NANOS = 100_000_000;

    /** A failure that nobody has fetched by then says nothing about a later try. */
    private static final long FAILURE_LASTS_NANOS = 2_000_000_000L;

    private final Mesh mesh;
    private final Leaders leaders;
    private final int partition;
    private final OldArchives archives;

    // Shared with the machine's thread.
    private final AtomicBoolean wanted = new AtomicBoolean();
    private final AtomicReference<Optional<String>> failure = new AtomicReference<>(Optional.empty());

    private final List<String> complaints = new ArrayList<>();
    private @Nullable Worker worker;
    private int unanswered;
    private long failedAt;
    private long endedAt = NEVER;
    private long tellAt;

    public OldCluster(Mesh mesh, Leaders leaders, int partition, OldArchives archives) {
        this.mesh = mesh;
        this.leaders = leaders;
        this.partition = partition;
        this.archives = archives;
        mesh.onCall(MessageType.POST_END_NOTICE, (_, answer) -> post(posting -> answer.accept(posting.encode())));
        mesh.on(MessageType.OLD_CLUSTER_ENDED, (_, _) -> endedAt = 0);
    }

    /** See {@link kestrel.state.LeaderContext#endOldCluster}. Safe from any thread. */
    public Optional<String> end() {
        Optional<String> failed = failure.getAndSet(Optional.empty());
        wanted.set(failed.isEmpty());
        return failed;
    }

    public void step(long nowNanos) {
        Venue venue = leaders.venue();
        if (venue == null || !venue.owesFence()) {
            return;
        }
        if (nowNanos - failedAt > FAILURE_LASTS_NANOS) {
            failure.set(Optional.empty());
        }
        if (wanted.getAndSet(false)
                && unanswered == 0
                && endedAt == NEVER
                && failure.get().isEmpty()) {
            askMembers();
        }
        Link first = partition == 0 ? null : leaders.leader(0);
        if (first != null && nowNanos >= Math.max(endedAt, tellAt)) {
            tellAt = nowNanos + TELL_GAP_NANOS;
            first.begin(MessageType.OLD_CLUSTER_ENDED);
            first.send();
        }
    }

    /** For the leader of partition 0: the venue that may open, or null if there is no change. */
    public @Nullable Venue plan(Venue current, long nowNanos) {
        return current.owesFence() && nowNanos >= endedAt
                ? current.owingFence(false).nextVersion()
                : null;
    }

    private void askMembers() {
        List<String> members = mesh.spec().members(partition);
        unanswered = members.size();
        complaints.clear();
        for (String member : members) {
            if (member.equals(mesh.self())) {
                post(posting -> onPosted(member, posting));
            } else {
                mesh.link(member)
                        .call(
                                MessageType.POST_END_NOTICE,
                                new Encoder(0),
                                answer -> onPosted(
                                        member,
                                        answer == null ? Posting.failed("it does not answer") : Posting.read(answer)));
            }
        }
    }

    private void post(Consumer<Posting> done) {
        if (worker == null) {
            worker = mesh.platform().newWorker("old-cluster");
        }
        worker.submit(archives::post, done);
    }

    private void onPosted(String member, Posting posting) {
        long nowNanos = mesh.platform().nanos();
        if (!posting.failure().isEmpty()) {
            complaints.add(member + ": " + posting.failure());
        } else if (endedAt == NEVER) {
            mesh.platform().note(member + " has posted the notice that ends the old cluster");
            endedAt = nowNanos + posting.stopsWithinNanos();
        }
        if (--unanswered == 0 && endedAt == NEVER) {
            String why = String.join("; ", complaints);
            mesh.platform().note("the old cluster could not be told to stop: " + why);
            failedAt = nowNanos;
            failure.set(Optional.of(why));
        }
    }
}
