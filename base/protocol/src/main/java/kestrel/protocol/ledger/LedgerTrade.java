package kestrel.protocol.ledger;

import kestrel.protocol.LastQuotes;
import kestrel.protocol.Listing;
import kestrel.protocol.OrderState;
import kestrel.protocol.Pair;
import kestrel.protocol.Request;
import kestrel.protocol.Side;
import kestrel.protocol.Stamp;
import kestrel.protocol.TimeInForce;
import kestrel.protocol.Trade;
import kestrel.protocol.TradeTotals;
import org.jspecify.annotations.Nullable;

/**
 * A settled trade, with the terms of both orders. It names its assets and amounts, so its postings need nothing else.
 * Mutable so that hot paths can reuse one.
 */
public final class LedgerTrade {
    public int pair;
    public int base;
    public int quote;
    /** Of the request that caused the trade. */
    public long pairSeq;

    public long tradeSeq;
    /** In ticks. */
    public long price;
    /** In lots. */
    public long quantity;

    public long baseUnits;
    public long quoteUnits;

    public long makerAccount;
    public long makerOrder;
    /** The trade's price, unless that is an uncross's. */
    public long makerLimit;
    /** The order's whole quantity in lots. */
    public long makerTotal;

    public boolean makerPostOnly;
    /** Whether the order is a level of the quote that has its id. The taker can be one only in an uncross. */
    public boolean makerIsLevel;

    public boolean takerIsLevel;
    /** Each fee is in units of the asset that its side receives. */
    public long makerFee;

    public long takerAccount;
    public long takerOrder;
    public Side takerSide = Side.BUY;
    public TimeInForce takerTif = TimeInForce.GTC;
    public boolean takerMarket;
    /** Whether the taker had waited as a stop, and so was accepted at some earlier time. */
    public boolean takerWasStop;
    /** A limit order's price in ticks, or the units that a market order locked. */
    public long takerLimit;

    public long takerTotal;
    public long takerFee;

    /** The part of the taker's fee that goes to the maker. */
    public long rebate;

    /** The {@link kestrel.protocol.FeeRates} with which each order was accepted. */
    public long makerRates;

    public long takerRates;

    public final TradeTotals totals = new TradeTotals();
    public final LastQuotes lastQuotes = new LastQuotes();

    /** If so, both orders were resting, the later counts as the taker, and both paid the maker's fee. */
    public boolean inUncross;

    /** Zero for any other trade. */
    public long uncrossMicros;

    /** For a trade in an entry with this stamp. The later pieces of an uncross have later stamps, but the time of its start. */
    public long timeMicros(long stamp) {
        return inUncross ? uncrossMicros : Stamp.micros(stamp);
    }

    /** Describes a shard's trade, which {@code taker} caused. */
    public LedgerTrade set(Pair terms, Request taker, long takerPairSeq, Trade trade) {
        pair = terms.id();
        base = terms.base();
        quote = terms.quote();
        pairSeq = takerPairSeq;
        tradeSeq = trade.tradeSeq;
        price = trade.price;
        quantity = trade.quantity;
        baseUnits = terms.baseUnits(trade.quantity);
        quoteUnits = terms.cost(trade.price, trade.quantity);
        makerAccount = trade.makerAccount;
        makerOrder = trade.makerOrder;
        makerTotal = trade.makerTotal;
        makerPostOnly = trade.makerPostOnly;
        makerIsLevel = trade.makerIsLevel;
        takerIsLevel = trade.takerIsLevel;
        makerFee = trade.makerFee;
        takerAccount = taker.account;
        takerOrder = taker.order();
        takerSide = taker.side;
        takerTif = taker.tif;
        takerMarket = taker.market;
        takerWasStop = taker.isTriggered();
        takerLimit = taker.market ? taker.locked : taker.price;
        takerTotal = taker.quantity;
        takerFee = trade.takerFee;
        rebate = trade.rebate;
        makerRates = trade.makerRates;
        takerRates = trade.takerRates;
        totals.set(trade.totals);
        lastQuotes.set(trade.lastQuotes.maker, trade.lastQuotes.taker);
        inUncross = trade.inUncross;
        makerLimit = inUncross ? trade.makerLimit : price;
        uncrossMicros = inUncross ? trade.uncrossMicros : 0;
        return this;
    }

    /** See {@link Request#isByAmount}. */
    public boolean isByAmount() {
        return takerTotal == 0 && takerMarket && takerSide == Side.BUY;
    }

    public long account(Side side) {
        return side == takerSide ? takerAccount : makerAccount;
    }

    public long order(Side side) {
        return side == takerSide ? takerOrder : makerOrder;
    }

    public boolean isLevel(Side side) {
        return side == takerSide ? takerIsLevel : makerIsLevel;
    }

    /** That side's order as the trade left it, without its label. Nothing has filled if the totals are not known. */
    public OrderState stateAfter(Side side) {
        return side == takerSide
                ? new OrderState("", takerMarket ? 0 : takerLimit, takerTotal, totals.takerFilled, totals.takerValue)
                : new OrderState("", makerLimit, makerTotal, totals.makerFilled, totals.makerValue);
    }

    /** The side that an order took in this trade, or null if it had no part. */
    public @Nullable Side sideOf(long account, long order) {
        if (account == takerAccount && order == takerOrder) {
            return takerSide;
        }
        return account == makerAccount && order == makerOrder ? takerSide.opposite() : null;
    }

    /** Also the asset of that side's fee. */
    public int receivedAsset(Side side) {
        return side == Side.BUY ? base : quote;
    }

    public long fee(Side side) {
        return side == takerSide ? takerFee : makerFee;
    }

    /** In units of the asset that the side pays. */
    public long rebate(Side side) {
        return side == takerSide ? 0 : rebate;
    }

    /** Up to eight: for each asset, its payer, its receiver net of the fee, and the fee account, which then pays any rebate. */
    public void postings(PostingSink sink) {
        move(Side.BUY, quote, quoteUnits, sink);
        move(Side.SELL, base, baseUnits, sink);
        if (rebate != 0) {
            sink.post(Listing.FEE_ACCOUNT, receivedAsset(takerSide), -rebate);
            sink.post(makerAccount, receivedAsset(takerSide), rebate);
        }
    }

    private void move(Side payer, int asset, long units, PostingSink sink) {
        long fee = fee(payer.opposite());
        sink.post(account(payer), asset, -units);
        if (fee != units) {
            sink.post(account(payer.opposite()), asset, units - fee);
        }
        if (fee != 0) {
            sink.post(Listing.FEE_ACCOUNT, asset, fee);
        }
    }
}
