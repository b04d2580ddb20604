package kestrel.protocol.operate;

import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import kestrel.protocol.Listing;
import kestrel.protocol.MalformedException;
import kestrel.protocol.OrderState;
import kestrel.protocol.Pair;
import kestrel.protocol.Rulebook;
import kestrel.protocol.Side;
import kestrel.protocol.Stamp;
import kestrel.protocol.Venue;
import kestrel.protocol.ledger.LedgerTrade;
import kestrel.protocol.ledger.PostingSink;
import kestrel.protocol.ledger.TradeId;
import org.jspecify.annotations.Nullable;

/**
 * Undoes a trade, fees included, by opposite postings. Funds keeps no trades, so this repeats what the ledger says of it,
 * and the audit compares the two.
 *
 * @param match null in those that releases before 0.3.0 stored
 */
public record ReverseTrade(
        int pair,
        long tradeSeq,
        Leg base,
        Leg quote,
        @Nullable Match match) implements Operation {
    /** Where the trade's number would be, which is never this. A match and then the number follow. */
    private static final int MATCH_FOLLOWS = 0;

    static ReverseTrade read(Decoder in) {
        int pair = in.count();
        long first = in.varint();
        Match match = first == MATCH_FOLLOWS ? Match.read(in) : null;
        return new ReverseTrade(pair, match == null ? first : in.varint(), Leg.read(in), Leg.read(in), match);
    }

    @Override
    public Kind kind() {
        return Kind.REVERSE_TRADE;
    }

    @Override
    public Rulebook since() {
        return equals(withoutMarks()) ? Operation.super.since() : Rulebook.V0_6_0;
    }

    @Override
    public void writeFields(Encoder out) {
        out.varint(pair);
        if (match != null) {
            match.write(out.varint(MATCH_FOLLOWS));
        }
        out.varint(tradeSeq);
        base.write(out);
        quote.write(out);
    }

    @Override
    public Venue applyTo(Venue venue) {
        Pair terms = Declined.unlessListed(venue.listing(), pair);
        Declined.unless(
                tradeSeq > 0
                        && match != null
                        && base.fits(terms.base())
                        && quote.fits(terms.quote())
                        && base.payer == quote.receiver
                        && base.receiver == quote.payer,
                "that is not a trade of " + terms.name());
        return venue;
    }

    @Override
    public String describe(Listing listing) {
        return "reverse trade " + tradeSeq + " of " + listing.pairs().get(pair).name();
    }

    @Override
    public void postings(PostingSink sink) {
        quote.undo(sink);
        base.undo(sink);
    }

    public static ReverseTrade of(long stamp, LedgerTrade trade) {
        long buyer = trade.account(Side.BUY);
        long seller = trade.account(Side.SELL);
        return new ReverseTrade(
                trade.pair,
                trade.tradeSeq,
                new Leg(trade.base, seller, buyer, trade.baseUnits, trade.fee(Side.BUY), trade.rebate(Side.SELL)),
                new Leg(trade.quote, buyer, seller, trade.quoteUnits, trade.fee(Side.SELL), trade.rebate(Side.BUY)),
                new Match(
                        stamp,
                        trade.pairSeq,
                        trade.takerSide,
                        trade.price,
                        trade.quantity,
                        trade.order(Side.BUY),
                        trade.order(Side.SELL),
                        trade.totals.areKnown()
                                ? new Orders(
                                        trade.stateAfter(Side.BUY),
                                        trade.stateAfter(Side.SELL),
                                        trade.isLevel(Side.BUY),
                                        trade.isLevel(Side.SELL))
                                : null,
                        trade.timeMicros(stamp),
                        trade.inUncross));
    }

    public TradeId trade() {
        return new TradeId(pair, tradeSeq);
    }

    /** Whether this says of the trade what the ledger does. */
    public boolean undoes(long stamp, LedgerTrade trade) {
        ReverseTrade exact = of(stamp, trade);
        return equals(exact) || equals(exact.withoutMarks()) || equals(exact.with(null));
    }

    /** As it was stored before {@link Rulebook#V0_6_0}. */
    private ReverseTrade withoutMarks() {
        return match == null ? this : with(match.withoutMarks());
    }

    private ReverseTrade with(@Nullable Match other) {
        return new ReverseTrade(pair, tradeSeq, base, quote, other);
    }

    /** Both orders as the trade left them, and whether each is a level of the quote that has its id. */
    public record Orders(OrderState buy, OrderState sell, boolean buyIsLevel, boolean sellIsLevel) {
        public Orders(OrderState buy, OrderState sell) {
            this(buy, sell, false, false);
        }
    }

    /**
     * What each side was told of the trade, so that it can be told the same of the reversal.
     *
     * @param stamp of the trade's entry
     * @param orders null for a trade of a release before 0.6.0
     */
    public record Match(
            long stamp,
            long pairSeq,
            Side takerSide,
            long price,
            long quantity,
            long buyOrder,
            long sellOrder,
            @Nullable Orders orders,
            long timeMicros,
            boolean inUncross) {
        /** Added to the taker's side. */
        private static final int ORDERS_FOLLOW = 2;

        /** Also added to it, if the time is not the stamp's, as in a later piece of an uncross. */
        private static final int TIME_FOLLOWS = 4;

        // And these, for the orders that are levels.
        private static final int BUY_IS_LEVEL = 8;
        private static final int SELL_IS_LEVEL = 16;

        private static final int IN_UNCROSS = 32;

        /** Of a trade whose orders are not known. */
        public Match(
                long stamp, long pairSeq, Side takerSide, long price, long quantity, long buyOrder, long sellOrder) {
            this(stamp, pairSeq, takerSide, price, quantity, buyOrder, sellOrder, null, Stamp.micros(stamp), false);
        }

        private static Match read(Decoder in) {
            long stamp = in.varint();
            long pairSeq = in.varint();
            int flags = in.u8();
            if (flags >= 2 * IN_UNCROSS) {
                throw new MalformedException("a reversal's match has unknown flags");
            }
            return new Match(
                    stamp,
                    pairSeq,
                    Side.values()[flags & 1],
                    in.varint(),
                    in.varint(),
                    in.varint(),
                    in.varint(),
                    (flags & ORDERS_FOLLOW) == 0
                            ? null
                            : new Orders(
                                    OrderState.read(in),
                                    OrderState.read(in),
                                    (flags & BUY_IS_LEVEL) != 0,
                                    (flags & SELL_IS_LEVEL) != 0),
                    (flags & TIME_FOLLOWS) == 0 ? Stamp.micros(stamp) : in.varint(),
                    (flags & IN_UNCROSS) != 0);
        }

        private Match withoutMarks() {
            Orders plain = orders == null ? null : new Orders(orders.buy, orders.sell);
            return new Match(stamp, pairSeq, takerSide, price, quantity, buyOrder, sellOrder, plain, timeMicros, false);
        }

        private void write(Encoder out) {
            int ofOrders = orders == null
                    ? 0
                    : ORDERS_FOLLOW | (orders.buyIsLevel ? BUY_IS_LEVEL : 0) | (orders.sellIsLevel ? SELL_IS_LEVEL : 0);
            boolean hasOwnTime = timeMicros != Stamp.micros(stamp);
            out.varint(stamp).varint(pairSeq);
            out.u8(takerSide.ordinal() | ofOrders | (hasOwnTime ? TIME_FOLLOWS : 0) | (inUncross ? IN_UNCROSS : 0));
            out.varint(price).varint(quantity).varint(buyOrder).varint(sellOrder);
            if (orders != null) {
                orders.buy.write(out);
                orders.sell.write(out);
            }
            if (hasOwnTime) {
                out.varint(timeMicros);
            }
        }
    }

    /** What the trade did with one asset. The rebate is the part of the receiver's fee that went back to the payer. */
    public record Leg(int asset, long payer, long receiver, long units, long fee, long rebate) {
        /** Added to the asset. */
        private static final long REBATE_FOLLOWS = 1L << Integer.SIZE;

        public Leg(int asset, long payer, long receiver, long units, long fee) {
            this(asset, payer, receiver, units, fee, 0);
        }

        private static Leg read(Decoder in) {
            long first = in.varint();
            return new Leg(
                    Decoder.toCount(first & ~REBATE_FOLLOWS),
                    in.varint(),
                    in.varint(),
                    in.varint(),
                    in.varint(),
                    (first & REBATE_FOLLOWS) == 0 ? 0 : in.varint());
        }

        private void write(Encoder out) {
            out.varint(asset | (rebate == 0 ? 0 : REBATE_FOLLOWS));
            out.varint(payer).varint(receiver).varint(units).varint(fee);
            if (rebate != 0) {
                out.varint(rebate);
            }
        }

        private boolean fits(int wanted) {
            return asset == wanted
                    && payer > 0
                    && receiver > 0
                    && payer != receiver
                    && units > 0
                    && fee >= 0
                    && fee <= units
                    && rebate >= 0
                    && rebate <= fee;
        }

        /** Takes before it gives, so that no sum passes the asset's total. */
        private void undo(PostingSink sink) {
            if (fee != units) {
                sink.post(receiver, asset, fee - units);
            }
            if (fee != rebate) {
                sink.post(Listing.FEE_ACCOUNT, asset, rebate - fee);
            }
            sink.post(payer, asset, units - rebate);
        }
    }
}
