package kestrel.checker;

import java.util.TreeMap;

/**
 * The checker's own calculation of an auction's uncross: the price, and the lots that trade at it. Both are zero if
 * nothing crosses.
 */
record Clearing(long price, long volume) {
    /** What changes on reaching a price from below. */
    private static final class Change {
        long moreOffered;
        long lessWanted;
    }

    /** The reference is zero if there is none. */
    static Clearing of(Book book, long reference) {
        // Counted by the tick below, since the tick above a bid may overflow.
        TreeMap<Long, Change> above = new TreeMap<>();
        book.forEach(order -> {
            if (book.side(order) == Side.SELL) {
                above.computeIfAbsent(book.price(order) - 1, _ -> new Change()).moreOffered += book.open(order);
            } else {
                above.computeIfAbsent(book.price(order), _ -> new Change()).lessWanted += book.open(order);
            }
        });
        long wanted =
                above.values().stream().mapToLong(change -> change.lessWanted).sum();
        long offered = 0;
        long most = 0;
        long leastImbalance = 0;
        // The tied ticks are neighbours, since demand only falls and supply only rises.
        long lowest = 0;
        long highest = 0;
        for (var entry : above.entrySet()) {
            offered += entry.getValue().moreOffered;
            wanted -= entry.getValue().lessWanted;
            long volume = Math.min(wanted, offered);
            long imbalance = Math.abs(wanted - offered);
            if (volume == 0 || volume < most || (volume == most && imbalance > leastImbalance)) {
                continue;
            }
            if (volume > most || imbalance < leastImbalance) {
                lowest = entry.getKey() + 1;
            }
            highest = above.higherKey(entry.getKey());
            most = volume;
            leastImbalance = imbalance;
        }
        long price = reference == 0 ? lowest + (highest - lowest) / 2 : Math.clamp(reference, lowest, highest);
        return new Clearing(price, most);
    }
}
