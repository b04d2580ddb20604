package kestrel.checker.recording;

/** A record's first word. From the top: pair (32 bits), length in words (19), two small codes (5 and 4), kind (4). */
public final class Header {
    // From a recorder to the pair stage.
    public static final int SENT = 0;
    public static final int REFUSED = 1;
    public static final int REJECTED = 2;
    public static final int ACCEPTED = 3;
    public static final int RESTING = 4;
    public static final int FILL = 5;
    public static final int DONE = 6;
    public static final int SPAN_STARTED = 7;
    static final int SPAN_ENDED = 8;
    public static final int TRANSFER = 9;
    public static final int READ_ROW = 10;
    // From a recorder to the pair stage, and on to the account stage.
    public static final int FUNDED = 11;
    public static final int READ = 12;
    // From the pair stage to the account stage.
    public static final int EFFECT = 13;
    public static final int SHORT_OF_FUNDS = 14;
    public static final int ID_IN_USE = 15;

    /** Of {@link #FUNDED}: it is the fees that a pair has collected in the whole run. */
    public static final int FEES = 1;

    /** Where a sent request's options start, if it has any or the time is known. */
    public static final int OPTIONS = 7;

    /** Of a refusal: it stops a timer. */
    public static final int STOPS_TIMER = 1;

    /** Or it says that one must have fired. */
    public static final int LAPSES_TIMER = 2;

    /** Or it is no refusal, but what an operator asks for, or a change of phase. The second code is the phase. */
    public static final int ASKS_FOR_PHASE = 3;

    public static final int CHANGES_PHASE = 4;

    /** Or it is a quote's own {@code done}, with the outcome as the second code, or a pull by the makers' protection. */
    public static final int ENDS_QUOTE = 5;

    public static final int PULLS_LADDER = 6;

    /** Or it has the terms that a request was accepted with. */
    public static final int GIVES_TERMS = 7;
    /** Or it goes to every stage: what an operator sets, with a second code of 1 once that is confirmed, or a limit by value that is sent. */
    public static final int SETS_ACCOUNT = 8;

    public static final int SETS_CLASS = 9;
    public static final int LIMITS_VALUE = 10;

    /** Or an operator asks for the end of a listing. */
    public static final int ENDS_LISTING = 11;

    /** Or it says that a stop enters the book. */
    public static final int TRIGGERS = 15;

    /** Where an event of a level has that level's price, negated for an ask. */
    public static final int LEVEL = 10;

    /** Where a fill has its rebate, if any. */
    public static final int REBATE = LEVEL + 1;
    /** Where a quote's levels start: a price and a quantity for each bid, and then for each ask. */
    public static final int LEVELS = OPTIONS + 5;

    /** Where any other request has its stop price, if it has one. */
    public static final int STOP_PRICE = LEVELS;

    /** Where an {@code oco} has its stop limit price, and then the most that it may spend. Other orders end before. */
    public static final int OCO = STOP_PRICE + 1;

    /** Where a trailing stop has its trail in ticks, and then in basis points. Other orders end before. */
    public static final int TRAIL = OCO + 2;

    /** Where an iceberg has its display quantity. Other orders end before. */
    public static final int DISPLAY = TRAIL + 2;

    /** Where every record has its tick and, if it has one, its account. */
    public static final int TICK = 1;

    public static final int ACCOUNT = 2;

    private Header() {}

    public static long of(int kind, int length, int pair, int firstCode, int secondCode) {
        return ((long) pair << 32) | ((long) length << 13) | (firstCode << 8) | (secondCode << 4) | kind;
    }

    public static int kind(long header) {
        return (int) header & 15;
    }

    public static int firstCode(long header) {
        return ((int) header >>> 8) & 31;
    }

    public static int secondCode(long header) {
        return ((int) header >>> 4) & 15;
    }

    public static int length(long header) {
        return (int) header >>> 13;
    }

    /** A word that only some records of a kind have, or zero. */
    public static long optional(long[] words, int at, int word) {
        return word < length(words[at]) ? words[at + word] : 0;
    }

    public static int pair(long header) {
        return (int) (header >> 32);
    }
}
