package kestrel.protocol;

/** A pair's tagged fields. Ordinals are stored tags. */
public enum PairField implements Field {
    BREAKER_BPS,
    BREAKER_WINDOW_MILLIS,
    BREAKER_PAUSE_MILLIS,
    /** Only in the transfer lane, and so in the ledger and in notices. */
    IN_PAUSE,
    /** How far the id is beyond that with which the pair was first listed. */
    IDS_SINCE_ORIGIN;

    @Override
    public int tag() {
        return ordinal();
    }

    public static Fields read(Decoder in) {
        return Fields.read(in, "a pair", values().length);
    }
}
