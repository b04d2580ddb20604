package kestrel.fix;

import com.paritytrading.philadelphia.fix44.FIX44Tags;
import kestrel.client.Amount;
import kestrel.client.Markets;
import kestrel.client.TermsReader;
import kestrel.fix.wire.Fields;
import kestrel.fix.wire.InvalidField;
import kestrel.fix.wire.InvalidField.Fault;
import kestrel.fix.wire.Kestrel;
import kestrel.protocol.Request;
import kestrel.protocol.RequestOptions;
import kestrel.protocol.SelfTrade;
import kestrel.protocol.Side;
import kestrel.protocol.TimeInForce;

/**
 * Reads the terms of an order or a replace. What breaks FIX's rules throws {@link InvalidField}, and what breaks the
 * venue's throws {@link ClientException}.
 */
final class Terms {
    /** These change what an order does, so ignoring them would trade what the client did not ask for. */
    private static final int[] UNSUPPORTED = {
        FIX44Tags.StopPx,
        FIX44Tags.MinQty,
        FIX44Tags.MaxFloor,
        FIX44Tags.MaxShow,
        FIX44Tags.PegOffsetValue,
        FIX44Tags.DiscretionInst,
        FIX44Tags.EffectiveTime,
        FIX44Tags.ExpireDate
    };

    private static final char GOOD_TILL_DATE = '6';

    private record Amounts(Fields message) implements TermsReader.Stated {
        @Override
        public boolean has(TermsReader.Part part) {
            return message.has(tagOf(part));
        }

        @Override
        public Amount amount(TermsReader.Part part) {
            Amount amount = new Amount();
            if (!amount.parseSigned(message.value(tagOf(part)))) {
                throw new InvalidField(tagOf(part), Fault.FORMAT);
            }
            return amount;
        }

        private static int tagOf(TermsReader.Part part) {
            return switch (part) {
                case PRICE -> FIX44Tags.Price;
                case QUANTITY -> FIX44Tags.OrderQty;
                case MAX_SPEND -> FIX44Tags.CashOrderQty;
            };
        }
    }

    private Terms() {}

    static void readOrder(Fields message, Ticket ticket, Markets markets, Request order, RequestOptions common) {
        requireSupported(message);
        boolean market = message.choice(FIX44Tags.OrdType, "12") == '1';
        char time = message.has(FIX44Tags.TimeInForce)
                ? message.choice(FIX44Tags.TimeInForce, "01346")
                : market ? '3' : '1';
        boolean postOnly = asksForPostOnly(message);
        if (message.has(FIX44Tags.ExpireTime) && time != GOOD_TILL_DATE) {
            throw new InvalidField(FIX44Tags.TimeInForce, Fault.VALUE);
        }
        if (postOnly && (market || time == '3' || time == '4')) {
            throw new InvalidField(FIX44Tags.ExecInst, Fault.VALUE);
        }

        long expiresAt = time == GOOD_TILL_DATE ? Math.max(1, message.micros(FIX44Tags.ExpireTime)) : 0;
        SelfTrade selfTrade = message.has(Kestrel.SELF_TRADE)
                ? SelfTrade.values()[message.choice(Kestrel.SELF_TRADE, "123") - '1']
                : SelfTrade.CANCEL_TAKER;
        // Day is the default of many engines, and so is taken on a market order too.
        TimeInForce tif = market && time == '0' ? TimeInForce.IOC : timeInForce(time, postOnly);
        order.limit(ticket.account, ticket.id, markets.pairOrCode(ticket.symbol), side(ticket), tif, 0, 0).market =
                market;
        new TermsReader().require(order, new Amounts(message), markets);
        order.with(new RequestOptions(true, common.label(), common.validUntil(), expiresAt, selfTrade));
    }

    static void readReplace(Fields message, Ticket ticket, Markets markets, Request replace) {
        requireSupported(message);
        message.choice(FIX44Tags.OrdType, "2");
        if (message.has(FIX44Tags.TimeInForce)) {
            message.choice(FIX44Tags.TimeInForce, "016");
        }
        boolean postOnly = asksForPostOnly(message);
        replace.replace(ticket.account, ticket.id, markets.pairOrCode(ticket.symbol), ticket.target, 0, 0);
        replace.tif = postOnly ? TimeInForce.POST_ONLY : TimeInForce.GTC;
        replace.side = side(ticket);
        new TermsReader().require(replace, new Amounts(message), markets);
    }

    static Side side(Ticket ticket) {
        return ticket.side == '1' ? Side.BUY : Side.SELL;
    }

    private static boolean asksForPostOnly(Fields message) {
        return message.has(FIX44Tags.ExecInst) && message.choice(FIX44Tags.ExecInst, "6") == '6';
    }

    private static TimeInForce timeInForce(char time, boolean postOnly) {
        return switch (time) {
            case '3' -> TimeInForce.IOC;
            case '4' -> TimeInForce.FOK;
            default -> postOnly ? TimeInForce.POST_ONLY : TimeInForce.GTC;
        };
    }

    private static void requireSupported(Fields message) {
        for (int tag : UNSUPPORTED) {
            if (message.has(tag)) {
                throw new InvalidField(tag, Fault.VALUE);
            }
        }
    }
}
