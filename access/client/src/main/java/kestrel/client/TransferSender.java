package kestrel.client;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import kestrel.protocol.Listing;
import kestrel.protocol.funds.Call;
import kestrel.protocol.funds.Reply;

/**
 * Sends a batch in pipelined chunks. Partitions take turns, so that the first finds a reused batch id before any other
 * moves money.
 *
 * <p>A partition is sent every row of the one that it was split from, and turns down those that are not its own. So a row
 * keeps its number when a partition is added, and a batch from before can still be repeated or finished.
 */
final class TransferSender {
    private final Calls calls;
    private final Supplier<Listing> listings;
    private final Listing listing;
    private final TransferBatch batch;
    private final long session;
    private final LongConsumer progress;
    private final CompletableFuture<TransferBatch.Result> result = new CompletableFuture<>();
    private final List<Reply.Transferred.Failure> failures = new ArrayList<>();
    private int partition;
    private int nextIndex;
    private long nextRow;
    private int inFlight;
    private long decided;
    private long repeated;
    private int chunksWithRows;
    private boolean isOnlyBooked;

    /** With a {@code session} other than zero, no row is applied once another client has taken that over. */
    TransferSender(Calls calls, Supplier<Listing> listings, TransferBatch batch, long session, LongConsumer progress) {
        this.session = session;
        this.calls = calls;
        this.listings = listings;
        listing = listings.get();
        this.batch = batch;
        this.progress = progress;
    }

    CompletableFuture<TransferBatch.Result> start() {
        return requireAllAccounts().thenCompose(_ -> send());
    }

    /** Funds checks the key for each chunk, so a batch of several could be forbidden halfway. A key covers one range. */
    private CompletableFuture<?> requireAllAccounts() {
        if (batch.rows.size() <= (listing.partitions() == 1 ? Call.Transfers.MAX_ROWS : 1)) {
            return CompletableFuture.completedFuture(true);
        }
        Queries queries = new Queries(calls, listings);
        // No request has the id zero, so these wait for nothing.
        return CompletableFuture.allOf(
                queries.fate(batch.accounts.getMin(), 0, false), queries.fate(batch.accounts.getMax(), 0, false));
    }

    private CompletableFuture<TransferBatch.Result> send() {
        sendChunk();
        // Rows may have gone to a partition that no longer had their accounts, so the batch is sent again.
        return result.thenCompose(all -> listings.get().partitions() == listing.partitions()
                ? CompletableFuture.completedFuture(all)
                : Calls.afterEffect(new TransferSender(calls, listings, batch, session, progress).send())
                        .thenApply(again -> new TransferBatch.Result(
                                all.repeated(), again.failures(), again.epoch(), again.drill(), again.isOnlyBooked())));
    }

    private void sendChunk() {
        List<Call.Transfers.Row> rows = new ArrayList<>();
        int[] indexes = new int[Math.min(Call.Transfers.MAX_ROWS, batch.rows.size())];
        for (; nextIndex < batch.rows.size() && rows.size() < indexes.length; nextIndex++) {
            Call.Transfers.Row row = batch.rows.get(nextIndex);
            if (listing.partitionOf(row.account(), 0) == listing.founder(partition)) {
                indexes[rows.size()] = nextIndex;
                rows.add(row);
            }
        }
        long firstRow = nextRow;
        nextRow += rows.size();
        inFlight++;
        int counted = rows.stream().anyMatch(this::isOwn) ? 1 : 0;
        chunksWithRows += counted;
        var _ = calls.makeUnique(
                        partition,
                        id -> inSession(new Call.Transfers(id, batch.id, batch.contentHash, firstRow, rows)),
                        Reply.Transferred.class)
                .thenAccept(reply -> {
                    for (Reply.Transferred.Failure failure : reply.failures()) {
                        int index = (int) (failure.row() - firstRow);
                        if (isOwn(rows.get(index))) {
                            failures.add(new Reply.Transferred.Failure(indexes[index], failure.reason()));
                        }
                    }
                    repeated += rows.stream()
                            .limit(reply.repeated())
                            .filter(this::isOwn)
                            .count();
                    decided += rows.stream().filter(this::isOwn).count();
                    tellProgress();
                    onChunkDecided(reply);
                })
                .exceptionally(failure -> {
                    result.completeExceptionally(
                            chunksWithRows > counted ? ClientException.afterEffect(failure) : failure);
                    return null;
                });
    }

    private void tellProgress() {
        try {
            progress.accept(decided);
        } catch (RuntimeException e) {
            throw ClientException.cutShortBy(e);
        }
    }

    private Call inSession(Call.Transfers chunk) {
        return session == 0 ? chunk : new Call.SessionTransfers(session, chunk);
    }

    private boolean isOwn(Call.Transfers.Row row) {
        return listing.partitionOf(row.account()) == partition;
    }

    private void onChunkDecided(Reply.Transferred last) {
        inFlight--;
        isOnlyBooked |= last.isOnlyBooked();
        while (!result.isDone() && nextIndex < batch.rows.size() && inFlight < Call.Transfers.MAX_IN_FLIGHT / 2) {
            sendChunk();
        }
        if (inFlight > 0 || result.isDone()) {
            return;
        }
        // One that has none of the rows could only object to the id, after the money has moved.
        do {
            partition++;
        } while (partition < listing.partitions() && batch.rows.stream().noneMatch(this::isOwn));
        if (partition < listing.partitions()) {
            nextIndex = 0;
            nextRow = 0;
            sendChunk();
        } else {
            failures.sort(Comparator.comparingLong(Reply.Transferred.Failure::row));
            result.complete(new TransferBatch.Result(
                    repeated, List.copyOf(failures), last.epoch(), last.drill(), isOnlyBooked));
        }
    }
}
