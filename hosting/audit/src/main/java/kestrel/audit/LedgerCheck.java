package kestrel.audit;

import java.util.HashMap;
import java.util.Map;
import kestrel.cluster.Progress;
import kestrel.log.Cursor;
import kestrel.pipeline.spec.ServiceNames;
import kestrel.protocol.Pair;
import kestrel.protocol.PairState;
import kestrel.protocol.Side;
import kestrel.protocol.Stamp;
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

    private final Findings findings;
    private final OperationCheck operations;
    private final Map<Integer, Listed> pairs = new HashMap<>();

    /** By pair, the oldest terms that its next trade can have. A shard takes them in order, however far behind it is. */
    private final Map<Integer, Listed> reached = new HashMap<>();

    /** By shard, a stamp before which it has no input left to match. */
    private final Map<Integer, Long> matchedUpTo = new HashMap<>();

    private final Memory memory = new Memory();
    private final LongArray lastTradeSeqs = memory.newArray();
    private final LongArray outside = memory.newArray();
    private final LongArray sums = memory.newArray();
    private final LongArray fingerprints = memory.newArray();

    private LedgerCheck(Findings findings) {
        this.findings = findings;
        operations = new OperationCheck(findings);
    }

    static LedgerCheck run(Cut cut, Findings findings) {
        LedgerCheck check = new LedgerCheck(findings);
        LedgerReader reader = new LedgerReader();
        Progress progress = new Progress("ledger bytes checked", 0);
        try (Entries ledger = cut.read(ServiceNames.SETTLEMENT, Cursor.START)) {
            while (ledger.next()) {
                check.entry(ledger.stamp(), reader.wrap(ledger.payload()));
                progress.update(ledger.cursor().position());
            }
        }
        check.operations.checkReversals(cut);
        return check;
    }

    /**
     * Weighs an account's units so that a wrapping sum of them says who holds what, with no table of accounts. The
     * weight is odd, so an error in any one balance shows.
     */
    static long weigh(long account, long units) {
        return units * (StateDigest.mix(StateDigest.mix(account + 1)) | 1);
    }

    long lastTradeSeq(int pair) {
        return lastTradeSeqs.get(pair);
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
        if (transfer.units < 0 && operations.isFrozen(transfer.account, stamp)) {
            findings.add("ledger: account " + transfer.account + " withdrew while it was frozen");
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
        long last = lastTradeSeqs.get(trade.pair);
        if (trade.tradeSeq != last + 1) {
            report(listed, trade, "follows trade " + last);
        }
        lastTradeSeqs.set(trade.pair, trade.tradeSeq);
        long earliest = matchedUpTo.getOrDefault(listed.terms.shard(), 0L);
        if (!advanceTerms(listed, earliest, trade)) {
            report(listed, trade, "has other amounts or fees than the pair's terms give");
        }
        // A shard that was set aside, or has put work off, matches orders that were accepted long before.
        if (earliest == stamp
                && listed.terms.state() != PairState.OPEN
                && stamp > listed.stamp
                && Stamp.partition(stamp) == 0) {
            report(listed, trade, "was made while the pair was " + Words.of(listed.terms.state()));
        }
        if (earliest == stamp && operations.isFrozen(trade.takerAccount, stamp)) {
            report(listed, trade, "was made by a frozen account");
        }
        if (!isWithinItsOrders(trade)) {
            report(listed, trade, "breaks the terms of its orders");
        }
    }

    /**
     * Returns false if no terms since the stamp, and since those of the pair's last trade, give the trade's amounts. A batch
     * that changes a pair's terms may also hold trades under the earlier ones.
     */
    private boolean advanceTerms(Listed latest, long stamp, LedgerTrade trade) {
        Listed last = reached.get(trade.pair);
        Listed oldest = null;
        for (Listed listed = latest;
                listed != null && (last == null || listed.number >= last.number);
                listed = listed.stamp < stamp ? null : listed.before) {
            oldest = hasAmountsOf(listed.terms, trade) ? listed : oldest;
        }
        if (oldest != null) {
            reached.put(trade.pair, oldest);
        }
        return oldest != null;
    }

    private static boolean hasAmountsOf(Pair terms, LedgerTrade trade) {
        long takerGets = terms.received(trade.takerSide, trade.price, trade.quantity);
        long makerGets = terms.paid(trade.takerSide, trade.price, trade.quantity);
        return trade.base == terms.base()
                && trade.quote == terms.quote()
                && trade.baseUnits == terms.baseUnits(trade.quantity)
                && trade.quoteUnits == terms.cost(trade.price, trade.quantity)
                && trade.takerFee == Pair.fee(takerGets, terms.takerFeeBps())
                && trade.makerFee == Pair.fee(makerGets, terms.makerFeeBps());
    }

    private static boolean isWithinItsOrders(LedgerTrade trade) {
        boolean priceAllowed = trade.takerMarket
                || (trade.takerSide == Side.BUY ? trade.price <= trade.takerLimit : trade.price >= trade.takerLimit);
        return priceAllowed
                && trade.quantity > 0
                && trade.quantity <= Math.min(trade.makerTotal, trade.takerTotal)
                && trade.makerAccount != trade.takerAccount;
    }

    private void report(Listed pair, LedgerTrade trade, String problem) {
        findings.add("ledger: trade " + trade.tradeSeq + " of " + pair.terms.name() + " " + problem);
    }
}
