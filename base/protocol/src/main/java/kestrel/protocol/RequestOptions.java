package kestrel.protocol;

/**
 * What a request may have beyond its terms. Times are microseconds since the Unix epoch, or zero for none.
 *
 * @param once whether funds remembers the request by account and client order id, and takes no second one
 * @param label the client's own text id, or empty
 * @param validUntil after this time funds rejects the request. It does not apply to a single cancel
 * @param expiresAt when a new order that can rest ends as expired
 * @param selfTrade for a new order, which keeps it through replaces
 * @param fields every {@link OrderField}. The options before it have flags of their own, which stored logs fix
 */
public record RequestOptions(
        boolean once, String label, long validUntil, long expiresAt, SelfTrade selfTrade, Fields fields) {
    public static final int MAX_LABEL_CHARS = 48;
    public static final RequestOptions NONE = new RequestOptions(false, "", 0, 0, SelfTrade.CANCEL_TAKER);

    /** How many bits {@link #flags} uses. */
    static final int FLAG_BITS = 6;

    private static final SelfTrade[] SELF_TRADES = SelfTrade.values();
    private static final long EACH_BYTE = 0x0101_0101_0101_0101L;
    private static final int SELF_TRADE_MASK = 3;
    private static final int ONCE = 1 << 2;
    private static final int LABEL = 1 << 3;
    private static final int VALID_UNTIL = 1 << 4;
    private static final int EXPIRES_AT = 1 << 5;

    /** What an API gives most requests. Each is read in nine processes, which are spared an allocation. */
    private static final RequestOptions ONLY_ONCE = NONE.withOnce();

    public RequestOptions(boolean once, String label, long validUntil, long expiresAt, SelfTrade selfTrade) {
        this(once, checked(label), validUntil, expiresAt, selfTrade, Fields.NONE);
    }

    public static boolean isLabel(String text) {
        boolean printable = text.length() <= MAX_LABEL_CHARS;
        for (int i = 0; printable && i < text.length(); i++) {
            printable = text.charAt(i) >= ' ' && text.charAt(i) <= '~';
        }
        return printable;
    }

    public RequestOptions withOnce() {
        return new RequestOptions(true, label, validUntil, expiresAt, selfTrade, fields);
    }

    public RequestOptions withLabel(String text) {
        return new RequestOptions(once, checked(text), validUntil, expiresAt, selfTrade, fields);
    }

    public RequestOptions withValidUntil(long epochMicros) {
        return new RequestOptions(once, label, epochMicros, expiresAt, selfTrade, fields);
    }

    public RequestOptions withExpiry(long epochMicros) {
        return new RequestOptions(once, label, validUntil, epochMicros, selfTrade, fields);
    }

    public RequestOptions withSelfTrade(SelfTrade choice) {
        return new RequestOptions(once, label, validUntil, expiresAt, choice, fields);
    }

    public RequestOptions withFields(Fields all) {
        return all.isEmpty() && fields.isEmpty()
                ? this
                : new RequestOptions(once, label, validUntil, expiresAt, selfTrade, all);
    }

    /** Whether an order with these options has an {@link OrderState} in its reports, and its fills kept by funds. */
    public boolean isTracked() {
        return once || !label.isEmpty();
    }

    /** Which options are set, apart from the fields. Zero if none is. */
    int flags() {
        return selfTrade.ordinal()
                | (once ? ONCE : 0)
                | (label.isEmpty() ? 0 : LABEL)
                | (validUntil == 0 ? 0 : VALID_UNTIL)
                | (expiresAt == 0 ? 0 : EXPIRES_AT);
    }

    /** What {@link #flags} leaves unsaid. */
    void write(Encoder out) {
        if (!label.isEmpty()) {
            out.ascii(label);
        }
        if (validUntil != 0) {
            out.varint(validUntil);
        }
        if (expiresAt != 0) {
            out.varint(expiresAt);
        }
    }

    static RequestOptions read(int flags, Decoder in) {
        if (flags == ONCE) {
            return ONLY_ONCE;
        }
        if ((flags & SELF_TRADE_MASK) >= SELF_TRADES.length) {
            throw new MalformedException("unknown self-trade choice");
        }
        return new RequestOptions(
                (flags & ONCE) != 0,
                (flags & LABEL) != 0 ? readLabel(in) : "",
                (flags & VALID_UNTIL) != 0 ? in.varint() : 0,
                (flags & EXPIRES_AT) != 0 ? in.varint() : 0,
                SELF_TRADES[flags & SELF_TRADE_MASK],
                Fields.NONE);
    }

    /** Each process reads every label several times, so its bytes are checked eight at a time. */
    public static String readLabel(Decoder in) {
        int length = in.count();
        if (length == 0) {
            return "";
        }
        byte[] bytes = in.array();
        int start = in.skip(length);
        long faults = 0;
        if (length < Long.BYTES) {
            for (int i = 0; i < length; i++) {
                faults |= unprintable(EACH_BYTE * (bytes[start + i] & 0xFF));
            }
        } else {
            for (int i = 0; i < length; i += Long.BYTES) {
                faults |= unprintable(Bytes.getLong(bytes, start + Math.min(i, length - Long.BYTES)));
            }
        }
        if (faults != 0 || length > MAX_LABEL_CHARS) {
            throw new MalformedException("a label is too long, or is not printable ASCII");
        }
        return Bytes.getAscii(bytes, start, length);
    }

    /** Zero if all eight bytes lie from a space to a tilde. */
    private static long unprintable(long eight) {
        return (eight | (eight - EACH_BYTE * ' ') | (eight + EACH_BYTE)) & (EACH_BYTE << 7);
    }

    private static String checked(String label) {
        if (!isLabel(label)) {
            throw new IllegalArgumentException(
                    "a label has at most " + MAX_LABEL_CHARS + " printable ASCII characters");
        }
        return label;
    }
}
