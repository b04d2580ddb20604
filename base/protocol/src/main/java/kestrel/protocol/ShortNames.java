package kestrel.protocol;

/**
 * The short form in which a slice holds a request that is marked once, and has no option but its names. Each byte of the funds log is written
 * to disk about six times, and a firm's ids mostly start alike. See journal/named-requests-in-funds.md.
 *
 * <p>Its flags lie within the three low bytes of the pair's varint, where no pair reaches. A label and a target's name follow the terms, each
 * as a {@linkplain Label#writeAfter difference} from the slice's latest label.
 */
final class ShortNames {
    private static final int HAS_LABEL = 1 << 18;
    private static final int HAS_TARGET_NAME = 1 << 19;
    private static final int IS_SHORT = 1 << 20;
    private static final int PAIR_MASK = HAS_LABEL - 1;

    private final Label latest = new Label();

    static boolean fits(Request request) {
        return request.once()
                && request.isOnlyNamed()
                && request.action.ordinal() <= Action.REPLACE.ordinal()
                && (request.pair & ~PAIR_MASK) == 0;
    }

    static int pairAndFlags(Request request) {
        return request.pair
                | IS_SHORT
                | (request.has(OptionValues.LABEL) ? HAS_LABEL : 0)
                | (request.has(OptionValues.TARGET_NAME) ? HAS_TARGET_NAME : 0);
    }

    static boolean isShort(long pairAndFlags) {
        return (pairAndFlags & -IS_SHORT) == IS_SHORT;
    }

    void reset() {
        latest.clear();
    }

    void write(Request request, Encoder out) {
        if (request.has(OptionValues.LABEL)) {
            request.label().writeAfter(latest, out);
            latest.set(request.label());
        }
        if (request.has(OptionValues.TARGET_NAME)) {
            request.targetName().writeAfter(latest, out);
        }
    }

    /** Gives the request its pair, and replaces all its options. */
    void read(int pairAndFlags, Decoder in, Request request) {
        request.pair = pairAndFlags & PAIR_MASK;
        request.flags = OptionValues.ONCE;
        request.resent = false;
        request.firstSentMicros = 0;
        request.expiresByTimer = false;
        if ((pairAndFlags & HAS_LABEL) != 0) {
            int ownBytes = latest.readAfter(latest, in);
            if (!Label.isValid(in.array(), in.offset() - ownBytes, ownBytes)) {
                throw Label.malformed();
            }
            request.withLabel(latest);
        }
        if ((pairAndFlags & HAS_TARGET_NAME) != 0) {
            request.values(OptionValues.TARGET_NAME, true).targetName.readAfter(latest, in);
        }
    }
}
