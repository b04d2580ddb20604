package kestrel.fix;

import static kestrel.state.RecordTable.NONE;

import java.util.Arrays;
import java.util.BitSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.NavigableSet;
import java.util.SequencedSet;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import kestrel.fix.StoreReader.Baseline;
import kestrel.protocol.Action;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import kestrel.protocol.History;
import kestrel.protocol.Listing;
import kestrel.protocol.MalformedException;
import kestrel.protocol.Request;
import kestrel.protocol.Stamp;
import kestrel.protocol.client.Accounts;
import kestrel.protocol.client.ReportCursor;
import org.jspecify.annotations.Nullable;

/**
 * All that a session must remember, kept on its {@link SessionStore}: its messages, its place in both sequences and in the
 * shard logs, and its orders. A block holds messages together with the progress that they stand for, so whichever
 * gateway loads the session store next neither repeats nor skips a report.
 */
final class MessageStore {
    private static final long NOWHERE = Long.MAX_VALUE;
    private static final int LEAST_RESTATED_BYTES = 2 << 10;

    /** The first had no stamps, labels or state of the table. The second had no history, sent orders or events' times.
     * The third had no delivery, origins or passing names, and less in a row. */
    static final int FORMAT_VERSION = 4;

    /** A session's short numbers change only when funds evicts it, so older ones are long finished with. */
    private static final int MAX_SENDERS = 4 * Stamp.MAX_PARTITIONS;

    /** The client had every message up to {@code outSeq} when it sent the one numbered {@code inSeq}. */
    private record Confirmation(long outSeq, long inSeq) {}

    final SessionStore sessionStore;
    final OrderTable orders;
    final OrderNames names;
    final MassScopes scopes;
    final QuotedPairs quoted;
    final EarlierRejects earlierRejects = new EarlierRejects();
    final EndedOrders ended = new EndedOrders();
    final Delivery delivery = new Delivery();
    private final SessionContext context;
    private final RandomGenerator random;
    private final StoredMessages messages;
    private final NavigableSet<Long> answered = new TreeSet<>();
    private final SequencedSet<Long> senders = new LinkedHashSet<>();
    /** The partitions that have had a sender. */
    private final BitSet attached = new BitSet();
    /** Whether orders may be on their way that a release before 0.3.0 sent, with no note on the session store. */
    private final boolean predatesSentOrders;

    /** For each shard, the position up to which events are from before the session's reports began. */
    private final long[] reportsFrom;

    /** For each shard, where on the session store its present cursor was first written. */
    private final long[] startedAt;

    private Accounts accounts = Accounts.none();
    private ReportCursor recorded;
    private @Nullable ReportCursor cursor;

    /** The last that this connection has written since the last restatement began. */
    private @Nullable Baseline baseline;

    private long sendersEnd;
    private long nextSeq = 1;
    private long decidedSeq;
    /** Drawn whenever the sequences start, so that a number that comes round again has another origin. */
    private int firstOrigin;
    /** The MsgSeqNum of the Logon with which the origins began, or zero. */
    private long firstOriginSeq;
    /** The MsgSeqNum of the Logon with which these sequences began, if they may have been another key's. */
    private long firstLogonSeq;
    /** One that waits for the requests before it to be decided. */
    private @Nullable Confirmation confirmation;

    private boolean idle;
    /** The MsgSeqNum of the first Logon after a release before 0.3.0 had the session, or zero. */
    private long upgradeSeq;

    private long history = History.FIRST;
    private TableState tableState = TableState.EXACT;
    private int loadedVersion = FORMAT_VERSION;
    private boolean changed;

    // Of a gradual restatement: the next row, or NONE if none is under way, and what the rows have taken so far.
    private int rowToRestate = NONE;
    private long restatedRowBytes;

    /** Throws {@link MalformedException} if the session store has another format. It writes nothing yet. */
    MessageStore(SessionContext context, SessionStore sessionStore, boolean trades, long salt) {
        random = new SplittableRandom(salt);
        this.context = context;
        this.sessionStore = sessionStore;
        scopes = new MassScopes(sessionStore);
        quoted = new QuotedPairs(sessionStore);
        orders = new OrderTable(sessionStore, this::nextSeq, trades, salt);
        names = orders.names;
        messages = new StoredMessages(sessionStore);
        recorded = new ReportCursor(context.markets().listing().shards());
        reportsFrom = new long[recorded.shards()];
        for (StoreReader record = new StoreReader(sessionStore, sessionStore.start()); record.next(); ) {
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
        }
        useBaseline(null);
        if (loadedVersion < FORMAT_VERSION) {
            delivery.onSent(nextSeq - 1);
        }
        predatesSentOrders = loadedVersion < 3 || upgradeSeq > 0;
        startedAt = new long[recorded.transferLane() + 1];
        Arrays.setAll(startedAt, shard -> isRecorded(shard) ? sessionStore.start() : NOWHERE);
        cursor = isNew() || !isAnyShardStarted() ? null : recorded.copy().inHistory(history);
        tableState = loadedVersion == 1 ? TableState.OLD_ROWS : tableState;
    }

    /** Before the first write of a connection that goes on with the session's numbers. */
    void resume(long logonSeq) {
        delivery.resume(nextSeq);
        if (loadedVersion != FORMAT_VERSION) {
            firstOrigin = random.nextInt();
            firstOriginSeq = logonSeq;
            upgradeSeq = loadedVersion < 3 ? logonSeq : upgradeSeq;
            upgrade();
            restate();
        }
    }

    /** The same for one that starts them again. What belongs to another history is dropped. */
    void resetIn(long current, Supplier<PlainMessage> reply) {
        if (history != current) {
            history = current;
            cursor = null;
            senders.clear();
            attached.clear();
            orders.clearInFlight();
            ended.clear();
            quoted.clear();
            earlierRejects.clear();
            delivery.restart();
            delivery.onSent(nextSeq - 1);
            Arrays.fill(startedAt, NOWHERE);
        }
        upgrade();
        reset(reply);
    }

    /** Whether a release before 0.3.0 may have had the first copy of this incoming message. */
    boolean predatesUpgrade(long seq) {
        return seq < upgradeSeq;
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

    /** Every incoming message up to this one has been accepted by the venue, or has its answer on the session store. */
    long decidedSeq() {
        return decidedSeq;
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

    /** Null if reports have never started. */
    @Nullable
    ReportCursor cursor() {
        return cursor;
    }

    /** Whether a durable block holds a cursor for the shard. Otherwise its events could be missed after a failover. */
    boolean isStarted(int shard) {
        return startedAt[shard] < sessionStore.durable();
    }

    /**
     * Whether one of the session's connections sent the request. A partition that is added inherits its parent's short numbers,
     * but gives away those that the parent hands out afterwards, so a number alone is not always proof.
     */
    boolean isOwn(Request accepted, boolean continued) {
        Listing listing = context.markets().listing();
        boolean isNoted = accepted.action == Action.NEW && !continued && !predatesSentOrders;
        if (isNoted && !orders.isSent(accepted.account, accepted.clientOrderId)) {
            return false;
        }
        // The request may be from before its account moved to a new partition.
        for (int splits = listing.splits().size(); splits >= 0; splits--) {
            int partition = listing.partitionOf(accepted.account, splits);
            if (senders.contains(sender(partition, accepted.session))) {
                return true;
            }
            if (!isNoted && attached.get(partition)) {
                return false;
            }
        }
        return false;
    }

    /** Where the last record of a sender ends. No request may reach funds before it. */
    long sendersEnd() {
        return sendersEnd;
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

    /** The {@link kestrel.protocol.Request#origin} of every copy of this incoming message. None is read before the Logon's reply is durable. */
    int originOf(long seq) {
        return (firstOrigin + (int) seq) | Integer.MIN_VALUE;
    }

    /** Its {@link kestrel.protocol.Request#sequence}. */
    long sequenceOf(long seq) {
        return ((long) (firstOrigin >>> 2) << Integer.SIZE) + seq;
    }

    /** After {@link #resetIn}. An engine may bring its numbers from a session that this session store knows nothing of. */
    void beginAt(long logonSeq) {
        firstOriginSeq = logonSeq;
        firstLogonSeq = sessionStore.mayHavePredecessor() ? logonSeq : 0;
    }

    /** Whether this incoming message may have been sent, and answered, under another key. */
    boolean predatesSession(long seq) {
        return seq < firstLogonSeq;
    }

    /** Whether an earlier release, or another session, may have sent this incoming message to funds without its origin. */
    boolean predatesOrigins(long seq) {
        return seq < firstOriginSeq;
    }

    boolean isAnswered(long seq) {
        return !answered.isEmpty() && answered.contains(seq);
    }

    int answeredAhead() {
        return answered.size();
    }

    /**
     * Starts both sequences again, with the reply to the Logon. Orders and the cursor stay. What was not sent follows under new
     * numbers, and so does what may not have been, marked as PossResend.
     */
    void reset(Supplier<PlainMessage> reply) {
        List<StoredMessages.Copy> owed = messages.copy(seq -> delivery.of(seq) != Delivery.Sent.YES).stream()
                .flatMap(message -> Stream.ofNullable(message.afterReset()))
                .map(message -> delivery.of(message.seq()) == Delivery.Sent.NEVER ? message : message.asPossResend())
                .toList();
        nextSeq = 1;
        decidedSeq = 0;
        firstOrigin = random.nextInt();
        firstOriginSeq = 0;
        firstLogonSeq = 0;
        upgradeSeq = 0;
        confirmation = null;
        answered.clear();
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
        cursor = from;
        tableState = TableState.EXACT;
        orders.dropSent(wanted::contains);
        quoted.dropDecidedBy(quoted.mark(), wanted);
        quoted.assumeOwn();
        Arrays.setAll(reportsFrom, unreported::position);
        Arrays.fill(startedAt, NOWHERE);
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

    /** Whether an event at this place in a shard's log happened before the session's reports began. */
    boolean predatesReports(int shard, long position) {
        return position <= reportsFrom[shard];
    }

    /** The store reads the cursor as it seals a block, which must be between two frames of reports. */
    void follow(ReportCursor live) {
        cursor = live;
    }

    void setIdle(boolean value) {
        changed |= idle != value;
        idle = value;
    }

    void addSender(int partition, int shortSession) {
        long sender = sender(partition, shortSession);
        if (!senders.contains(sender)) {
            logNumber(SessionStoreRecord.SENDER, sender);
            sendersEnd = sessionStore.end();
            context.wake();
        }
        addSender(sender);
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
        write(execution, nextSeq++, nowMillis());
        return sessionStore.end() - 1;
    }

    /** Says of a report in the open block that its order now rests. */
    void markWorking(long position) {
        sessionStore.set(position, Execution.WORKING);
    }

    /** Notes that the message just sent answers an incoming one, which must not be acted on if it comes again. */
    void noteAnswered(long seq) {
        answered.add(seq);
        logNumber(SessionStoreRecord.ANSWERED, seq);
    }

    /** The client had every message up to {@code outSeq} when it sent the one numbered {@code inSeq}. */
    void confirm(long outSeq, long inSeq) {
        delivery.onConfirmed(outSeq);
        confirmation = confirmation == null ? new Confirmation(outSeq, inSeq) : confirmation;
    }

    /** Whether a block is due although nothing is to be sent. {@code lazily} leaves out mere movement. */
    boolean hasNews(long decided, boolean lazily) {
        boolean news = changed || delivery.isDue() || sessionStore.hasUnsealed() || (!lazily && decided != decidedSeq);
        for (int shard = 0; !news && cursor != null && shard <= cursor.transferLane(); shard++) {
            news = cursor.position(shard) != recorded.position(shard) && !(lazily && isRecorded(shard));
        }
        return news;
    }

    int historyBytes() {
        return messages.historyBytes();
    }

    /** Returns whether the messages have been moved, which they are only if {@code mayMove}. */
    boolean seal(long decided, boolean mayMove) {
        setDecided(Math.max(decided, decidedSeq));
        if (confirmation != null && confirmation.inSeq <= decidedSeq) {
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
            logNumber(SessionStoreRecord.ROWS_RESTATED, restatedRowBytes);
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
            report.read(in, madeMillis, null);
            write(report, seq, madeMillis);
            return;
        }
        long position = sessionStore.end();
        sessionStore.begin(message.kind()).varint(seq).raw(message.rest());
        finishMessage(message.kind(), seq, position);
    }

    private void write(Execution report, long seq, long madeMillis) {
        // Public ids came with the same rules as the short records.
        if (context.hasPublicIds() && (baseline == null || seq - baseline.seq() >= Baseline.MESSAGES)) {
            Baseline next = new Baseline(seq, madeMillis, report.order.label());
            next.write(sessionStore.begin(SessionStoreRecord.BASELINE));
            sessionStore.finish();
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
        out.varint(history).varint(upgradeSeq).i32(firstOrigin);
        sessionStore.finish();
        senders.forEach(sender -> logNumber(SessionStoreRecord.SENDER, sender));
        answered.forEach(seq -> logNumber(SessionStoreRecord.ANSWERED, seq));
        if (kind == SessionStoreRecord.RESTATEMENT) {
            orders.restate(1, Long.MAX_VALUE);
        }
        orders.restateInFlight();
        scopes.restate();
        quoted.restate();
        delivery.restate(sessionStore);
        for (int shard = 0; shard < reportsFrom.length; shard++) {
            if (cursor != null && reportsFrom[shard] > Math.max(0, cursor.position(shard))) {
                sessionStore
                        .begin(SessionStoreRecord.REPORTS_FROM)
                        .varint(shard)
                        .varint(reportsFrom[shard]);
                sessionStore.finish();
            }
        }
        recorded = new ReportCursor(recorded.shards());
    }

    private void logProgress() {
        Encoder out = sessionStore
                .begin(SessionStoreRecord.PROGRESS)
                .varint(nextSeq)
                .varint(decidedSeq)
                .flag(idle);
        out.code(tableState).varint(firstOriginSeq).varint(firstLogonSeq);
        for (int shard = 0; cursor != null && shard <= cursor.transferLane(); shard++) {
            long stamp = recorded.stamp(shard);
            if (cursor.position(shard) > recorded.position(shard) || cursor.stamp(shard) > stamp) {
                recorded.advance(shard, cursor);
                startedAt[shard] = Math.min(startedAt[shard], sessionStore.end());
                out.varint(shard).varint(recorded.position(shard)).i32(recorded.chain(shard));
                out.signed(recorded.stamp(shard) - stamp).flag(recorded.isInGap(shard));
            }
        }
        sessionStore.finish();
    }

    private void logNumber(SessionStoreRecord kind, long number) {
        sessionStore.begin(kind).varint(number);
        sessionStore.finish();
    }

    private void load(SessionStoreRecord kind, Decoder in, long position) {
        switch (kind) {
            case RESTATEMENT, GRADUAL_RESTATEMENT -> {
                loadedVersion = in.u8();
                if (loadedVersion > FORMAT_VERSION) {
                    throw new MalformedException("the tape has another format");
                }
                if (kind == SessionStoreRecord.RESTATEMENT) {
                    messages.onRestatement(position, in.varint());
                } else {
                    messages.onGradualRestatement(position, in.varint());
                }
                accounts = Accounts.read(in);
                history = loadedVersion > 2 ? in.varint() : History.FIRST;
                upgradeSeq = loadedVersion > 2 ? in.varint() : 0;
                firstOrigin = loadedVersion > 3 ? in.i32() : 0;
                senders.clear();
                answered.clear();
                Arrays.fill(reportsFrom, 0);
                recorded = new ReportCursor(recorded.shards());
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
                firstOriginSeq = loadedVersion > 3 ? in.varint() : 0;
                firstLogonSeq = loadedVersion > 3 ? in.varint() : 0;
                while (in.hasRemaining()) {
                    loadPlace(in.count(), in);
                }
            }
            // Earlier formats had a count of splits above the partition.
            case SENDER -> addSender(in.varint() % sender(Stamp.MAX_PARTITIONS, 0));
            case ROWS_RESTATED -> messages.onRowsRestated(in.varint());
            case ANSWERED -> answered.add(in.varint());
            case DELIVERY -> delivery.load(in);
            case REPORTS_FROM -> reportsFrom[in.count()] = in.varint();
            default -> {}
        }
        orders.load(kind, in, loadedVersion);
        loadSmallTables(kind == SessionStoreRecord.GRADUAL_RESTATEMENT ? SessionStoreRecord.RESTATEMENT : kind, in);
    }

    private void loadSmallTables(SessionStoreRecord kind, Decoder in) {
        scopes.load(kind, in);
        quoted.load(kind, in);
        earlierRejects.load(kind, in);
    }

    private void loadPlace(int shard, Decoder in) {
        if (loadedVersion == 1) {
            recorded.advance(shard, in.varint(), in.i32());
            return;
        }
        recorded.advance(shard, in.varint(), in.i32(), recorded.stamp(shard) + in.signed());
        if (in.flag()) {
            recorded.passStamp(shard, recorded.stamp(shard));
        }
    }

    private void setDecided(long seq) {
        decidedSeq = seq;
        scopes.dropThrough(seq);
        while (!answered.isEmpty() && answered.first() <= seq) {
            answered.removeFirst();
        }
    }

    private void addSender(long sender) {
        senders.addLast(sender);
        attached.set((int) (sender >> Integer.SIZE));
        if (senders.size() > MAX_SENDERS) {
            senders.removeFirst();
        }
    }

    private boolean isAnyShardStarted() {
        return IntStream.range(0, recorded.shards()).anyMatch(this::isRecorded);
    }

    private boolean isRecorded(int shard) {
        return recorded.position(shard) != ReportCursor.UNSET;
    }

    private static long sender(int partition, int shortSession) {
        return (long) partition << Integer.SIZE | shortSession;
    }
}
