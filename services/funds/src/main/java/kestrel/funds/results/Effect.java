package kestrel.funds.results;

import kestrel.protocol.Bytes;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import kestrel.protocol.Outcome;

/**
 * A view of one thing that feedback does to a partition, as {@link EffectWriter} hands it to {@link Feedback}. Its fields
 * have fixed places, so that reading it costs the machine's thread next to nothing. It is never stored or sent.
 */
public final class Effect {
    /** Each says what it has beyond its lane, and what follows that as its tail. */
    enum Kind {
        /** An order, the asset that it receives, the fee, its seat; then price, lots, stamp and trade sequence number. */
        FILL,
        /** The pair, the account, the level's price as the id, and the fee; then its side, and the trade's price, lots and time. */
        LEVEL_FILL,
        /** Only a tail: the result of a {@link kestrel.protocol.LadderChange}. */
        LADDER,
        /** An account and an asset, whose limit the shard has set. */
        VALUE_LIMIT,
        /** The asset, the account, and the setting's number as the id, and its units; then its window. For any partition's account. */
        NUMBERED_LIMIT,
        /** The quote asset, another partition's account, and the time of its level's fill as the id, and that fill's value. */
        OTHERS_LEVEL_FILL,
        /** An order, and as units its {@link kestrel.protocol.Conditions#trigger}, or zero once it is triggered; then the limit with which it enters. */
        STOP_PRICE,
        /** An asset and units, of another partition's account's fee. */
        FEE,
        /** An account, an asset and signed units: one side of a rebate. */
        REBATE,
        /** An order and units. */
        RELEASE,
        /** An order and the units that it releases. */
        END,
        /** As {@link #END}, with an outcome; then the order's last price and total. */
        TRACKED_END,
        /** A request marked once that is no order, and its outcome. The subject is {@link kestrel.protocol.Quotes#pairOf}. */
        RECEIPT_END,
        /** The target, its pair, the outcome and the released units; then price, total, lock, paid asset and label. */
        REPLACE_END,
        /** A session's short number as the id, and the orders that its {@code fok} looked at as units. */
        VISITS,
        /** The stamp as the id, own requests as the subject, trades as units, and the account that was cut short or zero. */
        RESULTS_END,
        /** The account whose request's cascade begins, or zero as that ends. */
        CASCADE,
        /** A pair, the ordinal of its phase as the id, and the end of its pause as units. */
        PHASE,
        /** A pair, and as units the time at which its resting stops want a prompt. */
        STOPS_REST,
        /** The shard needs a later stamp to go on. */
        RESUME,
        /** An account, an asset and the units that were settled. */
        POSTING,
        /** The latest stamp as the id, and movements as units. */
        LEDGER_END,
        /** The stamp as the id; then the operation. */
        OPERATION
    }

    // The seats of an order in the latest trade. A fill takes one, and later effects that name it need no search.
    static final int NO_SEAT = 0;
    static final int MAKER = 1;
    static final int TAKER = 2;
    static final int SEATS = 3;

    private static final Kind[] KINDS = Kind.values();
    private static final Outcome[] OUTCOMES = Outcome.values();

    private static final int KIND = 0;
    private static final int OUTCOME = 1;
    private static final int SEAT = 2;
    private static final int LENGTH = 4;
    private static final int LANE = 8;
    private static final int SUBJECT = 12;
    private static final int ACCOUNT = 16;
    private static final int ID = 24;
    private static final int UNITS = 32;
    private static final int TAIL = 40;

    private byte[] bytes = {};
    private int at;
    /** The first eight bytes. */
    private long head;

    /** Returns where the effect starts. The subject is an asset, a pair or a count. */
    static int write(Encoder out, Kind kind, int lane, int subject, long account, long id, long units) {
        int start = out.reserve(TAIL);
        byte[] to = out.array();
        Bytes.putLong(to, start + KIND, kind.ordinal() | (long) TAIL << (LENGTH * Byte.SIZE));
        Bytes.putInt(to, start + LANE, lane);
        Bytes.putInt(to, start + SUBJECT, subject);
        Bytes.putLong(to, start + ACCOUNT, account);
        Bytes.putLong(to, start + ID, id);
        Bytes.putLong(to, start + UNITS, units);
        return start;
    }

    static void writeOutcome(Encoder out, int start, Outcome outcome) {
        out.array()[start + OUTCOME] = (byte) outcome.ordinal();
    }

    static void writeSeat(Encoder out, int start, int seat) {
        out.array()[start + SEAT] = (byte) seat;
    }

    /** Adds lots and their fee to a {@link Kind#FILL} if it has that price, and returns whether it did. */
    static boolean addToFill(Encoder out, int start, long price, long lots, long fee) {
        byte[] to = out.array();
        if (Bytes.getLong(to, start + TAIL) != price) {
            return false;
        }
        int lotsAt = start + TAIL + Long.BYTES;
        Bytes.putLong(to, lotsAt, Math.addExact(Bytes.getLong(to, lotsAt), lots));
        Bytes.putLong(to, start + UNITS, Math.addExact(Bytes.getLong(to, start + UNITS), fee));
        return true;
    }

    /** Makes all that has been written since the effect into its tail. */
    static void endTail(Encoder out, int start) {
        Bytes.putInt(out.array(), start + LENGTH, out.size() - start);
    }

    public void wrap(byte[] source) {
        bytes = source;
    }

    /** Returns where the next effect starts. */
    public int moveTo(int start) {
        at = start;
        head = Bytes.getLong(bytes, start);
        return start + headAt(LENGTH);
    }

    Kind kind() {
        return KINDS[(byte) headAt(KIND)];
    }

    Outcome outcome() {
        return OUTCOMES[(byte) headAt(OUTCOME)];
    }

    int seat() {
        return (byte) headAt(SEAT);
    }

    public int lane() {
        return Bytes.getInt(bytes, at + LANE);
    }

    public int subject() {
        return Bytes.getInt(bytes, at + SUBJECT);
    }

    public long account() {
        return Bytes.getLong(bytes, at + ACCOUNT);
    }

    long id() {
        return Bytes.getLong(bytes, at + ID);
    }

    public long units() {
        return Bytes.getLong(bytes, at + UNITS);
    }

    Decoder tail(Decoder view) {
        return view.wrap(bytes, at + TAIL, headAt(LENGTH) - TAIL);
    }

    private int headAt(int offset) {
        return (int) (head >>> (offset * Byte.SIZE));
    }
}
