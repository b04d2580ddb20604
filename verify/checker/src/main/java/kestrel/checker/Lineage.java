package kestrel.checker;

import org.agrona.collections.Long2LongHashMap;
import org.agrona.collections.Long2ObjectHashMap;

/**
 * The part of the checker's state for a pair that outlasts a relisting, which gives the pair a new id and an empty
 * book: its trades, fees, quote numbers and makers' protection.
 */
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
