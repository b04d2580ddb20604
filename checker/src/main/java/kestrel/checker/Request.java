package kestrel.checker;

import org.jspecify.annotations.Nullable;

/** One attempt at a request, from when it is sent until it is turned down or the checker's book has run it. */
final class Request {
    enum State {
        SENT,
        ACCEPTED,
        SEQUENCED
    }

    long account;
    long id;
    Action action = Action.GTC;
    Side side = Side.BUY;
    long price;
    long quantity;
    long target;
    long maxSpend;

    State state = State.SENT;
    long locked;
    long pairSeq;
    /** What a cancel's or replace's own {@code done} said. */
    Outcome outcome = Outcome.APPLIED;

    long sendOrder;
    long sentTick;
    long acceptedTick;
    long resultTick;
    /** The id of a cancel or replace that was sent after this order, yet ran before it. */
    long overtakenBy;
    /** The next request with the same hash, in the order of sending. */
    @Nullable
    Request next;

    @Override
    public String toString() {
        String terms = switch (action) {
            case CANCEL -> "cancel of " + target;
            case REPLACE -> "replace of " + target + " by " + quantity + " at " + price;
            case MARKET -> "MARKET " + side + " " + quantity;
            default -> action + " " + side + " " + quantity + " at " + price;
        };
        return "account " + account + " request " + id + " (" + terms + ")";
    }
}
