package kestrel.protocol;

/**
 * A step of a pair's book that no request of a client is. It takes a pair sequence number, so that anyone can re-run the book.
 *
 * @param price in ticks: of an uncross that trades, or the new reference. Otherwise zero
 * @param volume the lots that an uncross trades
 * @param endsAtMicros when a breaker's pause ends, or zero
 */
public record PhaseChange(int pair, long pairSeq, Kind kind, long price, long volume, long endsAtMicros) {
    /** Ordinals are stored codes. */
    public enum Kind {
        /** Its trades follow, and then the book trades continuously. */
        UNCROSS,
        AUCTION,
        BREAKER,
        SUSPENDED,
        /** An operator has given the pair a reference price. */
        REFERENCE,
        /** The pair's orders have all ended, and so has the pair. */
        DELISTED,
        /** The first step under a new id, after the orders of the old one have ended. Its price is the reference that it takes over. */
        RELISTED;

        public static Kind entering(Phase phase) {
            return switch (phase) {
                case CONTINUOUS -> UNCROSS;
                case AUCTION -> AUCTION;
                case BREAKER -> BREAKER;
                case SUSPENDED -> SUSPENDED;
            };
        }

        public Phase after(Phase before) {
            return switch (this) {
                case UNCROSS, DELISTED, RELISTED -> Phase.CONTINUOUS;
                case AUCTION -> Phase.AUCTION;
                case BREAKER -> Phase.BREAKER;
                case SUSPENDED -> Phase.SUSPENDED;
                case REFERENCE -> before;
            };
        }
    }

    public void write(Encoder out) {
        out.varint(pair).varint(pairSeq).code(kind).varint(price).varint(volume).varint(endsAtMicros);
    }

    public static PhaseChange read(Decoder in) {
        return new PhaseChange(in.count(), in.varint(), in.code(Kind.values()), in.varint(), in.varint(), in.varint());
    }
}
