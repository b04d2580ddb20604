package kestrel.bench.api;

import java.util.ArrayDeque;
import java.util.function.Consumer;
import java.util.stream.Stream;
import kestrel.client.Event;
import kestrel.client.Report;
import kestrel.client.ReportListener;
import kestrel.protocol.Request;
import org.jspecify.annotations.Nullable;

/**
 * A client's requests that have no result yet. It marks their reports, and drops only a second copy of an answer. It makes no
 * garbage, whose collection would take cores from the venue and hold up the sender.
 */
final class OpenRequests {
    private static final int WINDOW = 1 << 16;
    private static final int FIRST_BUCKETS = 4;

    /** It stands for another request once this one has ended, unless it {@link #isKept}. */
    static final class Open {
        final Request request = new Request();
        long tag;
        boolean answered;
        /** Whether a copy was sent whose answer never came. */
        boolean inDoubt;
        /** Whether its client may still look at it after its end. */
        boolean isKept;
        /** A later request for the same order, which waits for this one's answer. */
        @Nullable
        Open follower;

        // FIX's MsgSeqNum and SendingTime.
        long seq;
        long sentMillis;

        private @Nullable Open nextInBucket;
        private Open older = this;
        private Open newer = this;

        /** The order that it places or acts on. */
        Id order() {
            return new Id(request.account, request.order());
        }
    }

    record Id(long account, long clientOrderId) {}

    private final ReportListener listener;
    private final Consumer<Open> onAnswered;
    private final ArrayDeque<Open> spares = new ArrayDeque<>(0);

    /** Ids are counted, so the open requests lie together in the table, however large a backlog has made it. */
    private @Nullable Open[] buckets = new Open[FIRST_BUCKETS];

    /** Closes the ring of open requests: the oldest follows it, and the newest precedes it. */
    private final Open ends = new Open();

    private int size;
    private boolean hasMatched;
    private long lastMatchedTag;

    OpenRequests(ReportListener listener, Consumer<Open> onAnswered) {
        this.listener = listener;
        this.onAnswered = onAnswered;
    }

    boolean isEmpty() {
        return size == 0;
    }

    /** Null if too many are open. */
    @Nullable
    Open add(Request request, long tag) {
        if (size >= WINDOW) {
            return null;
        }
        if (size == buckets.length / 2) {
            buckets = new Open[2 * buckets.length];
            all().forEach(this::link);
        }
        Open open = spares.isEmpty() ? new Open() : spares.removeLast();
        open.request.copyFrom(request);
        open.tag = tag;
        open.answered = false;
        open.inDoubt = false;
        open.older = ends.older;
        open.newer = ends;
        ends.older.newer = open;
        ends.older = open;
        link(open);
        size++;
        return open;
    }

    /** In the order of sending. */
    Stream<Open> unanswered() {
        return all().filter(open -> !open.answered);
    }

    @Nullable
    Open find(Report report) {
        Open open = buckets[bucketOf(report.clientOrderId)];
        while (open != null
                && (open.request.clientOrderId != report.clientOrderId || open.request.account != report.account)) {
            open = open.nextInBucket;
        }
        return open;
    }

    /** Takes a report from the stream. */
    void tell(Report report) {
        Open request = find(report);
        if (report.pairSeq == 0 && request != null) {
            answer(request, report);
            return;
        }
        if (request != null && !report.maker) {
            report.firstResult = true;
            hasMatched = true;
            lastMatchedTag = request.tag;
            remove(request);
        }
        // A replace's fills come before the event that names it. They are only counted, so the nearest tag will do.
        report.own = hasMatched && (report.firstResult || (report.event == Event.FILL && !report.maker));
        report.tag = report.own ? lastMatchedTag : 0;
        listener.onReport(report);
    }

    void answer(Open request, Report answer) {
        if (request.answered && answer.event == Event.ACCEPTED) {
            return;
        }
        // A denial of what was accepted goes on to the checker, and not to the sender, who awaits a result.
        answer.own = !request.answered;
        answer.tag = request.tag;
        answer.request = request.request;
        request.answered = true;
        listener.onReport(answer);
        if (answer.own) {
            onAnswered.accept(request);
            if (answer.event != Event.ACCEPTED) {
                remove(request);
            }
        }
    }

    private Stream<Open> all() {
        return Stream.iterate(ends.newer, open -> open != ends, open -> open.newer);
    }

    private void link(Open open) {
        int bucket = bucketOf(open.request.clientOrderId);
        open.nextInBucket = buckets[bucket];
        buckets[bucket] = open;
    }

    /** Does nothing if it has ended before. */
    private void remove(Open ended) {
        int bucket = bucketOf(ended.request.clientOrderId);
        Open before = null;
        for (Open open = buckets[bucket]; open != null; before = open, open = open.nextInBucket) {
            if (open == ended) {
                if (before == null) {
                    buckets[bucket] = ended.nextInBucket;
                } else {
                    before.nextInBucket = ended.nextInBucket;
                }
                ended.older.newer = ended.newer;
                ended.newer.older = ended.older;
                size--;
                if (!ended.isKept) {
                    spares.addLast(ended);
                }
                return;
            }
        }
    }

    private int bucketOf(long clientOrderId) {
        return (int) clientOrderId & (buckets.length - 1);
    }
}
