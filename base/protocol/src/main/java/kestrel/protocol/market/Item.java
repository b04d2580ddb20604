package kestrel.protocol.market;

/** What a feed of market data brings. Prices are in ticks, and quantities in lots. */
public sealed interface Item permits Depth, Update, OrderNews, Reversal, PairNews, AuctionNews {
    int pair();

    /** The {@code pair_seq} of the last request that the book now reflects. It is the same on every gateway. */
    long seq();
}
