package kestrel.web;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.DefaultHttpHeadersFactory;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import kestrel.apis.ApiLoop;
import kestrel.apis.Login;
import kestrel.client.Client;
import kestrel.client.Markets;
import kestrel.client.TextBuffer;
import kestrel.protocol.Key;
import kestrel.protocol.Reason;
import kestrel.protocol.Words;
import org.jspecify.annotations.Nullable;

/**
 * One HTTP request and its response, as a route's handler sees them: the caller's key, the query and body, and the ways
 * to answer. It belongs to its loop's thread. Only the first answer counts.
 */
public final class Exchange {
    /** Any request may name, in its query, the history that it belongs to. */
    static final String HISTORY = "history";

    private static final String EPOCH = "epoch";

    /** A header or a parameter, beside its text. */
    static final int ENTRY_BYTES = 160;

    /** With what is left of a connection that has closed. */
    private static final int EMPTY_BYTES = 2048;

    final HttpConnection connection;
    final HttpRequest request;
    /** About how much memory the request takes, with the copies that serving it makes. */
    final long heldBytes;

    private final QueryStringDecoder target;
    private final byte[] body;
    private final @Nullable String authorization;
    private @Nullable HttpHeaders answerHeaders;
    private String rest = "";
    private boolean answered;

    Exchange(HttpConnection connection, HttpRequest request, byte[] body) {
        this(connection, request, request.headers().get(HttpHeaderNames.AUTHORIZATION), body);
    }

    /** The request of a {@link PlainPost} has no headers. */
    Exchange(HttpConnection connection, HttpRequest request, @Nullable String authorization, byte[] body) {
        this.authorization = authorization;
        this.connection = connection;
        this.request = request;
        this.body = body;
        target = new QueryStringDecoder(withoutOrigin(request.uri()));
        heldBytes = EMPTY_BYTES + sizeOf(request) + 3L * body.length;
    }

    public ApiLoop loop() {
        return connection.thread.loop;
    }

    public Markets markets() {
        return connection.thread.markets();
    }

    /** What the star at the end of the route's path stands for. */
    public String rest() {
        return rest;
    }

    public @Nullable String header(String name) {
        return request.headers().get(name);
    }

    public byte[] body() {
        return body;
    }

    /** The caller's key. Throws a 401 without a valid one. */
    public Login login() {
        return connection.logIn(authorization);
    }

    /** Throws a 403 unless the caller's key has this access, to whichever accounts. */
    public void require(Key.Access access) {
        require(login().key(), access);
    }

    private static void require(Key key, Key.Access access) {
        if (!key.access().includes(access)) {
            throw HttpError.of(Reason.FORBIDDEN, "this needs a key that may " + Words.of(access));
        }
    }

    /** A client with the caller's key, for calls. Other requests share it: don't close it or offer it requests. */
    public Client client() {
        return connection.thread.session(login(), false).client();
    }

    /**
     * Starts the work, and goes on, on this thread, once it has completed on any. Its failure, or the sequel's, is the answer.
     * Throws a 503, with nothing started, unless the key has room for the request and a result of this size.
     */
    public <T extends @Nullable Object> void ask(
            long resultBytes, Supplier<CompletableFuture<T>> work, Consumer<T> sequel) {
        askWithShare(resultBytes, _ -> work.get(), sequel);
    }

    /** For work that finds out only later how much it needs. */
    <T extends @Nullable Object> void askWithShare(
            long resultBytes, Function<AnswerShare, CompletableFuture<T>> work, Consumer<T> sequel) {
        AnswerShare share = new AnswerShare(connection.thread.memory, connection.keyId());
        if (!share.tryAdd(heldBytes + resultBytes)) {
            throw HttpError.noMemory();
        }
        var _ = Calls.started(() -> work.apply(share))
                .whenComplete((result, failure) -> loop().post(() -> {
                    if (connection.channel.isOpen()) {
                        attempt(failure == null ? () -> sequel.accept(result) : () -> fail(failure));
                    }
                    var _ = share.release();
                }));
    }

    /** Sets a header of the answer. Line breaks in it are refused. */
    public Exchange answerHeader(CharSequence name, CharSequence value) {
        if (answerHeaders == null) {
            answerHeaders = DefaultHttpHeadersFactory.headersFactory().newHeaders();
        }
        answerHeaders.set(name, value);
        return this;
    }

    public void answer(int status, Json json) {
        if (!answered) {
            ByteBuf head = startAnswer(status, "application/json", json.size(), wantsBody() ? json.size() : 0);
            connection.send(wantsBody() ? json.copyTo(head) : head);
        }
    }

    /** The bytes are not copied, and must not change afterwards. */
    public void answer(int status, String contentType, byte[] content) {
        if (!answered) {
            ByteBuf head = startAnswer(status, contentType, content.length, 0);
            connection.send(wantsBody() ? Unpooled.wrappedBuffer(head, Unpooled.wrappedBuffer(content)) : head);
        }
    }

    public void fail(Throwable thrown) {
        HttpError error = connection.thread.explain(thrown);
        answer(error.status(), new Json().object().error(error).endObject());
    }

    void serve(List<Route> routes) {
        attempt(() -> {
            decodeTarget();
            String method = request.method().name();
            String allowed = null;
            for (Route route : routes) {
                String match = route.match(target.path());
                if (match != null && route.method().equals(method.equals("HEAD") ? "GET" : method)) {
                    rest = match;
                    if (route.open() || admit()) {
                        route.handler().handle(this);
                    }
                    return;
                } else if (match != null) {
                    allowed = allowed == null ? route.method() : allowed + ", " + route.method();
                }
            }
            if (allowed == null) {
                throw new HttpError(404, "not_found", "no such path; /openapi.json lists them");
            }
            answerHeader(HttpHeaderNames.ALLOW, allowed);
            throw new HttpError(405, "bad_method", "this path takes " + allowed);
        });
    }

    Fields query() {
        Map<String, List<String>> parameters = target.parameters();
        if (parameters.isEmpty()) {
            return Fields.NONE;
        }
        if (parameters.containsKey(HISTORY) || parameters.containsKey(EPOCH)) {
            parameters = new LinkedHashMap<>(parameters);
            parameters.remove(HISTORY);
            parameters.remove(EPOCH);
        }
        return Fields.ofQuery(parameters);
    }

    boolean isAnswered() {
        return answered;
    }

    /**
     * For an open route: the one of these that the caller names. Throws a 401 if it is revoked or the secret is wrong, and a 403
     * unless it has this access. Later news of the keys could change neither.
     */
    public Optional<Key> keyAmong(List<Key> keys, Key.Access access) {
        String[] shown = shownKey();
        Optional<Key> named =
                keys.stream().filter(key -> key.id().equals(shown[0])).findFirst();
        if (shown.length < 2 || (named.isPresent() && !named.get().matches(shown[1]))) {
            throw HttpError.badKey();
        }
        named.ifPresent(key -> require(key, access));
        return named;
    }

    private String[] shownKey() {
        return HttpConnection.idAndSecret(Objects.requireNonNullElse(authorization, ""))
                .split(":", 2);
    }

    /** Checks the key, as for a route that is not open. If it is turned down, the answer follows once it is known whether the gateway was just behind. */
    public boolean admit() {
        if (!loop().apis().holdsLease()) {
            throw HttpError.outOfTouch();
        }
        requireHistory();
        try {
            login();
            return true;
        } catch (HttpError badKey) {
            String[] key = shownKey();
            if (key.length < 2 || badKey.status() != 401) {
                throw badKey;
            }
            ask(
                    0,
                    () -> loop().apis().isSurelyBad(key[0], key[1], loop()),
                    bad -> fail(bad ? badKey : HttpError.keysInDoubt()));
            return false;
        }
    }

    private void requireHistory() {
        if (target.parameters().isEmpty()) {
            return;
        }
        for (String named : target.parameters().getOrDefault(HISTORY, List.of())) {
            if (!named.matches("[0-9]{1,18}")) {
                throw HttpError.malformed("history must be the number that the listing gave");
            }
            Epochs.requireHistory(Long.parseLong(named), markets().listing());
        }
        for (String named : target.parameters().getOrDefault(EPOCH, List.of())) {
            if (!named.matches("[0-9]{1,18}")) {
                throw HttpError.malformed("epoch must be a number that a venue gave");
            }
            Epochs.require(
                    Long.parseLong(named),
                    loop().apis().directory().venue().witness().epoch());
        }
    }

    /** A request that was written for a proxy names its scheme and host in its target. */
    private static String withoutOrigin(String target) {
        return target.startsWith("/") ? target : target.replaceFirst("(?i)^https?://[^/?]*/?", "/");
    }

    private void decodeTarget() {
        try {
            var _ = target.path();
            var _ = target.parameters();
        } catch (IllegalArgumentException _) {
            throw HttpError.malformed("the URL has a broken escape");
        }
    }

    void attempt(Runnable work) {
        try {
            work.run();
        } catch (RuntimeException e) {
            connection.attempt(() -> fail(e));
        }
    }

    private static long sizeOf(HttpRequest request) {
        String uri = request.uri();
        long bytes = 4L * uri.length();
        for (int i = 0; i < uri.length(); i++) {
            bytes += uri.charAt(i) == '&' || uri.charAt(i) == ';' ? ENTRY_BYTES : 0;
        }
        for (var headers = request.headers().iteratorCharSequence(); headers.hasNext(); ) {
            var header = headers.next();
            bytes += ENTRY_BYTES
                    + header.getKey().length()
                    + 2L * header.getValue().length();
        }
        return bytes;
    }

    private boolean wantsBody() {
        return !request.method().equals(HttpMethod.HEAD);
    }

    /** Returns the answer's head, in a buffer with so much more room. */
    private ByteBuf startAnswer(int status, String contentType, int length, int roomBytes) {
        answered = true;
        TextBuffer head = AnswerHead.write(
                status,
                answerHeaders,
                contentType,
                length,
                connection.chooseSequel(request),
                connection.thread.answerHead.clear());
        return connection
                .channel
                .alloc()
                .directBuffer(head.size() + roomBytes)
                .writeBytes(head.array(), 0, head.size());
    }
}
