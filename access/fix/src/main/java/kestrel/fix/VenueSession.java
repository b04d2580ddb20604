package kestrel.fix;

import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import kestrel.client.Client;
import kestrel.client.ClientException;
import kestrel.client.ClientOptions;
import kestrel.client.Event;
import kestrel.client.Gap;
import kestrel.client.Report;
import kestrel.client.ReportListener;
import kestrel.protocol.client.Notice;
import kestrel.protocol.client.ReportCursor;
import org.jspecify.annotations.Nullable;

/**
 * A session's dealings with the venue, through a client that takes over from the session's earlier ones. It goes on
 * from the store's cursor or, where there is none to go on from, from the venue's open orders.
 */
final class VenueSession implements ReportListener {
    /** A shard that is down must not keep a session from the others. */
    private static final Duration CATCH_UP = Duration.ofSeconds(1);

    private static final int MAX_SYNCS = 256;

    final OrderEntry entry;
    final WriteAhead writeAhead;
    private final SessionContext context;
    private final DoorThread thread;
    private final Logon logon;
    private final MessageStore store;
    private final Confirmations confirmations;
    private final Executions executions;
    private final StatusRequests statusRequests;
    private final GapRepair repair;
    private final Reversals reversals;
    private @Nullable Client client;
    private @Nullable FreshStart fresh;
    private @Nullable Runnable onOpen;
    private int syncs;
    private boolean caughtUp;
    private boolean stopped;
    private int knownPartitions;

    VenueSession(
            SessionContext context, DoorThread thread, Logon logon, MessageStore store, Confirmations confirmations) {
        this.confirmations = confirmations;
        this.context = context;
        this.thread = thread;
        this.logon = logon;
        this.store = store;
        reversals = new Reversals(store, logon.isDropCopy());
        Rejects rejects = new Rejects(context, store);
        executions = new Executions(store, rejects, logon.isDropCopy());
        statusRequests = new StatusRequests(this, logon, store, rejects, context);
        repair = new GapRepair(this, context, logon, store);
        entry = new OrderEntry(this, context, logon, store, rejects, statusRequests);
        writeAhead = entry.writeAhead;
    }

    void start(Runnable whenOpen) {
        onOpen = whenOpen;
        if (store.accounts().equals(logon.accounts())) {
            connect(store.cursor(), store.cursor() == null);
        } else {
            skipToPresent();
        }
    }

    Client client() {
        return requireNonNull(client);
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

    /** Holds the reports back for as long as the session is stalled. */
    void pace() {
        confirmations.review();
        client().holdReports(confirmations.isStalled());
    }

    boolean hasRoom() {
        return syncs < MAX_SYNCS && entry.hasRoom();
    }

    /** Runs the sequel once all that the venue has accepted so far has been reported. */
    void sync(Runnable sequel) {
        syncs++;
        writeAhead.inTurn(() -> then(client().sync(), _ -> {
            syncs--;
            sequel.run();
        }));
    }

    /** Whether every request has had its first report. */
    boolean isSettled() {
        return entry.isIdle() && client != null && client.outstanding() == 0;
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
            store.setIdle(store.orders.orders() == 0);
        }
        if (client != null) {
            client.close();
        }
    }

    @Override
    public void onReport(Report report) {
        context.learn(client().markets());
        if (report.event == Event.REVERSAL) {
            reversals.onReversal(report);
        } else if (report.pairSeq == 0) {
            entry.onAnswer(report);
        } else if (fresh == null || fresh.passes(report)) {
            onEvent(report);
        }
    }

    @Override
    public void onNotice(Notice notice) {
        store.send(StatusMessages.of(notice, client().markets()));
    }

    @Override
    public void onCursor(ReportCursor cursor) {
        if (fresh == null || fresh.isDone()) {
            store.follow(cursor);
            confirmations.review();
            if (confirmations.isStalled()) {
                client().holdReports(true);
                context.wake();
            }
        }
    }

    /** The logs hold nothing for an idle session, which is spared the search. */
    @Override
    public boolean onGap(Gap gap) {
        boolean opening = onOpen != null;
        if ((opening && store.isIdle()) || (fresh != null && !fresh.isDone())) {
            return false;
        }
        repair.onGap();
        return true;
    }

    @Override
    public void onFailure(ClientException failure) {
        context.then(CompletableFuture.completedFuture(failure), this::recover);
    }

    /** A partition may be added while the client runs. It attaches there before it sends anything. */
    private void followPartitions() {
        if (client().isReady()
                && client().markets().listing().partitions() > knownPartitions
                && !client().shortSessions().contains(-1)) {
            store.addSenders(client().shortSessions());
            knownPartitions = client().shortSessions().size();
        }
    }

    private void onEvent(Report event) {
        followPartitions();
        executions.onEvent(event);
        statusRequests.onEvent(event);
        repair.onEvent(event);
    }

    private void connect(@Nullable ReportCursor from, boolean afresh) {
        ClientOptions options = thread.clientOptions(logon.login())
                .takeOver(logon.name())
                .accounts(logon.accounts())
                .window(ClientOptions.MAX_WINDOW)
                .callTimeout(Session.CALL_TIMEOUT);
        client = thread.connect(from == null ? options : options.from(from), this);
        FreshStart start = afresh ? new FreshStart(this, context, logon, store) : null;
        fresh = start;
        caughtUp = false;
        then(client.whenReady(), _ -> {
            knownPartitions = 0;
            followPartitions();
            entry.cancelOnDisconnect.start();
            if (start == null) {
                catchUp();
            } else {
                start.run(this::onEvent, this::catchUp);
            }
        });
    }

    /** A gap is never silent. Reversals and status messages go on from where they were, as the ledger has them all. */
    private void skipToPresent() {
        if (store.cursor() != null && !store.isIdle()) {
            store.send(StatusMessages.news(
                    "cursor_expired",
                    "reports since the last session are gone; reconcile from order status and trades"));
        }
        ReportCursor last = store.cursor();
        ReportCursor lane = null;
        if (last != null) {
            lane = new ReportCursor(last.shards()).inHistory(last.history());
            lane.advance(lane.transferLane(), last);
        }
        connect(lane, true);
    }

    private void catchUp() {
        repair.start();
        CompletableFuture<Boolean> synced = client().sync().handle((_, failure) -> failure == null);
        long mark = store.sent.mark();
        then(synced, done -> {
            caughtUp = done;
            if (done && !store.tableState().isGap()) {
                store.sent.dropDecidedBy(mark);
            }
        });
        CompletableFuture<Boolean> enough = synced.copy();
        context.after(CATCH_UP, () -> enough.complete(false));
        then(enough, _ -> {
            Runnable open = onOpen;
            if (open != null) {
                onOpen = null;
                store.setIdle(false);
                store.tape.carryWith(client());
                open.run();
            }
        });
    }

    private void recover(ClientException failure) {
        if (stopped) {
            return;
        }
        if (!failure.code().equals("cursor_expired")) {
            context.onFailure(failure);
        } else if (onOpen != null && (store.isIdle() || logon.reset())) {
            skipToPresent();
        } else {
            context.logOut(
                    "cursor_expired: the logs no longer reach back to this session's last report, and the ledger cannot"
                            + " stand in; try later, or log on with ResetSeqNumFlag=Y, and reconcile from order status and trades");
        }
    }
}
