package kestrel.protocol;

import java.util.StringJoiner;
import org.jspecify.annotations.Nullable;

/**
 * Levels of one ladder as a shard reports them, and a cursor over them: {@link #next} sets the fields.
 *
 * <p>A level is a byte of flags, the signed steps of its quote's id (if that differs) and of its price from the level
 * before, and its total. Its filled lots and their value follow if it has traded, and its outcome if it has ended. The public ids of
 * levels that stand and are not new are written apart, where clients of 0.6.0 leave them unread.
 */
public final class LevelList {
    private static final Outcome[] OUTCOMES = Outcome.values();
    private static final int SELL = 1;
    private static final int OTHER_QUOTE = 2;
    private static final int TRADED = 4;
    private static final int ENDED = 8;
    private static final int KEPT = 16;
    /** On the first level. */
    private static final int ANY_KEPT = 32;

    private static final int CUT = 64;

    private static final int MAX_LEVEL_BYTES = 2 + 5 * Encoder.MAX_VARINT_BYTES;

    /** The client order id of the quote that made the level. */
    public long quoteId;

    public Side side = Side.BUY;
    public long price;
    public long total;
    public long filled;
    public long filledValue;
    /** Null if it stands. */
    public @Nullable Outcome outcome;

    /** Whether the quote at hand asked for more lots than its lock pays for. */
    public boolean cut;

    private int lastAt;
    private long keptId;
    private int index;
    private final Encoder bytes = new Encoder(0);
    private final Encoder keptIds = new Encoder(0);
    private final Decoder keptIn = new Decoder();
    private final Decoder in = Decoder.lenient();

    public void clear() {
        bytes.clear();
        keptIds.clear();
        rewind();
    }

    public void add(
            long id, Side newSide, long ticks, long lots, long filledLots, long value, @Nullable Outcome ending) {
        add(id, newSide, ticks, lots, filledLots, value, ending, 0);
    }

    /** The public id is zero unless the level stands, and {@link PublicIds#ofLevel} does not give it. */
    public void add(
            long id,
            Side newSide,
            long ticks,
            long lots,
            long filledLots,
            long value,
            @Nullable Outcome ending,
            long publicId) {
        int at = bytes.reserve(MAX_LEVEL_BYTES);
        byte[] to = bytes.array();
        lastAt = at;
        to[at++] = (byte) ((newSide == Side.SELL ? SELL : 0)
                | (id == quoteId ? 0 : OTHER_QUOTE)
                | (filledLots == 0 ? 0 : TRADED)
                | (ending == null ? 0 : ENDED)
                | (publicId == 0 ? 0 : KEPT));
        if (id != quoteId) {
            at = Bytes.putVarint(to, at, Encoder.zigzag(id - quoteId));
        }
        at = Bytes.putVarint(to, Bytes.putVarint(to, at, Encoder.zigzag(ticks - price)), lots);
        if (filledLots != 0) {
            at = Bytes.putVarint(to, Bytes.putVarint(to, at, filledLots), value);
        }
        if (ending != null) {
            to[at++] = (byte) ending.ordinal();
        }
        if (publicId != 0) {
            to[0] |= ANY_KEPT;
            keptIds.signed(publicId);
        }
        bytes.rewind(at);
        quoteId = id;
        price = ticks;
    }

    /** Marks the level that was added last as {@link #cut}. */
    public void markCut() {
        bytes.array()[lastAt] |= CUT;
    }

    public boolean isEmpty() {
        return bytes.isEmpty();
    }

    /** Goes back before the first level. Nothing more may be added until the list is cleared. */
    public LevelList rewind() {
        in.wrap(bytes);
        keptIn.wrap(keptIds);
        quoteId = 0;
        index = -1;
        price = 0;
        return this;
    }

    public boolean next() {
        if (!in.hasRemaining()) {
            return false;
        }
        int flags = in.u8();
        side = (flags & SELL) != 0 ? Side.SELL : Side.BUY;
        quoteId += (flags & OTHER_QUOTE) != 0 ? in.signed() : 0;
        price += in.signed();
        total = in.varint();
        filled = (flags & TRADED) != 0 ? in.varint() : 0;
        filledValue = (flags & TRADED) != 0 ? in.varint() : 0;
        outcome = (flags & ENDED) != 0 ? in.openCode(OUTCOMES) : null;
        keptId = (flags & KEPT) != 0 && keptIn.hasRemaining() ? keptIn.signed() : 0;
        cut = (flags & CUT) != 0;
        index++;
        return true;
    }

    /** Of a level that stands after the change with this number. */
    public long publicId(long pairSeq) {
        return keptId != 0 ? keptId : PublicIds.ofLevel(pairSeq, index);
    }

    public @Nullable Detail detail() {
        return cut ? Detail.SHORT_LOCK : null;
    }

    public long open() {
        return total - filled;
    }

    public OrderState state() {
        return new OrderState("", price, total, filled, filledValue);
    }

    void write(Encoder out) {
        out.blob(bytes);
    }

    void read(Decoder from) {
        bytes.clear().raw(from.blob(in));
        keptIds.clear();
    }

    void writeKeptIds(Encoder out) {
        if (hasKeptIds()) {
            out.blob(keptIds);
        }
    }

    void readKeptIds(Decoder from) {
        if (hasKeptIds()) {
            keptIds.raw(from.blob(keptIn));
        }
    }

    private boolean hasKeptIds() {
        return !bytes.isEmpty() && (bytes.array()[0] & ANY_KEPT) != 0;
    }

    /** It moves the cursor. */
    @Override
    public String toString() {
        StringJoiner text = new StringJoiner(", ", "[", "]");
        for (rewind(); next(); ) {
            text.add("#%d %s %d@%d%s"
                    .formatted(
                            quoteId,
                            Words.of(side),
                            open(),
                            price,
                            outcome == null ? (cut ? " cut" : "") : " " + Words.of(outcome)));
        }
        return text.toString();
    }
}
