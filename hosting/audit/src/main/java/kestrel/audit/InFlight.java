package kestrel.audit;

import static kestrel.state.RecordTable.NONE;

import java.util.List;
import java.util.function.Consumer;
import kestrel.matching.MatchingMachine;
import kestrel.pipeline.spec.ServiceNames;
import kestrel.protocol.LadderChange;
import kestrel.protocol.Listing;
import kestrel.protocol.Pair;
import kestrel.protocol.Quotes;
import kestrel.protocol.Request;
import kestrel.protocol.ResultReader;
import kestrel.protocol.Side;
import kestrel.protocol.Stamp;
import kestrel.protocol.Subject;
import kestrel.protocol.funds.Balance;
import kestrel.protocol.ledger.LedgerReader;
import kestrel.protocol.ledger.LedgerRecord;
import kestrel.protocol.ledger.LedgerTrade;
import kestrel.protocol.ledger.PostingSink;
import kestrel.state.Memory;
import kestrel.state.RecordTable;

/**
 * Lets the audit reconcile a cluster that is trading: it collects the results and settlements that had happened by the
 * {@link Cut} and had not yet been fed back to funds. Adding them to funds' state brings that to the same position as
 * the shards and settlement. In a quiet cluster there are none.
 */
final class InFlight {
    private static final int AVAILABLE = 0;
    private static final int LOCKED = 1;
    private static final int UNSETTLED = 2;
    private static final int FIELDS = 3;

    private final Cut cut;
    private final Listing listing;
    private final Memory memory = new Memory();
    private final RecordTable changes = memory.newTable(FIELDS);
    private final RecordTable touchedOrders = memory.newTable(0);
    private final LedgerTrade trade = new LedgerTrade();

    InFlight(Cut cut, List<FundsReplay> partitions, List<MatchingMachine> shards) {
        this.cut = cut;
        listing = cut.survey().listing();
        for (FundsReplay funds : partitions) {
            for (int shard = 0; shard < listing.shards(); shard++) {
                readResults(funds, shard);
                shards.get(shard).forEachUnfinished((request, begun, locked) -> {
                    // No order needs the lock of a request that the shard has yet to start on.
                    int asset = listing.pairs().get(request.pair).paidAsset(request.side);
                    release(funds, request.account, asset, begun ? 0 : locked);
                    release(
                            funds,
                            request.account,
                            listing.pairs().get(request.pair).base(),
                            Quotes.locked(request, Side.SELL));
                    touch(funds, request.account, request.order());
                });
                shards.get(shard).forEachUnreportedPull(pull -> onLadder(funds, pull));
            }
            readLedger(funds);
            funds.machine().forEachReversalLock((account, asset, units) -> release(funds, account, asset, units));
        }
    }

    /** Whether funds had yet to hear of some change to this order, or to the ladder with this {@link Quotes#ladderId}. */
    boolean touches(long account, long clientOrderId) {
        return touchedOrders.find(account, clientOrderId) != NONE;
    }

    /**
     * Funds' balance once the shards' results have reached it, with {@code unsettled} lessened by the movements that
     * account for it, so that none should remain. Each change is taken only once.
     */
    Balance take(Balance balance) {
        int slot = changes.size() == 0 ? NONE : changes.find(balance.account(), balance.asset());
        if (slot == NONE) {
            return balance;
        }
        Balance after = new Balance(
                balance.account(),
                balance.asset(),
                balance.available() + changes.get(slot, AVAILABLE),
                balance.locked() + changes.get(slot, LOCKED),
                balance.unsettled() - changes.get(slot, UNSETTLED));
        changes.remove(slot);
        return after;
    }

    /** The balances that funds did not have yet, as from {@link #take}. */
    void takeRest(Consumer<Balance> action) {
        for (int slot = 1; slot < changes.slotLimit(); slot++) {
            if (changes.inUse(slot)) {
                action.accept(take(new Balance(changes.keyA(slot), (int) changes.keyB(slot), 0, 0, 0)));
            }
        }
    }

    private void readResults(FundsReplay funds, int shard) {
        ResultReader results = new ResultReader();
        try (Entries entries =
                cut.read(ServiceNames.shard(shard), funds.feedback().cursor(shard))) {
            while (entries.next()) {
                if (results.wrap(entries.payload()).isContinued()) {
                    touch(funds, results.request.account, results.request.order());
                }
                while (results.hasNext()) {
                    readEvent(funds, results);
                }
            }
        }
    }

    private void readEvent(FundsReplay funds, ResultReader results) {
        Request request = results.request;
        switch (results.next()) {
            case REQUEST -> touch(funds, request.account, request.order());
            case TRADE -> {
                Pair pair = listing.pairs().get(request.pair);
                trade.set(pair, request, results.pairSeq, results.trade);
                trade.postings((account, asset, units) -> {
                    add(funds, account, asset, units < 0 && account != Listing.FEE_ACCOUNT ? LOCKED : AVAILABLE, units);
                });
                release(funds, request.account, pair.paidAsset(request.side), results.trade.takerReleased);
                touch(
                        funds,
                        trade.makerAccount,
                        results.trade.makerIsLevel ? Quotes.ladderId(pair.id()) : trade.makerOrder);
                release(funds, trade.makerAccount, pair.receivedAsset(request.side), results.trade.makerReleased);
                if (trade.inUncross) {
                    touch(
                            funds,
                            trade.takerAccount,
                            results.trade.takerIsLevel ? Quotes.ladderId(pair.id()) : trade.takerOrder);
                }
            }
            case PHASE, PROMPT -> {}
            case LADDER -> onLadder(funds, results.ladder);
            default -> {
                int asset = listing.pairs().get(request.pair).paidAsset(results.side);
                release(funds, results.account, asset, results.released);
                if (results.subject == Subject.OWN_MAKER) {
                    touch(funds, results.account, results.clientOrderId);
                }
            }
        }
    }

    private void onLadder(FundsReplay funds, LadderChange change) {
        for (Side side : Side.values()) {
            release(funds, change.account, listing.pairs().get(change.pair).paidAsset(side), change.released(side));
        }
        touch(funds, change.account, Quotes.ladderId(change.pair));
    }

    /** Funds shows as unsettled the trades that it had taken from a shard, and its own transfers and reversals, until it takes them from the ledger. */
    private void readLedger(FundsReplay funds) {
        LedgerReader ledger = new LedgerReader();
        PostingSink unsettled = (account, asset, units) -> add(funds, account, asset, UNSETTLED, units);
        long earlierLeft = funds.machine().earlierTransfers();
        try (Entries entries =
                cut.read(ServiceNames.SETTLEMENT, funds.feedback().cursor(listing.shards()))) {
            while (entries.next()) {
                ledger.wrap(entries.payload());
                while (ledger.hasNext()) {
                    LedgerRecord kind = ledger.next();
                    if (kind == LedgerRecord.TRADE) {
                        if (entries.stamp() <= funds.machine().appliedStamp(ledger.lane())) {
                            ledger.postings(unsettled);
                        }
                    } else if (ledger.reversal() != null && funds.partition() != 0) {
                        // Only partition 0 applies a reversal as it is made.
                        ledger.postings((account, asset, units) -> add(funds, account, asset, AVAILABLE, units));
                    } else if (kind != LedgerRecord.PAIR
                            && isOwn(funds, kind, ledger, entries.stamp())
                            && earlierLeft-- <= 0) {
                        ledger.postings(unsettled);
                    }
                }
            }
        }
    }

    private boolean isOwn(FundsReplay funds, LedgerRecord kind, LedgerReader record, long stamp) {
        int partition =
                kind == LedgerRecord.TRANSFER ? listing.partitionOf(record.transfer.account) : Stamp.partition(stamp);
        return partition == funds.partition();
    }

    private void touch(FundsReplay funds, long account, long clientOrderId) {
        if (listing.partitionOf(account) == funds.partition()) {
            touchedOrders.findOrInsert(account, clientOrderId);
        }
    }

    private void release(FundsReplay funds, long account, int asset, long units) {
        add(funds, account, asset, LOCKED, -units);
        add(funds, account, asset, AVAILABLE, units);
    }

    private void add(FundsReplay funds, long account, int asset, int field, long units) {
        if (units != 0 && account != PostingSink.OUTSIDE_WORLD && listing.partitionOf(account) == funds.partition()) {
            // One holding can change hands any number of times, so the sums wrap. What they lead to fits.
            int slot = changes.findOrInsert(account, asset);
            changes.set(slot, field, changes.get(slot, field) + units);
        }
    }
}
