package kestrel.simulator;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import kestrel.protocol.Decoder;
import kestrel.protocol.funds.Balance;
import kestrel.protocol.ledger.LedgerReader;
import kestrel.protocol.ledger.LedgerRecord;
import kestrel.protocol.ledger.LedgerTrade;
import kestrel.protocol.ledger.PostingSink;
import kestrel.protocol.operate.Operation;

/** Adds up the whole ledger, and holds it against what funds lists and what the operator was told. */
final class LedgerReconciliation {
    final List<Operation> operations = new ArrayList<>();

    private final List<Long> stamps = new ArrayList<>();
    private List<Balance> listed = List.of();
    private final LedgerReader reader = new LedgerReader();
    private final BiConsumer<Long, LedgerTrade> trades;

    /** By account, then by asset. */
    private final Map<Long, Map<Integer, Long>> posted = new TreeMap<>();

    LedgerReconciliation(BiConsumer<Long, LedgerTrade> trades) {
        this.trades = trades;
    }

    void take(long stamp, Decoder ledgerEntry) {
        stamps.add(stamp);
        reader.wrap(ledgerEntry);
        while (reader.hasNext()) {
            LedgerRecord kind = reader.next();
            if (kind == LedgerRecord.TRADE) {
                trades.accept(stamp, reader.trade);
            } else if (kind == LedgerRecord.OPERATION
                    && !reader.operated().operation().isHousekeeping()) {
                operations.add(reader.operated().operation());
            }
            reader.postings(this::post);
        }
    }

    long middleStamp() {
        return stamps.get(stamps.size() / 2);
    }

    long lastStamp() {
        return stamps.getLast();
    }

    /** Follows {@link #require}. */
    void requireTotals(long account, Map<Integer, Long> stated) {
        Map<Integer, Long> differences = new TreeMap<>(stated);
        listed.stream()
                .filter(row -> row.account() == account)
                .forEach(row -> differences.merge(row.asset(), -row.total(), Math::addExact));
        if (differences.values().stream().anyMatch(units -> units != 0)) {
            throw new Failure("the statement of account " + account + " is off by " + differences);
        }
    }

    void require(List<Balance> balances, Map<Integer, Long> netDeposits) {
        listed = balances;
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
