package kestrel.web;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import kestrel.protocol.Reason;
import kestrel.protocol.Words;
import org.jspecify.annotations.Nullable;

/** The post-trade feed as a WebSocket. It reads a page only when the socket has room, so a slow reader costs nothing. */
final class PostTradeStream implements WebSocket.Stream {
    static final String PATH = "/v1/post-trade";
    static final long PARAMETERS = Field.mask(Field.SINCE, Field.CURSOR);

    private static final long POLL_MILLIS = 100;
    private static final long QUIET_NANOS = 5_000_000_000L;

    private final WebSocket socket;
    private final ThreadContext thread;
    private SignedCursor place;
    private boolean reading;
    private boolean toldCaughtUp;
    private long toldNanos;

    private PostTradeStream(WebSocket socket, SignedCursor from) {
        this.socket = socket;
        thread = socket.thread;
        place = from;
        readAfter(0);
    }

    static void open(Exchange exchange) {
        Fields fields = exchange.query();
        fields.check(0, PARAMETERS);
        SignedCursor from = exchange.connection.thread.ledger.bookmark(fields, Field.CURSOR, exchange.markets());
        WebSocket.open(exchange, 0, null, socket -> new PostTradeStream(socket, from));
    }

    /** A page can have megabytes. */
    @Override
    public boolean splitsLongMessages() {
        return true;
    }

    @Override
    public void onWritable() {
        readAfter(0);
    }

    @Override
    public void onClose() {}

    private void readAfter(long millis) {
        if (!reading) {
            reading = true;
            CompletableFuture.delayedExecutor(millis, TimeUnit.MILLISECONDS, thread.loop::post)
                    .execute(() -> socket.attempt(this::read));
        }
    }

    private void read() {
        reading = socket.isWritable();
        if (reading) {
            var _ = thread.ledger
                    .settledRecords(socket.login.key(), place, thread.witness())
                    .whenComplete(
                            (page, failure) -> thread.loop.post(() -> socket.attempt(() -> onPage(page, failure))));
        }
    }

    private void onPage(@Nullable PostTrade page, @Nullable Throwable failure) {
        reading = false;
        if (failure != null && !HttpError.of(failure).code().equals(Words.of(Reason.OVERLOADED))) {
            socket.close(failure);
        } else if (!thread.loop.apis().holdsLease()) {
            throw HttpError.outOfTouch();
        } else if (page == null || !page.fits(thread.markets().listing())) {
            readAfter(POLL_MILLIS);
        } else {
            tell(page);
            readAfter(page.isLast() ? POLL_MILLIS : 0);
        }
    }

    private void tell(PostTrade page) {
        place = page.next;
        if (!page.isEmpty() || page.isLast() != toldCaughtUp || thread.nanos() - toldNanos >= QUIET_NANOS) {
            toldCaughtUp = page.isLast();
            toldNanos = thread.nanos();
            Json out = thread.json().object().text("type", "records");
            page.accept(thread.markets(), out);
            socket.send(out.endObject());
        }
    }
}
