package kestrel.protocol;

/**
 * Extends the fast path of {@link PlainResult} to requests that are marked once or have a label, as all from FIX and
 * HTTP do. It finds the texts and the order's states in the entry's bytes, so that they can be copied to a client's
 * frame with no object made.
 */
final class NamedResult {
    private static final int MAX_EVENTS = 3;
    private static final int ABSENT = -1;
    private static final long NAMING_FLAGS = OptionValues.SELF_TRADE | OptionValues.ONCE | OptionValues.LABEL;

    private final Decoder in = new Decoder();

    // Offsets in the entry's array. That of a text is where its length is.
    private int labelAt;
    private int targetNameAt;
    private int requestEnd;

    // By event. Its state's numbers, if it has a state, lead up to its first byte. It ends before what it releases.
    private final int[] stateLabelAt = new int[MAX_EVENTS];
    private final int[] numbersAt = new int[MAX_EVENTS];
    private final int[] eventAt = new int[MAX_EVENTS];
    private final int[] eventEnd = new int[MAX_EVENTS];
    private int events;

    /**
     * Returns where the request's last event ends, or a negative number if it needs the general reader.
     *
     * @param from the offset after the request's pair and flags
     * @param terms how many numbers the request has there
     */
    int read(byte[] bytes, int from, int limit, long flags, int terms) {
        if ((flags & ~(NAMING_FLAGS | RequestCodec.FIELDS)) != 0) {
            return ABSENT;
        }
        in.wrap(bytes, from, limit - from);
        skipNumbers(terms);
        labelAt = (flags & OptionValues.LABEL) == 0 ? ABSENT : skipText();
        targetNameAt = ABSENT;
        if ((flags & RequestCodec.FIELDS) != 0) {
            int length = in.count();
            int block = in.skip(length);
            if (length < 2 || bytes[block] != OptionValues.TARGET_NAME_KEY || bytes[block + 1] != length - 2) {
                return ABSENT;
            }
            targetNameAt = block + 1;
        }
        // The pair sequence number.
        skipNumbers(1);
        requestEnd = in.offset();
        for (events = 0; in.hasRemaining() && !RequestCodec.startsRequest(bytes[in.offset()]); events++) {
            if (events == MAX_EVENTS || !readEvent(bytes)) {
                return ABSENT;
            }
        }
        return events == 0 ? ABSENT : in.offset();
    }

    /** As {@link PlainResult#copyTo}, from the request's pair on. A client is given each state's label in full. */
    void copyTo(byte[] bytes, int termsAt, int restingByte, int doneByte, Encoder out) {
        out.raw(bytes, termsAt, requestEnd - termsAt);
        for (int event = 0; event < events; event++) {
            int text = stateLabelAt[event];
            if (text != ABSENT) {
                out.u8(OrderState.OF_REQUESTER).raw(bytes, text, 1 + bytes[text]);
            }
            int firstByteAt = out.size() + eventAt[event] - numbersAt[event];
            out.raw(bytes, numbersAt[event], eventEnd[event] - numbersAt[event]);
            out.array()[firstByteAt] = PlainResult.renamed(bytes[eventAt[event]], restingByte, doneByte);
        }
    }

    private boolean readEvent(byte[] bytes) {
        stateLabelAt[events] = ABSENT;
        numbersAt[events] = in.offset();
        if (bytes[in.offset()] == OrderState.OF_REQUESTER && !readState(bytes)) {
            return false;
        }
        eventAt[events] = in.offset();
        if (PlainResult.isOwnEvent((byte) in.u8()) == 0) {
            return false;
        }
        skipNumbers(1);
        eventEnd[events] = in.offset();
        skipNumbers(1);
        return true;
    }

    private boolean readState(byte[] bytes) {
        int text = in.skip(2) + 1;
        int first = bytes[text] & 0xFF;
        if (first <= RequestOptions.MAX_LABEL_CHARS) {
            in.skip(first);
        } else {
            text = first == OrderStates.OWN_LABEL ? labelAt : first == OrderStates.TARGETS_NAME ? targetNameAt : ABSENT;
        }
        if (text == ABSENT) {
            return false;
        }
        stateLabelAt[events] = text;
        numbersAt[events] = in.offset();
        // The price, the total, the filled lots and their value.
        skipNumbers(4);
        return true;
    }

    private int skipText() {
        int at = in.offset();
        in.skip(in.count());
        return at;
    }

    private void skipNumbers(int count) {
        for (int i = 0; i < count; i++) {
            in.wideVarint();
        }
    }
}
