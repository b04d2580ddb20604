package kestrel.protocol.market;

import java.util.List;
import kestrel.protocol.PairState;

/**
 * A pair's book, best levels first.
 *
 * @param timeMicros the time of the last entry taken from the shard's log, or zero if there has been none
 * @param history the one in which its numbers count
 * @param state what the pair takes, until {@link PairNews} or {@link AuctionNews} says otherwise
 */
public record Depth(
        int pair,
        long seq,
        long timeMicros,
        List<Level> bids,
        List<Level> asks,
        long history,
        PairState state,
        Auction auction)
        implements Item {}
