package kestrel.protocol;

/**
 * Has a shard bring a pair's {@link Phase} up to date, without waiting for the pair's next request. Funds counts it as a
 * request of the fee account, so that a read of balances waits for an uncross as it does for any other trades.
 *
 * @param endsPause whether an operator has opened the pair or turned its breaker off, which cuts a breaker's pause short
 * @param referenceTicks the pair's new reference price, or zero
 */
public record Prompt(int pair, boolean endsPause, long referenceTicks) {
    void write(Encoder out) {
        out.varint(pair).flag(endsPause).varint(referenceTicks);
    }

    static Prompt read(Decoder in) {
        return new Prompt(in.count(), in.flag(), in.varint());
    }
}
