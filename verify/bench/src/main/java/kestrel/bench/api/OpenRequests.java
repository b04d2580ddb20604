package kestrel.bench.api;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import kestrel.client.Event;
import kestrel.client.Report;
import kestrel.client.ReportListener;
import kestrel.protocol.Request;
import org.jspecify.annotations.Nullable;

/** A client's requests that have no result yet. It marks their reports, and drops only a second copy of an answer. */
final class OpenRequests {
    private static final int WINDOW = 1 << 16;

    static final class Open {
        final Request request;
        final long tag;
        boolean answered;
        /** Whether a copy was sent whose answer never came. */
        boolean inDoubt;
        /** A later request for the same order, which waits for this one's answer. */
        @Nullable
        Open follower;

        Open(Request request, long tag) {
            this.request = new Request().copyFrom(request);
            this.tag = tag;
        }

        /** The order that it places or acts on. */
        Id order() {
            return new Id(request.account, request.order());
        }
    }

    record Id(long account, long clientOrderId) {
        /** Ids are counted, so the open requests lie together in the table, however large a backlog has made it. */
        @Override
        public int hashCode() {
            return (int) clientOrderId;
        }

        @Override
        public boolean equals(@Nullable Object other) {
            return other instanceof Id id && id.clientOrderId == clientOrderId && id.account == account;
        }
    }

    private final Map<Id, Open> open = new LinkedHashMap<>();
    private final ReportListener listener;
    private final Consumer<Open> onAnswered;
    private @Nullable Open lastMatched;

    OpenRequests(ReportListener listener, Consumer<Open> onAnswered) {
        this.listener = listener;
        this.onAnswered = onAnswered;
    }

    boolean isEmpty() {
        return open.isEmpty();
    }

    /** Null if too many are open. */
    @Nullable
    Open add(Request request, long tag) {
        if (open.size() >= WINDOW) {
            return null;
        }
        Open added = new Open(request, tag);
        open.put(new Id(request.account, request.clientOrderId), added);
        return added;
    }

    /** In the order of sending. */
    List<Open> all() {
        return List.copyOf(open.values());
    }

    @Nullable
    Open find(Report report) {
        return open.get(new Id(report.account, report.clientOrderId));
    }

    boolean isUnanswered(Id id) {
        Open request = open.get(id);
        return request != null && !request.answered;
    }

    /** Takes a report from the stream. */
    void tell(Report report) {
        Open request = find(report);
        if (report.pairSeq == 0 && request != null) {
            answer(request, report);
            return;
        }
        if (request != null && !report.maker) {
            open.remove(new Id(report.account, report.clientOrderId));
            report.firstResult = true;
            lastMatched = request;
        }
        // A replace's fills come before the event that names it. They are only counted, so the nearest tag will do.
        report.own = lastMatched != null && (report.firstResult || (report.event == Event.FILL && !report.maker));
        report.tag = report.own && lastMatched != null ? lastMatched.tag : 0;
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
        if (answer.own && answer.event != Event.ACCEPTED) {
            open.remove(new Id(request.request.account, request.request.clientOrderId));
        }
        request.answered = true;
        listener.onReport(answer);
        if (answer.own) {
            onAnswered.accept(request);
        }
    }
}
