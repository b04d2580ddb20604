package kestrel.audit;

import java.util.ArrayList;
import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Supplier;

/** What an audit has found so far. Any thread may add to it. */
final class Findings {
    private static final int MAX_DESCRIBED = 100;

    final LongAdder snapshots = new LongAdder();
    final LongAdder replayedBytes = new LongAdder();
    final LongAdder trades = new LongAdder();
    final LongAdder transfers = new LongAdder();
    final LongAdder balances = new LongAdder();
    final LongAdder openOrders = new LongAdder();

    private final List<String> described = new ArrayList<>();
    private final SortedSet<String> unchecked = new TreeSet<>();
    private long count;
    private long doubtfulTrades;
    private String firstDoubtful = "";

    synchronized void add(String violation) {
        if (count++ < MAX_DESCRIBED) {
            described.add(violation);
        }
    }

    synchronized void skip(String what) {
        unchecked.add(what);
    }

    /** Counts a trade that is right only if its order had waited in its shard. */
    synchronized void doubt(Supplier<String> trade) {
        if (doubtfulTrades++ == 0) {
            firstDoubtful = trade.get();
        }
    }

    synchronized boolean hasViolation() {
        return count > 0;
    }

    /** For a replay that starts again. */
    void forgetReplay() {
        List.of(snapshots, replayedBytes, balances, openOrders).forEach(LongAdder::reset);
    }

    synchronized AuditReport report(int copies) {
        return new AuditReport(
                count,
                List.copyOf(described),
                List.copyOf(unchecked),
                doubtfulTrades,
                firstDoubtful,
                copies,
                snapshots.sum(),
                replayedBytes.sum(),
                trades.sum(),
                transfers.sum(),
                balances.sum(),
                openOrders.sum());
    }
}
