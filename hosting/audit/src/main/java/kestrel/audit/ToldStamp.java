package kestrel.audit;

import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import kestrel.cluster.CommandException;
import kestrel.pipeline.health.Inspector;
import kestrel.pipeline.mesh.MessageType;
import kestrel.pipeline.spec.ClusterSpec;
import kestrel.protocol.Encoder;
import kestrel.protocol.Venue;
import kestrel.protocol.client.Accounts;
import kestrel.replication.OrderReceipt;
import kestrel.runtime.LoopThread;

/**
 * Finds where a read of the ledger must end in order to be linearizable: a stamp at or after everything that any client
 * has been told. A leader's commit will not do: followers may learn of a commit first, a leader may have been deposed,
 * and partitions are not level. So it reads from a quorum. Each committed entry is on two members, and of any two that
 * have recovered, one has it.
 */
final class ToldStamp {
    private static final int MAJORITY = ClusterSpec.MEMBERS / 2 + 1;
    private static final long ANSWER_SECONDS = 5;
    private static final long AWAY_MILLIS = 500;
    /** In place of the stamp of a partition that is done without. */
    private static final long AWAY = -1;

    private static final long RETRY_NANOS = 2_000_000;

    private final CompletableFuture<Long> stamp = new CompletableFuture<>();
    private int unanswered = ClusterSpec.MEMBERS;
    private int recovered;
    private long latest;

    private ToldStamp() {}

    /**
     * It may not be committed yet, and an idle partition passes it only {@link Inspector#demand on demand}. Every result that has been
     * told is in the order log. So a partition that is away is waited for only if it has any of the accounts, whose transfers may not be.
     */
    static long await(LoopThread loop, Inspector inspector, Accounts needed) {
        return await(loop, inspector, partition -> {
            Venue venue = Objects.requireNonNull(inspector.venue());
            return needed.mayBeIn(partition, venue.listing()) || needed.mayBeIn(partition, venue.ownership());
        });
    }

    /** @param needed the partitions that are waited for */
    static long await(LoopThread loop, Inspector inspector, IntPredicate needed) {
        ProgressTimeout patience = new ProgressTimeout(ProgressTimeout.RECOVERY);
        do {
            List<CompletableFuture<Long>> asked = loop.call(() -> IntStream.range(0, partitions(inspector))
                    .mapToObj(partition -> askPartition(inspector, partition, needed))
                    .toList());
            List<Long> stamps = asked.stream().map(loop::await).toList();
            // The answers may have brought word of another partition.
            if (asked.isEmpty() || stamps.contains(0L) || asked.size() != loop.call(() -> partitions(inspector))) {
                continue;
            }
            if (asked.size() == 1) {
                return stamps.getFirst();
            }
            List<Long> present = stamps.stream().filter(stamp -> stamp != AWAY).toList();
            long orderEnd = stamps.contains(AWAY)
                    ? loop.await(loop.call(() -> new ToldStamp().ask(inspector, ClusterSpec.ORDER)))
                    : AWAY;
            if (orderEnd != 0 && !present.isEmpty()) {
                return Math.max(orderEnd, awaitOrdered(loop, inspector, present));
            }
        } while (patience.waitMore(""));
        String refusal = loop.call(() -> RemoteCluster.refusal(inspector));
        throw new CommandException(
                refusal.isEmpty() ? "a funds partition has fewer than two live members; see kestrel status" : refusal);
    }

    /** At or after every trade and reversal that has been told, or zero if that is not known in time. On the loop's thread. */
    static CompletableFuture<Long> ofResults(Inspector inspector, long waitMillis) {
        return new ToldStamp()
                .ask(inspector, partitions(inspector) > 1 ? ClusterSpec.ORDER : 0)
                .completeOnTimeout(0L, waitMillis, TimeUnit.MILLISECONDS);
    }

    /** A batch's results have its stamp in the order log, which may be later than its own. Any member that has applied it can tell. */
    private static long awaitOrdered(LoopThread loop, Inspector inspector, List<Long> batchStamps) {
        long latest = Collections.max(batchStamps);
        CompletableFuture<Long> ordered = new CompletableFuture<>();
        Set<String> asking = new HashSet<>();
        Consumer<String> ask = member -> inspector.call(member, MessageType.ASK_LAST_STAMP, new Encoder(0), said -> {
            asking.remove(member);
            OrderReceipt receipt = said == null ? null : OrderReceipt.read(said);
            if (receipt != null && receipt.stamp() > 0 && batchStamps.stream().allMatch(receipt::covers)) {
                ordered.complete(Math.max(latest, receipt.stamp()));
            } else if (receipt != null) {
                // One of them may never commit.
                inspector.demand(latest);
            }
        });
        for (ProgressTimeout patience = new ProgressTimeout(ProgressTimeout.RECOVERY);
                !ordered.isDone();
                LockSupport.parkNanos(RETRY_NANOS)) {
            if (patience.isOver("")) {
                throw new CommandException("the order log has no leader, or does not commit; see kestrel status");
            }
            loop.post(() -> inspector.spec().members(ClusterSpec.ORDER).stream()
                    .filter(asking::add)
                    .forEach(ask));
        }
        return ordered.join();
    }

    private static int partitions(Inspector inspector) {
        Venue venue = inspector.venue();
        return venue == null ? 0 : venue.ownership().partitions();
    }

    private static CompletableFuture<Long> askPartition(Inspector inspector, int partition, IntPredicate needed) {
        CompletableFuture<Long> answer = new ToldStamp().ask(inspector, partition);
        return partitions(inspector) == 1 || needed.test(partition)
                ? answer
                : answer.completeOnTimeout(0L, AWAY_MILLIS, TimeUnit.MILLISECONDS)
                        .thenApply(stamp -> stamp == 0 ? AWAY : stamp);
    }

    /** Gives zero without a majority. It does not wait for the third member. */
    private CompletableFuture<Long> ask(Inspector inspector, int partition) {
        for (String member : inspector.spec().members(partition)) {
            inspector.call(
                    member, MessageType.ASK_LAST_STAMP, new Encoder(0), said -> take(said == null ? 0 : said.i64()));
        }
        return stamp.completeOnTimeout(0L, ANSWER_SECONDS, TimeUnit.SECONDS);
    }

    private void take(long last) {
        latest = Math.max(latest, last);
        if (last > 0 && ++recovered == MAJORITY) {
            stamp.complete(latest);
        }
        if (--unanswered == 0) {
            stamp.complete(0L);
        }
    }
}
