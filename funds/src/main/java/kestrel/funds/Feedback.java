package kestrel.funds;

import static kestrel.state.RecordTable.NONE;

import kestrel.protocol.Action;
import kestrel.protocol.Decoder;
import kestrel.protocol.Listing;
import kestrel.protocol.Outcome;
import kestrel.protocol.Request;
import kestrel.protocol.ResultReader;
import kestrel.protocol.Side;
import kestrel.protocol.Trade;
import kestrel.protocol.ledger.LedgerReader;
import kestrel.protocol.ledger.LedgerRecord;
import kestrel.protocol.ledger.PostingSink;
import kestrel.state.Invariant;

/** Takes from shard logs and the ledger what concerns this partition's accounts. */
final class Feedback {
    private final FundsState state;
    private final Recorder recorder;
    private final ResultReader results = new ResultReader();
    private final LedgerReader ledger = new LedgerReader();
    private final PostingSink poster = this::post;

    Feedback(FundsState state, Recorder recorder) {
        this.state = state;
        this.recorder = recorder;
    }

    void onResults(int shard, long stamp, Decoder entry) {
        int ownRequests = 0;
        int trades = 0;
        results.wrap(entry);
        while (results.hasNext()) {
            switch (results.next()) {
                case REQUEST -> ownRequests += state.owns(results.request.account) ? 1 : 0;
                case TRADE -> {
                    trades++;
                    onTrade(shard, results.request, results.trade);
                }
                case RESTING -> release(results.account, results.clientOrderId, results.released);
                case DONE -> onDone(shard, results.request);
                default -> throw Invariant.broken("a shard's log holds only requests and their events");
            }
        }
        recorder.applyResults(shard, stamp, ownRequests, trades);
    }

    /** Returns false if the entry settles trades that funds has not seen yet. */
    boolean onLedger(long stamp, Decoder entry) {
        int lane = ledger.wrap(entry).lane();
        if (lane != state.listing().transferLane() && state.lanes.appliedStamp(lane) < stamp) {
            return false;
        }
        int movements = 0;
        while (ledger.hasNext()) {
            LedgerRecord kind = ledger.next();
            if (kind == LedgerRecord.TRADE) {
                movements++;
                ledger.postings(poster);
            } else if (kind == LedgerRecord.TRANSFER && state.owns(ledger.transfer.account)) {
                movements++;
            }
        }
        if (movements > 0) {
            recorder.applyLedger(lane, movements);
        }
        return true;
    }

    private void post(long account, int asset, long units) {
        if (state.owns(account)) {
            int balance = state.balances.find(account, asset);
            Invariant.check(balance != NONE, "the ledger posts only to balances that funds knows");
            recorder.post(ledger.lane(), balance, units);
        }
    }

    private void onTrade(int shard, Request taker, Trade trade) {
        fill(shard, trade.makerAccount, trade.makerOrder, taker.side.opposite(), trade.makerFee);
        fill(shard, taker.account, taker.order(), taker.side, trade.takerFee);
        release(taker.account, taker.order(), trade.takerReleased);
    }

    private void fill(int shard, long account, long clientOrderId, Side side, long fee) {
        if (state.owns(account)) {
            recorder.fill(order(account, clientOrderId), results.trade.price, results.trade.quantity, fee);
        } else if (fee != 0 && state.owns(Listing.FEE_ACCOUNT)) {
            recorder.collectFee(shard, state.pair(results.request.pair).receivedAsset(side), fee);
        }
    }

    private void release(long account, long clientOrderId, long units) {
        if (units != 0 && state.owns(account)) {
            recorder.release(order(account, clientOrderId), units);
        }
    }

    private void onDone(int shard, Request request) {
        if (!state.owns(results.account)) {
            return;
        }
        if (results.endsOrder()) {
            recorder.end(order(results.account, results.clientOrderId), results.released);
        } else if (request.action == Action.REPLACE) {
            onReplaceDone(shard, request);
        } else {
            Invariant.check(results.released == 0, "a cancel holds no lock");
        }
    }

    private void onReplaceDone(int shard, Request replace) {
        // After too_late, an order with the target's id is a later one that reuses it.
        int order = results.outcome == Outcome.TOO_LATE ? NONE : state.orders.findTarget(replace);
        if (order != NONE) {
            recorder.endReplace(order, replace, results.outcome == Outcome.APPLIED);
            release(replace.account, replace.target, results.released);
        } else if (replace.locked > 0) {
            int asset = state.pair(replace.pair).paidAsset(replace.side);
            recorder.endOrphanedReplace(shard, state.balances.find(replace.account, asset), results.released);
        } else {
            Invariant.check(results.released == 0, "a replace without an order releases only its own lock");
        }
    }

    private int order(long account, long clientOrderId) {
        int order = state.orders.find(account, clientOrderId);
        Invariant.check(order != NONE, "a shard reports only on open orders");
        return order;
    }
}
