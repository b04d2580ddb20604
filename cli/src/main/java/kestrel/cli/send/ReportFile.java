package kestrel.cli.send;

import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import kestrel.cli.output.CsvOutput;
import kestrel.client.Event;
import kestrel.client.Report;
import kestrel.protocol.Action;
import kestrel.protocol.Listing;
import kestrel.protocol.PhaseChange;
import kestrel.protocol.Reason;
import kestrel.protocol.Request;
import kestrel.runtime.Futures;

/**
 * A reports file, with its rows in the order of the calls. Other threads format and write them, and the caller waits
 * only once they are half a million events behind. Their failure is thrown by a later call.
 */
final class ReportFile implements AutoCloseable {
    private static final int MAX_BATCHES = 128;
    private static final int MAX_THREADS = 4;

    private record Pending(ReportBatch batch, CompletableFuture<Void> written) {}

    private final CsvOutput out;
    private final ExecutorService threads = Executors.newFixedThreadPool(
            Math.min(MAX_THREADS, Runtime.getRuntime().availableProcessors()),
            Thread.ofPlatform().name("reports").daemon().factory());
    private final ArrayDeque<Pending> pending = new ArrayDeque<>();
    private final ArrayDeque<ReportBatch> free = new ArrayDeque<>();
    private final Report rejection = new Report();
    private CompletableFuture<Void> written = CompletableFuture.completedFuture(null);
    private Listing listing;
    private ReportBatch open;
    private boolean failureTold;

    ReportFile(Path file, Listing listing) {
        this.listing = listing;
        out = CsvOutput.toFile(file, ReportBatch.HEADER);
        open = new ReportBatch(listing);
    }

    void write(long timeMicros, Report report) {
        withRoom().add(timeMicros, report);
    }

    void write(long timeMicros, PhaseChange change) {
        withRoom().add(timeMicros, change);
    }

    /** Before the first event of a pair that was listed during the run. */
    void relist(Listing later) {
        if (later.pairs().size() > listing.pairs().size()) {
            flush();
            listing = later;
            free.clear();
            open = new ReportBatch(later);
        }
    }

    /** For a row that was rejected before it could be sent. */
    void writeDenial(long timeMicros, Request request, Reason reason, String unknownPair) {
        Event event = reason.retryable() ? Event.REFUSED : Event.REJECTED;
        rejection.start(event, request.account, request.clientOrderId, request.pair);
        rejection.reason = reason;
        rejection.side = request.action == Action.NEW ? request.side : null;
        if (reason == Reason.UNKNOWN_PAIR) {
            withRoom().addUnlisted(timeMicros, rejection, unknownPair);
        } else {
            rejection.price = request.price;
            rejection.quantity = request.quantity;
            write(timeMicros, rejection);
        }
    }

    /** Starts to write what has been noted so far. */
    void flush() {
        while (!pending.isEmpty()
                && (pending.size() == MAX_BATCHES || pending.getFirst().written.isDone())) {
            failureTold = true;
            Futures.join(pending.getFirst().written);
            failureTold = false;
            ReportBatch batch = pending.removeFirst().batch;
            if (batch.pairs() == listing.pairs().size()) {
                free.addLast(batch);
            }
        }
        if (!open.isEmpty()) {
            written = written.thenAcceptBothAsync(
                    CompletableFuture.supplyAsync(open::format, threads), (_, rows) -> out.append(rows), threads);
            pending.addLast(new Pending(open, written));
            open = free.isEmpty() ? new ReportBatch(listing) : free.removeLast();
        }
    }

    @Override
    public void close() {
        try (out;
                threads) {
            if (!failureTold) {
                flush();
                Futures.join(written);
            }
        }
    }

    private ReportBatch withRoom() {
        if (open.isFull()) {
            flush();
        }
        return open;
    }
}
