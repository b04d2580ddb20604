package kestrel.fix;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.NavigableSet;
import java.util.SequencedSet;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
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
 * All that a session must remember, kept on its {@link Tape}: its messages, its place in both sequences and in the
 * shard logs, and its orders. A block holds messages together with the progress that they stand for, so whichever
 * gateway loads the tape next neither repeats nor skips a report.
 */
final class MessageStore {
    /** Messages stay for resending until the client has shown that it has them, and this much has followed them. */
    private static final int HISTORY_BYTES = 1 << 20;

    private static final int TIGHT_HISTORY_BYTES = 16 << 10;

    /** A restatement holds up the reports behind it, so while it is small it is made rare. */
    private static final int RARE_RESTATEMENT_BYTES = 4 << 20;

    private static final long NOWHERE = Long.MAX_VALUE;

    /** The first had no stamps, labels or state of the table. The second had no history, sent orders or events' times. */
    private static final int FORMAT_VERSION = 3;

    /** A session's short numbers change only when funds evicts it, so older ones are long finished with. */
    private static final int MAX_SENDERS = 4 * Stamp.MAX_PARTITIONS;

    /** Where a restatement starts, and the first message after it. */
    private record Mark(long position, long seq) {}

    /** A message's record, from after its MsgSeqNum. */
    record Unsent(TapeRecord kind, Encoder rest) {}

    final Tape tape;
    final OrderTable orders;
    final SentOrders sent;
    private final SessionContext context;
    private final NavigableSet<Long> answered = new TreeSet<>();
    private final SequencedSet<Long> senders = new LinkedHashSet<>();
    private final ArrayDeque<Mark> marks = new ArrayDeque<>();
    /** For each shard, where on the tape its present cursor was first written. */
    private final long[] startedAt;

    private Accounts accounts = Accounts.none();
    private ReportCursor recorded;
    private @Nullable ReportCursor cursor;
    private long nextSeq = 1;
    private long decidedSeq;
    private long confirmedSeq;
    private boolean idle;
    /** The MsgSeqNum of the first Logon after a release before 0.3.0 had the session, or zero. */
    private long upgradeSeq;

    private long history = History.FIRST;
    private TableState tableState = TableState.EXACT;
    private int loadedVersion = FORMAT_VERSION;
    private long restatedBytes;
    private boolean changed;

    /** Throws {@link MalformedException} if the tape has another format. It writes nothing yet. */
    MessageStore(SessionContext context, Tape tape, long salt) {
        this.context = context;
        this.tape = tape;
        sent = new SentOrders(tape);
        orders = new OrderTable(tape, sent, salt);
        recorded = new ReportCursor(context.markets().listing().shards());
        Decoder in = new Decoder();
        for (long position = tape.start(); position < tape.end(); ) {
            long at = position;
            position = tape.read(at, in);
            load(tape.kindAt(at), in, at);
        }
        startedAt = new long[recorded.transferLane() + 1];
        Arrays.setAll(startedAt, shard -> isRecorded(shard) ? tape.start() : NOWHERE);
        cursor = isNew() || !isAnyShardStarted() ? null : recorded.copy().inHistory(history);
        tableState = loadedVersion == 1 ? TableState.OLD_ROWS : tableState;
    }

    /** Before the first write of a connection that goes on with the session's numbers. */
    void resume(long logonSeq) {
        if (loadedVersion != FORMAT_VERSION) {
            upgradeSeq = logonSeq;
            restate();
        }
    }

    /** The same for one that starts them again. What belongs to another history is dropped. */
    void resetIn(long current) {
        if (history != current) {
            history = current;
            cursor = null;
            senders.clear();
            sent.clear();
            Arrays.fill(startedAt, NOWHERE);
        }
        reset();
    }

    /** Whether a release before 0.3.0 may have had the first copy of this incoming message. */
    boolean predatesUpgrade(long seq) {
        return seq < upgradeSeq;
    }

    long history() {
        return history;
    }

    boolean isNew() {
        return marks.isEmpty();
    }

    long nextSeq() {
        return nextSeq;
    }

    /** Every incoming message up to this one has been accepted by the venue, or has its answer on the tape. */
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
        return startedAt[shard] < tape.durable();
    }

    boolean isOwn(Request accepted) {
        Listing listing = context.markets().listing();
        // The request may be from before its account moved to a new partition.
        for (int splits = listing.splits().size(); splits >= 0; splits--) {
            if (senders.contains(sender(splits, listing.partitionOf(accepted.account, splits), accepted.session))) {
                return true;
            }
        }
        return false;
    }

    boolean isAnswered(long seq) {
        return !answered.isEmpty() && answered.contains(seq);
    }

    int answeredAhead() {
        return answered.size();
    }

    /** Starts both sequences again. Orders and the cursor stay. */
    void reset() {
        nextSeq = 1;
        decidedSeq = 0;
        confirmedSeq = 0;
        upgradeSeq = 0;
        answered.clear();
        marks.clear();
        restate();
        tape.trim(marks.element().position);
    }

    /** Reports go on from somewhere else, for these accounts. */
    void startAfresh(Accounts wanted, ReportCursor from) {
        accounts = wanted;
        cursor = from;
        tableState = TableState.EXACT;
        sent.clear();
        Arrays.fill(startedAt, NOWHERE);
        restate();
    }

    /** The store reads the cursor as it seals a block, which must be between two frames of reports. */
    void follow(ReportCursor live) {
        cursor = live;
    }

    void setIdle(boolean value) {
        changed |= idle != value;
        idle = value;
    }

    void addSenders(List<Integer> shortSessions) {
        for (int partition = 0; partition < shortSessions.size(); partition++) {
            long sender = sender(
                    shortSessions.size() - context.markets().listing().firstPartitions(),
                    partition,
                    shortSessions.get(partition));
            if (!senders.contains(sender)) {
                logNumber(TapeRecord.SENDER, sender);
            }
            addSender(sender);
        }
    }

    /** Returns the message's MsgSeqNum. */
    long send(PlainMessage message) {
        message.write(beginMessage(message.kind(), nowMillis()));
        tape.finish();
        return nextSeq - 1;
    }

    /** Returns the position for {@link #markWorking}. */
    long send(Execution execution) {
        long nowMillis = nowMillis();
        execution.write(beginMessage(TapeRecord.EXECUTION, nowMillis), nowMillis);
        tape.finish();
        return tape.end() - 1;
    }

    void send(Unsent message) {
        tape.begin(message.kind).varint(nextSeq++).raw(message.rest);
        tape.finish();
    }

    /** Copies of the messages from a position on, other than the session's own. */
    List<Unsent> messagesFrom(long position) {
        List<Unsent> messages = new ArrayList<>();
        Decoder in = new Decoder();
        for (long at = position; at < tape.end(); ) {
            TapeRecord kind = tape.kindAt(at);
            at = tape.read(at, in);
            if (kind.isMessage() && kind != TapeRecord.SESSION_MESSAGE) {
                in.varint();
                messages.add(new Unsent(kind, new Encoder(0).raw(in)));
            }
        }
        return messages;
    }

    /** Says of a report in the open block that its order now rests. */
    void markWorking(long position) {
        tape.set(position, Execution.WORKING);
    }

    /** Notes that the message just sent answers an incoming one, which must not be acted on if it comes again. */
    void noteAnswered(long seq) {
        answered.add(seq);
        logNumber(TapeRecord.ANSWERED, seq);
    }

    /** The client has had every message up to this one. */
    void confirm(long seq) {
        confirmedSeq = Math.max(confirmedSeq, seq);
        changed = true;
    }

    /** Whether a block is due although nothing is to be sent. {@code lazily} leaves out mere movement. */
    boolean hasNews(long decided, boolean lazily) {
        boolean news = changed || tape.hasUnsealed() || (!lazily && decided != decidedSeq);
        for (int shard = 0; !news && cursor != null && shard <= cursor.transferLane(); shard++) {
            news = cursor.position(shard) != recorded.position(shard) && !(lazily && isRecorded(shard));
        }
        return news;
    }

    int historyBytes() {
        return tape.isTight() ? TIGHT_HISTORY_BYTES : HISTORY_BYTES;
    }

    void seal(long decided) {
        setDecided(Math.max(decided, decidedSeq));
        if (tape.end() - marks.getLast().position > historyBytes() + spacingBytes()) {
            restate();
        }
        logProgress();
        for (Mark mark : marks) {
            if (mark.seq <= confirmedSeq + 1 && tape.end() - mark.position >= historyBytes()) {
                tape.trim(mark.position);
            }
        }
        while (marks.element().position < tape.start()) {
            marks.remove();
        }
        changed = false;
        tape.seal(idle);
    }

    private long spacingBytes() {
        return Math.max(2 * restatedBytes, tape.isTight() ? 0 : Math.min(16 * restatedBytes, RARE_RESTATEMENT_BYTES));
    }

    private long nowMillis() {
        return TimeUnit.MICROSECONDS.toMillis(context.nowMicros());
    }

    private Encoder beginMessage(TapeRecord kind, long nowMillis) {
        context.wake();
        return tape.begin(kind).varint(nextSeq++).varint(nowMillis);
    }

    /** The block's own record of progress completes it. */
    private void restate() {
        long position = tape.align();
        marks.add(new Mark(position, nextSeq));
        Encoder out = tape.begin(TapeRecord.RESTATEMENT).u8(FORMAT_VERSION).varint(nextSeq);
        accounts.write(out);
        out.varint(history).varint(upgradeSeq);
        tape.finish();
        senders.forEach(sender -> logNumber(TapeRecord.SENDER, sender));
        answered.forEach(seq -> logNumber(TapeRecord.ANSWERED, seq));
        orders.restate();
        sent.restate();
        recorded = new ReportCursor(recorded.shards());
        restatedBytes = tape.end() - position;
    }

    private void logProgress() {
        Encoder out = tape.begin(TapeRecord.PROGRESS)
                .varint(nextSeq)
                .varint(decidedSeq)
                .flag(idle);
        out.code(tableState);
        for (int shard = 0; cursor != null && shard <= cursor.transferLane(); shard++) {
            long stamp = recorded.stamp(shard);
            if (cursor.position(shard) > recorded.position(shard) || cursor.stamp(shard) > stamp) {
                recorded.advance(shard, cursor);
                startedAt[shard] = Math.min(startedAt[shard], tape.end());
                out.varint(shard).varint(recorded.position(shard)).i32(recorded.chain(shard));
                out.signed(recorded.stamp(shard) - stamp).flag(recorded.isInGap(shard));
            }
        }
        tape.finish();
    }

    private void logNumber(TapeRecord kind, long number) {
        tape.begin(kind).varint(number);
        tape.finish();
    }

    private void load(TapeRecord kind, Decoder in, long position) {
        switch (kind) {
            case RESTATEMENT -> {
                loadedVersion = in.u8();
                if (loadedVersion > FORMAT_VERSION) {
                    throw new MalformedException("the tape has another format");
                }
                marks.add(new Mark(position, in.varint()));
                accounts = Accounts.read(in);
                history = loadedVersion > 2 ? in.varint() : History.FIRST;
                upgradeSeq = loadedVersion > 2 ? in.varint() : 0;
                senders.clear();
                answered.clear();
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
                tableState = loadedVersion > 1 ? TableState.ofCode(in.u8()) : TableState.EXACT;
                while (in.hasRemaining()) {
                    loadPlace(in.count(), in);
                }
            }
            case SENDER -> addSender(in.varint());
            case ANSWERED -> answered.add(in.varint());
            default -> {}
        }
        sent.load(kind, in);
        orders.load(kind, in);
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
        while (!answered.isEmpty() && answered.first() <= seq) {
            answered.removeFirst();
        }
    }

    private void addSender(long sender) {
        senders.addLast(sender);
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

    private static long sender(int splits, int partition, int shortSession) {
        return ((long) splits * Stamp.MAX_PARTITIONS + partition) << Integer.SIZE | shortSession;
    }
}
