package kestrel.simulator;

import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import kestrel.client.Report;
import kestrel.pipeline.spec.ServiceNames;
import kestrel.protocol.Decoder;
import kestrel.protocol.LaneRecord;
import kestrel.protocol.Request;
import kestrel.protocol.SliceReader;
import kestrel.replication.BatchReader;
import kestrel.replication.FeedbackCursors;

/**
 * Checks the venue's claim that a request reached its shard late, for the simulator. It measures as the order log does,
 * from the stamp of the batch that accepted the request. No report carries that stamp, so it is read from the
 * partitions' logs. The result holds whatever the machines' clocks do.
 */
final class Lateness {
    private static final long LATE_MICROS = 1_000_000;

    private final Supplier<List<LogAgreement>> sites;
    private final BatchReader batch = new BatchReader();
    private final FeedbackCursors ignored = new FeedbackCursors(List.of());
    private final SliceReader slice = new SliceReader();

    /** @param sites gives the logs of each site, read up to the present */
    Lateness(Supplier<List<LogAgreement>> sites) {
        this.sites = sites;
    }

    static Lateness in(Cluster cluster) {
        return new Lateness(() -> List.of(cluster.currentLogs()));
    }

    boolean isOverASecond(Report report) {
        List<List<Program.Seen>> logs = sites.get().stream()
                .flatMap(site -> site.services().stream()
                        .filter(service -> ServiceNames.isFunds(service) && !service.equals(ServiceNames.ORDER))
                        .map(site::entries))
                .toList();
        List<Program.Seen> batches = logs.stream()
                .flatMap(List::stream)
                .filter(entry -> accepts(entry, report))
                .toList();
        // A request that is in none can lie only in entries that were trimmed unseen, and the entry before those bounds
        // its stamp.
        return (batches.isEmpty() ? logs.stream().flatMap(Lateness::beforeHoles) : batches.stream())
                .anyMatch(entry -> report.timeMicros - entry.micros() > LATE_MICROS);
    }

    /** Whether the order log had fired a timer of the account, and then marked the slice with this request for it. */
    boolean followsFiring(Report report) {
        return sites.get().stream()
                .filter(site -> site.services().contains(ServiceNames.ORDER))
                .flatMap(site -> site.entries(ServiceNames.ORDER).stream().dropWhile(entry -> !strands(entry, report)))
                .anyMatch(entry -> accepts(entry, report) && slice.isLateFor(report.account, report.pair));
    }

    /** Whether the order log marked the request, though not its whole slice. */
    boolean isSingledOut(Report report) {
        return sites.get().stream()
                .filter(site -> site.services().contains(ServiceNames.ORDER))
                .flatMap(site -> site.entries(ServiceNames.ORDER).stream())
                .anyMatch(entry -> accepts(entry, report)
                        && slice.isLateFor(report.account, report.pair)
                        && !slice.isLateFor(-1, -1));
    }

    private boolean strands(Program.Seen entry, Report report) {
        open(entry, report);
        return slice.hasNext()
                && slice.next() == LaneRecord.STRANDED
                && slice.stranded().contains(report.account);
    }

    private void open(Program.Seen entry, Report report) {
        slice.wrap(batch.read(Decoder.of(entry.payload()), ignored).slice(report.shard));
    }

    private static Stream<Program.Seen> beforeHoles(List<Program.Seen> log) {
        return IntStream.range(0, log.size() - 1)
                .filter(i -> log.get(i + 1).start() > log.get(i).end())
                .mapToObj(log::get);
    }

    private boolean accepts(Program.Seen entry, Report report) {
        open(entry, report);
        while (slice.hasNext()) {
            if (slice.next() == LaneRecord.REQUEST && isOf(slice.request, report)) {
                return true;
            }
        }
        return false;
    }

    /** An id may be used again, but not with the same number in its session. */
    private static boolean isOf(Request logged, Report report) {
        return logged.account == report.account
                && logged.clientOrderId == report.clientOrderId
                && (report.request == null || logged.number == report.request.number);
    }
}
