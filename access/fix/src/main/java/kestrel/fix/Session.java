package kestrel.fix;

import static java.util.Objects.requireNonNull;

import com.paritytrading.philadelphia.fix44.FIX44MsgTypes;
import com.paritytrading.philadelphia.fix44.FIX44Tags;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;
import java.util.stream.Stream;
import kestrel.apis.FairTurns;
import kestrel.apis.Stall;
import kestrel.client.Client;
import kestrel.client.ClientException;
import kestrel.client.ClientOptions;
import kestrel.client.Markets;
import kestrel.client.Report;
import kestrel.client.ReportListener;
import kestrel.fix.wire.Fields;
import kestrel.fix.wire.InvalidField;
import kestrel.fix.wire.Kestrel;
import kestrel.fix.wire.UsualMessage;
import kestrel.fix.wire.UsualRun;
import kestrel.protocol.Listing;
import kestrel.protocol.Rulebook;
import kestrel.protocol.client.Accounts;
import kestrel.state.Invariant;
import org.jspecify.annotations.Nullable;

/** A FIX session from a Logon to the end of its connection: its stages, its timers and each turn's work. */
final class Session implements SessionContext, Inbound.Listener {
    /** Funds being out of reach for this long ends the connection. */
    static final Duration CALL_TIMEOUT = Duration.ofSeconds(10);

    /** While more than this waits for funds, the client is not read. */
    private static final long MAX_UNWRITTEN_BYTES = 1 << 20;

    /** Keeps the recorded cursor well within the shard logs. */
    private static final long PROGRESS_NANOS = 2_000_000_000L;

    /** Requests leave for funds between turns, so the start of a burst is on its way while the rest is parsed. */
    private static final int MESSAGES_PER_TURN = 48;

    /** While durable reports wait to be sent. Their reports fit in one write, so a saturated thread's backlog stays unread, and not unsent. */
    private static final int MESSAGES_BESIDE_REPORTS = 8;

    private static final String TOO_SLOW = "too_slow: too many messages are unread, or a TestRequest is unanswered";
    static final String SHORT_OF_MEMORY = "overloaded: the gateway is short of memory for unconfirmed messages";
    private static final String STOPPING = "not_ready: the gateway is stopping; log on to another";

    /** A Logon waits this long for room, such as that of the connection which it replaces. */
    private static final long CROWDED_NANOS = 3_000_000_000L;

    private static final long HANG_UP_NANOS = 200_000_000;
    private static final long DRAIN_NANOS = 1_000_000_000;

    private enum Stage {
        /** Loading the session store, and then catching up. Nothing has been sent. */
        OPENING,
        OPEN,
        /** The client has logged out or gone, or the gateway is stopping. The last requests are getting their reports. */
        DRAINING,
        /** Trading has stopped, and the last block is being written and sent. */
        ENDING,
        OVER
    }

    private final Connection connection;
    private final ApiThread thread;
    private final Logon logon;
    private final SessionQuotas.Seat seat;
    private final Client keeper;
    private final FreshStart fresh;
    private final SessionOpener opener;
    private final Heartbeats heartbeats;
    private final ReadAhead readAhead = new ReadAhead();
    private final FairTurns.Work turn = this::work;
    private Stage stage = Stage.OPENING;
    private @Nullable Parts parts;
    /** A Logon on the open session, whose reset waits for the requests before it to be decided. */
    private @Nullable Logon resetting;

    /** The Logout's text, which waits until the same block can say that all before it has been sent. */
    private @Nullable String farewell;

    private boolean clientLoggedOut;
    private boolean gatewayStops;
    private final RetryClock clock;
    private Markets markets;
    private boolean awake;
    private long stageNanos;

    private long sealedNanos;

    private record Parts(
            MessageStore store, Outbound outbound, Inbound inbound, VenueSession venue, Confirmations confirmations) {}

    Session(Connection connection, Logon logon, SessionQuotas.Seat seat) {
        this.seat = seat;
        this.connection = connection;
        this.thread = connection.thread;
        this.logon = logon;
        markets = thread.directory().markets();
        heartbeats = new Heartbeats(logon);
        stageNanos = thread.platform().nanos();
        clock = new RetryClock(thread.platform(), logon.seq());
        fresh = new FreshStart(this, thread, logon);
        // A client of its own, so that the last block can be written after trading has stopped.
        ClientOptions options = thread.clientOptions(logon.login());
        keeper = thread.connect(options.accounts(Accounts.none()).callTimeout(CALL_TIMEOUT), new ReportListener() {
            @Override
            public void onReport(Report report) {
                throw Invariant.broken("a client without accounts or requests gets no reports");
            }

            @Override
            public void onFailure(ClientException failure) {
                thread.atEndOfTurn(() -> Session.this.onFailure(failure));
            }
        });
        opener = new SessionOpener(
                this, keeper, logon, seat, fresh, clock, thread.platform().random(), this::begin);
        opener.start();
    }

    boolean isOver() {
        return stage == Stage.OVER;
    }

    /** Whether another message can be taken now. */
    boolean isListening() {
        return stage == Stage.ENDING
                || (stage == Stage.OPEN
                        && parts != null
                        && resetting == null
                        && parts.outbound.sentSeq() > 0
                        && !parts.confirmations.isStalled()
                        && parts.store.sessionStore.end() - parts.store.sessionStore.durable() < MAX_UNWRITTEN_BYTES
                        && parts.venue.hasRoom());
    }

    /** Whether messages should be read although none can be taken, since only a confirmation lets the session go on. */
    boolean isStalled() {
        return stage == Stage.OPEN && parts != null && resetting == null && parts.confirmations.isStalled();
    }

    /** Bytes that cannot be taken yet still show that the client is there. */
    void onBytes() {
        if (stage == Stage.OPEN && !isListening() && !isStalled()) {
            onHeard();
        }
        wake();
    }

    /** The next of the messages that have been read and have had to wait. */
    @Nullable
    ByteBuffer nextInOrder() {
        ByteBuffer early = stage == Stage.OPEN && parts != null ? parts.inbound.nextInOrder() : null;
        return early == null ? readAhead.next() : early;
    }

    /** Keeps a stalled session's message for its turn. What would end the stall is also acted on now. */
    void onMessageAhead(Fields message, ByteBuffer frame) {
        onHeard();
        readAhead.add(frame, seat.readAheadBytes());
        requireNonNull(parts).inbound.onMessageAhead(message);
    }

    void onMessage(Fields message, ByteBuffer frame) {
        onHeard();
        if (stage == Stage.OPEN && parts != null) {
            parts.inbound.onMessage(message, frame);
            parts.confirmations.stallIfDue();
        } else {
            // A client that was too slow can still make room, for when it comes back.
            try {
                if (message.type() == FIX44MsgTypes.Heartbeat) {
                    onHeartbeat(message, false);
                }
            } catch (InvalidField _) {
                connection.socket.close();
            }
        }
    }

    /** Goes before the run's first message, and stands for hearing them all. */
    void prepare(UsualRun run) {
        onHeard();
        requireNonNull(parts).inbound.prepare(run, parts.venue.entry.usual);
    }

    /** Returns false, having done nothing, if the message must come through {@link #onMessage}. */
    boolean onUsual(UsualMessage message) {
        if (stage != Stage.OPEN || parts == null || !parts.inbound.onUsual(message, parts.venue.entry.usual)) {
            return false;
        }
        parts.confirmations.stallIfDue();
        return true;
    }

    /** For a message that cannot be read. Returns false if an earlier copy has had its answer. */
    boolean useUp(long seq) {
        return seq == 0 || stage != Stage.OPEN || parts == null || parts.inbound.useUp(seq);
    }

    @Override
    public void onRequest(Fields message, long seq) {
        requireNonNull(parts).venue.entry.onRequest(message, seq);
    }

    @Override
    public void onHeartbeat(Fields message, boolean inTurn) {
        long confirmedSeq = parts == null ? 0 : parts.confirmations.onHeartbeat(message, parts.outbound.sentSeq());
        if (parts != null && inTurn) {
            parts.venue.onConfirmed(confirmedSeq);
        }
    }

    @Override
    public void onTestRequest(String id) {
        Parts open = requireNonNull(parts);
        Runnable answer = () -> open.store.send(new PlainMessage(FIX44MsgTypes.Heartbeat).put(FIX44Tags.TestReqID, id));
        if (!id.startsWith(Kestrel.SYNC_PREFIX)) {
            answer.run();
        } else if (!open.venue.sync(answer)) {
            throw new InvalidField(FIX44Tags.TestReqID, InvalidField.Fault.BUSY);
        }
    }

    @Override
    public void onLogout() {
        clientLoggedOut = true;
        enter(Stage.DRAINING);
    }

    @Override
    public void onReset(Fields message) {
        try {
            Logon again = Logon.read(message, logon.login(), nowMicros());
            if (again.hasTermsOf(logon)) {
                resetting = again;
            } else {
                logOut("a Logon on an open connection can change only the sequence numbers");
            }
        } catch (InvalidField | Logon.Refused e) {
            logOut(String.valueOf(e.getMessage()));
        }
    }

    @Override
    public void logOut(String why) {
        end(why);
    }

    /** Without a text, the connection closes after the last report, with no Logout. */
    private void end(@Nullable String why) {
        // Without a last block, the next connection makes the reports since the one before again.
        if (parts == null || !parts.venue.maySeal()) {
            abort();
        } else if (stage.compareTo(Stage.ENDING) < 0) {
            resetting = null;
            parts.venue.stop();
            farewell = why;
            enter(Stage.ENDING);
        }
    }

    /** What has not been read stays undecided, so the next connection asks for it again. */
    void onGatewayStopping() {
        if (stage == Stage.OPENING && announcesStop()) {
            turnAway(STOPPING);
        } else if (stage == Stage.OPENING) {
            abort();
        } else if (stage == Stage.OPEN) {
            gatewayStops = true;
            enter(Stage.DRAINING);
        }
    }

    private void logOutDrained() {
        if (!gatewayStops) {
            logOut("");
        } else {
            end(announcesStop() ? STOPPING : null);
        }
    }

    /** Release 0.6.0's gateways only closed the connection, and a client written for those may give up on a Logout that it does not know. */
    private boolean announcesStop() {
        return isActive(Rulebook.V0_7);
    }

    void onDisconnected() {
        if (parts == null || stage == Stage.OPENING) {
            abort();
        } else if (stage == Stage.OPEN) {
            // What a client wrote just before it closed still counts.
            connection.read();
            enter(stage == Stage.OPEN ? Stage.DRAINING : stage);
        } else if (stage == Stage.ENDING && awaitsHangUp(parts) && !connection.socket.wasReset()) {
            parts.store.delivery.onParted(parts.outbound.sentSeq());
        }
        wake();
    }

    @Override
    public void onFailure(Throwable cause) {
        Throwable failure = cause instanceof CompletionException && cause.getCause() != null ? cause.getCause() : cause;
        if (stage == Stage.OVER) {
            return;
        }
        if (!(failure instanceof ClientException stopped)) {
            throw new IllegalStateException("a FIX session has failed", failure);
        }
        if (stopped.code().equals("bad_key")
                || stopped.code().equals("history_ended")
                || (parts == null && stopped.code().equals("at_capacity"))) {
            turnAway(String.valueOf(stopped.getMessage()));
        } else {
            // No number can be used without the session store. The client sees a dropped connection, and comes back.
            thread.platform().note("FIX session of key " + logon.login() + " dropped: " + stopped.getMessage());
            abort();
        }
    }

    @Override
    public void wake() {
        if (!awake) {
            awake = true;
            thread.inTurn(turn);
        }
    }

    @Override
    public <V extends @Nullable Object> void then(CompletableFuture<V> future, Consumer<V> sequel) {
        var _ = future.whenComplete((value, failure) -> thread.atEndOfTurn(() -> {
            if (failure != null) {
                onFailure(failure);
            } else if (stage != Stage.OVER) {
                sequel.accept(value);
                // If each reply brought a slice of its own, a session would get one for every block on its way.
                wake();
            }
        }));
    }

    @Override
    public void forLogon(FairTurns.Work work) {
        thread.forLogon(work);
    }

    @Override
    public void after(Duration delay, Runnable task) {
        thread.after(delay, task);
    }

    /** A client may be using another gateway, and report a pair that this one has not heard of. */
    @Override
    public Markets markets() {
        learn(thread.directory().markets());
        return markets;
    }

    @Override
    public void learn(Markets other) {
        if (!other.equals(markets)
                && other.listing().pairs().size() >= markets.listing().pairs().size()
                && other.listing().assets().size() >= markets.listing().assets().size()
                && other.listing().partitions() >= markets.listing().partitions()) {
            markets = other;
        }
    }

    @Override
    public boolean hasPublicIds() {
        return thread.directory().hasPublicIds();
    }

    @Override
    public boolean isActive(Rulebook rules) {
        return thread.directory().venue().rulebook().includes(rules);
    }

    @Override
    public long nowMicros() {
        return thread.platform().wallMicros();
    }

    @Override
    public long nanos() {
        return thread.platform().nanos();
    }

    @Override
    public long sessionStorePass() {
        return thread.directory().venue().digestOfKeys();
    }

    void excuse(Stall stall) {
        heartbeats.excuse(stall);
        if (stage == Stage.DRAINING || stage == Stage.ENDING) {
            stageNanos = stall.excuse(stageNanos);
        }
        if (parts != null) {
            parts.confirmations.excuse(stall);
        }
    }

    void tick(long nowNanos) {
        long inStageNanos = nowNanos - stageNanos;
        if (!thread.directory().isCurrent(logon.login())) {
            turnAway("bad_key: the key has been revoked or changed");
        } else if (stage == Stage.OPEN && parts != null) {
            parts.inbound.tick(nowNanos);
            parts.store.delivery.recordSoon();
            if (!parts.confirmations.tick(nowNanos, parts.outbound)) {
                logOut(TOO_SLOW);
            } else if (!heartbeats.tick(
                    nowNanos, parts.store, parts.outbound, parts.confirmations, connection.isFull())) {
                logOut("timed_out: no answer to a TestRequest");
            }
        } else if (stage == Stage.DRAINING && inStageNanos > DRAIN_NANOS) {
            logOutDrained();
        } else if (stage == Stage.ENDING && inStageNanos > CALL_TIMEOUT.toNanos() && connection.socket.isOpen()) {
            // The client does not read. A last block can still say what it was never sent.
            clientLoggedOut = false;
            connection.socket.close();
            enter(Stage.ENDING);
        } else if (opener.givesUp(inStageNanos)) {
            return;
        } else if (stage == Stage.OPENING && inStageNanos > CROWDED_NANOS && crowding() != null) {
            turnAway("too_many_connections: " + crowding());
        } else if (inStageNanos > CALL_TIMEOUT.toNanos()) {
            abort();
        }
        wake();
    }

    /** Why no gateway has room for one of the clients that the Logon needs, or null. */
    private @Nullable String crowding() {
        return Stream.of(keeper.crowding(), fresh.crowding(), parts == null ? null : parts.venue.crowding())
                .filter(Objects::nonNull)
                .findFirst()
                .orElse(null);
    }

    private void begin(MessageStore store) {
        Listing listing = keeper.markets().listing();
        PlainMessage news = StatusMessages.newsOfHistory(store, listing);
        boolean again = opener.startsAgain(store);
        long replySeq = again ? 1 : store.nextSeq();
        Outbound outbound = new Outbound(this, connection, logon, store, replySeq);
        if (again) {
            store.resetIn(listing.history(), logon, () -> Inbound.reply(logon, store));
            store.incoming.beginAt(logon.seq());
        } else {
            store.resume(logon);
            store.send(Inbound.reply(logon, store));
        }
        Confirmations confirmations = new Confirmations(store, seat.unconfirmedBytes());
        VenueSession venue = new VenueSession(this, thread, logon, store, confirmations, clock, fresh);
        if (logon.nextExpected() != 0) {
            outbound.resendAfterLogon(logon.nextExpected(), replySeq);
        }
        if (news != null) {
            store.send(news);
        }
        parts = new Parts(
                store,
                outbound,
                new Inbound(this, logon, store, outbound, connection.shapes, this),
                venue,
                confirmations);
        venue.start(() -> {
            onHeard();
            clock.onLogonReply();
            enter(Stage.OPEN);
        });
    }

    /** The session stays awake meanwhile, since whatever this work wakes, it also does. */
    private boolean work(long sliceNanos) {
        awake = parts != null && stage != Stage.OVER && stage != Stage.OPENING && work(parts, sliceNanos);
        return awake;
    }

    /** Sending and reading get half of the slice each. Returns whether there is more to do at once. */
    private boolean work(Parts open, long sliceNanos) {
        MessageStore store = open.store;
        open.venue.writeAhead.release();
        long position = open.outbound.position();
        boolean more = connection.socket.isOpen() && resetting == null && open.outbound.pump(nanos() + sliceNanos / 2);
        int messages = more ? MESSAGES_BESIDE_REPORTS : MESSAGES_PER_TURN;
        more |= stage == Stage.OPEN ? connection.read(messages, nanos() + sliceNanos / 2) : connection.read();
        if (!connection.socket.isOpen()) {
            store.delivery.onEnded(open.outbound.nextSeq());
        }
        if (resetting != null && open.venue.entry.isIdle()) {
            reset(open, resetting);
            return true;
        }
        more |= open.outbound.isResending() && connection.socket.isWritable();
        if (stage == Stage.OPEN) {
            more |= pace(open);
            checkLimits(store);
        } else if (stage == Stage.DRAINING && open.venue.isSettled()) {
            logOutDrained();
        }
        sayFarewell(open);
        long nowNanos = thread.platform().nanos();
        if (stage == Stage.ENDING && open.outbound.position() > position) {
            stageNanos = nowNanos;
        }
        if (stage == Stage.OVER || !store.sessionStore.canSeal(nowNanos) || !open.venue.maySeal()) {
            return more;
        }
        store.foldAnswers(open.inbound.expected() - 1, open.venue.entry.undecided);
        long decided = open.venue.entry.decidedSeq(open.inbound.expected());
        boolean lazily = stage != Stage.ENDING && nowNanos - sealedNanos < PROGRESS_NANOS;
        if (store.hasNews(decided, lazily)) {
            sealedNanos = nowNanos;
            if (store.seal(decided, !open.outbound.isResending())) {
                open.outbound.onMoved();
            }
            open.venue.writeAhead.release();
        } else if (stage == Stage.ENDING
                && !store.sessionStore.isWriting()
                && (!connection.socket.isOpen() || isOverWith(open, nowNanos))) {
            finish();
            connection.closeSoon();
        }
        return more;
    }

    private void sayFarewell(Parts open) {
        if (farewell != null
                && connection.socket.isOpen()
                && open.outbound.nextSeq() == open.store.nextSeq()
                && !open.outbound.isResending()) {
            open.store.send(new PlainMessage(FIX44MsgTypes.Logout).put(FIX44Tags.Text, farewell));
            farewell = null;
        }
    }

    private boolean isOverWith(Parts open, long nowNanos) {
        return open.outbound.isDone() && (!awaitsHangUp(open) || nowNanos - stageNanos > HANG_UP_NANOS);
    }

    /** An engine that has logged out hangs up once it has read the reply. */
    private boolean awaitsHangUp(Parts open) {
        return clientLoggedOut
                && farewell == null
                && open.outbound.nextSeq() == open.store.nextSeq()
                && open.store.isIdle()
                && open.store.delivery.hasUnconfirmedReports();
    }

    private void reset(Parts open, Logon again) {
        MessageStore store = open.store;
        resetting = null;
        clock.onReset();
        store.delivery.onEnded(open.outbound.nextSeq());
        Outbound outbound = new Outbound(this, connection, logon, store, 1);
        store.reset(again, () -> Inbound.reply(again, store));
        open.confirmations.restart();
        parts = new Parts(
                store,
                outbound,
                new Inbound(this, again, store, outbound, connection.shapes, this),
                open.venue,
                open.confirmations);
    }

    /** Returns whether a stall has begun or ended, which changes how the connection is read. */
    private boolean pace(Parts open) {
        boolean stalled = open.confirmations.isStalled();
        open.venue.pace();
        if (readAhead.endsInGap()) {
            open.inbound.onDropped();
            // The answer's number shows the gap.
            open.confirmations.ask();
        }
        return stalled != open.confirmations.isStalled();
    }

    private void checkLimits(MessageStore store) {
        long neededBytes = store.sessionStore.heldBytes() + readAhead.heldBytes();
        if (!seat.hold(neededBytes + store.ended.heldBytes())) {
            store.ended.clear();
        }
        if (!seat.hold(neededBytes + store.ended.heldBytes())) {
            logOut(SHORT_OF_MEMORY);
        } else if (store.sessionStore.length() > SessionStore.MAX_BYTES) {
            logOut(TOO_SLOW);
        } else if (store.orders.orders() > OrderTable.MAX_ORDERS) {
            logOut("at_capacity: a session follows at most " + OrderTable.MAX_ORDERS + " orders; name fewer accounts");
        }
    }

    private void onHeard() {
        heartbeats.onHeard(thread.platform().nanos());
        requireNonNull(parts).venue.onHeard();
    }

    private void enter(Stage next) {
        stage = next;
        stageNanos = thread.platform().nanos();
        wake();
    }

    /** For a refused Logon, or a session that can never be resumed. The Logout uses up none of its numbers. */
    @Override
    public void turnAway(String why) {
        finish();
        if (parts == null || parts.outbound.sentSeq() == 0) {
            connection.refuseLogon(logon.venue(), logon.firm(), logon.seq(), why);
        } else {
            connection.turnAway(logon.venue(), logon.firm(), parts.outbound.nextSeq(), why);
        }
    }

    @Override
    public void abort() {
        finish();
        connection.socket.close();
    }

    private void finish() {
        if (stage != Stage.OVER) {
            seat.leave();
        }
        stage = Stage.OVER;
        keeper.endSession();
        opener.stop();
        fresh.stop();
        if (parts != null) {
            parts.venue.stop();
        }
    }
}
