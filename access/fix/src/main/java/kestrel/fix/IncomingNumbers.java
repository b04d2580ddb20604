package kestrel.fix;

import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.stream.LongStream;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;

/** What a session remembers of its client's MsgSeqNums: which are decided, and the origin by which funds knows each message. */
final class IncomingNumbers {
    /** Twice the most that can be undecided, so that {@link #fold} writes less than it drops. */
    private static final int FOLD_AT = 2 * OrderEntry.MAX_UNDECIDED;

    private final SessionStore sessionStore;

    /** Those that have had their answer while an earlier one has not. */
    private final NavigableSet<Long> answered = new TreeSet<>();

    /** Every message up to this one is decided, but for those that are {@link #stillOpen}. */
    private long foldedSeq;

    private final NavigableSet<Long> stillOpen = new TreeSet<>();

    private long decidedSeq;

    /** Drawn whenever the sequences start, so that a number that comes round again has another origin. */
    private int firstOrigin;

    /** The MsgSeqNum of the Logon with which the origins began, or zero. */
    private long firstOriginSeq;

    /** The MsgSeqNum of the Logon with which these sequences began, if they may have been another key's. */
    private long firstLogonSeq;

    /** The MsgSeqNum of the first Logon after a release before 0.3.0 had the session, or zero. */
    private long upgradeSeq;

    IncomingNumbers(SessionStore sessionStore) {
        this.sessionStore = sessionStore;
    }

    /** Every message up to this one has been accepted by the venue, or has its answer on the session store. */
    long decidedSeq() {
        return decidedSeq;
    }

    void setDecided(long seq) {
        decidedSeq = seq;
        while (!answered.isEmpty() && answered.first() <= seq) {
            answered.removeFirst();
        }
        if (foldedSeq <= seq && foldedSeq != 0) {
            foldedSeq = 0;
            stillOpen.clear();
        }
    }

    /** A Logon must have a higher number, or the new messages that follow it would be taken for copies. */
    long usedSeq() {
        return Math.max(decidedSeq, foldedSeq);
    }

    /** Whether one request that waits has let many answers gather behind it. All messages up to {@code lastSeq} have been read. */
    boolean isFoldDue(long lastSeq) {
        return answered.size() >= FOLD_AT && lastSeq - foldedSeq >= FOLD_AT;
    }

    /** Keeps the few undecided messages up to this one, in place of the many that have been answered. */
    void fold(long lastSeq, LongStream undecided) {
        foldThrough(lastSeq);
        undecided.forEach(stillOpen::add);
        writeFold();
    }

    private void foldThrough(long seq) {
        foldedSeq = seq;
        stillOpen.clear();
        answered.headSet(seq, true).clear();
    }

    private void writeFold() {
        sessionStore.writeNumber(SessionStoreRecord.DECIDED_AHEAD, foldedSeq);
        stillOpen.forEach(seq -> sessionStore.writeNumber(SessionStoreRecord.STILL_OPEN, seq));
    }

    boolean isAnswered(long seq) {
        return (!answered.isEmpty() && answered.contains(seq))
                || (seq <= foldedSeq && seq > decidedSeq && !stillOpen.contains(seq));
    }

    int answeredAhead() {
        return answered.size();
    }

    /** Notes that the message just sent answers this one, which must not be acted on if it comes again. */
    void noteAnswered(long seq) {
        answered.add(seq);
        sessionStore.writeNumber(SessionStoreRecord.ANSWERED, seq);
    }

    /** The {@link kestrel.protocol.Request#origin} of every copy of this message. None is read before the Logon's reply is durable. */
    int originOf(long seq) {
        return (firstOrigin + (int) seq) | Integer.MIN_VALUE;
    }

    /** Its {@link kestrel.protocol.Request#sequence}. */
    long sequenceOf(long seq) {
        return ((long) (firstOrigin >>> 2) << Integer.SIZE) + seq;
    }

    /** Whether this message may have been sent, and answered, under another key. */
    boolean predatesSession(long seq) {
        return seq < firstLogonSeq;
    }

    /** Whether an earlier release, or another session, may have sent this message to funds without its origin. */
    boolean predatesOrigins(long seq) {
        return seq < firstOriginSeq;
    }

    /** Whether a release before 0.3.0 may have had the first copy of this message. */
    boolean predatesUpgrade(long seq) {
        return seq < upgradeSeq;
    }

    /** For when the sequences start again. A restatement must follow. */
    void restart(int newOrigin) {
        decidedSeq = 0;
        firstOrigin = newOrigin;
        firstOriginSeq = 0;
        firstLogonSeq = 0;
        upgradeSeq = 0;
        forgetAnswered();
    }

    /** Follows a {@link #restart} at a Logon. An engine may bring its numbers from a session that this session store knows nothing of. */
    void beginAt(long logonSeq) {
        firstOriginSeq = logonSeq;
        firstLogonSeq = sessionStore.mayHavePredecessor() ? logonSeq : 0;
    }

    /** For a session that goes on from a session store of an earlier format, which had no origins. A restatement must follow. */
    void upgradeAt(long logonSeq, int format, int newOrigin) {
        firstOrigin = newOrigin;
        firstOriginSeq = logonSeq;
        upgradeSeq = format < 3 ? logonSeq : upgradeSeq;
    }

    /** Its part of a restatement's first record. */
    void writeOrigins(Encoder out) {
        out.varint(upgradeSeq).i32(firstOrigin);
    }

    void loadOrigins(Decoder in, int format) {
        upgradeSeq = format > 2 ? in.varint() : 0;
        firstOrigin = format > 3 ? in.i32() : 0;
        forgetAnswered();
    }

    /** Its part of a record of progress, beyond {@link #decidedSeq}. */
    void writeLogons(Encoder out) {
        out.varint(firstOriginSeq).varint(firstLogonSeq);
    }

    void loadLogons(Decoder in, int format) {
        firstOriginSeq = format > 3 ? in.varint() : 0;
        firstLogonSeq = format > 3 ? in.varint() : 0;
    }

    private void forgetAnswered() {
        foldThrough(0);
        answered.clear();
    }

    void restateAnswered() {
        if (foldedSeq != 0) {
            writeFold();
        }
        answered.forEach(seq -> sessionStore.writeNumber(SessionStoreRecord.ANSWERED, seq));
    }

    void loadAnswered(Decoder in) {
        answered.add(in.varint());
    }

    void loadFold(Decoder in) {
        foldThrough(in.varint());
    }

    void loadStillOpen(Decoder in) {
        stillOpen.add(in.varint());
    }
}
