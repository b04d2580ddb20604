package kestrel.cli.output;

import java.util.List;
import java.util.Objects;
import java.util.Set;
import kestrel.audit.OrderHistory;
import kestrel.protocol.Action;
import kestrel.protocol.LaneRecord;
import kestrel.protocol.Listing;
import kestrel.protocol.Pair;
import kestrel.protocol.Request;
import kestrel.protocol.ResultReader;
import kestrel.protocol.Side;
import kestrel.protocol.Stamp;
import kestrel.protocol.TimeInForce;
import kestrel.protocol.Words;
import kestrel.protocol.ledger.LedgerReader;
import kestrel.protocol.ledger.LedgerRecord;
import kestrel.protocol.ledger.LedgerTrade;
import kestrel.protocol.ledger.TradeId;
import kestrel.protocol.operate.ReverseTrade;

/** Writes an order's history as CSV. */
public final class HistoryRows implements OrderHistory.Listener {
    public static final String HEADER =
            "time_us,event,reason,pair,pair_seq,request_id,side,tif,price,quantity,trade_seq,liquidity,account,asset,amount,history";

    private final Listing listing;
    private final long account;
    private final long order;
    private final Set<TradeId> reversed;
    private final CsvOutput out;
    private final Columns columns;
    private final LedgerTrade fill = new LedgerTrade();
    private List<Long> lastTerms = List.of();

    public HistoryRows(Listing listing, long account, long order, Set<TradeId> reversed, CsvOutput out) {
        this.reversed = reversed;
        this.listing = listing;
        this.account = account;
        this.order = order;
        this.out = out;
        columns = new Columns(listing, out);
    }

    @Override
    public void onResult(long stamp, LaneRecord kind, ResultReader result) {
        Request request = result.request;
        Pair pair = listing.pairs().get(request.pair);
        switch (kind) {
            case REQUEST -> onRequest(stamp, pair, request, result.pairSeq);
            case TRADE -> onFill(stamp, fill.set(pair, request, result.pairSeq, result.trade));
            case RESTING -> {
                start(stamp, "resting", "", pair.id(), result.pairSeq)
                        .number(order)
                        .text(Words.of(result.side))
                        .empty();
                columns.priceAndQuantity(pair.id(), request.price, result.quantity)
                        .empty(2);
                endWithMoney(pair.paidAsset(result.side), result.released);
            }
            default -> {
                start(stamp, "done", Words.of(result.outcome), pair.id(), result.pairSeq)
                        .number(result.clientOrderId)
                        .empty(6);
                endWithMoney(pair.paidAsset(result.side), result.released);
            }
        }
    }

    @Override
    public void onOldRequest(long stamp, Request request) {
        onRequest(stamp, listing.pairs().get(request.pair), request, 0);
    }

    @Override
    public void onOldTrade(long stamp, LedgerTrade trade) {
        Side side = Objects.requireNonNull(trade.sideOf(account, order));
        boolean taker = side == trade.takerSide;
        long limit = taker ? (trade.takerMarket ? 0 : trade.takerLimit) : trade.makerLimit;
        long total = taker ? trade.takerTotal : trade.makerTotal;
        TimeInForce tif = taker ? trade.takerTif : trade.makerPostOnly ? TimeInForce.POST_ONLY : TimeInForce.GTC;
        List<Long> terms = List.of((long) trade.pair, (long) side.ordinal(), limit, total);
        if (!terms.equals(lastTerms)) {
            lastTerms = terms;
            start(stamp, "terms", "", trade.pair, 0)
                    .number(order)
                    .text(Words.of(side))
                    .text(Words.of(tif));
            columns.priceAndQuantity(trade.pair, limit, total).empty(6).endRow();
        }
        onFill(stamp, trade);
    }

    @Override
    public void onSettled(long stamp, LedgerRecord kind, LedgerReader record) {
        ReverseTrade trade = kind == LedgerRecord.TRADE
                ? ReverseTrade.of(stamp, record.trade)
                : (ReverseTrade) record.operated().operation();
        record.postings((owner, asset, units) -> {
            start(stamp, "posting", Columns.kindOf(kind, record), trade.pair(), 0)
                    .empty(5)
                    .number(trade.tradeSeq())
                    .empty()
                    .number(owner);
            columns.assetAndAmount(asset, units);
            columns.history(stamp, kind, record).endRow();
        });
    }

    private void onRequest(long stamp, Pair pair, Request request, long pairSeq) {
        boolean removal = request.action == Action.REMOVE;
        start(stamp, Words.of(request.action), removal ? Words.of(request.removal) : "", pair.id(), pairSeq);
        var _ = request.clientOrderId == 0 ? out.empty() : out.number(request.clientOrderId);
        if (request.action == Action.NEW) {
            out.text(Words.of(request.side)).text(Words.of(request.tif));
        } else {
            out.empty(2);
        }
        var _ = request.action == Action.NEW || request.action == Action.REPLACE
                ? columns.priceAndQuantity(pair.id(), request.price, request.quantity)
                : out.empty(2);
        out.empty(2);
        endWithMoney(pair.paidAsset(request.side), request.locked);
    }

    private void onFill(long stamp, LedgerTrade trade) {
        Side side = Objects.requireNonNull(trade.sideOf(account, order));
        start(
                        Stamp.at(trade.timeMicros(stamp)),
                        "fill",
                        reversed.contains(TradeId.of(trade)) ? "reversed" : "",
                        trade.pair,
                        trade.pairSeq)
                .number(order)
                .text(Words.of(side))
                .empty();
        columns.priceAndQuantity(trade.pair, trade.price, trade.quantity).number(trade.tradeSeq);
        out.text(side == trade.takerSide ? "taker" : "maker");
        money(trade.receivedAsset(side), trade.fee(side));
        columns.history(trade.timeMicros(stamp)).endRow();
    }

    private CsvOutput start(long stamp, String event, String reason, int pair, long pairSeq) {
        out.number(Stamp.micros(stamp)).text(event).text(reason);
        columns.pair(pair);
        return pairSeq == 0 ? out.empty() : out.number(pairSeq);
    }

    private void endWithMoney(int asset, long units) {
        money(asset, units).empty().endRow();
    }

    private CsvOutput money(int asset, long units) {
        out.number(account);
        return units == 0 ? out.empty(2) : columns.assetAndAmount(asset, units);
    }
}
