package kestrel.replication.site;

import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.ObjIntConsumer;
import java.util.stream.Stream;
import kestrel.pipeline.mesh.Link;
import kestrel.pipeline.mesh.Mesh;
import kestrel.pipeline.mesh.MessageType;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;

/**
 * The live site's record of what the standby's members have reported: how much of the log they have, their lag, and
 * whether they could take over.
 */
final class StandbyProgress {
    /** A standby's member speaks ten times a second. */
    static final long SILENCE_NANOS = 1_000_000_000;

    private static final long LEAST_SAMPLE_GAP_NANOS = 2_000_000;
    private static final int SAMPLES_PER_DOUBLING = 64;

    /**
     * @param copied the end of what two of the standby's members have synced
     * @param shortfall why the standby could not take over now, or an empty text
     */
    record Report(long pairing, int member, long copied, String shortfall, int rules, int group) {
        void write(Encoder out) {
            out.i64(pairing).varint(member).varint(copied).text(shortfall).varint(rules);
            // Release 0.6.0 reads no group, and has a standby only for one partition.
            if (group != 0) {
                out.varint(group);
            }
        }

        static Report read(Decoder in) {
            return new Report(
                    in.i64(), in.count(), in.varint(), in.text(), in.count(), in.hasRemaining() ? in.count() : 0);
        }
    }

    private record Heard(Link link, Report report, long atNanos) {}

    private record Commit(long position, long stamp, long atNanos) {}

    private final Map<Integer, Heard> members = new TreeMap<>();
    /** A sample of the commits that the standby lacks, oldest first. It thins out as the lag grows. */
    private final ArrayDeque<Commit> owed = new ArrayDeque<>();

    /** To the members of the standby that copy this group's log. */
    private final Map<Integer, Link> links = new TreeMap<>();

    private long pairing;
    private long copied;
    private long copiedStamp;
    private long heardAt;

    StandbyProgress(Mesh mesh, int group) {
        mesh.on(MessageType.STANDBY_PROGRESS, (from, message) -> {
            Report report = Report.read(message);
            // Partition 0 speaks for the whole standby, and grants every member's lease.
            if (report.pairing == pairing && report.group == 0) {
                heardAt = mesh.platform().nanos();
                members.put(report.member, new Heard(from, report, heardAt));
            }
            if (report.pairing == pairing && report.group == group) {
                links.put(report.member, from);
                copied = Math.max(copied, report.copied);
            }
        });
    }

    /** From now on, only this standby is heard. */
    void expect(long newPairing) {
        pairing = newPairing;
        members.clear();
        links.clear();
        owed.clear();
        copied = 0;
    }

    long copied() {
        return copied;
    }

    long copiedStamp() {
        return copiedStamp;
    }

    void observe(long commit, long commitStamp, long nowNanos) {
        while (!owed.isEmpty() && owed.getFirst().position <= copied) {
            copiedStamp = Math.max(copiedStamp, owed.removeFirst().stamp);
        }
        if (commit <= copied) {
            copiedStamp = Math.max(copiedStamp, commitStamp);
        }
        if (owed.isEmpty() ? commit > copied : commit > owed.getLast().position && isSampleDue(nowNanos)) {
            owed.add(new Commit(commit, commitStamp, nowNanos));
        }
    }

    /** The age of the oldest commit that the standby has not confirmed. A standby that is silent lags by as long. */
    long lagNanos(long nowNanos) {
        long owedNanos = owed.isEmpty() ? 0 : nowNanos - owed.getFirst().atNanos;
        return members.isEmpty() || isHeard(nowNanos) ? owedNanos : Math.max(owedNanos, nowNanos - heardAt);
    }

    boolean isHeard(long nowNanos) {
        return !members.isEmpty() && nowNanos - heardAt < SILENCE_NANOS;
    }

    /** Why the standby could not take over now, or an empty text. */
    String shortfall(long nowNanos) {
        return SiteStatus.agreedShortfall(
                current(nowNanos).map(Report::shortfall).toList());
    }

    /** See {@link OwnProcesses#leastRules}. */
    int rules(long nowNanos) {
        return current(nowNanos).mapToInt(Report::rules).min().orElse(0);
    }

    List<Integer> withNewestSecret() {
        return links.entrySet().stream()
                .filter(member -> member.getValue().sharesNewestSecret())
                .map(Map.Entry::getKey)
                .toList();
    }

    void forEachLink(ObjIntConsumer<Link> action) {
        members.forEach((member, heard) -> action.accept(heard.link, member));
    }

    private Stream<Report> current(long nowNanos) {
        return members.values().stream()
                .filter(heard -> nowNanos - heard.atNanos < SILENCE_NANOS)
                .map(Heard::report);
    }

    private boolean isSampleDue(long nowNanos) {
        long gapNanos = (nowNanos - owed.getFirst().atNanos) / SAMPLES_PER_DOUBLING;
        return nowNanos - owed.getLast().atNanos >= Math.max(LEAST_SAMPLE_GAP_NANOS, gapNanos);
    }
}
