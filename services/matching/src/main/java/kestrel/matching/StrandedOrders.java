package kestrel.matching;

import static kestrel.state.RecordTable.NONE;

import java.util.Arrays;
import java.util.List;
import java.util.function.IntConsumer;
import kestrel.protocol.Quotes;
import kestrel.protocol.Request;
import kestrel.state.LongArray;
import kestrel.state.Memory;

/**
 * Cancels the orders, stops and quotes of accounts whose cancel-on-disconnect timers came due while their funds
 * partition was down (see {@link kestrel.protocol.LaneRecord#STRANDED}). That is so rare that it scans all the books,
 * in bounded pieces, and no order pays for an index by account.
 */
final class StrandedOrders {
    private final Books books;
    private final WaitingStops stops;
    private final Matcher matcher;
    private final WorkBudget budget;
    private final Request removal = new Request();
    /** The slot at which a search that filled its entry goes on. */
    private final LongArray progress;

    StrandedOrders(Memory memory, Books books, WaitingStops stops, Matcher matcher, WorkBudget budget) {
        this.books = books;
        this.stops = stops;
        this.matcher = matcher;
        this.budget = budget;
        progress = memory.newArray();
    }

    /** Returns false if the entry is full first. The same call is then the first thing in the next entry. */
    boolean end(List<Long> accounts) {
        long[] wanted = accounts.stream().mapToLong(Long::longValue).sorted().toArray();
        IntConsumer visit = order -> {
            if (Arrays.binarySearch(wanted, books.account(order)) >= 0) {
                remove(order);
            }
        };
        int slot = Math.max(1, (int) progress.get(0));
        int last = Math.max(books.places(), stops.places());
        for (; slot <= last && !budget.isSpent(); slot++) {
            books.forEach(slot, 1, visit);
            if (slot <= stops.places() && stops.inUse(slot) && Arrays.binarySearch(wanted, stops.account(slot)) >= 0) {
                remove(stops.account(slot), stops.pair(slot), stops.clientOrderId(slot));
            }
            budget.spend(1);
        }
        progress.set(0, slot > last ? NONE : slot);
        return slot > last;
    }

    private void remove(int order) {
        int pair = books.pair(order);
        boolean level = books.isLevel(order);
        remove(books.account(order), pair, level ? Quotes.ladderId(pair) : books.clientOrderId(order));
    }

    private void remove(long account, int pair, long id) {
        budget.spend(WorkBudget.MAKER);
        matcher.process(removal.removeStranded(account, pair, id), NONE);
    }
}
