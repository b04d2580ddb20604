package kestrel.fix.wire;

import com.paritytrading.philadelphia.fix44.FIX44MsgTypes;
import com.paritytrading.philadelphia.fix44.FIX44Tags;
import kestrel.client.Amount;
import kestrel.client.Step;
import kestrel.protocol.TextIds;
import org.jspecify.annotations.Nullable;

/**
 * An order, cancel or replace of a known {@linkplain Shapes shape}, whose fields either have one of the parts below, or change nothing.
 * The others' values have been validated. A part's has not, so it must be read by a method here that has the strictest rule for it,
 * or the message be left to the {@link Parser}. Reused.
 */
public final class UsualMessage {
    public static final int SENDER = 0;
    public static final int TARGET = 1;
    public static final int SEQ = 2;
    static final int SENDING_TIME = 3;
    public static final int ACCOUNT = 4;
    public static final int CL_ORD_ID = 5;
    public static final int ORIG_CL_ORD_ID = 6;
    public static final int ORDER_ID = 7;
    static final int SYMBOL = 8;
    public static final int SIDE = 9;
    public static final int QUANTITY = 10;
    public static final int ORD_TYPE = 11;
    public static final int PRICE = 12;
    public static final int TIME_IN_FORCE = 13;
    public static final int EXEC_INST = 14;
    public static final int CURRENCY = 15;
    public static final int SELF_TRADE = 16;
    private static final int PARTS = 17;

    /** In place of a part, for a field that needs only to be valid. */
    static final int NO_PART = -1;

    /** Likewise, for one that makes its message unusual. */
    static final int UNUSUAL = -2;

    /** What {@link #code} gives for a part that is absent, and for one of several characters. */
    public static final char ABSENT = 0xFFFF;

    private static final char NO_CODE = 0xFFFE;

    private static final int MAX_DIGITS = 18;

    public char type;
    public long seq;
    public long sentMicros;

    /** Zero if it names none. */
    public long account;

    /** The {@link TextIds#of} its ClOrdID, and of its OrigClOrdID or else zero. */
    public long id;

    public long origId;

    /** Null unless its Symbol is listed. */
    public Symbols.@Nullable Market market;

    /** Where the next message starts. */
    int end;

    private final int[] bounds = new int[2 * PARTS];
    private final Value value = new Value();
    private byte[] bytes = {};
    private int parts;

    /** What a field is in a message of this type. */
    static int partOf(char type, int tag) {
        boolean isCancel = type == FIX44MsgTypes.OrderCancelRequest;
        boolean isNew = type == FIX44MsgTypes.NewOrderSingle;
        return switch (tag) {
            case FIX44Tags.SenderCompID -> SENDER;
            case FIX44Tags.TargetCompID -> TARGET;
            case FIX44Tags.MsgSeqNum -> SEQ;
            case FIX44Tags.SendingTime -> SENDING_TIME;
            case FIX44Tags.Account -> ACCOUNT;
            case FIX44Tags.ClOrdID -> CL_ORD_ID;
            case FIX44Tags.Symbol -> SYMBOL;
            case FIX44Tags.OrigClOrdID -> isNew ? UNUSUAL : ORIG_CL_ORD_ID;
            case FIX44Tags.OrderID -> isNew ? UNUSUAL : ORDER_ID;
            case FIX44Tags.Side -> isCancel ? NO_PART : SIDE;
            case FIX44Tags.OrderQty -> isCancel ? NO_PART : QUANTITY;
            case FIX44Tags.OrdType -> isCancel ? NO_PART : ORD_TYPE;
            case FIX44Tags.Price -> isCancel ? NO_PART : PRICE;
            case FIX44Tags.TimeInForce -> isCancel ? NO_PART : TIME_IN_FORCE;
            case FIX44Tags.ExecInst -> isCancel ? NO_PART : EXEC_INST;
            case FIX44Tags.Currency -> isCancel ? NO_PART : CURRENCY;
            case Kestrel.SELF_TRADE -> isCancel ? NO_PART : SELF_TRADE;
            default -> Support.idleValues(type, tag) == null ? UNUSUAL : NO_PART;
        };
    }

    void begin(byte[] array, char newType) {
        bytes = array;
        type = newType;
        parts = 0;
    }

    /** Returns false if the message has had that part. */
    boolean add(int part, int start, int limit) {
        boolean isFirst = !has(part);
        parts |= 1 << part;
        bounds[2 * part] = start;
        bounds[2 * part + 1] = limit - start;
        return isFirst;
    }

    /** Reads the numbers that every request has, and returns whether they are sound. */
    boolean finish(Timestamps timestamps) {
        seq = number(SEQ);
        account = has(ACCOUNT) ? number(ACCOUNT) : 0;
        sentMicros = has(SENDING_TIME) ? timestamps.micros(value(SENDING_TIME)) : Timestamps.INVALID;
        return seq > 0
                && (account > 0 || !has(ACCOUNT))
                && sentMicros != Timestamps.INVALID
                && has(CL_ORD_ID)
                && has(SYMBOL);
    }

    void hashNames(TextIds.Hasher hasher) {
        id = hasher.idOf(bytes, offset(CL_ORD_ID), length(CL_ORD_ID));
        origId = has(ORIG_CL_ORD_ID) ? hasher.idOf(bytes, offset(ORIG_CL_ORD_ID), length(ORIG_CL_ORD_ID)) : 0;
    }

    public boolean has(int part) {
        return (parts & 1 << part) != 0;
    }

    /** The bytes in which a part that it has starts at its {@link #offset}. */
    public byte[] array() {
        return bytes;
    }

    public int offset(int part) {
        return bounds[2 * part];
    }

    public int length(int part) {
        return bounds[2 * part + 1];
    }

    public boolean is(int part, String text) {
        return has(part) && value(part).is(text);
    }

    /** The part's one character, or {@link #ABSENT}, or else a character that no byte stands for. */
    public char code(int part) {
        return !has(part) ? ABSENT : length(part) == 1 ? (char) (bytes[offset(part)] & 0xFF) : NO_CODE;
    }

    /** Negative unless it is digits, and so few that they surely fit. */
    public long number(int part) {
        if (!has(part) || length(part) > MAX_DIGITS) {
            return -1;
        }
        byte[] text = bytes;
        long number = 0;
        for (int at = offset(part), limit = at + length(part); at < limit; at++) {
            int digit = text[at] - '0';
            if (digit < 0 || digit > 9) {
                return -1;
            }
            number = number * 10 + digit;
        }
        return number;
    }

    /** How many steps the part's decimal is. It is not positive for anything but a plain, whole and positive count. */
    public long count(int part, Step step, Amount scratch) {
        return has(part) && length(part) <= MAX_DIGITS && scratch.parsePlain(value(part)) ? scratch.count(step) : 0;
    }

    Value value(int part) {
        value.wrap(bytes, offset(part), offset(part) + length(part));
        return value;
    }
}
