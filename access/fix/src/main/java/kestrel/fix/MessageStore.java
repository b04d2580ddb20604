package kestrel.fix;

import static kestrel.state.RecordTable.NONE;

import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import kestrel.fix.StoreReader.Baseline;
import kestrel.fix.legacy.EarlierRejects;
import kestrel.protocol.Action;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import kestrel.protocol.History;
import kestrel.protocol.MalformedException;
import kestrel.protocol.Request;
import kestrel.protocol.Rulebook;
import kestrel.protocol.client.Accounts;
import kestrel.protocol.client.ReportCursor;
import org.jspecify.annotations.Nullable;

/**
 * All that a session must remember, kept on its {@link SessionStore}: its messages, its place in both sequences and in the
 * shard logs, and its orders. A block holds messages together with the progress that they stand for, so whichever
 * gateway loads the session store next neither repeats nor skips a report.
 */
final class MessageStore {
    private static final int LEAST_RESTATED_BYTES = 2 << 10;

    /** Between two looks at the clock. */
    private static final int RECORDS_PER_LOOK = 128;

    /** The first had no stamps, labels or state of the table. The second had no history, sent orders or events' times.
     * The third had no delivery, origins or passing names, and less in a row. */
    static final int FORMAT_VERSION = 4;

    /** The client had every message up to {@code outSeq} when it sent the one numbered {@code inSeq}. */
    private record Confirmation(long outSeq, long inSeq) {}

    final SessionStore sessionStore;
    final IncomingNumbers incoming;
    final Senders senders;
    final StoredCursor cursor;
    final OrderTable orders;
    final OrderNames names;
    final MassScopes scopes;
    final QuotedPairs quoted;
    final OwedReversals owedReversals;
    final EarlierRejects earlierRejects = new EarlierRejects();
    final EndedOrders ended = new EndedOrders();
    final Delivery delivery = new Delivery();
    private final SessionContext context;
    private final RandomGenerator random;
    private final StoredMessages messages;
    private final boolean trades;
    private final StoreReader unparsed;
    /** Whether orders may be on their way that a release before 0.3.0 sent, with no note on the session store. */
    private boolean predatesSentOrders;

    private Accounts accounts = Accounts.none();

    /** The last that this connection has written since the last restatement began. */
    private @Nullable Baseline baseline;

    private long nextSeq = 1;
    /** One that waits for the requests before it to be decided. */
    private @Nullable Confirmation confirmation;

    private boolean idle;

    /** The SendingTime of the Logon with which the sequences last started, or zero if that is not known. */
    private long resetSentMicros;

    /** The same for the last Logon since then, or zero. */
    private long resumeSentMicros;

    /** How far the client's numbers had come when they last started again, or zero. */
    private long seqBeforeReset;

    private long history = History.FIRST;
    private TableState tableState = TableState.EXACT;
    private int loadedVersion = FORMAT_VERSION;
    private boolean changed;

    // Of a gradual restatement: the next row, or NONE if none is under way, and what the rows have taken so far.
    private int rowToRestate = NONE;
    private long restatedRowBytes;

    /** It is of no use until {@link #parse} has returned false. */
    MessageStore(SessionContext context, SessionStore sessionStore, boolean trades, long salt) {
        random = new SplittableRandom(salt);
        this.context = context;
        this.sessionStore = sessionStore;
        scopes = new MassScopes(sessionStore);
        quoted = new QuotedPairs(sessionStore);
        owedReversals = new OwedReversals(sessionStore);
        orders = new OrderTable(sessionStore, this::nextSeq, trades, salt);
        names = orders.names;
        messages = new StoredMessages(sessionStore);
        incoming = new IncomingNumbers(sessionStore);
        senders = new Senders(sessionStore);
        cursor = new StoredCursor(sessionStore, context.markets().listing().shards());
        this.trades = trades;
        unparsed = new StoreReader(sessionStore, sessionStore.start());
    }

    /**
     * Reads the session store's records until about that time, and returns whether any may be left. Throws {@link MalformedException} if
     * it has another format. It writes nothing.
     */
    boolean parse(long untilNanos) {
        StoreReader record = unparsed;
        for (int count = 1; record.next(); count++) {
            if (record.kind == SessionStoreRecord.EXECUTION) {
                Execution report = record.execution();
                orders.onReported(report);
                if (trades) {
                    ended.note(report);
                }
            }
            if (record.kind.isMessage()) {
                onMessage(record.kind, record.seq, record.position() - record.recordStart());
            } else if (record.kind == SessionStoreRecord.BASELINE) {
                orders.useBaseline(record.baseline);
            } else {
                load(record.kind, record.fields, record.recordStart());
            }
            if (count % RECORDS_PER_LOOK == 0 && context.nanos() >= untilNanos) {
                return true;
            }
        }
        useBaseline(null);
        if (loadedVersion < FORMAT_VERSION) {
            delivery.onSent(nextSeq - 1);
        }
        predatesSentOrders = loadedVersion < 3 || incoming.predatesUpgrade(0);
        cursor.finishLoad(history);
        tableState = loadedVersion == 1 ? TableState.OLD_ROWS : tableState;
        return false;
    }

    /** Before the first write of a connection that goes on with the session's numbers. */
    void resume(Logon logon) {
        delivery.resume(nextSeq);
        if (loadedVersion != FORMAT_VERSION) {
            incoming.upgradeAt(logon.seq(), loadedVersion, random.nextInt());
            upgrade();
            restate();
        }
        if (context.isActive(Rulebook.V0_8)) {
            resumeSentMicros = logon.sentMicros();
            sessionStore.writeNumber(SessionStoreRecord.LOGON_SENT, resumeSentMicros);
        }
    }

    /** The same for one that starts them again. What belongs to another history is dropped. */
    void resetIn(long current, Logon logon, Supplier<PlainMessage> reply) {
        if (history != current) {
            history = current;
            cursor.clear();
            senders.clear();
            orders.clearInFlight();
            ended.clear();
            quoted.clear();
            owedReversals.clear();
            earlierRejects.clear();
            delivery.restart();
            delivery.onSent(nextSeq - 1);
        }
        upgrade();
        reset(logon, reply);
    }

    /**
     * Whether the client sent it before a Logon that has been taken, and so has given it up. Numbers order two Logons only if neither is a
     * reset, so the others are ordered by their times. A client's clock may step back, so one that is no reset must also have a number that
     * fits the old sequence.
     */
    boolean isOutdated(Logon logon) {
        if (logon.reset()) {
            return logon.sentMicros() < Math.max(resetSentMicros, resumeSentMicros);
        }
        return logon.sentMicros() < resetSentMicros && seqBeforeReset != 0 && logon.seq() > seqBeforeReset;
    }

    long history() {
        return history;
    }

    boolean isNew() {
        return messages.isEmpty();
    }

    long nextSeq() {
        return nextSeq;
    }

    /** Whether the session ended with no order open or on its way, so that the logs hold nothing for it since. */
    boolean isIdle() {
        return idle;
    }

    TableState tableState() {
        return tableState;
    }

    void setTableState(TableState value) {
        changed |= tableState != value;
        tableState = value;
    }

    Accounts accounts() {
        return accounts;
    }

    /** Whether one of the session's connections sent the request. */
    boolean isOwn(Request accepted, boolean isAnnounced) {
        boolean isNoted = accepted.action == Action.NEW && !isAnnounced && !predatesSentOrders;
        return (!isNoted || orders.isSent(accepted.account, accepted.clientOrderId))
                && senders.mayHaveSent(accepted, isNoted, context.markets().listing());
    }

    /** Those of its present accounts with orders or ladders of this session that are open, or have not had their first report. */
    Set<Long> accountsInUse() {
        Set<Long> inUse = accountsEverInUse();
        inUse.removeIf(account -> !accounts.contains(account));
        return inUse;
    }

    /** With those that it has left out since. */
    Set<Long> accountsEverInUse() {
        Set<Long> inUse = orders.accountsWithOrders();
        quoted.inUse().forEach(pair -> inUse.add(pair.account()));
        return inUse;
    }

    /** Run the result once all that funds has accepted by now has been reported. It forgets what never arrived, or has ended unseen. */
    Runnable markSent(Accounts followed) {
        long ofOrders = orders.markSent();
        long ofQuotes = quoted.mark();
        return () -> {
            orders.dropSentDecidedBy(ofOrders, followed);
            quoted.dropDecidedBy(ofQuotes, followed);
        };
    }

    /**
     * Starts both sequences again, with the reply to the Logon. Orders and the cursor stay. What was not sent follows under new
     * numbers, and so does what may not have been, marked as PossResend.
     */
    void reset(Logon logon, Supplier<PlainMessage> reply) {
        resetSentMicros = logon.sentMicros();
        seqBeforeReset = incoming.usedSeq();
        resumeSentMicros = 0;
        List<StoredMessages.Copy> owed = messages.copy(seq -> delivery.of(seq) != Delivery.Sent.YES).stream()
                .flatMap(message -> Stream.ofNullable(message.afterReset()))
                .map(message -> delivery.of(message.seq()) == Delivery.Sent.NEVER ? message : message.asPossResend())
                .toList();
        nextSeq = 1;
        incoming.restart(random.nextInt());
        confirmation = null;
        scopes.dropThrough(Long.MAX_VALUE);
        delivery.restart();
        names.renumber(owed.size() + 1L);
        restate();
        messages.trimAll();
        send(reply.get());
        owed.forEach(message -> write(message, nextSeq++));
    }

    /** Reports go on from somewhere else, for these accounts. Events up to {@code unreported} only change the table. */
    void startAfresh(Accounts wanted, ReportCursor from, ReportCursor unreported) {
        accounts = wanted;
        cursor.startAfresh(from, unreported);
        tableState = TableState.EXACT;
        orders.dropSent(wanted::contains);
        quoted.dropDecidedBy(quoted.mark(), wanted);
        quoted.assumeOwn();
        restate();
    }

    /**
     * For a trading session, which goes on from its cursor. Its orders in accounts that it leaves out stay in the table, without
     * their events, and are brought up to date if it names those accounts again. Returns whether it so misses any report.
     */
    boolean changeAccounts(Accounts wanted) {
        Set<Long> before = accountsInUse();
        accounts = wanted;
        quoted.doubt(key -> !wanted.contains(key.account()));
        Set<Long> after = accountsInUse();
        if (tableState == TableState.EXACT && !before.containsAll(after)) {
            tableState = TableState.OLD_ROWS;
            orders.forgetFirstTrades();
        }
        restate();
        return !before.equals(after);
    }

    void setIdle(boolean value) {
        changed |= idle != value;
        idle = value;
    }

    void send(PlainMessage message) {
        context.wake();
        long position = sessionStore.end();
        message.write(sessionStore.begin(message.kind()).varint(nextSeq).varint(nowMillis()));
        finishMessage(message.kind(), nextSeq++, position);
    }

    /** Returns the position for {@link #markWorking}. */
    long send(Execution execution) {
        context.wake();
        execution.hasPublicId = context.hasPublicIds();
        execution.namesAccount = execution.namesAccount && context.isActive(Rulebook.V0_8);
        write(execution, nextSeq++, nowMillis());
        return sessionStore.end() - 1;
    }

    /** Says of a report in the open block that its order now rests. */
    void markWorking(long position) {
        sessionStore.set(position, Execution.WORKING);
    }

    /** The client had every message up to {@code outSeq} when it sent the one numbered {@code inSeq}. */
    void confirm(long outSeq, long inSeq) {
        delivery.onConfirmed(outSeq);
        confirmation = confirmation == null ? new Confirmation(outSeq, inSeq) : confirmation;
    }

    /** Keeps what a session remembers from growing while one of its requests waits, as for a partition that is away. */
    void foldAnswers(long lastSeq, Undecided undecided) {
        if (incoming.isFoldDue(lastSeq) && context.isActive(Rulebook.V0_8)) {
            incoming.fold(lastSeq, undecided.seqs());
            scopes.dropIf(incoming::isAnswered);
        }
    }

    /** Whether a block is due although nothing is to be sent. {@code lazily} leaves out mere movement. */
    boolean hasNews(long decided, boolean lazily) {
        return changed
                || delivery.isDue()
                || sessionStore.hasUnsealed()
                || (!lazily && decided > incoming.decidedSeq())
                || cursor.hasMoved(lazily);
    }

    int historyBytes() {
        return messages.historyBytes();
    }

    /** Returns whether the messages have been moved, which they are only if {@code mayMove}. */
    boolean seal(long decided, boolean mayMove) {
        setDecided(Math.max(decided, incoming.decidedSeq()));
        if (confirmation != null && confirmation.inSeq <= incoming.decidedSeq()) {
            names.expire(confirmation.outSeq);
            confirmation = null;
        }
        boolean moved = false;
        if (rowToRestate != NONE || messages.isRestatementDue()) {
            if (messages.mayRestateGradually(orders.sessionStoreBytes())) {
                restateSomeRows();
            } else {
                moved = restateAndMove(mayMove);
            }
        }
        delivery.record(sessionStore);
        logProgress();
        messages.trim(delivery.confirmedSeq());
        changed = false;
        sessionStore.seal(idle && !delivery.hasUnconfirmedReports(), orders.neededBytes(messages.restatedBytes()));
        return moved;
    }

    /** All at once would hold up the session, and then funds, for milliseconds.  */
    private void restateSomeRows() {
        long bytes = Math.max(LEAST_RESTATED_BYTES, sessionStore.unsealedBytes() / 4);
        if (rowToRestate == NONE) {
            messages.onGradualRestatement(sessionStore.align(), nextSeq);
            restate(SessionStoreRecord.GRADUAL_RESTATEMENT);
            rowToRestate = 1;
            restatedRowBytes = 0;
        }
        long start = sessionStore.end();
        rowToRestate = orders.restate(rowToRestate, bytes);
        restatedRowBytes += sessionStore.end() - start;
        if (rowToRestate == NONE) {
            sessionStore.writeNumber(SessionStoreRecord.ROWS_RESTATED, restatedRowBytes);
            messages.onRowsRestated(restatedRowBytes);
        }
    }

    private boolean restateAndMove(boolean mayMove) {
        long first = mayMove ? messages.firstToMove(delivery.confirmedSeq(), nextSeq) : 0;
        List<StoredMessages.Copy> kept = first == 0 ? List.of() : messages.copy(seq -> seq >= first);
        restate();
        if (first != 0) {
            messages.trimAll();
            kept.forEach(message -> write(message, message.seq()));
        }
        return first != 0;
    }

    private void upgrade() {
        // The first format's rows have no labels to tell by.
        if (loadedVersion > 1 && loadedVersion < FORMAT_VERSION && tableState != TableState.OLD_ROWS) {
            orders.retireStrayAliases();
        }
    }

    private void write(StoredMessages.Copy message, long seq) {
        if (message.kind() == SessionStoreRecord.EXECUTION) {
            Decoder in = new Decoder().wrap(message.rest());
            long madeMillis = in.varint();
            Execution report = new Execution();
            report.read(in, madeMillis, null, 0);
            write(report, seq, madeMillis);
            return;
        }
        long position = sessionStore.end();
        sessionStore.begin(message.kind()).varint(seq).raw(message.rest());
        finishMessage(message.kind(), seq, position);
    }

    private void write(Execution report, long seq, long madeMillis) {
        // Public ids came with the same rules as the short records.
        if ((baseline == null || seq - baseline.seq() >= Baseline.MESSAGES) && context.hasPublicIds()) {
            Baseline next = new Baseline(seq, madeMillis, new ClOrdId().set(report.order.label));
            next.write(sessionStore.begin(SessionStoreRecord.BASELINE));
            sessionStore.finish();
            sessionStore.shortenLengths();
            useBaseline(next);
        }
        long position = sessionStore.end();
        Encoder out = baseline == null
                ? sessionStore.begin(SessionStoreRecord.EXECUTION).varint(seq).varint(madeMillis)
                : sessionStore
                        .begin(SessionStoreRecord.SHORT_EXECUTION)
                        .varint(seq - baseline.seq())
                        .signed(madeMillis - baseline.millis());
        report.write(out, madeMillis, baseline);
        finishMessage(SessionStoreRecord.EXECUTION, seq, position);
        orders.onReported(report);
        sessionStore.recentIds.add(seq, position, report.orderId, sessionStore.durable());
    }

    private void useBaseline(@Nullable Baseline next) {
        baseline = next;
        orders.useBaseline(next);
    }

    private void finishMessage(SessionStoreRecord kind, long seq, long position) {
        sessionStore.finish();
        onMessage(kind, seq, sessionStore.end() - position);
    }

    private void onMessage(SessionStoreRecord kind, long seq, long bytes) {
        messages.onMessage(bytes);
        if (kind != SessionStoreRecord.SESSION_MESSAGE) {
            delivery.onMade(seq, kind == SessionStoreRecord.EXECUTION);
        }
    }

    private long nowMillis() {
        return TimeUnit.MICROSECONDS.toMillis(context.nowMicros());
    }

    /** The block's own record of progress completes it. */
    private void restate() {
        messages.onRestatement(sessionStore.align(), nextSeq);
        rowToRestate = NONE;
        restate(SessionStoreRecord.RESTATEMENT);
        messages.onRestated();
    }

    private void restate(SessionStoreRecord kind) {
        useBaseline(null);
        Encoder out = sessionStore.begin(kind).u8(FORMAT_VERSION).varint(nextSeq);
        accounts.write(out);
        incoming.writeOrigins(out.varint(history));
        if (context.hasPublicIds()) {
            out.varint(resetSentMicros).varint(seqBeforeReset);
        }
        sessionStore.finish();
        senders.restate();
        incoming.restateAnswered();
        if (kind == SessionStoreRecord.RESTATEMENT) {
            orders.restate(1, Long.MAX_VALUE);
        }
        orders.restateInFlight();
        scopes.restate();
        quoted.restate();
        owedReversals.restate();
        if (resumeSentMicros != 0) {
            sessionStore.writeNumber(SessionStoreRecord.LOGON_SENT, resumeSentMicros);
        }
        delivery.restate(sessionStore);
        cursor.restate();
    }

    private void logProgress() {
        Encoder out =
                sessionStore.begin(SessionStoreRecord.PROGRESS).varint(nextSeq).varint(incoming.decidedSeq());
        incoming.writeLogons(out.flag(idle).code(tableState));
        cursor.writeMoves(out);
        sessionStore.finish();
    }

    private void load(SessionStoreRecord kind, Decoder in, long position) {
        switch (kind) {
            case RESTATEMENT, GRADUAL_RESTATEMENT -> {
                loadedVersion = in.u8();
                if (loadedVersion > FORMAT_VERSION) {
                    throw new MalformedException("the session store has another format");
                }
                if (kind == SessionStoreRecord.RESTATEMENT) {
                    messages.onRestatement(position, in.varint());
                } else {
                    messages.onGradualRestatement(position, in.varint());
                }
                accounts = Accounts.read(in);
                history = loadedVersion > 2 ? in.varint() : History.FIRST;
                incoming.loadOrigins(in, loadedVersion);
                resetSentMicros = loadedVersion > 3 && in.hasRemaining() ? in.varint() : 0;
                seqBeforeReset = loadedVersion > 3 && in.hasRemaining() ? in.varint() : 0;
                resumeSentMicros = 0;
                senders.onRestatementLoaded();
                cursor.onRestatementLoaded();
            }
            case PROGRESS -> {
                nextSeq = in.varint();
                setDecided(in.varint());
                idle = in.flag();
                if (loadedVersion == 2) {
                    // Whether every request had had its report.
                    in.flag();
                }
                tableState = loadedVersion > 1 ? TableState.ofCode(in.u8(), loadedVersion) : TableState.EXACT;
                incoming.loadLogons(in, loadedVersion);
                cursor.loadMoves(in, loadedVersion);
            }
            case SENDER -> senders.load(in);
            case ROWS_RESTATED -> messages.onRowsRestated(in.varint());
            case ANSWERED -> incoming.loadAnswered(in);
            case DECIDED_AHEAD -> incoming.loadFold(in);
            case STILL_OPEN -> incoming.loadStillOpen(in);
            case LOGON_SENT -> resumeSentMicros = in.varint();
            case DELIVERY -> delivery.load(in);
            case REPORTS_FROM -> cursor.loadReportsFrom(in);
            default -> {}
        }
        orders.load(kind, in, loadedVersion);
        loadSmallTables(kind == SessionStoreRecord.GRADUAL_RESTATEMENT ? SessionStoreRecord.RESTATEMENT : kind, in);
    }

    private void loadSmallTables(SessionStoreRecord kind, Decoder in) {
        scopes.load(kind, in);
        quoted.load(kind, in);
        owedReversals.load(kind, in);
        if (kind == SessionStoreRecord.RESTATEMENT) {
            earlierRejects.clear();
        } else if (kind == SessionStoreRecord.NAMELESS_REJECT) {
            earlierRejects.load(in);
        }
    }

    private void setDecided(long seq) {
        incoming.setDecided(seq);
        scopes.dropThrough(seq);
    }
}
