package kestrel.protocol;

/**
 * What a request may have beyond its terms, to give to many by {@link Request#with(RequestOptions)}. Times are microseconds since the Unix epoch, or zero for none.
 *
 * @param once whether funds remembers the request by account and client order id, and takes no second one
 * @param label the client's own text id, or empty
 * @param validUntil after this time funds rejects the request. It does not apply to a single cancel
 * @param expiresAt when a new order that can rest ends as expired
 * @param selfTrade for a new order, which keeps it through replaces
 * @param fields every {@link OrderField}
 */
public record RequestOptions(
        boolean once, String label, long validUntil, long expiresAt, SelfTrade selfTrade, Fields fields) {
    public static final int MAX_LABEL_CHARS = 48;
    public static final RequestOptions NONE = new RequestOptions(false, "", 0, 0, SelfTrade.CANCEL_TAKER);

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

    public static String readLabel(Decoder in) {
        int length = Label.skip(in);
        return length == 0 ? "" : Bytes.getAscii(in.array(), in.offset() - length, length);
    }

    static String checked(String label) {
        if (!isLabel(label)) {
            throw badLabel();
        }
        return label;
    }

    static IllegalArgumentException badLabel() {
        return new IllegalArgumentException("a label has at most " + MAX_LABEL_CHARS + " printable ASCII characters");
    }
}
