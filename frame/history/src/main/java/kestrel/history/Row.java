package kestrel.history;

import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;

/** What a {@link MergedFile} says of one key. Rows sort by their kind, and then by the key's two numbers. */
final class Row {
    enum Kind {
        /** Operators' actions. */
        OPERATIONS,
        /** By pair and number, a trade that has been reversed. */
        REVERSED,
        /** By pair, with the range of its trades' numbers. */
        TRADES,
        /** By account, with the range of its orders' ids. */
        ACCOUNT,
        /** By account and asset. {@link #low} is the net of its postings. */
        SUM,
        /** By the halves of the digest of its id. */
        RETIRED_BATCH
    }

    static final int RANK_BITS = 46;

    private static final int FIRST_RANK_BITS = 35;
    private static final int SECOND_RANK_BITS = 8;
    private static final Kind[] KINDS = Kind.values();
    private static final int KIND_BITS = 7;
    private static final int HAS_SECOND = 8;
    private static final int HAS_RANGE = 16;

    Kind kind = Kind.OPERATIONS;
    long first;
    long second;

    /** A bit for each of the file's parts that has the key. */
    int parts;

    /** The range is empty if this is above {@link #high}. */
    long low;

    long high;

    /** With an empty range, and in no part. */
    Row key(Kind newKind, long newFirst, long newSecond) {
        kind = newKind;
        first = newFirst;
        second = newSecond;
        parts = 0;
        low = kind == Kind.SUM ? 0 : Long.MAX_VALUE;
        high = Long.MIN_VALUE;
        return this;
    }

    Row withId(long id) {
        low = id;
        high = id;
        return this;
    }

    Row withSum(long units) {
        low = units;
        return this;
    }

    Row copy(Row other) {
        return key(other.kind, other.first, other.second).add(other);
    }

    /** Takes in another of the same key. */
    Row add(Row other) {
        parts |= other.parts;
        low = kind == Kind.SUM ? low + other.low : Math.min(low, other.low);
        high = Math.max(high, other.high);
        return this;
    }

    boolean hasIds() {
        return kind != Kind.SUM && low <= high;
    }

    boolean covers(long id) {
        return low <= id && id <= high;
    }

    int compareKeys(Row other) {
        return kind != other.kind
                ? kind.compareTo(other.kind)
                : first != other.first ? Long.compare(first, other.first) : Long.compare(second, other.second);
    }

    /** Keys with different ranks sort as those do. It has {@link #RANK_BITS} bits, and tells all usual accounts and assets apart. */
    long rank() {
        long mostFirst = (1L << FIRST_RANK_BITS) - 1;
        long ofSecond = first <= 0 || first >= mostFirst ? 0 : Math.clamp(second, 0, (1 << SECOND_RANK_BITS) - 1);
        return ((long) kind.ordinal() << FIRST_RANK_BITS | Math.clamp(first, 0, mostFirst)) << SECOND_RANK_BITS
                | ofSecond;
    }

    /** As its difference from the row before. */
    void write(Row before, Encoder out) {
        boolean hasRange = hasIds();
        out.u8(kind.ordinal() | (second != 0 ? HAS_SECOND : 0) | (hasRange ? HAS_RANGE : 0));
        out.varint(first - (kind == before.kind ? before.first : 0));
        if (second != 0) {
            out.varint(second);
        }
        if (kind == Kind.SUM) {
            out.signed(low);
        } else {
            out.u8(parts);
        }
        if (hasRange) {
            out.varint(low).varint(high - low);
        }
    }

    /** Becomes the row that follows this one. */
    void readNext(Decoder in) {
        int flags = in.u8();
        Kind next = KINDS[flags & KIND_BITS];
        key(next, in.varint() + (next == kind ? first : 0), (flags & HAS_SECOND) != 0 ? in.varint() : 0);
        if (kind == Kind.SUM) {
            low = in.signed();
        } else {
            parts = in.u8();
        }
        if ((flags & HAS_RANGE) != 0) {
            low = in.varint();
            high = low + in.varint();
        }
    }

    /** What the first row of a block follows. */
    Row clear() {
        return key(Kind.OPERATIONS, 0, 0);
    }
}
