package kestrel.audit;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import kestrel.cluster.CommandException;
import kestrel.pipeline.health.Inspector;
import kestrel.pipeline.mesh.MessageType;
import kestrel.pipeline.spec.ClusterSpec;
import kestrel.protocol.Encoder;
import kestrel.protocol.Venue;
import kestrel.runtime.LoopThread;

/**
 * Finds a stamp at or after all that any client has been told, where every read of the ledger ends. A leader's commit is
 * no such stamp: followers may learn of a commit first, a leader may have been deposed, and partitions are not level. But
 * each committed entry is on two members, so of any two that have recovered, one has it.
 */
final class ToldStamp {
    private static final int MAJORITY = ClusterSpec.MEMBERS / 2 + 1;
    private static final long ANSWER_SECONDS = 5;

    private final CompletableFuture<Long> stamp = new CompletableFuture<>();
    private int unanswered = ClusterSpec.MEMBERS;
    private int recovered;
    private long latest;

    private ToldStamp() {}

    /** It may not be committed yet, and an idle partition passes it only {@link Inspector#demand on demand}. */
    static long await(LoopThread loop, Inspector inspector) {
        Patience patience = new Patience(Patience.RECOVERY);
        do {
            int order = loop.call(() -> inspector.spec().hasOrderLog() ? 1 : 0);
            List<CompletableFuture<Long>> asked = loop.call(() -> IntStream.range(-order, partitions(inspector))
                    .mapToObj(
                            partition -> new ToldStamp().ask(inspector, partition < 0 ? ClusterSpec.ORDER : partition))
                    .toList());
            var stamps = asked.stream().mapToLong(loop::await).summaryStatistics();
            // The answers may have brought word of another partition.
            if (asked.size() > order
                    && stamps.getMin() > 0
                    && asked.size() - order == loop.call(() -> partitions(inspector))) {
                return stamps.getMax();
            }
        } while (patience.waitMore(""));
        String refusal = loop.call(() -> RemoteCluster.refusal(inspector));
        throw new CommandException(
                refusal.isEmpty() ? "a funds partition has fewer than two live members; see kestrel status" : refusal);
    }

    private static int partitions(Inspector inspector) {
        Venue venue = inspector.venue();
        return venue == null ? 0 : venue.ownership().partitions();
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
