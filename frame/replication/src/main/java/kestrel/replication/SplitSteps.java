package kestrel.replication;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import kestrel.log.RecordFile;
import kestrel.pipeline.ArchiveScope;
import kestrel.pipeline.mesh.Leaders;
import kestrel.pipeline.mesh.Link;
import kestrel.pipeline.mesh.MessageType;
import kestrel.pipeline.spec.Setting;
import kestrel.platform.RarePath;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import kestrel.protocol.Origin;
import kestrel.protocol.Placement;
import kestrel.protocol.Split;
import kestrel.protocol.Venue;
import kestrel.replication.consensus.Group;
import org.jspecify.annotations.Nullable;

/**
 * Coordinates a {@link Split}, which adds a funds partition to a running venue. Every member reports its progress, and
 * the leader of partition 0 logs each next stage, so the split goes on whichever process fails, the operator's command
 * included.
 */
final class SplitSteps {
    private static final String START_FILE = "fork";
    private static final long FRESH_NANOS = 200_000_000;

    private record Heard(SplitReport report, long atNanos) {}

    private final long run;
    private final Group group;
    private final Leaders leaders;
    private final Map<String, Heard> heard = new HashMap<>();
    private @Nullable Origin start;
    private long watchedSplit;
    private long watchedSince;
    private long ledSince = Long.MAX_VALUE;

    SplitSteps(Group group, Leaders leaders) {
        this.group = group;
        this.leaders = leaders;
        run = group.partition == 0 ? 0 : group.host.platform().random().nextLong();
        Decoder saved = RecordFile.read(group.host.folder(""), START_FILE);
        start = saved == null ? null : Origin.read(saved);
        group.host.mesh().on(MessageType.SPLIT_REPORT, (from, message) -> hear(from.peer(), SplitReport.read(message)));
    }

    /** Tells this run of the process from any other, and from itself before another machine had its name. */
    long life() {
        return run + group.ownMoves();
    }

    /** Blocks until it is durable. Nothing else says where the fork was, until the venue does. */
    void keepStart(Origin forkEnd) {
        if (!forkEnd.equals(start)) {
            start = forkEnd;
            Encoder out = new Encoder();
            forkEnd.write(out);
            RecordFile.replace(group.host.folder(""), START_FILE, out);
        }
    }

    /** Whether some member of this partition has reached its fork. */
    boolean knowsStart() {
        return start != null;
    }

    /** By the placement, and also while only this partition knows where its fork is. */
    ArchiveScope archiveScope(Placement placement) {
        Split split = placement.split(group.partition);
        if (split != null && split.stage() != Split.Stage.DONE) {
            return split.stage() == Split.Stage.FORKING && start != null
                    ? archiveScope(placement.with(split.done(start)))
                    : ArchiveScope.NOTHING;
        }
        return new ArchiveScope(split == null ? 0 : split.start().position(), placement.backupEnds(group.partition));
    }

    /**
     * Whether the new partition's stamps are no longer ahead of its clock, or would be anyway. Only then may it take requests.
     */
    boolean isPastHeadStart(Split split, long aheadMicros, long nowNanos) {
        ledSince = Math.min(ledSince, nowNanos);
        return split.partition() != group.partition
                || aheadMicros <= 0
                || (nowNanos - ledSince) / 1000 >= Split.HEAD_START_MICROS;
    }

    /** See {@link SplitReport#ready}. */
    void report(Split split, boolean ready) {
        SplitReport report = new SplitReport(
                split.version(),
                split.stage(),
                group.partition,
                life(),
                ready,
                split.partition() == group.partition ? start : null);
        hear(group.name(group.self), report);
        for (Link member : leaders.links()) {
            report.write(member.begin(MessageType.SPLIT_REPORT));
            member.send();
        }
    }

    /** For partition 0's leader: the venue with the split a stage further or called off, or null if it must wait. */
    @Nullable
    Venue plan(Venue venue, boolean shortOfDisk, long nowNanos) {
        Split split = venue.placement().pendingSplit();
        if (split == null) {
            return null;
        }
        if (split.version() != watchedSplit) {
            watchedSplit = split.version();
            watchedSince = nowNanos;
        }
        Venue next = split.stage() == Split.Stage.COPYING
                ? afterCopying(venue, split, shortOfDisk, nowNanos)
                : afterForking(venue, split);
        return next == null ? null : next.nextVersion();
    }

    private @Nullable Venue afterCopying(Venue venue, Split split, boolean shortOfDisk, long nowNanos) {
        long patience = group.host.tuning().nanos(Setting.REPLACE_TWIN_MS);
        List<Long> lives = new ArrayList<>();
        for (String member : split.members()) {
            Heard last = heard.get(member);
            boolean current = last != null && last.report.split() == split.version();
            long silentNanos = nowNanos - (last != null && current ? last.atNanos : watchedSince);
            // The members hold back the trimming of the log that they copy.
            if (silentNanos > patience || shortOfDisk) {
                group.reached(RarePath.SPLIT_CALLED_OFF);
                group.note("calls off the adding of partition " + split.partition() + ", since "
                        + (shortOfDisk ? "a disk is short" : member + " stays away"));
                return venue.withPlacement(venue.placement().without(split));
            }
            if (last != null && current && last.report.ready() && silentNanos < FRESH_NANOS) {
                lives.add(last.report.life());
            }
        }
        // A fork cannot be undone, and its accounts are refused until every partition has committed it.
        boolean allLed = IntStream.range(0, split.partition())
                .allMatch(partition -> heard.values().stream()
                        .anyMatch(last -> last.report.partition() == partition
                                && last.report.ready()
                                && nowNanos - last.atNanos < FRESH_NANOS));
        return lives.size() < split.members().size() || !allLed
                ? null
                : venue.withPlacement(venue.placement().with(split.forking(lives)));
    }

    private @Nullable Venue afterForking(Venue venue, Split split) {
        List<SplitReport> reports = heard.values().stream()
                .map(Heard::report)
                .filter(report -> report.split() == split.version() && report.stage() == Split.Stage.FORKING)
                .toList();
        Origin forkEnd = reports.stream()
                .map(SplitReport::start)
                .filter(Objects::nonNull)
                .findAny()
                .orElse(null);
        boolean allDivided = IntStream.rangeClosed(0, split.partition())
                .allMatch(partition ->
                        reports.stream().anyMatch(report -> report.partition() == partition && report.ready()));
        if (forkEnd == null || !allDivided) {
            return null;
        }
        Placement placement = venue.placement();
        List<Origin> origins = new ArrayList<>(placement.origins());
        origins.add(forkEnd);
        group.reached(RarePath.PARTITION_ADDED);
        group.note("tells clients of partition " + split.partition());
        return venue.withListing(venue.ownership())
                .withPlacement(placement.with(split.done(forkEnd)).withOrigins(origins));
    }

    private void hear(String member, SplitReport report) {
        heard.put(member, new Heard(report, group.host.platform().nanos()));
        Origin forkEnd = report.start();
        if (forkEnd != null && forkEnd.partition() == group.partition) {
            keepStart(forkEnd);
        }
    }
}
