package kestrel.funds.retries;

import kestrel.protocol.Action;
import kestrel.protocol.Bytes;
import kestrel.protocol.Fingerprint;
import kestrel.protocol.Label;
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

    private static final long ENDING_MASK = 0xFFFF;

    public long account;
    public long clientOrderId;

    /** Half of the request's, which is enough to tell two that share an id apart. */
    public int fingerprint;

    /** See {@link kestrel.protocol.Request#origin}. */
    public int origin;

    /** From the high bit: pair (32 bits), action (8), side (8), state (8), and the outcome or reason (8). */
    public long kind;

    public long price;
    public long total;

    /** An order's filled lots, or another request's target. */
    public long detail;

    /** Or the stop price of an order that ended before it entered its book. See {@link OrderState#stored}. */
    public long filledValue;

    /** Of an order that has ended. */
    final long[] label = new long[Label.MAX_WORDS];

    public int labelWords;

    /** The ending is an outcome or a reason. */
    public static long kind(Request request, Fate.State state, int ending) {
        int side = request.action == Action.NEW ? request.side.ordinal() : 0;
        return kind(request.pair, request.action.ordinal(), side, state.ordinal(), ending);
    }

    /** From ordinals. */
    public static long kind(int pair, int action, int side, int state, int ending) {
        return (long) pair << Integer.SIZE
                | action << ACTION_SHIFT
                | side << SIDE_SHIFT
                | state << STATE_SHIFT
                | ending;
    }

    public static boolean isPending(long kind) {
        return byteOf(kind, STATE_SHIFT) == Fate.State.PENDING.ordinal();
    }

    public static long finished(long kind, Outcome outcome) {
        return (kind & ~ENDING_MASK) | (long) Fate.State.DONE.ordinal() << STATE_SHIFT | outcome.ordinal();
    }

    public boolean isOf(Request request) {
        return Fingerprint.matches(fingerprint, request);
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
                OrderState.stored(labelText(), price, total, action == Action.NEW ? detail : 0, filledValue));
    }

    /** For a request as it is accepted or rejected. */
    void set(long newAccount, long id, long newFingerprint, long newKind, int newOrigin) {
        account = newAccount;
        clientOrderId = id;
        fingerprint = (int) newFingerprint;
        kind = newKind;
        origin = Math.min(0, newOrigin);
        labelWords = 0;
    }

    void setTerms(long newPrice, long newTotal, long newDetail, long newFilledValue) {
        price = newPrice;
        total = newTotal;
        detail = newDetail;
        filledValue = newFilledValue;
    }

    /** Takes the label's next {@link Label#word}, and returns whether there may be another. */
    public boolean addToLabel(long word) {
        label[labelWords] = word;
        labelWords += word == 0 ? 0 : 1;
        return word != 0 && labelWords < label.length;
    }

    private String labelText() {
        byte[] text = new byte[labelWords * Long.BYTES];
        int length = 0;
        for (int i = 0; i < labelWords; i++) {
            length = Label.putWord(label[i], text, length);
        }
        return Bytes.getAscii(text, 0, length);
    }

    public int action() {
        return byteOf(kind, ACTION_SHIFT);
    }

    public int side() {
        return byteOf(kind, SIDE_SHIFT);
    }

    public int state() {
        return byteOf(kind, STATE_SHIFT);
    }

    public int ending() {
        return byteOf(kind, 0);
    }

    private static int byteOf(long word, int shift) {
        return (int) (word >>> shift) & 0xFF;
    }
}
