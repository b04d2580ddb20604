package kestrel.replication.payout;

import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import kestrel.pipeline.mesh.Mesh;
import kestrel.pipeline.mesh.MessageType;
import kestrel.platform.Agent;
import kestrel.platform.Disk;
import kestrel.platform.Platform;
import kestrel.protocol.Encoder;
import kestrel.protocol.payout.PayoutCursor;
import kestrel.protocol.payout.PayoutRecord;
import kestrel.protocol.payout.Upkeep;
import kestrel.protocol.payout.WitnessRequest;
import kestrel.protocol.payout.WitnessRequest.Report;
import kestrel.replication.site.SiteSpec;
import kestrel.replication.watch.StorageProbeWorkers;
import org.jspecify.annotations.Nullable;

/**
 * Does a funds leader's reads and appends in the payout log, which lies in the witness's storage. It uses workers of
 * its own, since storage that is unreachable may hang. It appends only withdrawals that any new leader, or a promoted
 * standby, is sure to have.
 */
public final class WitnessCourier {
    private static final long PATIENCE_NANOS = 10_000_000_000L;

    private record Recorded(long batchEnd, long count) {}

    private final Platform platform;
    private final SiteSpec site;
    private final PayoutFiles files;
    /** A bucket's connections are kept from one errand to the next. The workers share this. */
    private final Map<String, Disk> buckets = new ConcurrentHashMap<>();

    private final ArrayDeque<Recorded> uncommitted = new ArrayDeque<>();
    /** By place, so that storage which hangs keeps no errand from other storage. */
    private final Map<String, StorageProbeWorkers> workers = new HashMap<>();

    private @Nullable WitnessRequest waiting;
    private long waitsForPosition;
    /** Rises when the errand under way is given up, so that its report is dropped. */
    private long attempt;

    private long overdueAt = Agent.IDLE;
    private @Nullable Report report;
    private long recordedCount;
    private String trouble = "";
    private String lastFinding = "";
    private @Nullable WitnessRequest last;

    public WitnessCourier(Mesh mesh, SiteSpec site) {
        platform = mesh.platform();
        this.site = site;
        files = new PayoutFiles(this::open, mesh.spec().id());
        mesh.onCall(MessageType.ASK_RECORDED_COUNT, (_, answer) -> answer.accept(new Encoder().varint(recordedCount)));
    }

    /** See {@link kestrel.state.LeaderContext#needsWitness}. */
    public boolean needsWitness() {
        return site.needsWitness();
    }

    /** The errand starts once the log is safe up to the position. */
    public void send(WitnessRequest errand, long afterPosition) {
        waiting = errand;
        waitsForPosition = afterPosition;
    }

    /** Takes the machine's {@link kestrel.state.Leadership#recordedCount} as of a batch. */
    public void onSealed(long batchEnd, long count) {
        if (count > (uncommitted.isEmpty() ? recordedCount : uncommitted.getLast().count)) {
            uncommitted.add(new Recorded(batchEnd, count));
        }
    }

    /** {@code lastingEnd} is the end of what any order log and standby site both have. */
    public void step(long commit, long lastingEnd, long nowNanos) {
        while (!uncommitted.isEmpty() && uncommitted.getFirst().batchEnd <= commit) {
            recordedCount = uncommitted.removeFirst().count;
        }
        if (waiting != null && waitsForPosition <= Math.min(commit, lastingEnd)) {
            start(waiting, nowNanos);
            waiting = null;
        } else if (nowNanos >= overdueAt) {
            finish(Report.failed("it does not answer"));
        }
    }

    public boolean hasReport() {
        return report != null;
    }

    public @Nullable Report takeReport() {
        Report taken = report;
        report = null;
        return taken;
    }

    /** Whether the last errand of this leadership failed. */
    public boolean isWitnessAway() {
        return !trouble.isEmpty();
    }

    /** The last request, if it failed, and was for the log that the venue has. */
    @Nullable
    WitnessRequest failed() {
        return isWitnessAway() && last != null && last.from().hash() != 0 ? last : null;
    }

    /** For a member that does not lead. The answer never comes while the storage hangs. */
    void tryReading(PayoutCursor from, Consumer<Boolean> answer) {
        if (workersFor(from).hasRoom()) {
            workersFor(from).submit(() -> files.run(new WitnessRequest(from, null), 0), done -> {
                if (!done.trouble().isEmpty()) {
                    buckets.clear();
                }
                answer.accept(done.trouble().isEmpty());
            });
        } else {
            answer.accept(false);
        }
    }

    public void onLeadLost() {
        attempt++;
        overdueAt = Agent.IDLE;
        waiting = null;
        report = null;
        trouble = "";
        uncommitted.clear();
    }

    private void start(WitnessRequest errand, long nowNanos) {
        last = errand;
        overdueAt = nowNanos + PATIENCE_NANOS;
        if (workersFor(errand.from()).hasRoom()) {
            long started = attempt;
            long draftId = platform.random().nextLong();
            workersFor(errand.from()).submit(() -> files.run(errand, draftId), done -> {
                if (started == attempt) {
                    finish(done);
                }
            });
        }
    }

    private StorageProbeWorkers workersFor(PayoutCursor cursor) {
        return workers.computeIfAbsent(cursor.place(), _ -> new StorageProbeWorkers(platform, "payouts"));
    }

    private void finish(Report done) {
        attempt++;
        overdueAt = Agent.IDLE;
        report = done;
        if (!done.trouble().equals(trouble)) {
            trouble = done.trouble();
            platform.note(trouble.isEmpty() ? "the witness answers" : "cannot use the witness: " + trouble);
        }
        if (!trouble.isEmpty()) {
            // Its key may have been changed.
            buckets.clear();
        }
        Upkeep.Findings findings = done.findings();
        if (findings != null) {
            findings.notes().forEach(this::noteOnce);
        }
        for (PayoutRecord record : done.records()) {
            if (record.content() instanceof PayoutRecord.Claim(long history, long epoch)) {
                platform.note("history " + history + " has claimed the payout log, with epoch " + epoch);
            }
        }
    }

    /** Each round of upkeep finds the same lasting damage again. */
    private void noteOnce(String note) {
        if (!note.equals(lastFinding)) {
            lastFinding = note;
            platform.note(note);
        }
    }

    private Disk open(String place) {
        Disk disk = Objects.requireNonNullElseGet(
                buckets.get(place), () -> site.witnesses().apply(place));
        if (!disk.canChangeFiles()) {
            buckets.put(place, disk);
        }
        return disk;
    }
}
