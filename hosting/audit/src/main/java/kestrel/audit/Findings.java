package kestrel.audit;

import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Supplier;
import kestrel.protocol.Stamp;

/** What an audit has found so far. Any thread may add to it. */
final class Findings {
    private static final int MAX_DESCRIBED = 100;

    /** A check of a service that needs nothing more from the cluster. */
    record PutOff(String service, Runnable check) {}

    final LongAdder snapshots = new LongAdder();
    final LongAdder replayedBytes = new LongAdder();
    final LongAdder trades = new LongAdder();
    final LongAdder transfers = new LongAdder();
    final LongAdder balances = new LongAdder();
    final LongAdder openOrders = new LongAdder();

    private final List<String> described = new ArrayList<>();
    private final SortedSet<String> unchecked = new TreeSet<>();
    private final List<PutOff> putOff = new ArrayList<>();
    private long count;
    private final long reviewedBefore;
    private long reviewed;
    private long doubtful;
    private String firstDoubtful = "";
    private long lastDoubtfulStamp;

    /** @param reviewedBefore a stamp before which an operator answers for the records that are in doubt */
    Findings(long reviewedBefore) {
        this.reviewedBefore = reviewedBefore;
    }

    synchronized void add(String violation) {
        if (count++ < MAX_DESCRIBED) {
            described.add(violation);
        }
    }

    synchronized void skip(String what) {
        unchecked.add(what);
    }

    /** Counts a record that follows an operator's action, and is right only if its request was accepted before that was heard of. */
    synchronized void doubt(long stamp, Supplier<String> name) {
        if (stamp < reviewedBefore) {
            reviewed++;
            return;
        }
        if (doubtful++ == 0) {
            firstDoubtful = name.get();
        }
        lastDoubtfulStamp = stamp;
    }

    /** For a check that needs the memory of the replayed states. */
    synchronized void putOff(PutOff check) {
        putOff.add(check);
    }

    synchronized List<PutOff> takePutOff() {
        List<PutOff> all = List.copyOf(putOff);
        putOff.clear();
        return all;
    }

    synchronized boolean hasViolation() {
        return count > 0;
    }

    /** For a replay that starts again. */
    void forgetReplay() {
        List.of(snapshots, replayedBytes, balances, openOrders).forEach(LongAdder::reset);
    }

    synchronized AuditReport report(int copies) {
        List<String> notChecked = new ArrayList<>(unchecked);
        if (doubtful > 0) {
            notChecked.add(String.format(
                    Locale.ROOT,
                    "%,d trades or withdrawals, from %s on, follow a halt, a freeze or a change of fees, and no record says"
                            + " whether they were accepted before it took effect; once you have reviewed them, add"
                            + " --reviewed-before %s",
                    doubtful,
                    firstDoubtful,
                    Instant.EPOCH.plus(Stamp.micros(lastDoubtfulStamp) + 1, ChronoUnit.MICROS)));
        }
        return new AuditReport(
                count,
                List.copyOf(described),
                List.copyOf(notChecked),
                doubtful,
                reviewed,
                copies,
                snapshots.sum(),
                replayedBytes.sum(),
                trades.sum(),
                transfers.sum(),
                balances.sum(),
                openOrders.sum());
    }
}
