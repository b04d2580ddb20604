package kestrel.history;

import kestrel.protocol.Detail;
import kestrel.protocol.OrderState;
import kestrel.protocol.Outcome;
import kestrel.protocol.Removal;
import kestrel.protocol.Request;
import kestrel.protocol.Side;
import org.jspecify.annotations.Nullable;

/** A request that a shard has taken, or what became of one order. Only the fields that go with its kind are set. */
public final class OrderEvent {
    public enum Kind {
        ACCEPTED,
        WAITING,
        TRIGGERED,
        RESTING,
        FILL,
        DONE
    }

    public final Kind kind;
    public final long account;
    public final long clientOrderId;
    public long timeMicros;
    public int pair;
    public long pairSeq;
    public @Nullable Side side;
    /** The one that is accepted, or a replace that has been applied. */
    public @Nullable Request request;
    /** Of the request, of what rests or waits, or of the fill. */
    public long price;

    public long quantity;
    /** Zero unless the order is a level of a quote, whose id it then bears. */
    public long levelPrice;

    /** Of a buy by amount, as it ends. */
    public long maxSpend;

    /** Of what rests, or of the next part that an iceberg shows after a fill. */
    public long publicId;

    public long tradeSeq;
    public boolean maker;
    public long fee;
    public long rebate;
    public @Nullable Outcome outcome;
    public @Nullable Detail detail;

    public boolean inUncross;
    /** The protection that pulled the level, if one did. */
    public @Nullable Removal trip;
    /** False if it is about a request that is no order, such as a cancel. */
    public boolean isOfOrder = true;
    /** The order after the event, where the log says. */
    public @Nullable OrderState order;

    OrderEvent(Kind kind, long account, long clientOrderId) {
        this.kind = kind;
        this.account = account;
        this.clientOrderId = clientOrderId;
    }
}
