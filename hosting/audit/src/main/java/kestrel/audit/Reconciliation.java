package kestrel.audit;

import java.util.ArrayList;
import java.util.List;
import kestrel.matching.MatchingMachine;
import kestrel.matching.OpenOrder;
import kestrel.protocol.Asset;
import kestrel.protocol.Listing;
import kestrel.protocol.Pair;
import kestrel.protocol.Quotes;
import kestrel.protocol.funds.Balance;
import kestrel.settlement.SettlementMachine;
import kestrel.state.Memory;
import kestrel.state.RecordTable;
import org.jspecify.annotations.Nullable;

/**
 * The audit's final comparison: funds' balances and locks, the shards' open orders, settlement's balances and the
 * ledger's sums must all agree at the {@link Cut}. Amounts in its findings are units.
 */
final class Reconciliation {
    /** Everything as of one cut. The ledger is null if it could not be read to the end. */
    record States(
            List<FundsReplay> funds,
            List<MatchingMachine> shards,
            SettlementMachine settlement,
            @Nullable LedgerCheck ledger) {}

    private static final int COMPARED_AT_ONCE = 1 << 17;

    private final List<Balance> gathered = new ArrayList<>();
    /** By account and asset: funds' locks, less those that an order has been found to need. */
    private final RecordTable unexplained = new Memory().newTable(1);

    private final Listing listing;
    private final States states;
    private final SettlementMachine settlement;
    private final InFlight inFlight;
    private final Findings findings;

    // What one side has that the other has not been seen to have. Each should come to zero.
    private long unmatchedBalances;
    private long unmatchedOrders;

    Reconciliation(Cut cut, States states, Findings findings) {
        this.states = states;
        this.findings = findings;
        listing = cut.survey().listing();
        settlement = states.settlement;
        inFlight = new InFlight(cut, states.funds, states.shards);
    }

    void run() {
        listing.pairs().stream().filter(pair -> !pair.hasPredecessor()).forEach(this::checkSequences);
        checkTotals();
        checkBalances();
        checkOrders();
        checkLocks();
    }

    private void checkSequences(Pair pair) {
        MatchingMachine shard = states.shards.get(pair.shard());
        long trades = shard.lastTradeSeq(pair.id());
        long settled = settlement.lastTradeSeq(pair.id());
        long inLedger = states.ledger == null ? settled : states.ledger.lastTradeSeq(pair);
        if (trades != settled || trades != inLedger) {
            findings.add("%s: its shard has %d trades, settlement %d%s"
                    .formatted(
                            pair.name(),
                            trades,
                            settled,
                            states.ledger == null ? "" : ", and the ledger " + inLedger + " trades"));
        }
    }

    private void checkTotals() {
        long[] held = new long[listing.assets().size()];
        long[] fingerprints = new long[held.length];
        settlement.forEachBalance((account, asset, total) -> {
            held[asset] = Math.addExact(held[asset], total);
            fingerprints[asset] += LedgerCheck.weigh(account, total);
            unmatchedBalances += total == 0 ? 0 : 1;
        });
        for (Asset asset : listing.assets()) {
            int id = asset.id();
            long taken = states.funds.stream()
                    .mapToLong(funds -> funds.machine().netDeposits(id))
                    .sum();
            LedgerCheck ledger = states.ledger;
            if (held[id] != taken || (ledger != null && held[id] != ledger.netDeposits(id))) {
                findings.add("%s: accounts hold %d, but deposits minus withdrawals are %d in funds%s"
                        .formatted(
                                asset.name(),
                                held[id],
                                taken,
                                ledger == null ? "" : " and " + ledger.netDeposits(id) + " in the ledger"));
            }
            if (ledger != null && (ledger.sum(id) != 0 || fingerprints[id] != ledger.fingerprint(id))) {
                findings.add(asset.name() + ": the ledger's postings do not add up to the balances of record");
            }
        }
    }

    private void checkBalances() {
        states.funds.forEach(funds -> funds.machine().forEachBalance(balance -> gather(inFlight.take(balance))));
        inFlight.takeRest(this::gather);
        compareGathered();
        if (unmatchedBalances != 0) {
            findings.add("settlement has " + unmatchedBalances + " balances that funds does not");
        }
    }

    private void gather(Balance balance) {
        if (balance.locked() != 0) {
            unexplained.add(unexplained.findOrInsert(balance.account(), balance.asset()), 0, balance.locked());
        }
        gathered.add(balance);
        if (gathered.size() == COMPARED_AT_ONCE) {
            compareGathered();
        }
    }

    /** Each comparison waits for memory, so all cores share them. */
    private void compareGathered() {
        findings.balances.add(gathered.size());
        unmatchedBalances -= gathered.parallelStream().mapToInt(this::compare).sum();
        gathered.clear();
    }

    /** Returns 1 if settlement holds anything in this balance, and else 0. */
    private int compare(Balance balance) {
        long total = settlement.total(balance.account(), balance.asset());
        if (balance.available() < 0 || total - balance.locked() != balance.available()) {
            findings.add("%s: funds has %d available and %d locked, but settlement has %d in all"
                    .formatted(name(balance.account(), balance.asset()), balance.available(), balance.locked(), total));
        }
        if (balance.unsettled() != 0) {
            findings.add("%s: funds shows %d as unsettled that no trade accounts for"
                    .formatted(name(balance.account(), balance.asset()), balance.unsettled()));
        }
        return total == 0 ? 0 : 1;
    }

    private void checkOrders() {
        for (MatchingMachine shard : states.shards) {
            findings.openOrders.add(shard.openOrders());
            shard.forEachOrder(order -> unmatchedOrders += inFlight.touches(
                            order.account(), order.level() ? Quotes.ladderId(order.pair()) : order.clientOrderId())
                    ? 0
                    : 1);
        }
        states.funds.forEach(funds -> funds.machine().forEachOpenOrder(this::compare));
        if (unmatchedOrders != 0) {
            findings.add("the shards have " + unmatchedOrders + " open orders that funds does not");
        }
    }

    private void compare(kestrel.protocol.funds.OpenOrder order) {
        if (inFlight.touches(order.account(), order.level() ? Quotes.ladderId(order.pair()) : order.clientOrderId())) {
            return;
        }
        MatchingMachine shard =
                states.shards.get(listing.pairs().get(order.pair()).shard());
        OpenOrder resting = order.level()
                ? shard.level(order.account(), order.pair(), order.side(), order.price())
                : shard.order(order.account(), order.clientOrderId());
        unmatchedOrders -= resting == null ? 0 : 1;
        if (resting == null
                || resting.clientOrderId() != order.clientOrderId()
                || resting.pair() != order.pair()
                || resting.side() != order.side()
                || resting.price() != order.price()
                || !resting.conditions().equals(order.state().conditions())
                || resting.open() != order.quantity()) {
            findings.add("funds has %s, but its shard has %s".formatted(order, resting == null ? "none" : resting));
        }
    }

    /** With all that was in flight added, only open orders hold locks, and one that a shard is in the middle of. */
    private void checkLocks() {
        for (MatchingMachine shard : states.shards) {
            shard.forEachOrder(order -> {
                Pair pair = listing.pairs().get(order.pair());
                int slot = unexplained.findOrInsert(order.account(), pair.paidAsset(order.side()));
                unexplained.add(slot, 0, -order.lock());
            });
            shard.forEachUnfinished((request, begun, locked) -> {
                int asset = listing.pairs().get(request.pair).paidAsset(request.side);
                unexplained.add(unexplained.findOrInsert(request.account, asset), 0, begun ? -locked : 0);
            });
        }
        for (int slot = 1; slot < unexplained.slotLimit(); slot++) {
            if (unexplained.get(slot, 0) != 0) {
                findings.add("%s: its lock differs by %d from what its open orders need"
                        .formatted(
                                name(unexplained.keyA(slot), (int) unexplained.keyB(slot)), unexplained.get(slot, 0)));
            }
        }
    }

    private String name(long account, int asset) {
        return "account " + account + ", " + listing.assets().get(asset).name();
    }
}
