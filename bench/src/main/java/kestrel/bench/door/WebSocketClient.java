package kestrel.bench.door;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import kestrel.bench.door.OpenRequests.Open;
import kestrel.client.Event;
import kestrel.client.Report;
import kestrel.client.TextBuffer;
import kestrel.protocol.Action;
import kestrel.protocol.Reason;
import kestrel.protocol.Request;
import kestrel.protocol.Words;
import kestrel.protocol.funds.Balance;
import tools.jackson.databind.JsonNode;

/** Enters orders over the private stream, a turn's in one message, and resends as the manual says. */
final class WebSocketClient extends StreamClient {
    private static final int FULL_MESSAGE_BYTES = 32 * 1024;

    private final TextBuffer batch = new TextBuffer(1024);
    /** Orders that were cancelled or replaced, with an answer, before they had their own. */
    private final Set<OpenRequests.Id> overtaken = new HashSet<>();

    WebSocketClient(Entrance entrance, Seat seat) {
        super(entrance, seat);
    }

    @Override
    public CompletableFuture<List<Balance>> balances(long account) {
        return stream.call("\"op\":\"balances\",\"account\":" + account).thenApply(wording::balances);
    }

    /** An order whose cancel may have been accepted is asked about instead, since a resend could come after that. */
    @Override
    public void onReady() {
        batch.clear();
        List<Open> all = requests.all();
        Set<OpenRequests.Id> amended = new HashSet<>(overtaken);
        all.stream().filter(open -> open.request.action != Action.NEW).forEach(open -> amended.add(open.order()));
        for (Open open : all) {
            if (!open.answered && open.request.action == Action.NEW && amended.contains(open.order())) {
                askAbout(open);
            } else if (!open.answered) {
                onOffered(open);
            }
        }
    }

    @Override
    public void onReport(Report report) {
        // A repeat's answer leaves out what was locked, but the stream has the first copy's too.
        if (wording.lacksLocked) {
            return;
        }
        Open open = report.event == Event.UNKNOWN ? requests.find(report) : null;
        if (open != null) {
            onOffered(open);
        } else if (report.event != Event.UNKNOWN) {
            requests.tell(report);
        }
    }

    @Override
    void onOffered(Open open) {
        if (!stream.isReady()) {
            return;
        }
        if (batch.size() == 0) {
            seat.endOfTurn().execute(this::flush);
        }
        batch.put(batch.size() == 0 ? '[' : ',')
                .ascii("{\"op\":\"")
                .ascii(Words.of(open.request.action))
                .ascii("\",");
        wording.write(open.request, batch);
        if (batch.size() >= FULL_MESSAGE_BYTES) {
            flush();
        }
    }

    @Override
    void onAnswered(Open open) {
        Request request = open.request;
        if (request.action != Action.NEW && requests.isUnanswered(open.order())) {
            overtaken.add(open.order());
        } else if (request.action == Action.NEW && !overtaken.isEmpty()) {
            overtaken.remove(open.order());
        }
    }

    private void flush() {
        if (batch.size() > 0) {
            stream.send(batch.put(']'));
            batch.clear();
        }
    }

    private void askAbout(Open open) {
        if (!open.inDoubt) {
            open.inDoubt = true;
            var _ = stream.call("\"op\":\"status\",\"account\":" + open.request.account + ",\"client_order_id\":"
                            + open.request.clientOrderId)
                    .thenAccept(status -> onStatus(open, status));
        }
    }

    /** The earlier connection is fenced, so what the venue does not know is as good as refused. */
    private void onStatus(Open open, JsonNode status) {
        String state = status.required("state").asString();
        if (!open.answered && (state.equals("unknown") || state.equals("rejected"))) {
            Report denial = new Report();
            denial.event = state.equals("unknown") ? Event.REFUSED : Event.REJECTED;
            denial.reason = state.equals("unknown")
                    ? Reason.OVERLOADED
                    : Wording.reason(status.required("reason").asString());
            denial.account = open.request.account;
            denial.clientOrderId = open.request.clientOrderId;
            denial.pair = open.request.pair;
            requests.answer(open, denial);
        }
    }
}
