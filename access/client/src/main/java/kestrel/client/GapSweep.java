package kestrel.client;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Closes a client's open requests whose results will never arrive, because a {@link Gap} swallowed them or funds has
 * forgotten their answers. Once the requests from before the gap are all answered, a sync brings every event that they
 * will ever have, so any that is still open then has none to come.
 */
final class GapSweep {
    private static final long RETRY_NANOS = 100_000_000;

    private final List<Attachment> attachments;
    private final Supplier<CompletableFuture<Void>> sync;
    private final Consumer<Runnable> later;
    private final Reporter reporter;
    /** For each partition, the last number that the latest gap may concern. Empty once that is dealt with. */
    private long[] lastNumbers = {};

    private boolean syncing;
    private long retryNanos;

    GapSweep(
            List<Attachment> attachments,
            Supplier<CompletableFuture<Void>> sync,
            Consumer<Runnable> later,
            Reporter reporter) {
        this.attachments = attachments;
        this.sync = sync;
        this.later = later;
        this.reporter = reporter;
    }

    boolean isDue() {
        return lastNumbers.length > 0;
    }

    void schedule() {
        if (attachments.stream().anyMatch(attachment -> attachment.window.open() > 0)) {
            lastNumbers = attachments.stream()
                    .mapToLong(attachment -> attachment.window.nextNumber() - 1)
                    .toArray();
        }
    }

    /** It asks for no turns, since a client with open requests pings. */
    void step(long nowNanos) {
        if (!isDue() || syncing || nowNanos < retryNanos) {
            return;
        }
        long[] swept = lastNumbers;
        for (int partition = 0; partition < swept.length; partition++) {
            if (attachments.get(partition).window.answeredUpTo() < swept[partition]) {
                return;
            }
        }
        syncing = true;
        retryNanos = nowNanos + RETRY_NANOS;
        var _ = sync.get().whenComplete((_, failure) -> {
            syncing = false;
            if (failure == null) {
                later.accept(() -> sweep(swept));
            }
        });
    }

    @SuppressWarnings("ReferenceEquality")
    private void sweep(long[] swept) {
        for (int partition = 0; partition < swept.length; partition++) {
            reporter.giveUpOnEvents(attachments.get(partition).window, swept[partition]);
        }
        lastNumbers = lastNumbers == swept ? new long[0] : lastNumbers;
    }
}
