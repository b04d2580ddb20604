package kestrel.bench.api;

import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import kestrel.bench.api.OpenRequests.Open;
import kestrel.client.Event;
import kestrel.client.Report;
import kestrel.client.TextBuffer;
import kestrel.protocol.funds.Balance;

/**
 * Posts each request, and hears its results on the private stream. Connections may overtake each other, so a cancel or
 * replace waits here for the answer to the order's last request, and that wait counts as its latency.
 */
final class HttpClient extends StreamClient {
    private final HttpPool pool;
    private final Map<OpenRequests.Id, Open> lastOfOrder = new HashMap<>();

    HttpClient(ApiEndpoints endpoints, ClientContext clientContext) {
        super(endpoints, clientContext);
        pool = new HttpPool(endpoints, clientContext);
    }

    @Override
    public CompletableFuture<List<Balance>> balances(long account) {
        Read read = new Read(account);
        pool.submit(read);
        return read.rows;
    }

    @Override
    public void endSession() {
        super.endSession();
        pool.moveTo(null);
    }

    @Override
    public void onReady() {
        pool.moveTo(stream.address());
    }

    @Override
    public void onReport(Report report) {
        requests.tell(report);
    }

    @Override
    void onOffered(Open open) {
        // The stream may end it before its post is answered.
        open.isKept = true;
        Open earlier = lastOfOrder.put(open.order(), open);
        if (earlier == null) {
            pool.submit(new Post(open));
        } else {
            earlier.follower = open;
        }
    }

    @Override
    void onAnswered(Open open) {
        if (open.follower == null) {
            lastOfOrder.remove(open.order());
        } else {
            pool.submit(new Post(open.follower));
        }
    }

    private static boolean isRetryable(int status, byte[] body) {
        if (status != 200 && status != 409 && status != 422 && status != 429 && status != 503 && status != 504) {
            throw new IllegalStateException(
                    "the answer was " + status + " " + new String(body, StandardCharsets.UTF_8));
        }
        return status >= 429;
    }

    private final class Post implements HttpPool.Job {
        private final Open open;

        Post(Open open) {
            this.open = open;
        }

        @Override
        public String target() {
            return switch (open.request.action) {
                case NEW -> "POST /v1/orders";
                case CANCEL -> "POST /v1/cancels";
                case REPLACE -> "POST /v1/replaces";
                case MASS_CANCEL, REMOVE, QUOTE, PROTECT ->
                    throw new IllegalArgumentException("not generated: " + open.request);
            };
        }

        @Override
        public void writeBody(TextBuffer body) {
            codec.write(open.request, body.put('{'));
        }

        @Override
        public void onLost() {
            open.inDoubt = true;
        }

        /** A refusal speaks only for its own copy. While another may be on its way, only a final answer will do. */
        @Override
        public void onAnswer(int status, byte[] body) {
            Report answer = codec.read(new JsonScanner().wrap(body));
            open.inDoubt |= answer.event == Event.UNKNOWN;
            if (isRetryable(status, body) && open.inDoubt) {
                if (!open.answered) {
                    pool.submitLater(this);
                }
            } else if (!codec.lacksLocked) {
                // Otherwise the stream's copy of the answer is awaited, since the checker needs that figure.
                requests.answer(open, answer);
            }
        }
    }

    private final class Read implements HttpPool.Job {
        final CompletableFuture<List<Balance>> rows = new CompletableFuture<>();
        private final long account;

        Read(long account) {
            this.account = account;
        }

        @Override
        public String target() {
            return "GET /v1/balances?account=" + account;
        }

        @Override
        public void writeBody(TextBuffer body) {}

        @Override
        public void onAnswer(int status, byte[] body) {
            if (isRetryable(status, body)) {
                pool.submitLater(this);
            } else {
                rows.complete(codec.balances(JsonCodec.JSON.readTree(body)));
            }
        }
    }
}
