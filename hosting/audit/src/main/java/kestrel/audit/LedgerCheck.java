package kestrel.audit;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import kestrel.cluster.Progress;
import kestrel.log.Cursor;
import kestrel.pipeline.spec.ServiceNames;
import kestrel.protocol.Pair;
import kestrel.protocol.PairState;
import kestrel.protocol.Side;
import kestrel.protocol.Stamp;
import kestrel.protocol.Trade;
import kestrel.protocol.Transfer;
import kestrel.protocol.Words;
import kestrel.protocol.ledger.LedgerReader;
import kestrel.protocol.ledger.LedgerTrade;
import kestrel.protocol.ledger.PostingSink;
import kestrel.state.LongArray;
import kestrel.state.Memory;
import org.jspecify.annotations.Nullable;

/** Reads the whole ledger, archive included, checks each record against those before it, and adds the postings up. */
final class LedgerCheck {
    /** A pair's terms from a stamp on, and those before them. */
    private record Listed(
            Pair terms, long number, long stamp, @Nullable Listed before) {}

    private record Uncross(long pairSeq, long price, long timeMicros) {}

    private final Findings findings;
    private final OperationCheck operations;
    private final Map<Integer, Listed> pairs = new HashMap<>();

    /** By pair, the oldest terms that its next trade can have. A shard takes them in order, however far behind it is. */
    private final Map<Integer, Listed> reached = new HashMap<>();

    /** By shard, a stamp before which it has no input left to match. */
    private final Map<Integer, Long> matchedUpTo = new HashMap<>();

    /** By pair, its latest. */
    private final Map<Integer, Uncross> uncrosses = new HashMap<>();

    private final Memory memory = new Memory();
    private final LongArray lastTradeSeqs = memory.newArray();
    private final LongArray outside = memory.newArray();
    private final LongArray sums = memory.newArray();
    private final LongArray fingerprints = memory.newArray();

    private final Trade due = new Trade();
    private Cursor read = Cursor.START;

    /** @param firstPartitions how many funds partitions the venue began with */
    LedgerCheck(Findings findings, int firstPartitions) {
        this.findings = findings;
        operations = new OperationCheck(findings, firstPartitions);
    }

    /** Goes on from where it was to a cut that is no earlier, and returns how many bytes that took. */
    long readTo(Cut cut) {
        long start = read.position();
        LedgerReader reader = new LedgerReader();
        Progress progress = new Progress("ledger bytes checked", 0);
        try (Entries ledger = cut.read(ServiceNames.SETTLEMENT, read)) {
            while (ledger.next()) {
                entry(ledger.stamp(), reader.wrap(ledger.payload()));
                read = ledger.cursor();
                progress.update(read.position());
            }
        }
        return read.position() - start;
    }

    /** Call it last. */
    void checkReversals(Cut cut) {
        operations.checkReversals(cut);
    }

    /**
     * Weighs an account's units so that a wrapping sum of them says who holds what, with no table of accounts. The
     * weight is odd, so an error in any one balance shows.
     */
    static long weigh(long account, long units) {
        return units * (StateDigest.mix(StateDigest.mix(account + 1)) | 1);
    }

    long lastTradeSeq(Pair pair) {
        return lastTradeSeqs.get(pair.origin());
    }

    long netDeposits(int asset) {
        return -outside.get(asset);
    }

    /** Of all postings, the outside world's included. */
    long sum(int asset) {
        return sums.get(asset);
    }

    /** The sum of {@link #weigh} over the accounts' postings. */
    long fingerprint(int asset) {
        return fingerprints.get(asset);
    }

    private void entry(long stamp, LedgerReader reader) {
        PostingSink post = this::post;
        if (reader.isPrompt()) {
            matchedUpTo.put(reader.lane(), operations.earliestInput(reader.lane(), stamp));
        }
        while (reader.hasNext()) {
            switch (reader.next()) {
                case TRADE -> trade(stamp, reader.trade);
                case TRANSFER -> transfer(stamp, reader.transfer);
                case OPERATION -> operations.onOperation(stamp, reader.operated(), this::terms);
                case PAIR -> list(stamp, reader.pair());
            }
            reader.postings(post);
        }
    }

    private void list(long stamp, Pair terms) {
        Listed before = pairs.get(terms.id());
        pairs.put(terms.id(), new Listed(terms, before == null ? 0 : before.number + 1, stamp, before));
    }

    private @Nullable Pair terms(int pair) {
        Listed listed = pairs.get(pair);
        return listed == null ? null : listed.terms;
    }

    private void transfer(long stamp, Transfer transfer) {
        findings.transfers.increment();
        // What is booked after a restore had been paid already.
        if (transfer.units >= 0 || transfer.rebooked || !operations.isFrozen(transfer.account, stamp)) {
            return;
        }
        if (OperationCheck.knowsAtOnce(stamp)) {
            findings.add("ledger: account " + transfer.account + " withdrew while it was frozen");
        } else if (!operations.isStillHearing(stamp)) {
            findings.doubt(stamp, () -> "a withdrawal of account " + transfer.account);
        }
    }

    private void post(long account, int asset, long units) {
        sums.add(asset, units);
        if (account == PostingSink.OUTSIDE_WORLD) {
            outside.add(asset, units);
        } else {
            fingerprints.set(asset, fingerprints.get(asset) + weigh(account, units));
        }
    }

    private void trade(long stamp, LedgerTrade trade) {
        findings.trades.increment();
        Listed listed = pairs.get(trade.pair);
        if (listed == null) {
            throw new Violation("it has a trade on pair " + trade.pair + ", which it never listed");
        }
        long last = lastTradeSeqs.get(listed.terms.origin());
        if (trade.tradeSeq != last + 1) {
            report(listed, trade, "follows trade " + last);
        }
        lastTradeSeqs.set(listed.terms.origin(), trade.tradeSeq);
        checkAcceptance(stamp, listed, trade);
        if (!isWithinItsOrders(trade)) {
            report(listed, trade, "breaks the terms of its orders");
        }
        if (trade.inUncross && !fitsItsUncross(stamp, trade)) {
            report(listed, trade, "has another price or time than its uncross");
        }
    }

    /** A shard that was set aside, or has put work off, matches orders that were accepted long before the entry's stamp. */
    private void checkAcceptance(long stamp, Listed listed, LedgerTrade trade) {
        int shard = listed.terms.shard();
        long earliest = matchedUpTo.getOrDefault(shard, 0L);
        Listed fit = oldest(listed, earliest, terms -> hasAmountsOf(terms, trade));
        if (fit != null) {
            reached.put(trade.pair, fit);
            if (fit.stamp > earliest) {
                earliest = fit.stamp;
                matchedUpTo.put(shard, earliest);
            }
        }
        // Only its own entry's stamp tells which partition accepted an order.
        boolean knew = earliest == stamp ? OperationCheck.knowsAtOnce(stamp) : operations.hasOnePartition();
        List<String> breaches = breaches(listed, trade, earliest, knew);
        breaches.forEach(breach -> report(listed, trade, breach));
        if (breaches.isEmpty()
                && (earliest < stamp || !knew)
                && !breaches(listed, trade, stamp, true).isEmpty()
                && !mayNotHaveHeard(stamp, listed, trade)) {
            findings.doubt(stamp, () -> name(listed, trade));
        }
    }

    /** That excuses no fee, since a shard charges by its own terms, whichever partition accepted the order. */
    private boolean mayNotHaveHeard(long stamp, Listed listed, LedgerTrade trade) {
        return !OperationCheck.knowsAtOnce(stamp)
                && operations.isStillHearing(stamp)
                && breaches(listed, trade, stamp, false).isEmpty();
    }

    /** What is wrong with a trade whenever its taker was accepted, from a stamp on. */
    private List<String> breaches(Listed listed, LedgerTrade trade, long since, boolean knewOfStops) {
        List<String> found = new ArrayList<>(0);
        Listed fit = oldest(listed, since, terms -> hasAmountsOf(terms, trade));
        if (fit == null) {
            found.add("has other amounts or fees than the pair's terms give");
        }
        Predicate<Pair> allows =
                terms -> (terms.state() == PairState.OPEN || (trade.inUncross && terms.state() == PairState.POST_ONLY))
                        && (fit == null || hasAmountsOf(terms, trade));
        // Shards now hold every partition's orders to the pair's state, but the ledger does not show since when.
        if (knewOfStops && oldest(listed, since, allows) == null) {
            found.add("was made while the pair was " + Words.of((fit == null ? listed : fit).terms.state()));
        }
        // An order that was open before the freeze can trade until its cancel comes: in an uncross, or as a stop.
        boolean wasOpenEarlier = trade.inUncross || trade.takerWasStop;
        if (knewOfStops && !wasOpenEarlier && operations.isFrozen(trade.takerAccount, since)) {
            found.add("was made by a frozen account");
        }
        return found;
    }

    /**
     * Of the terms since a stamp, and since those of the pair's last trade. A batch that changes a pair's terms may also hold
     * trades under the earlier ones.
     */
    private @Nullable Listed oldest(Listed latest, long stamp, Predicate<Pair> wanted) {
        Listed last = reached.get(latest.terms.id());
        Listed oldest = null;
        for (Listed listed = latest;
                listed != null && (last == null || listed.number >= last.number);
                listed = listed.stamp < stamp ? null : listed.before) {
            oldest = wanted.test(listed.terms) ? listed : oldest;
        }
        return oldest;
    }

    private boolean hasAmountsOf(Pair terms, LedgerTrade trade) {
        due.inUncross = trade.inUncross;
        due.makerRates = trade.makerRates;
        due.takerRates = trade.takerRates;
        due.charge(
                terms,
                terms.paid(trade.takerSide, trade.price, trade.quantity),
                terms.received(trade.takerSide, trade.price, trade.quantity));
        return trade.base == terms.base()
                && trade.quote == terms.quote()
                && trade.baseUnits == terms.baseUnits(trade.quantity)
                && trade.quoteUnits == terms.cost(trade.price, trade.quantity)
                && trade.takerFee == due.takerFee
                && trade.makerFee == due.makerFee
                && trade.rebate == due.rebate;
    }

    private static boolean isWithinItsOrders(LedgerTrade trade) {
        return (trade.takerMarket || isWithin(trade.takerSide, trade.price, trade.takerLimit))
                && isWithin(trade.takerSide.opposite(), trade.price, trade.makerLimit)
                && trade.quantity > 0
                && trade.quantity <= trade.makerTotal
                && (trade.isByAmount() ? trade.quoteUnits <= trade.takerLimit : trade.quantity <= trade.takerTotal)
                && trade.makerAccount != trade.takerAccount;
    }

    private static boolean isWithin(Side side, long price, long limit) {
        return side == Side.BUY ? price <= limit : price >= limit;
    }

    /** An uncross has one price and one time, which is not after its entries'. */
    private boolean fitsItsUncross(long stamp, LedgerTrade trade) {
        Uncross now = new Uncross(trade.pairSeq, trade.price, trade.timeMicros(stamp));
        Uncross before = uncrosses.put(trade.pair, now);
        return now.timeMicros <= Stamp.micros(stamp)
                && (before == null || before.pairSeq != now.pairSeq || before.equals(now));
    }

    private void report(Listed pair, LedgerTrade trade, String problem) {
        findings.add("ledger: " + name(pair, trade) + " " + problem);
    }

    private static String name(Listed pair, LedgerTrade trade) {
        return "trade " + trade.tradeSeq + " of " + pair.terms.name();
    }
}
