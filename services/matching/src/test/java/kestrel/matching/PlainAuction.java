package kestrel.matching;

import java.util.Comparator;
import java.util.List;
import java.util.stream.LongStream;
import kestrel.protocol.market.Indication;

/** The price of an uncross, by trying every tick. */
final class PlainAuction {
    private PlainAuction() {}

    /** The reference is zero if there is none. */
    static Indication indicate(List<OpenOrder> bids, List<OpenOrder> asks, long reference) {
        long lowest = asks.stream().mapToLong(OpenOrder::price).min().orElse(Long.MAX_VALUE);
        long highest = bids.stream().mapToLong(OpenOrder::price).max().orElse(0);
        List<Indication> ticks = LongStream.rangeClosed(lowest, highest)
                .mapToObj(price -> at(price, bids, asks))
                .toList();
        if (ticks.isEmpty()) {
            return Indication.NONE;
        }
        Comparator<Indication> better = Comparator.<Indication>comparingLong(tick -> -tick.volume())
                .thenComparingLong(tick -> Math.abs(tick.imbalance()));
        Indication best = ticks.stream().min(better).orElseThrow();
        List<Indication> tied =
                ticks.stream().filter(tick -> better.compare(tick, best) == 0).toList();
        return reference == 0
                ? tied.get((tied.size() - 1) / 2)
                : tied.stream()
                        .min(Comparator.<Indication>comparingLong(tick -> Math.abs(tick.price() - reference))
                                .thenComparingLong(Indication::price))
                        .orElseThrow();
    }

    private static Indication at(long price, List<OpenOrder> bids, List<OpenOrder> asks) {
        long bid = bids.stream()
                .filter(order -> order.price() >= price)
                .mapToLong(OpenOrder::open)
                .sum();
        long offered = asks.stream()
                .filter(order -> order.price() <= price)
                .mapToLong(OpenOrder::open)
                .sum();
        return new Indication(price, Math.min(bid, offered), bid - offered);
    }
}
