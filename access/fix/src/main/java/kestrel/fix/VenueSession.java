package kestrel.fix;

import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import kestrel.client.Client;
import kestrel.client.ClientException;
import kestrel.client.ClientOptions;
import kestrel.client.Event;
import kestrel.client.Gap;
import kestrel.client.Markets;
import kestrel.client.Proxy;
import kestrel.client.Report;
import kestrel.client.ReportListener;
import kestrel.fix.legacy.EarlierRejects;
import kestrel.protocol.Reason;
import kestrel.protocol.client.Accounts;
import kestrel.protocol.client.Notice;
import kestrel.protocol.client.ReportCursor;
import org.jspecify.annotations.Nullable;

/**
 * The venue's side of a FIX session: it owns the binary {@code Client} that sends the session's requests and gets its
 * reports, and which fences the clients of the session's earlier connections. Reports resume from the store's cursor
 * or, where there is none, start from the venue's open orders.
 */
final class VenueSession implements ReportListener {
    /** A shard that is down must not keep a session from the others. */
    private static final Duration CATCH_UP = Duration.ofSeconds(1);

    /** The first step by which a client's rank is raised above the venue's time. */
    private static final long LEAD_MICROS = 1_000_000;

    private static final int MAX_SYNCS = 256;

    /** How long too many open questions may hold the session's input back, before further ones are refused. */
    static final long PACE_NANOS = 500_000_000;

    final OrderEntry entry;
    final Rejects rejects;
    final WriteAhead writeAhead;
    final SecurityRequests securities;
    private final StatusMessages statuses = new StatusMessages();
    private final SessionContext context;
    private final ApiThread thread;
    private final Logon logon;
    private final MessageStore store;
    private final Confirmations confirmations;
    private final Executions executions;
    private final QuoteReports quoteReports;
    private final StatusRequests statusRequests;
    private final GapRepair repair;
    private final Reversals reversals;
    private final FreshStart fresh;
    private @Nullable Client client;
    private @Nullable Proxy proxy;
    private @Nullable Markets learnt;
    private @Nullable Runnable onOpen;
    private long leadMicros;
    private int syncs;
    private long syncedNanos;
    private boolean caughtUp;
    private boolean stopped;
    private int knownPartitions;

    VenueSession(
            SessionContext context,
            ApiThread thread,
            Logon logon,
            MessageStore store,
            Confirmations confirmations,
            RetryClock clock,
            FreshStart fresh) {
        this.fresh = fresh;
        this.confirmations = confirmations;
        this.context = context;
        this.thread = thread;
        this.logon = logon;
        this.store = store;
        reversals = new Reversals(this, context, store, logon.isDropCopy());
        rejects = new Rejects(context, store, new Inquiries(this));
        executions = new Executions(store, rejects, reversals, logon.isDropCopy());
        quoteReports = new QuoteReports(context, store, logon.isDropCopy());
        statusRequests = new StatusRequests(this, logon, store, rejects, context);
        securities = new SecurityRequests(this, store, rejects);
        repair = new GapRepair(this, context, logon, store);
        entry = new OrderEntry(this, context, logon, store, rejects, statusRequests, clock);
        writeAhead = entry.writeAhead;
    }

    void start(Runnable whenOpen) {
        onOpen = whenOpen;
        store.earlierRejects.drain(this::sendOwedReject);
        long rank = store.sessionStore.takenMicros();
        if (fresh.isNeeded(store, store.history())) {
            skipToPresent(() -> connect(rank));
            return;
        }
        if (!store.accounts().isSpelledLike(logon.accounts()) && store.changeAccounts(logon.accounts())) {
            tellOfLostReports();
        }
        connect(rank);
    }

    Client client() {
        return requireNonNull(client);
    }

    /** See {@link Client#crowding}. */
    @Nullable
    String crowding() {
        return client == null ? null : client.crowding();
    }

    Proxy proxy() {
        return requireNonNull(proxy);
    }

    /** Timers are renewed only for as long as the client may be silent. */
    void onHeard() {
        proxy().onHeard(onOpen == null ? 2 * logon.allowanceNanos() : Session.CALL_TIMEOUT.toNanos());
    }

    /** The client has had this message. Call it in the order of the client's own. */
    void onConfirmed(long seq) {
        long question = confirmations.takeFenceAnswer(seq);
        if (question != 0) {
            writeAhead.inTurn(() -> proxy().onAnswer(question));
        }
    }

    /** As {@link SessionContext#then}, while the present client lasts. */
    <V extends @Nullable Object> void then(CompletableFuture<V> future, Consumer<V> sequel) {
        Client asker = client();
        context.then(
                future.handle((value, failure) -> (Runnable) () -> {
                    if (stopped || asker.failure() != null) {
                        return;
                    }
                    if (failure == null) {
                        sequel.accept(value);
                    } else {
                        context.onFailure(failure);
                    }
                }),
                Runnable::run);
    }

    /**
     * As {@link #then}, for a call that funds may put off for as long as a shard is down. Whether funds itself is away shows on
     * the session store.
     */
    <V extends @Nullable Object> void persist(Supplier<CompletableFuture<V>> call, Consumer<V> sequel) {
        CompletableFuture<V> made = call.get();
        then(made.handle((_, failure) -> Answer.timedOut(failure)), timedOut -> {
            if (timedOut) {
                persist(call, sequel);
            } else {
                then(made, sequel);
            }
        });
    }

    /** As {@link Answer#of}, with a refusal in place of an answer that does not come in time. */
    <V> CompletableFuture<Answer<V>> within(Duration patience, CompletableFuture<V> call) {
        CompletableFuture<Answer<V>> answer = Answer.of(call);
        context.after(patience, () -> answer.complete(new Answer<>(null, Reason.RESULTS_PENDING)));
        return answer;
    }

    /** Whether a block may end here, which it must not while a reversal is neither reported nor stored. */
    boolean maySeal() {
        return reversals.areStored();
    }

    CompletableFuture<Void> pause(Duration delay) {
        CompletableFuture<Void> over = new CompletableFuture<>();
        context.after(delay, () -> over.complete(null));
        return over;
    }

    /** Holds the reports back for as long as the session is stalled. */
    void pace() {
        confirmations.review();
        client().holdReports(confirmations.isStalled());
    }

    boolean hasRoom() {
        return (syncs < MAX_SYNCS || context.nanos() - syncedNanos > PACE_NANOS) && entry.hasRoom();
    }

    /** Runs the sequel once all that the venue has accepted so far has been reported. Returns false if too many wait. */
    boolean sync(Runnable sequel) {
        if (syncs == MAX_SYNCS) {
            return false;
        }
        syncs++;
        syncedNanos = context.nanos();
        writeAhead.inTurn(() -> persist(
                client()::sync,
                _ -> reversals.afterAll(() -> {
                    syncs--;
                    sequel.run();
                })));
        return true;
    }

    /** Whether every request has had its first report. */
    boolean isSettled() {
        return entry.isIdle() && !reversals.isWaiting() && client != null && client.outstanding() == 0;
    }

    /** Ends the reports, and the renewal of timers. */
    void stop() {
        if (stopped) {
            return;
        }
        stopped = true;
        writeAhead.drop();
        if (onOpen == null
                && caughtUp
                && isSettled()
                && !logon.isDropCopy()
                && store.tableState() == TableState.EXACT) {
            store.setIdle(store.orders.orders() == 0 && !store.quoted.ownsAny());
        }
        if (client != null) {
            client.close();
        }
    }

    @Override
    public void onReport(Report report) {
        if (!client().markets().equals(learnt)) {
            learnt = client().markets();
            context.learn(learnt);
        }
        if (report.own) {
            store.orders.expectRowOf(report.tag);
        }
        if (report.event == Event.REVERSAL) {
            reversals.onReversal(report);
        } else if (report.pairSeq == 0) {
            entry.onAnswer(report);
        } else {
            onEvent(report);
        }
    }

    @Override
    public void onNotice(Notice notice) {
        securities.onNotice(notice);
        store.send(statuses.of(notice, client().markets(), client()::stateOf));
    }

    @Override
    public void onCursor(ReportCursor cursor) {
        store.cursor.follow(cursor);
        confirmations.review();
        if (confirmations.isStalled()) {
            client().holdReports(true);
            context.wake();
        }
    }

    /** The logs hold no report for an idle session, which is spared the search. */
    @Override
    public boolean onGap(Gap gap) {
        if (onOpen != null && store.isIdle()) {
            return false;
        }
        repair.onGap();
        return true;
    }

    @Override
    public void onFailure(ClientException failure) {
        context.then(CompletableFuture.completedFuture(failure), this::recover);
    }

    /** Notes the client's number in each partition that it has reached, and returns where the session store has them all. */
    long noteSenders() {
        if (client().markets().listing().partitions() > knownPartitions) {
            List<Integer> numbers = client().shortSessions();
            for (int partition = 0; partition < numbers.size(); partition++) {
                if (numbers.get(partition) >= 0 && store.senders.add(partition, numbers.get(partition))) {
                    context.wake();
                }
            }
            knownPartitions = numbers.contains(-1) ? 0 : numbers.size();
        }
        return store.senders.end();
    }

    private void onEvent(Report event) {
        noteSenders();
        if (QuoteReports.takes(event)) {
            quoteReports.onEvent(event);
        } else {
            executions.onEvent(event);
            repair.onEvent(event);
        }
        statusRequests.onEvent(event);
    }

    /**
     * The rank is a time at which this connection had the session store. A later connection's is therefore higher, so one that was held up
     * cannot displace it.
     */
    private void connect(long rank) {
        if (stopped) {
            return;
        }
        ClientOptions options = thread.clientOptions(logon.login())
                .takeOver(logon.name())
                .rank(rank + leadMicros)
                .accounts(logon.accounts())
                .from(requireNonNull(store.cursor.get()))
                .window(ClientOptions.MAX_WINDOW)
                .promptAnswers()
                .namesPairs()
                .pacesTimers()
                .needsOnly(Accounts.none())
                .callTimeout(Session.CALL_TIMEOUT);
        client = thread.connect(options, this);
        client.watchPauses();
        fresh.handRoomTo(client);
        proxy = client.actFor(confirmations::askForFence);
        onHeard();
        caughtUp = false;
        knownPartitions = 0;
        then(client.whenReady(), _ -> {
            noteSenders();
            entry.cancelOnDisconnect.start();
            reversals.resume();
            catchUp();
        });
    }

    /** The session ends instead, if a later connection has taken it. */
    private void connectAgain() {
        context.then(store.sessionStore.confirm(context.sessionStorePass()), this::connect);
    }

    private void skipToPresent(Runnable sequel) {
        fresh.prepare(store, () -> {
            if (store.cursor.get() != null && !store.isIdle()) {
                tellOfLostReports();
            } else if (store.cursor.get() != null && hasBreakers()) {
                store.send(StatusMessages.news(
                        StatusMessages.PHASES_MISSED,
                        "pauses may have begun or ended since the last session; ask for the pairs' status"));
            }
            fresh.apply(store);
            sequel.run();
        });
    }

    /** Every other change of phase follows an operator's change of state, which is told in any case. */
    private boolean hasBreakers() {
        return context.markets().listing().hasBreakers();
    }

    /** A gap is never silent. */
    private void tellOfLostReports() {
        store.send(StatusMessages.news(
                StatusMessages.CURSOR_EXPIRED,
                "reports since the last session are gone; reconcile from order status and trades"));
    }

    private void catchUp() {
        repair.start();
        CompletableFuture<Boolean> synced = client().sync().handle((_, failure) -> failure == null);
        Runnable dropDecided = store.markSent(logon.accounts());
        then(synced, done -> {
            caughtUp = done;
            if (done && store.tableState() == TableState.EXACT) {
                dropDecided.run();
            }
        });
        CompletableFuture<Boolean> enough = synced.thenCombine(repair.whenOwnersKnown(), (done, _) -> done);
        context.after(CATCH_UP, () -> enough.complete(false));
        then(enough, _ -> {
            Runnable open = onOpen;
            if (open != null) {
                onOpen = null;
                store.setIdle(false);
                store.sessionStore.carryWith(client());
                open.run();
            }
        });
    }

    private void recover(ClientException failure) {
        if (stopped) {
            return;
        }
        if (!reversals.areStored()) {
            context.onFailure(failure);
            return;
        }
        reversals.suspend();
        if (onOpen != null && failure.code().equals("session_taken")) {
            // If the session store is still this connection's, an earlier one was ranked by a clock that is ahead.
            leadMicros = 2 * leadMicros + LEAD_MICROS;
            connectAgain();
        } else if (!failure.code().equals("cursor_expired")) {
            context.onFailure(failure);
        } else if (onOpen != null && (store.isIdle() || logon.reset())) {
            skipToPresent(this::connectAgain);
        } else {
            store.setTableState(TableState.LEDGER_AWAY);
            context.logOut(
                    "cursor_expired: the logs no longer reach back to this session's last report, and the ledger cannot"
                            + " stand in; try later, or log on with ResetSeqNumFlag=Y, and reconcile from order status and trades");
        }
    }

    private void sendOwedReject(EarlierRejects.Key request, EarlierRejects.Owed reject) {
        Ticket ticket = new Ticket(0, reject.type(), false);
        ticket.account = request.account();
        ticket.target = reject.target();
        ticket.clOrdId = reject.clOrdId();
        ticket.origClOrdId = reject.origClOrdId();
        ticket.symbol = reject.symbol();
        rejects.tooLate(ticket, reject.text());
        store.sessionStore
                .begin(SessionStoreRecord.NAMELESS_REJECT)
                .varint(request.account())
                .varint(request.id());
        store.sessionStore.finish();
    }
}
