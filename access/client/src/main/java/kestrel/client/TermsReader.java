package kestrel.client;

import java.util.Objects;
import kestrel.protocol.Action;
import kestrel.protocol.Fingerprint;
import kestrel.protocol.OrderField;
import kestrel.protocol.OrderType;
import kestrel.protocol.Pair;
import kestrel.protocol.Quotes;
import kestrel.protocol.Reason;
import kestrel.protocol.Request;
import kestrel.protocol.Side;
import kestrel.protocol.TermsCheck;
import kestrel.protocol.UnlistedPair;
import kestrel.protocol.Words;
import org.jspecify.annotations.Nullable;

/**
 * Puts a request's decimal amounts on its pair's grid, and checks its terms. Every API and file reads orders through it,
 * and adds only its own syntax, so the same order gets the same answer by each.
 */
public final class TermsReader {
    public enum Part {
        PRICE(Reason.BAD_PRICE, Reason.OFF_TICK),
        STOP_PRICE(Reason.BAD_PRICE, Reason.OFF_TICK),
        STOP_LIMIT_PRICE(Reason.BAD_PRICE, Reason.OFF_TICK),
        TRAIL(Reason.BAD_PRICE, Reason.OFF_TICK),
        TRAIL_BPS(Reason.BAD_PRICE, Reason.BAD_PRICE),
        QUANTITY(Reason.BAD_QUANTITY, Reason.OFF_LOT),
        DISPLAY_QUANTITY(Reason.BAD_QUANTITY, Reason.OFF_LOT),
        MAX_SPEND(Reason.BAD_AMOUNT, Reason.BAD_AMOUNT),
        /** Of a protect, in place of its quantity. */
        VALUE(Reason.BAD_QUANTITY, Reason.BAD_QUANTITY);

        private final Reason notPositive;
        private final Reason offGrid;

        Part(Reason notPositive, Reason offGrid) {
            this.notPositive = notPositive;
            this.offGrid = offGrid;
        }

        /** For what {@link Amount#count} returns in place of a count. */
        Reason faultOf(long count) {
            return count == Amount.NOT_POSITIVE ? notPositive : count == Amount.OFF_GRID ? offGrid : Reason.OVERFLOW;
        }
    }

    /** The amounts that a message or a row states. */
    public interface Stated extends Amounts {
        boolean has(Part part);
    }

    public interface Amounts {

        /** Throws the API's own error if it is missing or is no number. The result may be reused by the next call. */
        Amount amount(Part part);
    }

    private @Nullable Reason fault;
    private @Nullable Part faultyPart;
    private Step faultyStep = Step.ONE;

    /**
     * Sets the amounts of an order, a replace or a protect that has all its other terms, and leaves any other request alone. One whose
     * pair is an {@link UnlistedPair} gets none, and no verdict: send it to funds for that.
     *
     * @return why the venue rejects it, or null
     */
    public @Nullable Reason read(Request request, Stated stated, Markets markets) {
        fault = null;
        faultyPart = null;
        if (!request.isPriced() && request.action != Action.PROTECT) {
            return null;
        }
        Pair pair = UnlistedPair.isCode(request.pair) ? null : markets.pair(request.pair);
        if (request.action == Action.PROTECT) {
            return readProtect(request, stated, markets, pair);
        }
        boolean trails = stated.has(Part.TRAIL) || stated.has(Part.TRAIL_BPS);
        boolean movesStop = request.action == Action.REPLACE && (trails || stated.has(Part.STOP_PRICE));
        if (trails) {
            readTrail(request, stated, markets, pair);
        } else if (request.isStop() || request.isOco() || movesStop) {
            request.withStop(count(stated, Part.STOP_PRICE, pair == null ? null : markets.tickSize(pair.id())));
        } else if (stated.has(Part.STOP_PRICE) && pair != null) {
            fault = Reason.BAD_PRICE;
        }
        if (stated.has(Part.STOP_LIMIT_PRICE)) {
            request.with(
                    OrderField.STOP_LIMIT_PRICE,
                    count(stated, Part.STOP_LIMIT_PRICE, pair == null ? null : markets.tickSize(pair.id())));
        }
        if (!(request.market || movesStop) || stated.has(Part.PRICE)) {
            request.price = count(stated, Part.PRICE, pair == null ? null : markets.tickSize(pair.id()));
        }
        boolean byAmount = request.type() == OrderType.MARKET
                && request.side == Side.BUY
                && stated.has(Part.MAX_SPEND)
                && !stated.has(Part.QUANTITY);
        request.quantity =
                byAmount ? 0 : count(stated, Part.QUANTITY, pair == null ? null : markets.lotSize(pair.id()));
        if (stated.has(Part.DISPLAY_QUANTITY)) {
            request.with(
                    OrderField.DISPLAY_LOTS,
                    count(stated, Part.DISPLAY_QUANTITY, pair == null ? null : markets.lotSize(pair.id())));
        }
        if (stated.has(Part.MAX_SPEND)) {
            long units = count(stated, Part.MAX_SPEND, pair == null ? null : markets.unitSize(pair.quote()));
            boolean isField = request.isOco() || request.action == Action.REPLACE;
            request.with(OrderField.OCO_MAX_SPEND, isField ? units : 0).maxSpend = isField ? 0 : units;
        }
        if (fault == null && pair != null) {
            fault = TermsCheck.faultInTerms(request, pair);
        }
        return fault;
    }

    /** As {@link #read}, but throws a {@link ClientException} with the reason. */
    public void require(Request request, Stated stated, Markets markets) {
        Reason reason = read(request, stated, markets);
        if (reason != null) {
            throw new ClientException(reason, explain(request, stated, reason));
        }
    }

    /**
     * For a request that has all its options, and in which {@link #read} has found a fault. Makes it one that funds rejects, unless it
     * repeats one that was answered before its pair was listed or relisted.
     */
    public void keepFromActing(Request request, Stated stated, Markets markets) {
        if (!UnlistedPair.isCode(request.pair) && markets.pair(request.pair).hasPredecessor()) {
            Fingerprint.addEarlier(request, markets.listing(), copy -> read(copy, stated, markets) == null);
        }
        // A protect may have a quantity of zero.
        request.quantity = request.action == Action.PROTECT ? -1 : 0;
        request.maxSpend = 0;
    }

    /** Whether funds' answer to such a request says that no earlier copy stands in the way of naming the fault. */
    public static boolean upholdsFault(Report answer) {
        return answer.event == Event.REJECTED && answer.reason != Reason.REPEATED && answer.reason != Reason.TOO_OLD;
    }

    /** With no pair it has a trail of -1, as {@link UnlistedPair#disguise} gives it. */
    private void readTrail(Request request, Stated stated, Markets markets, @Nullable Pair pair) {
        boolean mayTrail = request.action == Action.REPLACE || request.type() == OrderType.STOP_MARKET;
        if (pair != null && (!mayTrail || stated.has(Part.STOP_PRICE))) {
            fault = Reason.BAD_PRICE;
        }
        request.with(OrderField.STOP_PRICE, 0);
        if (pair == null || stated.has(Part.TRAIL)) {
            request.withTrail(pair == null ? 0 : count(stated, Part.TRAIL, markets.tickSize(pair.id())));
        }
        if (pair != null && stated.has(Part.TRAIL_BPS)) {
            request.withTrailBps(count(stated, Part.TRAIL_BPS, Step.ONE));
        }
    }

    private @Nullable Reason readProtect(Request protect, Stated stated, Markets markets, @Nullable Pair pair) {
        Part part = stated.has(Part.VALUE) ? Part.VALUE : Part.QUANTITY;
        protect.with(OrderField.BY_VALUE, part == Part.VALUE ? 1 : 0);
        if (part == Part.VALUE && stated.has(Part.QUANTITY)) {
            return Reason.BAD_QUANTITY;
        } else if (stated.amount(part).value().signum() != 0 && pair != null) {
            protect.quantity = count(
                    stated, part, part == Part.VALUE ? markets.unitSize(pair.quote()) : markets.lotSize(pair.id()));
        }
        return fault == null && pair != null ? TermsCheck.faultInProtect(protect) : fault;
    }

    private long count(Stated stated, Part part, @Nullable Step step) {
        Amount amount = stated.amount(part);
        long count = step == null ? 0 : amount.count(step);
        if (step != null && count <= 0 && fault == null) {
            fault = part.faultOf(count);
            faultyPart = part;
            faultyStep = step;
        }
        return Math.max(0, count);
    }

    private String explain(Request request, Stated stated, Reason reason) {
        if (reason == Reason.OVERFLOW) {
            return "the " + (request.action == Action.NEW ? "order" : Words.of(request.action)) + " is too large";
        }
        if (faultyPart != null) {
            return Words.of(Objects.requireNonNull(faultyPart)) + " must be a positive multiple of "
                    + faultyStep.size().toPlainString();
        }
        if (request.displayLots() != 0 && (reason == Reason.BAD_QUANTITY || reason == Reason.BAD_TIF)) {
            return "only a gtc or post_only limit order has a display_quantity, of at least a thousandth of its quantity";
        } else if (request.trails() && reason == Reason.BAD_PRICE) {
            return "only a stop_market trails, with no price or stop_price, and either a trail or a trail_bps below 10000";
        } else if (request.isOco()) {
            return switch (reason) {
                case BAD_PRICE -> "an oco sell has a stop_price below its price, and a buy one above";
                case BAD_TIF -> "an oco is gtc";
                default -> "an oco buy has either a stop_limit_price or a max_spend, and a sell has no max_spend";
            };
        }
        return switch (reason) {
            case BAD_PRICE ->
                stated.has(Part.STOP_PRICE) && !request.isStop()
                        ? "only a stop or an oco has a stop_price"
                        : stated.has(Part.STOP_LIMIT_PRICE)
                                ? "only an oco has a stop_limit_price"
                                : "a market order has no price";
            case BAD_TIME -> "a protect has a window of 1 to " + Quotes.MAX_WINDOW_MILLIS + " ms";
            case BAD_QUANTITY -> "a protect has a quantity or a value, and not both";
            case BAD_TIF -> "a market order is ioc";
            default ->
                TermsCheck.lacksMaxSpend(request)
                        ? "a stop_market buy needs a max_spend"
                        : "only a market buy has a max_spend";
        };
    }
}
