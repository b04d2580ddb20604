package kestrel.protocol;

import org.jspecify.annotations.Nullable;

/**
 * The one check of a request's terms and options, whatever door or file it came by. Its verdicts hold for good, since
 * it reads only a pair's grid. What can change, such as a pair's state, is for funds to judge and to remember.
 */
public final class TermsCheck {
    private TermsCheck() {}

    /** For an order or a replace. */
    public static @Nullable Reason faultInTerms(Request request, Pair pair) {
        boolean market = request.market && request.action == Action.NEW;
        if (market ? request.price != 0 : request.price <= 0) {
            return Reason.BAD_PRICE;
        }
        if (request.quantity <= 0) {
            return Reason.BAD_QUANTITY;
        }
        // A replace leaves a limit order that rests, and may only ask not to trade.
        if (request.action == Action.REPLACE
                ? request.market || !request.tif.canRest()
                : market && request.tif != TimeInForce.IOC) {
            return Reason.BAD_TIF;
        }
        if (hasBadMaxSpend(request)) {
            return Reason.BAD_AMOUNT;
        }
        boolean fits = fits(request.quantity, pair.lotUnits())
                && fits(request.price, request.quantity)
                && fits(request.price * request.quantity, pair.tickLotUnits());
        return fits ? null : Reason.OVERFLOW;
    }

    /** Only a market buy heeds the cap, and to ignore it would trade what was not asked for. */
    public static boolean hasBadMaxSpend(Request request) {
        return request.maxSpend != 0
                && (request.maxSpend < 0
                        || request.action != Action.NEW
                        || !request.market
                        || request.side != Side.BUY);
    }

    /** Only an order that can rest has an expiry time, and a replace changes neither that nor the self-trade choice. FIX engines repeat the time, so funds compares a FIX replace's. */
    public static @Nullable Reason faultInOptions(Request request) {
        RequestOptions options = request.options;
        if (request.action == Action.CANCEL) {
            return null;
        }
        boolean mayHaveExpiry = request.action == Action.NEW
                ? request.tif.canRest()
                : request.action == Action.REPLACE && request.get(OrderField.SEQUENCE) != 0;
        if (options.validUntil() < 0 || options.expiresAt() < 0 || (options.expiresAt() != 0 && !mayHaveExpiry)) {
            return Reason.BAD_TIME;
        }
        return request.action == Action.REPLACE && options.selfTrade() != SelfTrade.CANCEL_TAKER
                ? Reason.BAD_TIF
                : null;
    }

    /** Unlike the other verdicts, these can change with an upgrade. */
    public static @Nullable Reason faultInFields(Request request, Rulebook active) {
        Fields fields = request.options.fields();
        if (fields.isEmpty()) {
            return null;
        } else if (!OrderField.areSupported(fields)
                || fields.bytes(OrderField.TARGET_NAME).length > RequestOptions.MAX_LABEL_CHARS) {
            return Reason.UNSUPPORTED;
        }
        return OrderField.areActive(fields, active) ? null : Reason.NOT_ACTIVE;
    }

    /** For factors that are not negative. It spares a flood of bad orders the cost of exceptions. */
    private static boolean fits(long a, long b) {
        return Math.multiplyHigh(a, b) == 0 && a * b >= 0;
    }
}
