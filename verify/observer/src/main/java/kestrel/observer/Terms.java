package kestrel.observer;

import java.util.ArrayList;
import java.util.List;
import kestrel.checker.Breaker;
import kestrel.checker.Guards;
import kestrel.checker.Level;
import kestrel.checker.Outcome;
import kestrel.checker.Pair;
import kestrel.checker.Phase;
import kestrel.checker.QuoteOutcome;
import kestrel.checker.Rejection;
import kestrel.checker.Removal;
import kestrel.checker.SelfTrade;
import kestrel.checker.Side;
import kestrel.checker.TimeInForce;
import kestrel.protocol.Ladder;
import kestrel.protocol.Listing;
import kestrel.protocol.PairState;
import kestrel.protocol.PhaseChange;
import kestrel.protocol.Quotes;
import kestrel.protocol.Reason;
import kestrel.protocol.Request;

/**
 * Converts the venue's types, such as sides, outcomes and pairs, to the checker's. The checker has its own, so that it
 * shares no code with what it checks.
 */
public final class Terms {
    private Terms() {}

    public static List<Pair> pairs(Listing listing) {
        return listing.pairs().stream()
                .map(pair -> new Pair(
                        pair.id(),
                        pair.base(),
                        pair.quote(),
                        pair.lotUnits(),
                        pair.tickLotUnits(),
                        pair.makerFeeBps(),
                        pair.takerFeeBps(),
                        pair.marketBandBps(),
                        new Guards(
                                pair.protection().collarBps(),
                                pair.protection().minValueUnits(),
                                pair.protection().maxLots(),
                                of(pair.protection().breaker()))))
                .toList();
    }

    private static Breaker of(kestrel.protocol.Breaker breaker) {
        return new Breaker(breaker.bps(), breaker.windowMillis() * 1000L, breaker.pauseMillis() * 1000L);
    }

    static Phase of(PhaseChange.Kind kind) {
        return switch (kind) {
            case UNCROSS -> Phase.UNCROSS;
            case AUCTION -> Phase.AUCTION;
            case BREAKER -> Phase.BREAKER;
            case SUSPENDED -> Phase.SUSPENDED;
            case REFERENCE -> Phase.REFERENCE;
            case DELISTED -> Phase.DELISTED;
            case RELISTED -> Phase.RELISTED;
        };
    }

    /** The step that a move to this state may cause. */
    static Phase of(PairState state) {
        return switch (state) {
            case OPEN, POST_ONLY -> Phase.UNCROSS;
            case AUCTION -> Phase.AUCTION;
            case CANCEL_ONLY, HALTED -> Phase.SUSPENDED;
            case DELISTED, RELISTED, OTHER -> throw new IllegalArgumentException("no operator sets " + state);
        };
    }

    static Side of(kestrel.protocol.Side side) {
        return switch (side) {
            case BUY -> Side.BUY;
            case SELL -> Side.SELL;
        };
    }

    static TimeInForce of(kestrel.protocol.TimeInForce tif) {
        return switch (tif) {
            case GTC -> TimeInForce.GTC;
            case IOC -> TimeInForce.IOC;
            case FOK -> TimeInForce.FOK;
            case POST_ONLY -> TimeInForce.POST_ONLY;
        };
    }

    static Outcome of(kestrel.protocol.Outcome outcome) {
        return switch (outcome) {
            case FILLED -> Outcome.FILLED;
            case CANCELLED -> Outcome.CANCELLED;
            case EXPIRED -> Outcome.EXPIRED;
            case WOULD_CROSS -> Outcome.WOULD_CROSS;
            case NOT_FILLABLE -> Outcome.NOT_FILLABLE;
            case SELF_TRADE -> Outcome.SELF_TRADE;
            case APPLIED -> Outcome.APPLIED;
            case TOO_LATE -> Outcome.TOO_LATE;
            case WORK_LIMIT -> Outcome.WORK_LIMIT;
            case SHORT_LOCK -> Outcome.SHORT_LOCK;
            case PRICE_COLLAR -> Outcome.PRICE_COLLAR;
            case BELOW_MIN_VALUE -> Outcome.BELOW_MIN_VALUE;
            case BREAKER -> Outcome.BREAKER;
            case WOULD_TRIGGER -> Outcome.WOULD_TRIGGER;
            case BAD_PRICE -> Outcome.BAD_PRICE;
            case BAD_QUANTITY -> Outcome.BAD_QUANTITY;
            case WRONG_TYPE -> Outcome.WRONG_TYPE;
            case OVERFLOW -> Outcome.OVERFLOW;
            case AUCTION -> Outcome.AUCTION;
            case PAIR_DELISTED, PAIR_RELISTED -> Outcome.PAIR_ENDED;
            case STALE -> Outcome.STALE;
            default -> throw new IllegalArgumentException("the checker has no outcome " + outcome);
        };
    }

    static QuoteOutcome ofQuote(kestrel.protocol.Outcome outcome) {
        return switch (outcome) {
            case APPLIED -> QuoteOutcome.APPLIED;
            case TOO_LATE -> QuoteOutcome.TOO_LATE;
            case PROTECTION_TRIPPED -> QuoteOutcome.PROTECTION_TRIPPED;
            case BAD_PRICE, BAD_QUANTITY, OFF_TICK, OFF_LOT, OVERFLOW, TOO_MANY_LEVELS, BAD_TIME, BAD_TIF ->
                QuoteOutcome.BAD_TERMS;
            case BELOW_MIN_VALUE, ABOVE_MAX_QUANTITY -> QuoteOutcome.SIZE;
            case STALE -> QuoteOutcome.STALE;
            case PAIR_DELISTED, PAIR_RELISTED -> QuoteOutcome.PAIR_ENDED;
            case INSUFFICIENT_FUNDS -> QuoteOutcome.INSUFFICIENT_FUNDS;
            case TOO_MANY_ORDERS, RATE_LIMITED -> QuoteOutcome.KEY_LIMIT;
            default -> throw new IllegalArgumentException("no quote ends as " + outcome);
        };
    }

    static List<Level> levels(Request quote) {
        if (Quotes.verdict(quote) != null) {
            // Its sender found a level off the grid, which ticks and lots cannot express.
            return List.of(new Level(Side.BUY, -1, -1));
        }
        Ladder ladder = Ladder.of(quote);
        List<Level> levels = new ArrayList<>();
        for (kestrel.protocol.Side side : kestrel.protocol.Side.values()) {
            for (int i = 0; i < ladder.count(side); i++) {
                levels.add(new Level(of(side), ladder.price(side, i), ladder.lots(side, i)));
            }
        }
        return levels;
    }

    static SelfTrade of(kestrel.protocol.SelfTrade choice) {
        return switch (choice) {
            case CANCEL_TAKER -> SelfTrade.CANCEL_TAKER;
            case CANCEL_MAKER -> SelfTrade.CANCEL_MAKER;
            case CANCEL_BOTH -> SelfTrade.CANCEL_BOTH;
        };
    }

    /** An operator, like a timer, may act at any moment, so the history has to announce either as a timer. */
    static Removal of(kestrel.protocol.Removal cause) {
        return switch (cause) {
            case MASS_CANCEL -> Removal.MASS_CANCEL;
            case DISCONNECT, OPERATOR -> Removal.TIMER;
            case EXPIRY, EXPIRY_TIMER -> Removal.EXPIRY;
            case PROTECTION -> Removal.PROTECTION;
            case VALUE_LIMIT -> Removal.VALUE_LIMIT;
            case OTHER, SELF_TRADE -> throw new IllegalArgumentException("no report has the removal " + cause);
            case PAIR_DELISTED, PAIR_RELISTED -> Removal.PAIR_ENDED;
            case OVERFLOW -> Removal.OVERFLOW;
        };
    }

    static Rejection of(Reason reason) {
        return switch (reason) {
            case INSUFFICIENT_FUNDS -> Rejection.INSUFFICIENT_FUNDS;
            case DUPLICATE_ID -> Rejection.DUPLICATE_ID;
            case STALE -> Rejection.STALE;
            case REPEATED -> Rejection.REPEATED;
            case NOT_RECEIVED -> Rejection.NOT_RECEIVED;
            case OVERTAKEN -> Rejection.OVERTAKEN;
            case BELOW_MIN_VALUE, ABOVE_MAX_QUANTITY -> Rejection.SIZE;
            case PAIR_AUCTION -> Rejection.AUCTION;
            case BAD_PRICE, BAD_QUANTITY, OFF_TICK, OFF_LOT, OVERFLOW, TOO_MANY_LEVELS, BAD_TIF -> Rejection.TERMS;
            case PROTECTION_TRIPPED -> Rejection.PROTECTION_TRIPPED;
            default -> Rejection.OTHER;
        };
    }
}
