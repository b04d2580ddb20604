package kestrel.funds.retries;

import kestrel.protocol.Action;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import kestrel.protocol.Fingerprint;
import kestrel.protocol.OrderState;
import kestrel.protocol.Outcome;
import kestrel.protocol.Reason;
import kestrel.protocol.Request;
import kestrel.protocol.Side;
import kestrel.protocol.funds.Fate;

/** What funds remembers of one request marked once. Mutable, so that one object serves every lookup. */
public final class Receipt {
    private static final int ACTION_SHIFT = 24;
    private static final int SIDE_SHIFT = 16;
    private static final int STATE_SHIFT = 8;

    /** In a row, above the action. */
    private static final int HAS_LABEL = 1 << 7;

    private static final long ENDING_MASK = 0xFFFF;

    long account;
    long clientOrderId;

    /** Half of the request's, which is enough to tell two that share an id apart. */
    int fingerprint;

    /** See {@link kestrel.protocol.Request#origin}. */
    int origin;

    /** From the high bit: pair (32 bits), action (8), side (8), state (8), and the outcome or reason (8). */
    long kind;

    long price;
    long total;

    /** An order's filled lots, or another request's target. */
    long detail;

    /** Or the stop price of an order that ended before it entered its book. See {@link OrderState#stored}. */
    long filledValue;

    /** Of an order that has ended. */
    String label = "";

    private boolean rowHasLabel;

    /** The ending is an outcome or a reason. */
    public static long kind(Request request, Fate.State state, int ending) {
        int side = request.action == Action.NEW ? request.side.ordinal() : 0;
        return (long) request.pair << Integer.SIZE
                | request.action.ordinal() << ACTION_SHIFT
                | side << SIDE_SHIFT
                | state.ordinal() << STATE_SHIFT
                | ending;
    }

    static boolean isPending(long kind) {
        return byteOf(kind, STATE_SHIFT) == Fate.State.PENDING.ordinal();
    }

    static long finished(long kind, Outcome outcome) {
        return (kind & ~ENDING_MASK) | (long) Fate.State.DONE.ordinal() << STATE_SHIFT | outcome.ordinal();
    }

    /** A receipt does not say under which rules it was made. */
    public boolean isOf(Request request) {
        return fingerprint == (int) Fingerprint.of(request, true)
                || fingerprint == (int) Fingerprint.of(request, false);
    }

    /** Whether it is of the request as its API has read that on one of the pair's earlier grids. */
    public boolean isOfEarlierReading(Request request) {
        return Fingerprint.isAmongEarlier(fingerprint, request);
    }

    public boolean hasOrigin(int wanted) {
        return origin == wanted;
    }

    /** Whether it was rejected because another request had its id. */
    public boolean isOfDuplicate() {
        return wasRejectedAs(Reason.DUPLICATE_ID);
    }

    public boolean wasRejected() {
        return byteOf(kind, STATE_SHIFT) == Fate.State.REJECTED.ordinal();
    }

    public boolean wasRejectedAs(Reason reason) {
        return wasRejected() && byteOf(kind, 0) == reason.ordinal();
    }

    /** The mark of a missed order. Its id is a hash, and says nothing of the account's ids. */
    boolean isOfMiss() {
        return account < 0 && wasRejected();
    }

    public int pair() {
        return (int) (kind >> Integer.SIZE);
    }

    /** Release 0.5.0's mark for a missed id above that of the request which named it. */
    boolean isOfStray() {
        return account < 0 && byteOf(kind, STATE_SHIFT) == Fate.State.UNKNOWN.ordinal();
    }

    boolean isOfQuote() {
        return byteOf(kind, ACTION_SHIFT) == Action.QUOTE.ordinal();
    }

    boolean isOfCancel() {
        return byteOf(kind, ACTION_SHIFT) == Action.CANCEL.ordinal();
    }

    /** An order counts as pending here until it ends. */
    public Fate fate() {
        Fate.State state = Fate.State.values()[byteOf(kind, STATE_SHIFT)];
        Action action = Action.values()[byteOf(kind, ACTION_SHIFT)];
        return new Fate(
                state,
                state == Fate.State.REJECTED ? Reason.values()[byteOf(kind, 0)] : null,
                state == Fate.State.DONE ? Outcome.values()[byteOf(kind, 0)] : null,
                action,
                pair(),
                Side.values()[byteOf(kind, SIDE_SHIFT)],
                action == Action.NEW ? 0 : detail,
                OrderState.stored(label, price, total, action == Action.NEW ? detail : 0, filledValue));
    }

    void write(Encoder out) {
        out.signed(account).varint(clientOrderId);
        out.u8((label.isEmpty() ? 0 : HAS_LABEL)
                | byteOf(kind, ACTION_SHIFT) << 4
                | byteOf(kind, SIDE_SHIFT) << 3
                | byteOf(kind, STATE_SHIFT));
        out.u8(byteOf(kind, 0)).signed(kind >> Integer.SIZE).i32(fingerprint);
        out.varint(price).varint(total).varint(detail).varint(filledValue);
        if (!label.isEmpty()) {
            out.text(label);
        }
        if (origin != 0) {
            out.i32(origin);
        }
    }

    /** Sets only the account, the id and the action. */
    void readStart(Decoder in) {
        account = in.signed();
        clientOrderId = in.varint();
        int packed = in.u8();
        rowHasLabel = (packed & HAS_LABEL) != 0;
        kind = (long) (packed >> 4 & 7) << ACTION_SHIFT | (packed >> 3 & 1) << SIDE_SHIFT | (packed & 7) << STATE_SHIFT;
    }

    void readRest(Decoder in) {
        kind |= in.u8() | in.signed() << Integer.SIZE;
        fingerprint = in.i32();
        price = in.varint();
        total = in.varint();
        detail = in.varint();
        filledValue = in.varint();
        label = rowHasLabel ? in.text() : "";
        // A row is padded with zeros.
        origin = in.remaining() < Integer.BYTES ? 0 : in.i32();
    }

    private static int byteOf(long word, int shift) {
        return (int) (word >>> shift) & 0xFF;
    }
}
