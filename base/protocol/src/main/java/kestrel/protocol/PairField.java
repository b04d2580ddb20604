package kestrel.protocol;

/** A pair's tagged fields. Ordinals are stored tags. */
public enum PairField implements Field {
    BREAKER_BPS,
    BREAKER_WINDOW_MILLIS,
    BREAKER_PAUSE_MILLIS,
<<<<<<< HEAD
    /** Only in the transfer lane, and so in the ledger and in notices. */
    IN_PAUSE;
=======
    IDS_SINCE_ORIGIN;
>>>>>>> 6e830f02 (Keep the tree of the unreleased features, order log and speed work)

    @Override
    public int tag() {
        return ordinal();
    }

    public static Fields read(Decoder in) {
        return Fields.read(in, "a pair", values().length);
    }
}
