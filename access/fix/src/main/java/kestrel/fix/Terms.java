package kestrel.fix;

import com.paritytrading.philadelphia.fix44.FIX44Tags;
import kestrel.client.Amount;
import kestrel.client.Markets;
import kestrel.client.TermsReader;
import kestrel.fix.wire.Fields;
import kestrel.fix.wire.InvalidField;
import kestrel.fix.wire.InvalidField.Fault;
import kestrel.fix.wire.Kestrel;
import kestrel.protocol.OrderType;
import kestrel.protocol.Reason;
import kestrel.protocol.Request;
import kestrel.protocol.SelfTrade;
import kestrel.protocol.Side;
import kestrel.protocol.TimeInForce;
import kestrel.protocol.UnlistedPair;

/**
 * Reads the terms of an order or a replace. What breaks FIX's rules throws {@link InvalidField}, and what breaks the
 * venue's throws {@link Denied}, or sets {@link Ticket#badTerms}.
 */
final class Terms {
    private static final char GOOD_TILL_DATE = '6';
    private static final char UNSTATED = 0;
    private static final SelfTrade[] SELF_TRADES = SelfTrade.values();

    private record Amounts(Fields message) implements TermsReader.Stated {
        @Override
        public boolean has(TermsReader.Part part) {
            return switch (part) {
                case TRAIL, TRAIL_BPS ->
                    message.has(tagOf(part)) && trailsInBps(message) == (part == TermsReader.Part.TRAIL_BPS);
                default -> message.has(tagOf(part));
            };
        }

        @Override
        public Amount amount(TermsReader.Part part) {
            return amountOf(tagOf(part), message.value(tagOf(part)));
        }

        private static int tagOf(TermsReader.Part part) {
            return switch (part) {
                case PRICE -> FIX44Tags.Price;
                case STOP_PRICE -> FIX44Tags.StopPx;
                case DISPLAY_QUANTITY -> FIX44Tags.MaxFloor;
                case TRAIL, TRAIL_BPS -> FIX44Tags.PegOffsetValue;
                case STOP_LIMIT_PRICE -> Kestrel.STOP_LIMIT_PRICE;
                case QUANTITY -> FIX44Tags.OrderQty;
                case VALUE -> Kestrel.PROTECTION_VALUE;
                case MAX_SPEND -> FIX44Tags.CashOrderQty;
            };
        }
    }

    private Terms() {}

    static void readOrder(Fields message, Ticket ticket, Markets markets, Request order) {
        requireBaseCurrency(message, ticket, markets);
        OrderType type = typeOf(message, "1234");
        boolean market = type.isMarket();
        char time = message.has(FIX44Tags.TimeInForce)
                ? message.choice(FIX44Tags.TimeInForce, type == OrderType.MARKET ? "01346" : "1346")
                : market ? '3' : '1';
        boolean postOnly = asksForPostOnly(message);
        long expiresAt = expiryOf(message, time);
        if (postOnly && market) {
            throw new InvalidField(FIX44Tags.ExecInst, Fault.VALUE);
        }
        // The venue has no day's end, so only an order that cannot rest is sure to be over by then.
        // A stop market order's time is how long it waits.
        boolean isIoc = time == '0' || (type == OrderType.STOP_MARKET && time != '4');
        TimeInForce tif = isIoc ? TimeInForce.IOC : timeInForce(time, postOnly);
        order.ofType(ticket.account, ticket.id, markets.pairOrCode(ticket.symbol), side(ticket), type, tif);
        ticket.mark(order).withExpiry(expiresAt).withSelfTrade(selfTradeOf(message));
        readAmounts(message, ticket, markets, order);
    }

    /** What a replace says of its order's side, expiry and time in force goes to the venue, which compares it, and cannot change it. */
    static void readReplace(Fields message, Ticket ticket, Markets markets, Request replace) {
        requireBaseCurrency(message, ticket, markets);
        OrderType type = typeOf(message, "234");
        requireOnlyIf(!type.isMarket(), message, FIX44Tags.Price);
        char time = message.has(FIX44Tags.TimeInForce)
                ? message.choice(FIX44Tags.TimeInForce, type.isStop() ? "1346" : "16")
                : message.has(FIX44Tags.ExpireTime) ? GOOD_TILL_DATE : UNSTATED;
        long expiresAt = expiryOf(message, time);
        boolean postOnly = asksForPostOnly(message);
        replace.replace(ticket.account, ticket.id, markets.pairOrCode(ticket.symbol), ticket.target, 0, 0);
        replace.tif = timeInForce(time, postOnly);
        replace.side = side(ticket);
        ticket.mark(replace)
                .withExpiry(expiresAt)
                .withSelfTrade(selfTradeOf(message))
                .withStatesSide(message.has(FIX44Tags.Side))
                .withStatesNoExpiry(time == '1');
        readAmounts(message, ticket, markets, replace);
    }

    private static void readAmounts(Fields message, Ticket ticket, Markets markets, Request request) {
        TermsReader reader = new TermsReader();
        Reason fault = reader.read(request, new Amounts(message), markets);
        // Only funds knows whether this gateway has the pair's present grid.
        boolean restsOnGrid = fault == Reason.OFF_TICK || fault == Reason.OFF_LOT || fault == Reason.OVERFLOW;
        if (restsOnGrid || (fault != null && (ticket.possDup || ticket.possResend))) {
            ticket.badTerms = fault;
            reader.keepFromActing(request, new Amounts(message), markets);
        } else if (fault != null) {
            throw new Denied(fault);
        }
    }

    static Amount amountOf(int tag, CharSequence value) {
        Amount amount = new Amount();
        if (!amount.parseSigned(value)) {
            throw new InvalidField(tag, Fault.FORMAT);
        }
        return amount;
    }

    static Side side(Ticket ticket) {
        return ticket.side == '1' ? Side.BUY : Side.SELL;
    }

    static char codeOf(OrderType type) {
        return switch (type) {
            case MARKET -> '1';
            case LIMIT, OCO -> '2';
            case STOP_MARKET -> '3';
            case STOP_LIMIT -> '4';
        };
    }

    private static OrderType typeOf(Fields message, String codes) {
        boolean isOco = message.has(Kestrel.OCO) && message.choice(Kestrel.OCO, "YN") == 'Y';
        char code = message.choice(FIX44Tags.OrdType, isOco ? "2" : codes);
        OrderType type = isOco ? OrderType.OCO : OrderType.of(code == '1' || code == '3', code >= '3');
        boolean trails = type == OrderType.STOP_MARKET && message.has(FIX44Tags.PegOffsetValue);
        requireOnlyIf(isOco || (type.isStop() && !trails), message, FIX44Tags.StopPx);
        if (!trails) {
            requireOnlyIf(false, message, FIX44Tags.PegOffsetValue);
            requireOnlyIf(false, message, FIX44Tags.PegOffsetType);
        }
        if (!isOco) {
            requireOnlyIf(false, message, Kestrel.STOP_LIMIT_PRICE);
        }
        return type;
    }

    private static void requireOnlyIf(boolean applies, Fields message, int tag) {
        if (applies != message.has(tag)) {
            throw new InvalidField(tag, applies ? Fault.MISSING : Fault.VALUE);
        }
    }

    static boolean asksForPostOnly(Fields message) {
        // The standard's "trailing stop peg" adds nothing to the offset.
        String allowed = message.has(FIX44Tags.PegOffsetValue) ? "a" : "6";
        return message.has(FIX44Tags.ExecInst) && message.choice(FIX44Tags.ExecInst, allowed) == '6';
    }

    private static SelfTrade selfTradeOf(Fields message) {
        return message.has(Kestrel.SELF_TRADE)
                ? selfTradeOf(message.choice(Kestrel.SELF_TRADE, "123"))
                : SelfTrade.CANCEL_TAKER;
    }

    static SelfTrade selfTradeOf(char code) {
        return SELF_TRADES[code - '1'];
    }

    private static boolean trailsInBps(Fields message) {
        return message.has(FIX44Tags.PegOffsetType) && message.choice(FIX44Tags.PegOffsetType, "01") == '1';
    }

    static TimeInForce timeInForce(char time, boolean postOnly) {
        if (postOnly && (time == '3' || time == '4')) {
            throw new InvalidField(FIX44Tags.ExecInst, Fault.VALUE);
        }
        return switch (time) {
            case '3' -> TimeInForce.IOC;
            case '4' -> TimeInForce.FOK;
            default -> postOnly ? TimeInForce.POST_ONLY : TimeInForce.GTC;
        };
    }

    private static long expiryOf(Fields message, char time) {
        if (message.has(FIX44Tags.ExpireTime) && time != GOOD_TILL_DATE) {
            throw new InvalidField(FIX44Tags.TimeInForce, Fault.VALUE);
        }
        return time == GOOD_TILL_DATE ? Math.max(1, message.micros(FIX44Tags.ExpireTime)) : 0;
    }

    /**
     * Currency is the price's by the standard, and the quantity's by its convention for currency pairs. So the quote asset could ask
     * for a quantity in that asset, and only the base can be read in one way. Funds rejects a pair that is not listed.
     */
    private static void requireBaseCurrency(Fields message, Ticket ticket, Markets markets) {
        if (!message.has(FIX44Tags.Currency)) {
            return;
        }
        int pair = markets.pairOrCode(ticket.symbol);
        if (!UnlistedPair.isCode(pair)
                && !markets.asset(markets.pair(pair).base()).name().contentEquals(message.value(FIX44Tags.Currency))) {
            throw new InvalidField(FIX44Tags.Currency, Fault.VALUE);
        }
    }
}
