package kestrel.checker;

import org.agrona.collections.Long2LongHashMap;
import org.agrona.collections.Long2ObjectHashMap;

/** What goes on through all the listings of one pair. */
final class Lineage {
    final TradeDigest trades = new TradeDigest();
    final Long2ObjectHashMap<MakerProtection.Maker> makers = new Long2ObjectHashMap<>();
    /** By account. */
    final Long2LongHashMap highestQuotes = new Long2LongHashMap(0);
    /** By {@code pair_seq}, what has yet to run. */
    final Long2ObjectHashMap<Request> upcoming = new Long2ObjectHashMap<>();

    /** By account. */
    final Long2ObjectHashMap<Ladder> ladders = new Long2ObjectHashMap<>();

    long baseFees;
    long quoteFees;
}
