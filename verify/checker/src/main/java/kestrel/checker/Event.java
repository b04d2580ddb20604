package kestrel.checker;

import org.jspecify.annotations.Nullable;

/** A matching event, either reported to a client or expected by the checker's book. Unused fields are zero. */
final class Event {
    enum Kind {
        RESTING,
        MAKER_FILL,
        TAKER_FILL,
        DONE,
        /** A cancel's or replace's own {@code done}. The checker gives it no place among its request's events. */
        AMENDED,
        /** A quote's or a {@code protect}'s own {@code done}. */
        QUOTED,
        /** The makers' protection has pulled the account's ladder. */
        PULLED
    }

    Kind kind = Kind.DONE;
    long account;
    long id;
    long pairSeq;
    Side side = Side.BUY;
    long price;
    long quantity;
    /** Of a {@code waiting}, which has the kind of a {@code resting}. */
    long stopPrice;

    long tradeSeq;
    long fee;
    long rebate;
    Outcome outcome = Outcome.FILLED;

    boolean reported;

    /** Of a level: its price, negated for an ask. */
    long level;

    /** When a {@code done} was reported, in microseconds, if that is known. */
    long micros;

    /** The time that the venue gave a reported event, or that an expected fill of an uncross must bear. Otherwise zero. */
    long venueMicros;

    /** When it was reported or, for an expected event, when the request that caused it was sent. */
    long tick;
    /** Whether this expected fill is of an order on the book, whose money moves with no request of its own. */
    boolean passive;
    /** The listing that a passive fill's amounts are of. */
    @Nullable
    Pair terms;
    /** Whether a passive fill takes the last of its order. */
    boolean closes;
    /** What a passive fill frees of its order's lock, beyond what it pays. */
    long saved;
    /** The next event of the account's circular queue. */
    Event next = this;

    Event reset(Kind kind, long account, long id, long pairSeq, long tick) {
        this.kind = kind;
        this.account = account;
        this.id = id;
        this.pairSeq = pairSeq;
        this.tick = tick;
        outcome = Outcome.FILLED;
        passive = false;
        level = 0;
        stopPrice = 0;
        rebate = 0;
        return terms(Side.BUY, 0, 0).trade(0, 0);
    }

    Event terms(Side side, long price, long quantity) {
        this.side = side;
        this.price = price;
        this.quantity = quantity;
        return this;
    }

    Event ofLevel(Side levelSide, long levelPrice) {
        level = levelSide == Side.BUY ? levelPrice : -levelPrice;
        return this;
    }

    /** A quote's id may be an order's too. */
    boolean isOfOrder(long orderId) {
        return id == orderId && level == 0 && kind != Kind.QUOTED;
    }

    Event trade(long tradeSeq, long fee) {
        this.tradeSeq = tradeSeq;
        this.fee = fee;
        return this;
    }

    /** Equal in everything but the trade's number, fee and rebate. */
    boolean sameTerms(Event other) {
        return kind == other.kind
                && id == other.id
                && level == other.level
                && side == other.side
                && price == other.price
                && stopPrice == other.stopPrice
                && quantity == other.quantity
                && outcome == other.outcome;
    }

    @Override
    public String toString() {
        String terms = side + " " + quantity + " at " + price;
        String what = switch (kind) {
            case RESTING -> (stopPrice == 0 ? "resting " : "waiting for " + stopPrice + " to ") + terms;
            case MAKER_FILL, TAKER_FILL ->
                kind + " " + terms + ", trade_seq " + tradeSeq + ", fee " + fee
                        + (rebate == 0 ? "" : ", rebate " + rebate);
            case DONE, AMENDED -> "done " + outcome;
            case QUOTED, PULLED -> kind.toString();
        };
        return "[account " + account + ", id " + id
                + (level == 0 ? "" : (level > 0 ? ", bid " : ", ask ") + Math.abs(level)) + ", pair_seq " + pairSeq
                + ": " + what + "]";
    }
}
