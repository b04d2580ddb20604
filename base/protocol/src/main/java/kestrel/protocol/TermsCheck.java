package kestrel.protocol;

import org.jspecify.annotations.Nullable;

/**
 * The one check of a request's terms and options, whatever API or file it came by. Its verdicts hold for good, since
 * it reads only a pair's grid. What can change, such as a pair's state, is for funds to judge and to remember.
 */
public final class TermsCheck {
    private TermsCheck() {}

    /** For an order or a replace. */
    public static @Nullable Reason faultInTerms(Request request, Pair pair) {
        boolean market = request.market && request.action == Action.NEW;
        // A replace of a stop market order has no price.
        long lowestPrice = request.action == Action.REPLACE && request.isStop() ? 0 : 1;
        if ((market ? request.price != 0 : request.price < lowestPrice) || request.stopPrice() < 0) {
            return Reason.BAD_PRICE;
        }
        if (request.quantity <= 0 && !request.isByAmount()) {
            return Reason.BAD_QUANTITY;
        }
        // A replace may repeat its order's time in force, which is compared where the order is known.
        if (request.action == Action.REPLACE ? request.market : market && request.tif != TimeInForce.IOC) {
            return Reason.BAD_TIF;
        }
        if (hasBadMaxSpend(request) || lacksMaxSpend(request)) {
            return Reason.BAD_AMOUNT;
        }
        if (!fits(pair, request.price, request.quantity)) {
            return Reason.OVERFLOW;
        }
        if (request.fields().isEmpty()) {
            return null;
        } else if (request.displayLots() != 0) {
            return faultInIceberg(request);
        }
        return request.trails() ? faultInTrail(request) : faultInOco(request, pair);
    }

    /** Only an order that rests from the start can be one. */
    private static @Nullable Reason faultInIceberg(Request request) {
        Conditions terms = request.conditions();
        if (request.market || !request.tif.canRest()) {
            return Reason.BAD_TIF;
        }
        boolean isAlone = terms.equals(Conditions.ofIceberg(terms.displayLots()));
        return isAlone && terms.showsEnoughOf(request.quantity) ? null : Reason.BAD_QUANTITY;
    }

    /** Only a stop market order trails, and it has nothing else to trigger it. */
    private static @Nullable Reason faultInTrail(Request request) {
        Conditions terms = request.conditions();
        if (terms.trail() > Conditions.MAX_TRAIL) {
            return Reason.OVERFLOW;
        }
        boolean isInRange = terms.trail() >= 0 && terms.trailBps() >= 0 && terms.trailBps() <= Conditions.MAX_TRAIL_BPS;
        long maxSpend = repeatedMaxSpend(request);
        boolean isAlone = (terms.trail() == 0 || terms.trailBps() == 0)
                && terms.equals(new Conditions(0, false, 0, maxSpend, terms.trail(), terms.trailBps(), 0));
        return isInRange && isAlone && request.price == 0 ? null : Reason.BAD_PRICE;
    }

    /** Also for a request that is none, but has some of its terms. */
    private static @Nullable Reason faultInOco(Request request, Pair pair) {
        Conditions terms = request.conditions();
        boolean mayHaveLimit = terms.isOco() || request.action == Action.REPLACE;
        if (terms.stopLimitPrice() < 0 || (terms.stopLimitPrice() != 0 && !mayHaveLimit)) {
            return Reason.BAD_PRICE;
        } else if (terms.isOco() && (request.market || request.tif != TimeInForce.GTC)) {
            return Reason.BAD_TIF;
        } else if (terms.isOco() && (terms.stopPrice() == 0 || !terms.isOnItsSideOf(request.side, request.price))) {
            return Reason.BAD_PRICE;
        } else if (needsOcoMaxSpend(request) ? terms.maxSpend() <= 0 : terms.maxSpend() != repeatedMaxSpend(request)) {
            return Reason.BAD_AMOUNT;
        }
        return fits(pair, terms.stopLimitPrice(), request.quantity) ? null : Reason.OVERFLOW;
    }

    private static long repeatedMaxSpend(Request request) {
        return request.action == Action.REPLACE ? Math.max(0, request.get(OrderField.OCO_MAX_SPEND)) : 0;
    }

    /** Whether it is an {@code oco} that would enter again as a market buy. */
    public static boolean needsOcoMaxSpend(Request request) {
        return request.isOco() && request.side == Side.BUY && request.get(OrderField.STOP_LIMIT_PRICE) == 0;
    }

    static boolean fits(Pair pair, long price, long lots) {
        return fits(lots, pair.lotUnits()) && fits(price, lots) && fits(price * lots, pair.tickLotUnits());
    }

    /** For a quote or a protect. A quote with bad terms or options is not rejected: it is made to {@link Quotes#fail}. */
    public static @Nullable Reason judgeForLadder(Request request, Pair pair) {
        if (faultInFields(request, Rulebook.LATEST) != null
                || request.side != Side.BUY
                || request.tif != TimeInForce.GTC
                || request.market
                || request.target != 0) {
            return Reason.UNSUPPORTED;
        } else if (request.action == Action.PROTECT) {
            return faultInProtect(request);
        }
        Outcome verdict = Quotes.verdict(request);
        if (verdict != null && !Quotes.isFailure(verdict)) {
            return Reason.UNSUPPORTED;
        }
        try {
            Quotes.failIfPlacing(request, Ladder.of(request).faultOn(pair));
        } catch (MalformedException _) {
            return Reason.UNSUPPORTED;
        }
        Quotes.failIfPlacing(request, faultInOptions(request));
        return null;
    }

    public static @Nullable Reason faultInProtect(Request protect) {
        long window = protect.get(OrderField.WINDOW_MILLIS);
        if (protect.quantity < 0) {
            return Reason.BAD_QUANTITY;
        }
        return window < Long.signum(protect.quantity) || window > Quotes.MAX_WINDOW_MILLIS
                ? Reason.BAD_TIME
                : faultInOptions(protect);
    }

    /** Only a market buy heeds the cap, and to ignore it would trade what was not asked for. */
    public static boolean hasBadMaxSpend(Request request) {
        return request.maxSpend != 0
                && (request.maxSpend < 0
                        || request.action != Action.NEW
                        || !request.market
                        || request.side != Side.BUY);
    }

    /** A stop's money is locked as it is placed, and it must not take all that the account has for as long as it waits. */
    public static boolean lacksMaxSpend(Request request) {
        return request.market && request.side == Side.BUY && request.maxSpend == 0 && request.isStop();
    }

    /** Only an order that can stay open has an expiry time, and a replace may repeat that and the self-trade choice, but changes neither. */
    public static @Nullable Reason faultInOptions(Request request) {
        if (request.action == Action.CANCEL) {
            return null;
        }
        boolean mayHaveExpiry = request.action == Action.NEW ? request.mayStayOpen() : request.action == Action.REPLACE;
        if (request.validUntil() < 0 || request.expiresAt() < 0 || (request.expiresAt() != 0 && !mayHaveExpiry)) {
            return Reason.BAD_TIME;
        }
        return request.isOfLadder() && request.selfTrade() != SelfTrade.CANCEL_TAKER ? Reason.BAD_TIF : null;
    }

    /** Unlike the other verdicts, these can change with an upgrade. */
    public static @Nullable Reason faultInFields(Request request, Rulebook active) {
        Fields fields = request.fields();
        if (fields.isEmpty()) {
            return null;
        } else if (!OrderField.areSupported(fields, request.action)) {
            return Reason.UNSUPPORTED;
        }
        return OrderField.areActive(fields, active) ? null : Reason.NOT_ACTIVE;
    }

    /** For factors that are not negative. It spares a flood of bad orders the cost of exceptions. */
    private static boolean fits(long a, long b) {
        return Math.multiplyHigh(a, b) == 0 && a * b >= 0;
    }
}
