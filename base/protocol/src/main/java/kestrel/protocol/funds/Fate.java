package kestrel.protocol.funds;

import java.time.Duration;
import kestrel.protocol.Action;
import kestrel.protocol.Conditions;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import kestrel.protocol.OrderState;
import kestrel.protocol.Outcome;
import kestrel.protocol.Reason;
import kestrel.protocol.Side;
import org.jspecify.annotations.Nullable;

/**
 * What became of a request. Funds knows every open order, and the requests marked {@code once} within their window.
 *
 * @param reason why it was rejected
 * @param outcome how it ended
 * @param side a new order's
 * @param target of a cancel or replace
 * @param order a new order as it stands, or as it ended. For a replace, the terms asked
 *     for. For a mass cancel, {@code total} is how many removals it sent
 */
public record Fate(
        State state,
        @Nullable Reason reason,
        @Nullable Outcome outcome,
        Action action,
        int pair,
        Side side,
        long target,
        OrderState order) {
    /** How long a request marked {@code once} is remembered after it has finished, however busy the venue is. */
    public static final long MIN_WINDOW_SECONDS = 60;

    public static final Duration MIN_WINDOW = Duration.ofSeconds(MIN_WINDOW_SECONDS);

    public static final long MIN_WINDOW_MICROS = MIN_WINDOW_SECONDS * 1_000_000;

    /** How long it is remembered while funds has room. */
    public static final long MAX_WINDOW_SECONDS = 3600;

    /** How far a client's clock may be ahead, when it says when it first sent a request. */
    public static final long SKEW_MICROS = 5_000_000;

    public static final Fate UNKNOWN =
            new Fate(State.UNKNOWN, null, null, Action.NEW, 0, Side.BUY, 0, new OrderState("", 0, 0, 0, 0));

    public enum State {
        /** It has not come, was refused, or is not remembered. A copy that is still on its way may yet be accepted. */
        UNKNOWN,
        REJECTED,
        /** Accepted, and not yet matched. */
        PENDING,
        OPEN,
        DONE,
        /**
         * Accepted, and its shard cannot say how far it has come, so {@code order} is empty. Only a repeat's answer has this
         * state, where a question about the fate would fail.
         */
        ACCEPTED
    }

    /** As {@link State#ACCEPTED}. */
    public Fate withoutResults() {
        return new Fate(State.ACCEPTED, null, null, action, pair, side, target, UNKNOWN.order);
    }

    public void write(Encoder out) {
        out.code(state);
        if (reason != null) {
            reason.write(out);
        } else if (outcome != null) {
            out.code(outcome);
        }
        order.write(out.code(action).signed(pair).code(side).varint(target));
        if (order.conditions().needOwnRecord()) {
            order.conditions().write(out);
        }
    }

    public static Fate read(Decoder in) {
        State state = in.code(State.values());
        return new Fate(
                state,
                state == State.REJECTED ? Reason.read(in) : null,
                state == State.DONE ? in.openCode(Outcome.values()) : null,
                in.code(Action.values()),
                (int) in.signed(),
                in.code(Side.values()),
                in.varint(),
                readOrder(in));
    }

    /** A fate ends its message. */
    private static OrderState readOrder(Decoder in) {
        OrderState order = OrderState.read(in);
        return in.hasRemaining() ? order.with(Conditions.read(in)) : order;
    }
}
