package kestrel.protocol;

import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * What a request may carry in its {@link Fields}. A constant here is all that it takes for a field to pass from a client through
 * the gateway, funds' log and the shard's log into the reports, and to be refused while its release is not active. The tags
 * follow the ordinals, so new ones go last.
 */
public enum OrderField implements Field {
    /** On a quote: its {@link Ladder}. A pull has none. */
    LADDER(Part.TERMS, Rulebook.V0_6, true),
    /** On a quote whose client order id is not its number. */
    QUOTE_NUMBER(Part.TERMS, Rulebook.V0_6),
    /** On a quote: see {@link Quotes#verdict}. Whoever reads its decimals sets it if they are off the grid, and funds for any other cause. */
    QUOTE_OUTCOME(Part.TERMS, Rulebook.V0_6),
    /** On a quote: the units of the base asset that its asks added to the account's locks. */
    LOCKED_BASE(Part.DECISION, Rulebook.V0_6),
    /** On a protect: how long a fill counts. */
    WINDOW_MILLIS(Part.TERMS, Rulebook.V0_6),
    /** On a protect: its quantity is a value in the pair's quote asset, and holds across all the pairs of that asset. */
    BY_VALUE(Part.TERMS, Rulebook.V0_6),
    /**
     * On a FIX quote, which is marked once. Engines count {@code QuoteID} apart from {@code ClOrdID}, so its id stays free for an order,
     * and after a rejection for a pull. It is {@link Quotes#APART}, which funds may change to {@link Quotes#APART_FROM_REJECTED}.
     */
    ID_APART(Part.TERMS, Rulebook.V0_6_0),
    /** On an order or a replace: see {@link Request#withStop}. */
    STOP_PRICE(Part.TERMS, Rulebook.V0_7),
    /** On a stop that enters its book. Only its shard sets it. */
    TRIGGERED(Part.DECISION, Rulebook.V0_7),

    /** On an order or a quote whose account has a fee class: the class's {@link FeeRates}. */
    FEE_RATES(Part.DECISION, Rulebook.V0_7),

    /** On one whose account is of a firm: the firm's number in {@link AccountTerms}. */
    FIRM(Part.DECISION, Rulebook.V0_7),

    /**
     * On a request whose decimals do not fit its pair's grid: the low half of its {@link Fingerprint} on each earlier grid of the
     * pair. Funds so knows a resend of what was first sent before a relisting.
     */
    EARLIER_FINGERPRINTS(Part.IDENTITY, Rulebook.V0_7, true),

    /** On an order of the type {@link OrderType#OCO}. This and the next two are among its {@link Conditions}. */
    OCO(Part.TERMS, Rulebook.V0_7),
    STOP_LIMIT_PRICE(Part.TERMS, Rulebook.V0_7),
    /** A replace repeats its order's {@code max_spend} here, also that of a stop. */
    OCO_MAX_SPEND(Part.TERMS, Rulebook.V0_7),

    /** On an {@code oco} that enters again: what it has filled so far, and the value of that. Only its shard sets them. */
    FILLED_LOTS(Part.DECISION, Rulebook.V0_7),
    FILLED_VALUE(Part.DECISION, Rulebook.V0_7),

    /** On a trailing stop or its replace, which has one of the two in place of a stop price. See {@link Conditions#trail}. */
    TRAIL(Part.TERMS, Rulebook.V0_7),
    TRAIL_BPS(Part.TERMS, Rulebook.V0_7),

    /** On an iceberg. Its replace may repeat it. */
    DISPLAY_LOTS(Part.TERMS, Rulebook.V0_7),

    /** On a stop or an {@code oco}: a hash of its key's id. Its shard charges its work to that key's share. */
    KEY(Part.DECISION, Rulebook.V0_8);

    /** Who sets a field, and how far it goes. */
    public enum Part {
        /** What the client asks for, such as a stop price. It is logged and reported. */
        TERMS,
        /** What tells a request from its retries. It ends at funds. */
        IDENTITY,
        /** What funds adds as it accepts the request, such as a fee class. It is logged and reported, and no client may send it. */
        DECISION
    }

    private static final List<OrderField> ALL = List.of(values());

    // Sets of tags.
    private static final long BLOBS = setOf(field -> field.holdsBytes);
    private static final long OF_IDENTITY = setOf(field -> field.part == Part.IDENTITY);
    private static final long[] SENT_WITH = Stream.of(Action.values())
            .mapToLong(action -> setOf(field -> field.part != Part.DECISION && field.appliesTo(action)))
            .toArray();
    private static final long[] ACTIVE_UNDER = Stream.of(Rulebook.values())
            .mapToLong(rules -> setOf(field -> rules.includes(field.since)))
            .toArray();

    private final Part part;
    private final Rulebook since;
    private final boolean holdsBytes;

    OrderField(Part part, Rulebook since) {
        this(part, since, false);
    }

    OrderField(Part part, Rulebook since, boolean holdsBytes) {
        this.part = part;
        this.since = since;
        this.holdsBytes = holdsBytes;
    }

    @Override
    public int tag() {
        return OptionValues.FIX_TAGS + ordinal();
    }

    /** Whether a client may send all of these fields, each in the form that it has. */
    static boolean areSupported(Fields sent, Action action) {
        long allowed = SENT_WITH[action.ordinal()];
        return sent.isWithin(allowed & ~BLOBS, allowed & BLOBS);
    }

    private static long setOf(Predicate<OrderField> wanted) {
        return ALL.stream()
                .filter(wanted)
                .mapToLong(field -> Fields.bit(field.tag()))
                .sum();
    }

    private boolean appliesTo(Action action) {
        return switch (this) {
            case LADDER, QUOTE_NUMBER, QUOTE_OUTCOME, ID_APART -> action == Action.QUOTE;
            case WINDOW_MILLIS, BY_VALUE -> action == Action.PROTECT;
            case STOP_PRICE, STOP_LIMIT_PRICE, OCO_MAX_SPEND, TRAIL, TRAIL_BPS, DISPLAY_LOTS ->
                action == Action.NEW || action == Action.REPLACE;
            case OCO -> action == Action.NEW;
            default -> true;
        };
    }

    /** For fields that are supported. */
    static boolean areActive(Fields sent, Rulebook active) {
        return sent.isWithin(ACTIVE_UNDER[active.ordinal()], ACTIVE_UNDER[active.ordinal()]);
    }

    /** For fields that are supported. */
    static Fields logged(Fields all) {
        return all.isWithin(OF_IDENTITY, OF_IDENTITY)
                ? Fields.NONE
                : all.keep(tag ->
                        tag < OptionValues.FIX_TAGS || ALL.get(tag - OptionValues.FIX_TAGS).part != Part.IDENTITY);
    }

    /** See {@link Fields#read}. */
    static Fields known(Fields logged, Decoder in) {
        return logged.isEmpty() ? logged : logged.known(in, "an order", OptionValues.FIX_TAGS + ALL.size());
    }
}
