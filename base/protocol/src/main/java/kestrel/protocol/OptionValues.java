package kestrel.protocol;

/**
 * The values of one {@link Request}'s options, and their bytes. The request makes this when it first needs it, and then reuses it. A value
 * means nothing unless the request has its flag.
 *
 * <p>The options up to {@link #EXPIRES_AT} have flags of their own in a request's bytes. What FIX adds leads the block of {@link Fields},
 * with the tags from 0 to 5, which are in the order of the flags.
 */
final class OptionValues {
    static final int SELF_TRADE = 3;
    static final int ONCE = 1 << 2;
    static final int LABEL = 1 << 3;
    static final int VALID_UNTIL = 1 << 4;
    static final int EXPIRES_AT = 1 << 5;
    static final int OWN_FLAG_BITS = 6;
    static final int OWN_FLAGS = (1 << OWN_FLAG_BITS) - 1;

    static final int SEQUENCE = 1 << 6;
    static final int ORIGIN = 1 << 7;
    static final int NAME_CHECK = 1 << 8;
    static final int STATES_SIDE = 1 << 9;
    static final int TARGET_NAME = 1 << 10;
    static final int STATES_NO_EXPIRY = 1 << 11;
    static final int FIX_TAGS = 6;

    /** There is some {@link OrderField}. */
    static final int FIELDS = 1 << 12;

    /** See {@link Request#isReadByName}. It is sent as an origin that no FIX message has, which every release accepts. */
    static final int BY_NAME = 1 << 13;

    private static final int ORIGIN_OF_BY_NAME = 1;

    static final int WITH_VALUES = ~(SELF_TRADE | ONCE | STATES_SIDE | STATES_NO_EXPIRY | BY_NAME);
    static final int OF_FIX = FIELDS - SEQUENCE;

    private static final int SELF_TRADES = SelfTrade.values().length;

    // A field's first byte is twice its tag, plus one if it holds bytes.
    private static final int SEQUENCE_KEY = 0;
    private static final int ORIGIN_KEY = 2;
    private static final int NAME_CHECK_KEY = 4;
    private static final int STATES_SIDE_KEY = 6;
    static final int TARGET_NAME_KEY = 9;
    private static final int STATES_NO_EXPIRY_KEY = 10;

    final Label label = new Label();
    final Label targetName = new Label();
    long validUntil;
    long expiresAt;
    long sequence;
    int origin;
    int nameCheck;
    Fields fields = Fields.NONE;

    void copyFrom(OptionValues other, int flags) {
        if ((flags & LABEL) != 0) {
            label.set(other.label);
        }
        if ((flags & TARGET_NAME) != 0) {
            targetName.set(other.targetName);
        }
        if ((flags & FIELDS) != 0) {
            fields = other.fields;
        }
        validUntil = other.validUntil;
        expiresAt = other.expiresAt;
        sequence = other.sequence;
        origin = other.origin;
        nameCheck = other.nameCheck;
    }

    /** What the request's own flags leave unsaid. */
    static void writeOwn(Request request, Encoder out) {
        if (request.has(LABEL)) {
            request.label().write(out);
        }
        if (request.has(VALID_UNTIL)) {
            out.varint(request.validUntil());
        }
        if (request.has(EXPIRES_AT)) {
            out.varint(request.expiresAt());
        }
    }

    /** Replaces all the request's options. */
    static void readOwn(int flags, Decoder in, Request request) {
        if ((flags & SELF_TRADE) >= SELF_TRADES) {
            throw new MalformedException("unknown self-trade choice");
        }
        request.flags = flags & (SELF_TRADE | ONCE);
        if ((flags & LABEL) != 0) {
            int length = Label.skip(in);
            request.values(LABEL, length != 0).label.set(in.array(), in.offset() - length, length);
        }
        if ((flags & VALID_UNTIL) != 0) {
            request.withValidUntil(in.varint());
        }
        if ((flags & EXPIRES_AT) != 0) {
            request.withExpiry(in.varint());
        }
    }

    /** The block, with those of FIX's fields that the flags name, and then the others. */
    static void writeBlock(Request request, int flags, Fields others, Encoder out) {
        Label name = request.targetName();
        if (flags == TARGET_NAME && others.isEmpty()) {
            // As the usual cancel or replace of FIX is logged.
            name.write(out.u8(2 + name.length()).u8(TARGET_NAME_KEY));
            return;
        }
        long sequence = (flags & SEQUENCE) != 0 ? request.sequence() : 0;
        long mark = (flags & BY_NAME) != 0 ? ORIGIN_OF_BY_NAME : 0;
        long origin = (flags & ORIGIN) != 0 ? Integer.toUnsignedLong(request.origin()) : mark;
        long check = (flags & NAME_CHECK) != 0 ? Integer.toUnsignedLong(request.nameCheck()) : 0;
        long side = (flags & STATES_SIDE) != 0 ? 1 : 0;
        long noExpiry = (flags & STATES_NO_EXPIRY) != 0 ? 1 : 0;
        int numbers = bytesOf(sequence) + bytesOf(origin) + bytesOf(check) + bytesOf(side) + bytesOf(noExpiry);
        out.varint((long) numbers + bytesOf(name.length()) + name.length() + others.size());
        writeNumber(SEQUENCE_KEY, sequence, out);
        writeNumber(ORIGIN_KEY, origin, out);
        writeNumber(NAME_CHECK_KEY, check, out);
        writeNumber(STATES_SIDE_KEY, side, out);
        if (!name.isEmpty()) {
            name.write(out.u8(TARGET_NAME_KEY));
        }
        writeNumber(STATES_NO_EXPIRY_KEY, noExpiry, out);
        others.writeEntries(out);
    }

    /**
     * Gives the request the fields of FIX that lead the block, and returns the rest. One that has the wrong form is left among the rest,
     * where it gets the request rejected.
     */
    static Fields readBlock(Decoder in, Request request) {
        int length = Fields.readLength(in);
        byte[] bytes = in.array();
        int end = in.offset() + length;
        if (takes(SEQUENCE_KEY, in, end)) {
            request.withSequence(readNumber(in));
        }
        if (takes(ORIGIN_KEY, in, end)) {
            int origin = (int) readNumber(in);
            if (origin == ORIGIN_OF_BY_NAME) {
                request.flags |= BY_NAME;
            } else {
                request.values(ORIGIN, true).origin = origin;
            }
        }
        if (takes(NAME_CHECK_KEY, in, end)) {
            request.values(NAME_CHECK, true).nameCheck = (int) readNumber(in);
        }
        if (takes(STATES_SIDE_KEY, in, end)) {
            request.withStatesSide(readNumber(in) != 0);
        }
        int nameLength = in.offset() + 1 < end ? bytes[in.offset() + 1] : 0;
        if (nameLength > 0 && nameLength <= RequestOptions.MAX_LABEL_CHARS && takes(TARGET_NAME_KEY, in, end)) {
            request.withTargetName(bytes, in.skip(1 + nameLength) + 1, nameLength);
        }
        if (takes(STATES_NO_EXPIRY_KEY, in, end)) {
            request.withStatesNoExpiry(readNumber(in) != 0);
        }
        // The highest flag gives the last tag that was taken.
        int flags = (request.flags & OF_FIX) | (request.has(BY_NAME) ? ORIGIN : 0);
        int taken = Integer.SIZE - Integer.numberOfLeadingZeros(flags >>> OWN_FLAG_BITS);
        if (in.offset() > end) {
            throw new MalformedException("a field goes beyond its block");
        }
        return Fields.readEntries(in, end - in.offset(), taken);
    }

    private static boolean takes(int key, Decoder in, int end) {
        boolean isNext = in.offset() < end && in.array()[in.offset()] == key;
        if (isNext) {
            in.skip(1);
        }
        return isNext;
    }

    private static long readNumber(Decoder in) {
        int start = in.offset();
        long value = in.wideVarint();
        if (in.offset() - start + 1 != bytesOf(value)) {
            throw new MalformedException("a field is empty or padded");
        }
        return value;
    }

    private static void writeNumber(int key, long value, Encoder out) {
        if (value != 0) {
            int at = out.reserve(1 + Encoder.MAX_VARINT_BYTES);
            out.array()[at] = (byte) key;
            out.rewind(Bytes.putWideVarint(out.array(), at + 1, value));
        }
    }

    /** With its key. */
    private static int bytesOf(long value) {
        return value == 0 ? 0 : 1 + Bytes.varintLength(value);
    }
}
