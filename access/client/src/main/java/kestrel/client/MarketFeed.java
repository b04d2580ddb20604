package kestrel.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.URI;
import java.net.URLEncoder;
import java.net.http.HttpClient;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Base64;
import java.util.List;
import java.util.concurrent.TimeUnit;
import kestrel.platform.Address;
import kestrel.protocol.History;
import kestrel.protocol.market.Depth;
import kestrel.protocol.market.Item;
import kestrel.protocol.market.Update;
import org.jspecify.annotations.Nullable;

/**
 * Public market data of some pairs, from the gateways' HTTP endpoints. Each pair brings a {@link Depth}, and then the
 * {@link Update}s that follow on from it. If its gateway fails or falls silent, the feed moves to another, and each pair
 * starts again with a depth. No trade comes twice. One thread polls, and any thread may close.
 */
public final class MarketFeed implements AutoCloseable {
    private static final long LEAST_SILENCE_NANOS = 500_000_000;
    private static final long MOST_SILENCE_NANOS = 8_000_000_000L;
    private static final long RETRY_NANOS = 100_000_000;

    private final HttpClient http;
    private final String authorization;
    private final List<URI> endpoints;
    private final List<URI> streams;
    private final SeenTrades seen = new SeenTrades();
    private volatile @Nullable MarketSocket socket;
    private volatile boolean closed;
    private @Nullable ClientException failure;
    private String problem = "no market data has come";
    private final FollowedPairs followed;
    /** What the next polls give, before anything more from a gateway. */
    private final ArrayDeque<Item> due = new ArrayDeque<>();

    /** Whether those end the books of relisted pairs, which are stale until then. */
    private boolean owesEnds;

    private long history = History.UNKNOWN;
    private int gateway;
    private int failuresInARow;
    private long silenceNanos = LEAST_SILENCE_NANOS;
    /** Whether a handshake or a ping waits for its answer. */
    private boolean asked;
    /** When to dial, to ping, or to give up on the answer. */
    private long dueNanos = System.nanoTime();

    private MarketFeed(ClientOptions options, List<URI> endpoints, List<String> pairs, boolean withOrders) {
        if (endpoints.isEmpty() || pairs.isEmpty()) {
            throw new IllegalArgumentException("a feed needs an HTTP endpoint and a pair");
        }
        String path = "/v1/market?pairs=" + URLEncoder.encode(String.join(",", pairs), UTF_8)
                + (withOrders ? "&with_orders=true" : "");
        followed = new FollowedPairs(pairs.stream().distinct().count(), withOrders);
        this.endpoints = List.copyOf(endpoints);
        streams = endpoints.stream().map(url -> stream(url, path, options)).toList();
        authorization =
                "Basic " + Base64.getEncoder().encodeToString((options.keyId + ":" + options.secret).getBytes(UTF_8));
        http = options.httpClient();
    }

    /**
     * Returns once the first depth is there to be polled.
     *
     * @param options gives the key, and the certificates to trust
     * @param endpoints such as {@code https://gateway:7410}, which are tried in this order
     * @throws ClientException as {@link #poll} does, or as {@code timed_out}
     */
    public static MarketFeed open(ClientOptions options, List<URI> endpoints, List<String> pairs, Duration timeout)
            throws InterruptedException {
        return start(new MarketFeed(options, endpoints, pairs, false), timeout);
    }

    /** As {@link #open}, for a feed that also brings each book order by order. See {@link LocalOrders}. */
    public static MarketFeed openWithOrders(
            ClientOptions options, List<URI> endpoints, List<String> pairs, Duration timeout)
            throws InterruptedException {
        return start(new MarketFeed(options, endpoints, pairs, true), timeout);
    }

    private static MarketFeed start(MarketFeed feed, Duration timeout) throws InterruptedException {
        try {
            Item first = feed.poll(timeout);
            if (first == null) {
                throw new ClientException(ClientException.TIMED_OUT, feed.problem);
            }
            feed.due.addFirst(first);
            return feed;
        } catch (InterruptedException | RuntimeException e) {
            feed.close();
            throw e;
        }
    }

    /**
     * The next item, or null if none came in time or the feed is closed. The feed looks after its connection only in here.
     *
     * @throws ClientException if the feed cannot go on, as with {@code bad_key}, {@code unknown_pair} or {@code history_ended}
     */
    public @Nullable Item poll(Duration timeout) throws InterruptedException {
        Item item = due.poll();
        owesEnds &= !due.isEmpty();
        long startNanos = System.nanoTime();
        long timeoutNanos = TimeUnit.NANOSECONDS.convert(timeout);
        for (long leftNanos = Math.max(0, timeoutNanos); item == null && leftNanos >= 0 && !closed; ) {
            if (failure != null) {
                throw failure;
            }
            item = advance(Math.clamp(dueNanos - System.nanoTime(), 0, leftNanos));
            leftNanos = timeoutNanos - (System.nanoTime() - startNanos) - 1;
        }
        return item;
    }

    /** False from when a poll loses the gateway until polls have brought every pair's depth from the next. Some books are stale meanwhile. */
    public boolean isConnected() {
        return followed.areStarted() && !owesEnds && !closed;
    }

    /** The one in which all its numbers count. A restore ends the feed. */
    public long history() {
        return history;
    }

    /** The one that the feed uses, or tries. */
    public URI endpoint() {
        return endpoints.get(gateway);
    }

    @Override
    public void close() {
        closed = true;
        MarketSocket last = socket;
        if (last != null) {
            last.close();
        }
        http.shutdownNow();
    }

    private @Nullable Item advance(long waitNanos) throws InterruptedException {
        MarketSocket current = socket;
        if (current == null) {
            TimeUnit.NANOSECONDS.sleep(waitNanos);
            if (isDue()) {
                dial();
            }
            return null;
        }
        switch (current.next(waitNanos)) {
            case MarketSocket.Arrived(Item item) -> {
                if (item instanceof Depth depth) {
                    history = depth.history();
                }
                owesEnds = due.addAll(followed.onItem(item));
                failuresInARow = 0;
                silenceNanos = LEAST_SILENCE_NANOS;
                expect(false);
                return item instanceof Update update ? seen.without(update) : item;
            }
            case MarketSocket.Alive _ -> expect(false);
            case MarketSocket.Ended(String code, String detail, boolean isFinal) -> {
                failure = isFinal ? new ClientException(code, detail) : null;
                leave(current, code + ": " + detail);
            }
            case null -> {
                if (isDue() && asked) {
                    silenceNanos = Math.min(2 * silenceNanos, MOST_SILENCE_NANOS);
                    leave(current, "no answer");
                } else if (isDue()) {
                    current.ping();
                    expect(true);
                }
            }
        }
        return null;
    }

    private void dial() {
        MarketSocket next = new MarketSocket();
        socket = next;
        next.open(
                http.newWebSocketBuilder()
                        .header("Authorization", authorization)
                        .connectTimeout(Duration.ofNanos(MOST_SILENCE_NANOS)),
                URI.create(streams.get(gateway) + (history == History.UNKNOWN ? "" : "&history=" + history)));
        expect(true);
        if (closed) {
            next.close();
        }
    }

    private void leave(MarketSocket current, String why) {
        current.close();
        socket = null;
        followed.onGatewayLost();
        problem = endpoint() + ": " + why;
        gateway = (gateway + 1) % streams.size();
        dueNanos = System.nanoTime() + (++failuresInARow < streams.size() ? 0 : RETRY_NANOS);
    }

    private void expect(boolean answer) {
        asked = answer;
        dueNanos = System.nanoTime() + (answer ? silenceNanos : LEAST_SILENCE_NANOS / 2);
    }

    private boolean isDue() {
        return System.nanoTime() - dueNanos >= 0;
    }

    private static URI stream(URI endpoint, String path, ClientOptions options) {
        boolean secure = "https".equals(endpoint.getScheme());
        if (endpoint.getHost() == null || !(secure || "http".equals(endpoint.getScheme()))) {
            throw new IllegalArgumentException(endpoint + " is not an http or https URL");
        }
        String host = endpoint.getHost().replace("[", "").replace("]", "");
        if (!secure && !options.isClear(List.of(new Address(host, 80)))) {
            throw new IllegalArgumentException(
                    endpoint + " would get the secret in the clear; use https, or the option plaintext()");
        }
        String root = endpoint.getRawAuthority() + endpoint.getRawPath().replaceAll("/+$", "");
        return URI.create((secure ? "wss://" : "ws://") + root + path);
    }
}
