package kestrel.simulator;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import kestrel.protocol.Decoder;
import kestrel.protocol.funds.Balance;
import kestrel.protocol.ledger.LedgerReader;
import kestrel.protocol.ledger.LedgerRecord;
import kestrel.protocol.ledger.LedgerTrade;
import kestrel.protocol.ledger.PostingSink;

/** Adds up the whole ledger, and holds it against what funds lists and what the operator was told. */
final class Reckoning {
    private final LedgerReader reader = new LedgerReader();
    private final Consumer<LedgerTrade> trades;

    /** By account, then by asset. */
    private final Map<Long, Map<Integer, Long>> posted = new TreeMap<>();

    Reckoning(Consumer<LedgerTrade> trades) {
        this.trades = trades;
    }

    void take(Decoder ledgerEntry) {
        reader.wrap(ledgerEntry);
        while (reader.hasNext()) {
            if (reader.next() == LedgerRecord.TRADE) {
                trades.accept(reader.trade);
            }
            reader.postings(this::post);
        }
    }

    void require(List<Balance> balances, Map<Integer, Long> netDeposits) {
        List<String> problems = new ArrayList<>();
        for (Balance balance : balances) {
            if (balance.locked() != 0 || balance.unsettled() != 0) {
                problems.add("money is still locked or unsettled in " + balance);
            }
            post(balance.account(), balance.asset(), -balance.total());
        }
        netDeposits.forEach((asset, units) -> post(PostingSink.OUTSIDE_WORLD, asset, units));
        posted.forEach((account, assets) -> assets.forEach((asset, units) -> {
            if (units != 0) {
                problems.add("the ledger is off by " + units + " units of asset " + asset + " for account " + account);
            }
        }));
        if (!problems.isEmpty()) {
            throw new Failure(String.join("\n", problems));
        }
    }

    private void post(long account, int asset, long units) {
        posted.computeIfAbsent(account, _ -> new TreeMap<>()).merge(asset, units, Math::addExact);
    }
}
