package kestrel.checker;

/** The fees of a class, in millionths of what is received. A negative maker's rate is a rebate. */
public record Rates(long maker, long taker) {
    private static final long PER_BPS = 100;

    static Rates of(Pair pair) {
        return new Rates(pair.makerFeeBps() * PER_BPS, pair.takerFeeBps() * PER_BPS);
    }
}
