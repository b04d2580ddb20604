package kestrel.checker;

/** Takes the venue's own listings once trading has stopped and settled, on one thread, and gives the verdict. */
public interface FinalState {
    /** Every balance, account 0's included. A row of zeros may be left out. */
    void balance(long account, int asset, long total, long available, long locked);

    /** Every open order, with the quantity still open. */
    void openOrder(long account, long id, int pair, Side side, long price, long quantity);

    /** The same for every level of a quote. */
    void openLevel(long account, long id, int pair, Level level);

    /** A stop that has yet to enter its book. A {@code stop_market} has no price. An {@code oco} that has not been triggered is both this and an open order. */
    void openStop(long account, long id, int pair, Level terms, long stopPrice);

    /** Every trade of the ledger, in the ledger's order within each pair. A negative maker's fee is a rebate. */
    void ledgerTrade(
            int pair,
            long tradeSeq,
            long makerAccount,
            long makerOrder,
            long takerAccount,
            long takerOrder,
            long price,
            long quantity,
            long makerFee,
            long takerFee);

    /** Judges the history and all three listings. Call it once, last. */
    Verdict verdict();

    /** Judges the history alone, for a run whose listings could not be read. */
    Verdict historyVerdict();
}
