package kestrel.matching;

import kestrel.protocol.OrderField;
import kestrel.protocol.Request;
import kestrel.protocol.SelfTrade;
import kestrel.protocol.TimeInForce;

/** What an order keeps of its request through its life and its replaces, as the bits of an int. */
final class Traits {
    static final int POST_ONLY = 1;
    static final int TRACKED = 2;
    static final int EXPIRES = 4;

    /** It is in {@link QuotedLevels}. */
    static final int LEVEL = 32;

    /** It is an {@code oco} that has not been triggered, and so is in {@link WaitingStops} too. It is always tracked. */
    static final int OCO = 64;

    /** It is in {@link Icebergs}, and always tracked. */
    static final int ICEBERG = 128;

    // It is in OrderTerms.
    static final int FEE_CLASS = 1 << 8;
    static final int FIRM = 1 << 9;
    static final int ANY_TERMS = FEE_CLASS | FIRM;

    /** It is an {@code oco} that has entered again, and {@link Extras} has the stop price that it had. */
    static final int WAS_OCO = 1 << 10;

    private static final int SELF_TRADE_SHIFT = 3;
    private static final int SELF_TRADE_MASK = 3;
    private static final SelfTrade[] SELF_TRADES = SelfTrade.values();

    private Traits() {}

    static int of(Request order) {
        int traits = order.tif == TimeInForce.POST_ONLY && !order.market ? POST_ONLY : 0;
        if (order.isPlain()) {
            return traits;
        }
        return traits
                | ofTerms(order)
                | (order.isTracked() ? TRACKED : 0)
                | (order.displayLots() != 0 ? ICEBERG : 0)
                | (order.isOco() && !order.isTriggered() ? OCO : 0)
                | (order.expiresAt() != 0 && !order.expiresByTimer ? EXPIRES : 0)
                | order.selfTrade().ordinal() << SELF_TRADE_SHIFT;
    }

    static int ofTerms(Request request) {
        return (request.get(OrderField.FEE_RATES) == 0 ? 0 : FEE_CLASS)
                | (request.get(OrderField.FIRM) == 0 ? 0 : FIRM);
    }

    static boolean has(int traits, int anyOf) {
        return (traits & anyOf) != 0;
    }

    static SelfTrade selfTrade(int traits) {
        return SELF_TRADES[(traits >> SELF_TRADE_SHIFT) & SELF_TRADE_MASK];
    }
}
