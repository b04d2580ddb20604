package kestrel.bench.api;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import kestrel.bench.api.OpenRequests.Open;
import kestrel.client.Event;
import kestrel.client.Report;
import kestrel.client.TextBuffer;
import kestrel.protocol.Action;
import kestrel.protocol.Words;
import kestrel.protocol.funds.Balance;

/** Enters orders over the private stream, a turn's in one message, and resends as the manual says. */
final class WebSocketClient extends StreamClient {
    /** The gateway starts on a burst while the rest is written. */
    private static final int FULL_MESSAGE_BYTES = 8 * 1024;

    private static final List<String> OPENINGS = Stream.of(Action.values())
            .map(action -> "{\"op\":\"" + Words.of(action) + "\",")
            .toList();

    private final Runnable flush = this::flush;
    private final TextBuffer batch = new TextBuffer(1024);

    WebSocketClient(ApiEndpoints endpoints, ClientContext clientContext) {
        super(endpoints, clientContext);
    }

    @Override
    public CompletableFuture<List<Balance>> balances(long account) {
        return stream.call("\"op\":\"balances\",\"account\":" + account).thenApply(codec::balances);
    }

    @Override
    public void onReady() {
        batch.clear();
        for (Open open : requests.unanswered().toList()) {
            open.inDoubt = true;
            onOffered(open);
        }
    }

    @Override
    public void onReport(Report report) {
        // A repeat's answer leaves out what was locked, but the stream has the first copy's too.
        if (codec.lacksLocked) {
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
            clientContext.endOfTurn().execute(flush);
        }
        batch.put(batch.size() == 0 ? '[' : ',').ascii(OPENINGS.get(open.request.action.ordinal()));
        batch.ascii(open.inDoubt && !open.request.cancels() ? "\"resent\":true," : "");
        codec.write(open.request, batch);
        if (batch.size() >= FULL_MESSAGE_BYTES) {
            flush();
        }
    }

    @Override
    void onAnswered(Open open) {}

    private void flush() {
        if (batch.size() > 0) {
            stream.send(batch.put(']'));
            batch.clear();
        }
    }
}
