package kestrel.protocol.market;

import kestrel.protocol.PairState;

/** An auction has begun or ended, or its indication has changed. The book does not change. */
public record AuctionNews(int pair, long seq, long timeMicros, PairState state, Auction auction) implements Item {}
