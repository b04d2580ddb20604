package kestrel.cli.output;

import java.util.List;
import java.util.Objects;
import java.util.Set;
import kestrel.audit.OrderHistory;
import kestrel.protocol.Action;
import kestrel.protocol.Conditions;
import kestrel.protocol.Detail;
import kestrel.protocol.Ladder;
import kestrel.protocol.LadderChange;
import kestrel.protocol.LaneRecord;
import kestrel.protocol.LevelList;
import kestrel.protocol.Listing;
import kestrel.protocol.OrderField;
import kestrel.protocol.Pair;
import kestrel.protocol.Quotes;
import kestrel.protocol.Request;
import kestrel.protocol.RequestOptions;
import kestrel.protocol.ResultReader;
import kestrel.protocol.SelfTrade;
import kestrel.protocol.Side;
import kestrel.protocol.Stamp;
import kestrel.protocol.Subject;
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
            "time_us,event,reason,pair,pair_seq,request_id,side,tif,price,quantity,trade_seq,liquidity,account,asset,amount,history,"
                    + "stop_price,uncross,max_spend,expires_at,valid_until,self_trade,window_ms,value,label,type,"
                    + Columns.AFTER_TYPE;

    /** Those after {@code uncross}, which only a request's row fills. */
    private static final int OPTION_COLUMNS = 12;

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
                start(stamp, result.waits() ? "waiting" : "resting", "", pair.id(), result.pairSeq)
                        .number(order)
                        .text(Words.of(result.side))
                        .empty();
                columns.priceAndQuantity(pair.id(), request.price, result.quantity)
                        .empty(2);
                endWithMoney(
                        pair.paidAsset(result.side),
                        result.released,
                        pair,
                        result.states.requester == null ? 0 : result.states.requester.stopPrice());
            }
            case LADDER -> onLadder(stamp, result.ladder);
            default -> {
                if (result.endsLevel()) {
                    onLevel(
                            stamp,
                            "done",
                            Words.of(result.outcome),
                            pair.id(),
                            result.pairSeq,
                            result.side,
                            result.subject == Subject.MAKER ? result.trade.makerPrice() : request.price,
                            0);
                    endWithMoney(pair.quote(), 0);
                    return;
                }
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
            columns.priceAndQuantity(trade.pair, limit, total)
                    .empty(8 + OPTION_COLUMNS)
                    .endRow();
        }
        onFill(stamp, trade);
    }

    @Override
    public void onSettled(long stamp, LedgerRecord kind, LedgerReader record) {
        ReverseTrade trade = kind == LedgerRecord.TRADE
                ? ReverseTrade.of(stamp, record.trade)
                : (ReverseTrade) record.operated().operation();
        record.postings((owner, asset, units) -> {
            start(stamp, "posting", Columns.kindOf(kind, record, owner, asset, units), trade.pair(), 0)
                    .empty(5)
                    .number(trade.tradeSeq())
                    .empty()
                    .number(owner);
            columns.assetAndAmount(asset, units);
            columns.history(stamp, kind, record).empty();
            columns.uncross(kind, record).empty(OPTION_COLUMNS).endRow();
        });
    }

    private void onRequest(long stamp, Pair pair, Request request, long pairSeq) {
        if (request.action == Action.QUOTE && !Ladder.of(request).isEmpty()) {
            onQuote(stamp, pair, request, pairSeq);
            return;
        }
        boolean removal = request.action == Action.REMOVE;
        start(
                stamp,
                request.isTriggered() ? "triggered" : Words.of(request.action),
                removal ? Words.of(request.removal) : "",
                pair.id(),
                pairSeq);
        var _ = request.clientOrderId == 0 ? out.empty() : out.number(request.clientOrderId);
        if (request.action == Action.NEW) {
            out.text(Words.of(request.side)).text(Words.of(request.tif));
        } else {
            out.empty().text(request.isPostOnlyReplace() ? Words.of(request.tif) : "");
        }
        var _ = request.hasLots()
                ? columns.priceAndQuantity(
                        pair.id(), request.price, request.quantity - request.get(OrderField.FILLED_LOTS))
                : out.empty(2);
        out.empty(2);
        money(pair.paidAsset(request.side), request.isTriggered() ? 0 : request.locked);
        endWithOptions(pair, request);
    }

    private void endWithOptions(Pair pair, Request request) {
        RequestOptions options = request.options();
        out.empty();
        columns.price(pair.id(), request.stopPrice()).empty();
        Conditions conditions = request.conditions();
        long maxSpend = Math.max(request.maxSpend, conditions.maxSpend());
        var _ = maxSpend == 0 ? out.empty() : columns.amount(pair.quote(), maxSpend);
        numberUnlessZero(options.expiresAt());
        numberUnlessZero(options.validUntil());
        out.text(options.selfTrade() == SelfTrade.CANCEL_TAKER ? "" : Words.of(options.selfTrade()));
        numberUnlessZero(request.get(OrderField.WINDOW_MILLIS));
        var _ = request.get(OrderField.BY_VALUE) == 0 ? out.empty() : columns.amount(pair.quote(), request.quantity);
        var _ = options.label().isEmpty() ? out.empty() : out.anyText(options.label());
        out.text(request.action == Action.NEW && !conditions.isNone() ? Words.of(request.type()) : "");
        columns.afterType(pair.id(), conditions).endRow();
    }

    private void numberUnlessZero(long number) {
        var _ = number == 0 ? out.empty() : out.number(number);
    }

    /** A row for each level that was asked for. The first of a side has what that side added to the locks. */
    private void onQuote(long stamp, Pair pair, Request quote, long pairSeq) {
        Ladder asked = Ladder.of(quote);
        for (Side side : Side.values()) {
            for (int i = 0; i < asked.count(side); i++) {
                onLevel(stamp, "quote", "", pair.id(), pairSeq, side, asked.price(side, i), asked.lots(side, i));
                money(pair.paidAsset(side), i == 0 ? Quotes.locked(quote, side) : 0);
                endWithOptions(pair, quote);
            }
        }
    }

    private void onLadder(long stamp, LadderChange change) {
        for (LevelList level : change.cause == LadderChange.Cause.QUOTE
                ? List.of(change.ended, change.standing)
                : List.of(change.ended)) {
            for (level.rewind(); level.next(); ) {
                if (level.quoteId == order) {
                    boolean stands = level.outcome == null;
                    onLevel(
                            stamp,
                            stands ? "resting" : "done",
                            level.outcome != null
                                    ? Words.of(level.outcome)
                                    : level.cut ? Words.of(Detail.SHORT_LOCK) : "",
                            change.pair,
                            change.pairSeq,
                            level.side,
                            level.price,
                            stands ? level.open() : 0);
                    endWithMoney(0, 0);
                }
            }
        }
    }

    private void onLevel(
            long stamp, String event, String reason, int pair, long pairSeq, Side side, long price, long lots) {
        start(stamp, event, reason, pair, pairSeq)
                .number(order)
                .text(Words.of(side))
                .empty();
        columns.price(pair, price);
        (lots == 0 ? out.empty() : columns.quantity(pair, lots)).empty(2);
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
        columns.history(trade.timeMicros(stamp)).empty().text(Boolean.toString(trade.inUncross));
        out.empty(OPTION_COLUMNS).endRow();
    }

    private CsvOutput start(long stamp, String event, String reason, int pair, long pairSeq) {
        out.number(Stamp.micros(stamp)).text(event).text(reason);
        columns.pair(pair);
        return pairSeq == 0 ? out.empty() : out.number(pairSeq);
    }

    private void endWithMoney(int asset, long units) {
        money(asset, units).empty(3 + OPTION_COLUMNS).endRow();
    }

    private void endWithMoney(int asset, long units, Pair pair, long stopPrice) {
        money(asset, units).empty();
        columns.price(pair.id(), stopPrice).empty(1 + OPTION_COLUMNS).endRow();
    }

    private CsvOutput money(int asset, long units) {
        out.number(account);
        return units == 0 ? out.empty(2) : columns.assetAndAmount(asset, units);
    }
}
