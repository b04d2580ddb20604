package kestrel.web;

import io.netty.channel.Channel;
import io.netty.channel.socket.DuplexChannel;
import io.netty.handler.ssl.SslHandler;
import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.nio.charset.CharsetDecoder;
import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import kestrel.apis.ApiLoop;
import kestrel.apis.Login;
import kestrel.apis.Stall;
import kestrel.client.Markets;
import kestrel.client.TextBuffer;
import kestrel.platform.MemoryBudget;
import kestrel.protocol.Key;
import kestrel.protocol.Listing;
import kestrel.protocol.Reason;
import kestrel.protocol.payout.PayoutWitness;

/** What the connections on one of the API's threads share. */
final class ThreadContext {
    private static final long CHECK_MILLIS = 200;
    private static final int CHECKS_PER_TURN = 128;
    private static final int TURNS_PER_ROUND = 32;
    private static final int CLIENT_BYTES = 12 << 10;
    private static final int SHARD_BYTES = 192;

    /** Has deadlines, which are looked at a few times a second. */
    interface Watched {
        void check(long nowNanos);

        /** Moves on the deadlines that are the peer's to keep. */
        void excuse(Stall stall);

        /** Whatever the work throws ends this connection, and nothing else. */
        void attempt(Runnable work);
    }

    final ApiLoop loop;
    final MemoryBudget memory;
    final List<Route> routes;
    final Prices prices;
    final LedgerPages ledger;
    final MarketPolls marketPolls;
    /** Room for one message while it is being handled. */
    final byte[] scratch = new byte[Frames.SCRATCH_BYTES];

    final Cursors cursors = new Cursors();
    final PlainJson plainJson = new PlainJson();
    final PlainPost plainPost = new PlainPost();
    final TextBuffer answerHead = new TextBuffer(256);
    final ReadTurns readTurns = new ReadTurns();

    private final Set<Watched> watched = new LinkedHashSet<>();
    private final ArrayDeque<Watched> unchecked = new ArrayDeque<>();
    private final ScheduledExecutorService timer;
    private final Map<Use, KeySession> sessions = new HashMap<>();
    private final Json json = new Json();
    private final CharsetDecoder utf8 = StandardCharsets.UTF_8.newDecoder();
    private final CharBuffer decoded = CharBuffer.allocate(Limits.BODY_BYTES);
    private long checkedNanos;

    ThreadContext(
            ApiLoop loop,
            List<Route> routes,
            Prices prices,
            LedgerPages ledger,
            MarketPolls marketPolls,
            ScheduledExecutorService timer) {
        this.loop = loop;
        this.timer = timer;
        memory = loop.apis().memory();
        this.routes = routes;
        this.prices = prices;
        this.ledger = ledger;
        this.marketPolls = marketPolls;
        checkedNanos = nanos();
        // Posted, since a timer that throws is dropped in silence.
        var _ = timer.scheduleWithFixedDelay(
                () -> loop.post(this::check), CHECK_MILLIS, CHECK_MILLIS, TimeUnit.MILLISECONDS);
    }

    long nanos() {
        return loop.platform().nanos();
    }

    Markets markets() {
        return loop.apis().directory().markets();
    }

    /** For a read of a pair that these markets lack. A rejection is final, and the gateway may only have missed a listing. */
    <T> CompletableFuture<T> failUnlisted(String name, Markets markets) {
        return loop.apis().hasWholeListing(markets, loop).thenApply(sure -> {
            throw sure ? HttpError.of(Reason.UNKNOWN_PAIR, "unknown_pair: " + name) : HttpError.pairsInDoubt();
        });
    }

    /** Throws a 503 if another gateway would serve any of the pairs better. */
    void requireMarketData(int... pairs) {
        if (Arrays.stream(pairs).anyMatch(loop.apis()::isCutFrom)) {
            throw HttpError.cutOff();
        }
    }

    boolean isUtf8(byte[] message, int length) {
        return !utf8.reset()
                .decode(ByteBuffer.wrap(message, 0, length), decoded.clear(), true)
                .isError();
    }

    /** An empty writer, which is the caller's until it next gives up the thread or calls this. */
    Json json() {
        return json.clear();
    }

    /** What a client of the binary protocol costs however quiet it is. Each has a few cursors. */
    long clientBytes() {
        Listing listing = markets().listing();
        return CLIENT_BYTES + (long) SHARD_BYTES * listing.shards();
    }

    /** Until the channel closes. */
    void watch(Watched connection, Channel channel) {
        watched.add(connection);
        var _ = channel.closeFuture().addListener(_ -> forget(connection));
    }

    /** For one that has work left after its channel has closed, until {@link #forget}. */
    void watchOn(Watched connection) {
        watched.add(connection);
    }

    void forget(Watched connection) {
        watched.remove(connection);
    }

    /** What protects a firm has a session apart, since funds holds back a connection that has sent too much. */
    KeySession session(Login login, boolean protects) {
        Use use = new Use(login.key(), protects);
        KeySession session = sessions.get(use);
        if (session == null || session.hasStopped()) {
            session = new KeySession(this, login);
            sessions.put(use, session);
        }
        return session;
    }

    private record Use(Key key, boolean protects) {
        /** A whole key's hash would be worked out for each request. Its id keeps its own. */
        @Override
        public int hashCode() {
            return key.id().hashCode();
        }
    }

    /** The error to answer with. A bug is also noted for the operator. */
    HttpError explain(Throwable thrown) {
        HttpError error = HttpError.of(thrown);
        if (error.status() == 500) {
            loop.noteBug(thrown);
        }
        return error.laterHistory == 0
                ? error
                : Epochs.review(error, loop.apis().directory().venue());
    }

    /** Tells the peer that nothing more will come, while what it still sends is read and dropped. */
    void endOutput(Channel channel) {
        SslHandler tls = channel.pipeline().get(SslHandler.class);
        var _ = tls != null ? tls.closeOutbound() : ((DuplexChannel) channel).shutdownOutput();
    }

    private void check() {
        long nowNanos = nanos();
        Stall.between(checkedNanos, nowNanos, TimeUnit.MILLISECONDS.toNanos(CHECK_MILLIS))
                .ifPresent(stall -> watched.forEach(connection -> connection.excuse(stall)));
        checkedNanos = nowNanos;
        if (unchecked.isEmpty()) {
            unchecked.addAll(watched);
            checkSome();
        }
        sessions.values().removeIf(session -> session.check(nowNanos));
        // So that one large answer is not kept for ever.
        var _ = json();
    }

    /** A crowd is checked over many turns, since thousands at once would hold up the thread for milliseconds. */
    private void checkSome() {
        // Not the present time: a stall since then has yet to be excused.
        long nowNanos = checkedNanos;

        for (int left = Math.max(CHECKS_PER_TURN, watched.size() / TURNS_PER_ROUND);
                left > 0 && !unchecked.isEmpty();
                left--) {
            Watched next = unchecked.removeFirst();
            if (watched.contains(next)) {
                next.attempt(() -> next.check(nowNanos));
            }
        }
        if (!unchecked.isEmpty()) {
            var _ = timer.schedule(() -> loop.post(this::checkSome), 1, TimeUnit.MILLISECONDS);
        }
    }

    PayoutWitness witness() {
        return loop.apis().directory().venue().witness();
    }
}
