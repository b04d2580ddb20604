package kestrel.matching;

import java.util.ArrayDeque;

/**
 * For a {@code fok} that looks ahead: the parts that one price's icebergs would show, in the order in which it would meet them. They all
 * come after the orders that rest there now.
 */
final class HiddenParts {
    private record Rest(int order, long lots, long displayLots) {}

    private final ArrayDeque<Rest> queue = new ArrayDeque<>();

    void clear() {
        queue.clear();
    }

    /** For an order that can trade so many lots in all. Returns how many of them it shows. */
    long add(RestingOrder order, long tradableLots) {
        long shown = Math.min(tradableLots, order.shownLots());
        if (shown < tradableLots) {
            queue.add(new Rest(
                    order.slot, tradableLots - shown, order.conditions().displayLots()));
        }
        return shown;
    }

    boolean isEmpty() {
        return queue.isEmpty();
    }

    int nextOrder() {
        return queue.element().order;
    }

    /** Returns the lots of the next part. */
    long take() {
        Rest next = queue.remove();
        if (next.lots > next.displayLots) {
            queue.add(new Rest(next.order, next.lots - next.displayLots, next.displayLots));
        }
        return Math.min(next.lots, next.displayLots);
    }
}
