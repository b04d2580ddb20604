package kestrel.web;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import kestrel.client.Checkpoint;
import kestrel.client.Client;
import kestrel.client.ClientException;
import kestrel.client.ClientOptions;
import kestrel.client.Gap;
import kestrel.client.Markets;
import kestrel.client.Proxy;
import kestrel.client.Report;
import kestrel.client.ReportListener;
import kestrel.protocol.Key;
import kestrel.protocol.Reason;
import kestrel.protocol.Request;
import kestrel.protocol.UnlistedPair;
import kestrel.protocol.Words;
import kestrel.protocol.client.Accounts;
import kestrel.protocol.client.Notice;
import kestrel.protocol.client.ReportCursor;
import org.jspecify.annotations.Nullable;

/**
 * The private WebSocket: a session of its own, which takes operations in order and tells its accounts' reports. A
 * turn's reports leave as one message with the cursor that follows them, so that a client which keeps the cursor of the
 * last message that it handled misses no matching event and gets none twice.
 */
final class TradingStream implements WebSocket.Stream, ReportListener, StreamCalls.Owner {
    static final String PATH = "/v1/stream";
    static final long PARAMETERS = Field.mask(Field.ACCOUNTS, Field.CURSOR, Field.SESSION);

    private static final long ENVELOPE = Field.mask(Field.OP, Field.ID);
    /** Small, so that the client reads the start of a burst while the rest is written. */
    private static final int FULL_MESSAGE_BYTES = 16 * 1024;

    private static final int MAX_KEPT_BYTES = 96 * 1024;
    private static final int NOTE_BYTES = 320;

    /** A connection's share of a turn, before the thread's others get theirs and its requests leave for funds. */
    private static final int OPERATIONS_PER_TURN = 96;

    private static final long MISTAKES_NANOS = 1_000_000_000;
    private static final long NEVER = Long.MAX_VALUE;

    private final WebSocket socket;
    private final ThreadContext thread;
    private final Client client;
    private final String session;
    private final Request request = new Request();
    private final Proxy proxy;
    private final Backlog backlog;
    private final StreamCalls calls;
    private final ToldCursor toldCursor;

    /** By tag, for those of the requests on their way that need one. */
    private final Map<Long, RequestNote> notes = new HashMap<>(0);

    private final Runnable endTurn;
    private long lastTag;
    private Json reports = new Json();
    /** Those that the message being built will carry. */
    private final List<Notice> notices = new ArrayList<>(0);

    /** The client's own, which it goes on changing. */
    private @Nullable ReportCursor cursor;

    /** When the peer first sent anything. */
    private long presentNanos = NEVER;

    private boolean turnPending;
    private int largestReportsBytes;
    private int mistakes;
    private long mistakesSinceNanos;

    private TradingStream(WebSocket socket, ClientOptions options, String session) {
        this.socket = socket;
        this.session = session;
        thread = socket.thread;
        Runnable turn = this::endTurn;
        endTurn = () -> socket.attempt(turn);
        toldCursor = new ToldCursor(thread.nanos());
        client = thread.loop.connect(options, this);
        // They follow the message that says that the stream is ready.
        client.holdReports(true);
        proxy = client.actFor(question -> socket.attempt(() -> {
            sendReports();
            socket.ask(question);
        }));
        backlog = new Backlog(proxy::onAnswer);
        calls = new StreamCalls(socket, client, session, this);
        var _ = proxy.whenFirmMaySend().thenRun(() -> socket.attempt(this::answerUpgrade));
        var _ = client.whenReady().thenRun(() -> socket.attempt(this::onReady));
    }

    static void open(Exchange exchange) {
        Fields fields = exchange.query();
        fields.check(0, PARAMETERS);
        ClientOptions options = exchange.loop()
                .apis()
                .clientOptions(exchange.login())
                .refusesReadsBeyondRate()
                .namesPairs();
        Key key = exchange.login().key();
        Accounts all = Accounts.range(key.firstAccount(), key.lastAccount());
        Accounts followed = fields.has(Field.ACCOUNTS) ? accounts(fields.text(Field.ACCOUNTS), key) : all;
        options.accounts(followed);
        if (fields.has(Field.CURSOR)) {
            options.from(Cursors.read(
                    fields.text(Field.CURSOR), exchange.markets().listing().shards()));
        }
        String session = fields.text(Field.SESSION, "");
        long quietBytes = exchange.connection.thread.clientBytes();
        if (session.isEmpty()) {
            WebSocket.open(exchange, quietBytes, null, socket -> new TradingStream(socket, options, session));
        } else {
            options.takeOver(Calls.name(session)).awaitsFirm().needsOnly(followed.isEmpty() ? all : followed);
            WebSocket.openWithheld(exchange, quietBytes, socket -> new TradingStream(socket, options, session));
        }
    }

    @Override
    public void onMessage(byte[] message, int length) {
        try {
            List<Fields> plain = thread.plainJson.parse(message, length);
            List<Fields> operations = plain != null ? plain : Fields.parse(message, length, true);
            if (!backlog.isEmpty()) {
                operations.removeIf(this::serveIfRenewal);
            }
            backlog.add(operations, length);
        } catch (HttpError e) {
            fail(new Fields(), e);
        }
        countMemory();
        awaitEndOfTurn();
    }

    @Override
    public boolean hasServedAll() {
        return backlog.isEmpty() && client.outstanding() == 0 && !calls.hasOpenWithEffect() && reports.size() == 0;
    }

    @Override
    public boolean splitsLongMessages() {
        return calls.hasAskedForGuard();
    }

    @Override
    public void onHeard(long silenceNanos) {
        proxy.onHeard(silenceNanos);
    }

    @Override
    public void onPresent() {
        if (presentNanos == NEVER) {
            presentNanos = thread.nanos();
            proxy.onPresent();
        }
    }

    @Override
    public void onAnswer(long question) {
        backlog.addAnswer(question);
    }

    @Override
    public void onLongMessagesRead() {
        calls.releaseConfirmations();
    }

    @Override
    public void onWritable() {
        calls.startReads();
    }

    @Override
    public void check() {
        if (!session.isEmpty() && !client.isReady() && presentNanos < thread.nanos() - Limits.UPGRADE_NANOS) {
            throw WebSocket.noSession();
        }
        calls.refuseOldReads();
        if (backlog.isFull()) {
            awaitEndOfTurn();
        }
    }

    @Override
    public void onClose() {
        backlog.clear();
        calls.close();
        // Not from inside one of the client's own calls, which would go on with a stopped client.
        thread.loop.atEndOfTurn(() -> socket.attempt(session.isEmpty() ? client::endSession : client::close));
    }

    @Override
    public void onReport(Report report) {
        if (socket.isOpen()) {
            try {
                RequestNote note = notes.isEmpty() || !report.own ? null : notes.remove(report.tag);
                if (note != null) {
                    note.write(report, markets(), startReport());
                } else {
                    Reports.write(report, markets(), startReport());
                }
                reports.endObject();
            } catch (RuntimeException e) {
                socket.close(e);
            }
        }
    }

    @Override
    public void onNotice(Notice notice) {
        if (socket.isOpen()) {
            if (reports.size() == 0) {
                startMessage();
            }
            notices.add(notice);
        }
    }

    @Override
    public void onCursor(ReportCursor reached) {
        cursor = reached;
        if (!notices.isEmpty()) {
            sendReports();
        } else if (reports.size() == 0 && client.isReady() && toldCursor.isOutdatedBy(reached, thread.nanos())) {
            startMessage();
        }
    }

    /** It follows every frame of answers or reports, which is where a message may end. */
    @Override
    public void onCheckpoint(Supplier<Checkpoint> unused) {
        if (reports.size() >= FULL_MESSAGE_BYTES) {
            sendReports();
            socket.flushNow();
        }
    }

    @Override
    public boolean onGap(Gap gap) {
        if (socket.isOpen()) {
            sendReports();
            socket.send(Reports.writeGap(gap, markets(), thread.json().object().text("type", "gap"))
                    .endObject());
        }
        return true;
    }

    @Override
    public void onFailure(ClientException failure) {
        // A frame may have been told in part, and those reports are beyond the cursor.
        if (!failure.code().equals("malformed") && !failure.code().equals(ClientException.INTERNAL)) {
            sendReports();
        }
        socket.close(failure);
    }

    private static Accounts accounts(String text, Key key) {
        List<Accounts.Slice> slices = new ArrayList<>();
        for (String range : text.equals("none") ? new String[0] : text.split(",", -1)) {
            String[] ends = range.split("-", 2);
            long first = Fields.count(Field.ACCOUNTS, ends[0]);
            long last = Fields.count(Field.ACCOUNTS, ends[ends.length - 1]);
            if (first > last || slices.size() == Accounts.MAX_SLICES) {
                throw HttpError.malformed("accounts takes at most " + Accounts.MAX_SLICES + " rising ranges");
            }
            if (!key.allows(Key.Access.READ, first) || !key.allows(Key.Access.READ, last)) {
                throw HttpError.of(Reason.FORBIDDEN, "the key does not have accounts " + range);
            }
            slices.add(new Accounts.Slice(first, last, 1, 0));
        }
        return new Accounts(slices);
    }

    /** The client may be using another gateway, which is ahead of this one or behind it. */
    private Markets markets() {
        return thread.markets().orLater(client.markets());
    }

    /** A peer that has given up on this connection does not answer the ping, and so takes the session from nobody. */
    private void answerUpgrade() {
        socket.release();
        if (!session.isEmpty() && !client.isReady()) {
            socket.ask(proxy.question());
        }
    }

    private void onReady() {
        socket.send(withCursor(thread.json()
                .object()
                .text("type", "ready")
                .number("history", client.markets().listing().history())));
        client.holdReports(false);
        awaitEndOfTurn();
    }

    private void serveBacklog() {
        int left = OPERATIONS_PER_TURN;
        for (; left > 0 && client.isReady() && !backlog.isEmpty(); left--) {
            if (!serve(backlog.first())) {
                break;
            }
            backlog.removeFirst();
        }
        socket.pauseReading(backlog.isFull());
        if (left == 0) {
            awaitEndOfTurn();
        }
    }

    /** A renewal depends on no operation before it, and must not wait for them. */
    private boolean serveIfRenewal(Fields fields) {
        return fields.has(Field.GENERATION)
                && !backlog.isEmpty()
                && client.isReady()
                && calls.hasRoomForRenewal()
                && fields.has(Field.OP)
                && fields.raw(Field.OP).equals(Words.of(Operation.RENEW_TIMER))
                && serve(fields);
    }

    /** Returns false if it must wait for room: in the session's window, or among the calls. */
    private boolean serve(Fields fields) {
        boolean isRequest = false;
        try {
            fields.requireWellFormed();
            Operation operation = Operation.named(fields.text(Field.OP));
            fields.check(operation.required, operation.optional | ENVELOPE);
            isRequest = operation.isRequest();
            return isRequest ? offer(operation, fields) : calls.offer(operation, fields, backlog.isFull());
        } catch (HttpError | ClientException e) {
            HttpError error = HttpError.of(e);
            if (isRequest && error.isRejection()) {
                Reports.writeRejected(fields, error, startReport());
                reports.endObject();
            } else {
                fail(fields, error);
            }
        }
        return true;
    }

    private boolean offer(Operation operation, Fields fields) {
        HttpError badTerms = Requests.read(operation, fields, markets(), request);
        boolean taken = client.offer(request, ++lastTag);
        if (!taken) {
            proxy.whenOfferMaySucceed(this::awaitEndOfTurn);
        } else if (badTerms != null || UnlistedPair.isCode(request.pair)) {
            notes.put(lastTag, new RequestNote(fields.pairName(), badTerms));
        }
        return taken;
    }

    private void countMemory() {
        socket.hold(backlog.heldBytes()
                + calls.heldBytes()
                + client.heldBytes()
                + (long) NOTE_BYTES * notes.size()
                + 2L * largestReportsBytes);
    }

    @Override
    public void onTimerChanged() {
        proxy.onHeard(socket.limitSilence(proxy.shortestTimeoutNanos()));
    }

    @Override
    public int reply(Operation operation, Fields fields, Calls.Body body) {
        sendReports();
        Json out = startReply("reply", fields).word("op", operation);
        body.accept(thread.markets(), out);
        socket.send(out.endObject());
        return out.size();
    }

    @Override
    public int fail(Fields fields, HttpError error) {
        sendReports();
        Json out = startReply("error", fields);
        fields.echo(Field.ACCOUNT, out);
        fields.echo(Field.CLIENT_ORDER_ID, out);
        socket.send(out.number("status", error.status()).error(error).endObject());
        if (error.status() == 400) {
            countMistake();
        }
        return out.size();
    }

    /** An error costs more than an order, and no rate limit of funds sees it. */
    private void countMistake() {
        if (thread.nanos() - mistakesSinceNanos > MISTAKES_NANOS) {
            mistakesSinceNanos = thread.nanos();
            mistakes = 0;
        }
        if (++mistakes > Limits.MISTAKES) {
            socket.close(HttpError.malformed("over " + Limits.MISTAKES + " operations in a second were malformed"));
        }
    }

    private Json startReply(String type, Fields fields) {
        Json out = thread.json().object().text("type", type);
        fields.echo(Field.ID, out);
        return out;
    }

    private Json startReport() {
        if (reports.size() == 0) {
            startMessage();
        }
        return reports.object();
    }

    private void startMessage() {
        reports.object().text("type", "reports").name("reports").array();
        awaitEndOfTurn();
    }

    @Override
    public void awaitEndOfTurn() {
        if (!turnPending) {
            turnPending = true;
            thread.loop.atEndOfTurn(endTurn);
        }
    }

    private void endTurn() {
        turnPending = false;
        sendReports();
        calls.writeReplies();
        serveBacklog();
        countMemory();
        socket.confirmCloseIfServed();
    }

    private void sendReports() {
        if (reports.size() > 0) {
            reports.endArray();
            if (!notices.isEmpty()) {
                reports.name("notices").array();
                notices.forEach(notice ->
                        Notices.write(notice, client.markets(), reports).endObject());
                reports.endArray();
                notices.clear();
            }
            socket.send(withCursor(reports));
            largestReportsBytes = Math.clamp(reports.size(), largestReportsBytes, MAX_KEPT_BYTES);
            reports = reports.size() > MAX_KEPT_BYTES ? new Json() : reports.clear();
        }
    }

    private Json withCursor(Json message) {
        ReportCursor reached = cursor == null ? client.cursor() : cursor;
        toldCursor.onTold(reached, thread.nanos());
        return thread.cursors.write(reached, message).endObject();
    }
}
