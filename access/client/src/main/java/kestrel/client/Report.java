package kestrel.client;

import kestrel.protocol.Detail;
import kestrel.protocol.OrderState;
import kestrel.protocol.Outcome;
import kestrel.protocol.Reason;
import kestrel.protocol.Removal;
import kestrel.protocol.Request;
import kestrel.protocol.Side;
import kestrel.protocol.Words;
import kestrel.protocol.client.MissedFill;
import kestrel.protocol.funds.Fate;
import org.jspecify.annotations.Nullable;

/** One event. The client reuses the object, so {@link #copy} what must outlive the listener's call. */
public final class Report {
    public Event event = Event.ACCEPTED;
    public long account;
    public long clientOrderId;
    public int pair;

    /** For {@code REFUSED} and {@code REJECTED}. */
    public @Nullable Reason reason;

    /** For {@code DONE}. */
    public @Nullable Outcome outcome;

    /** Why an order ended as {@code work_limit} or {@code expired}, unless it found nothing more within its price, or has a {@link #removal}. */
    public @Nullable Detail detail;

    /** For matching events; otherwise zero. */
    public long pairSeq;

    /** The order's side. A cancel has none; a replace has one only where it is {@code ACCEPTED} and locks more. */
    public @Nullable Side side;

    /** In ticks: of the request in an answer, of the order in {@code RESTING}, {@code WAITING} and {@code TRIGGERED}, of the trade in {@code FILL}. */
    public long price;

    /** In lots: asked for in an answer, open in {@code RESTING}, traded in {@code FILL}. A mass cancel's {@code DONE} counts orders. */
    public long quantity;

    /** For {@code RESTING}: the order's name in market data, until it loses its place. For a {@code FILL} after which an iceberg shows its next part: that part's. */
    public long publicId;

    public long tradeSeq;

    /**
     * For matching events, when funds accepted the request that caused them, which for a fill is the trade's time. For a
     * reversal, when it was made. In microseconds since the Unix epoch.
     */
    public long timeMicros;

    /** For a fill and for its reversal: the trade's time. */
    public long tradeTimeMicros;

    /** Whether a fill's liquidity is {@code maker}. */
    public boolean maker;

    /** Whether an uncross made this fill or {@code DONE}. Its later order counts as the taker, and both pay the maker's fee. */
    public boolean inUncross;

    /** For a fill, in units of the asset received. */
    public long fee;

    /** For a maker's fill: what its fee class has earned it, in units of the asset paid. */
    public long rebate;

    /** For {@code ACCEPTED}: what the request added to the account's locks, in units of the asset paid. */
    public long locked;
    /** For a quote's {@code ACCEPTED}: the same for its asks, in the base asset, while {@link #locked} is for its bids. */
    public long lockedBase;
    /** Whether this is about a level. Its name is the id of the quote that made it, its side and {@link #levelPrice}. */
    public boolean level;
    /** In ticks. */
    public long levelPrice;
    /** For a level's fill: the number of the last quote that asked for the level, unless that is the level's id. Otherwise zero. */
    public long lastQuote;

    /** Whether this answers, or is the requester's side of, a request offered to this client. If so it has a tag. */
    public boolean own;

    public long tag;

    /** Whether this is the first matching event of the tagged request. */
    public boolean firstResult;

    /** Whether this is the last event that a single request causes for its own account. */
    public boolean lastResult;

    /** A request that makes thousands of trades comes in pieces, between other reports. This starts a later piece. */
    public boolean continued;

    /** The request that this answers or that caused it. Null on a maker's events and on removals. Reused like the report. */
    public @Nullable Request request;

    /**
     * The order after this event, if it or the request that acts on it is tracked, or if it has traded and this is not its end as
     * filled. A stop has it until it enters its book. The {@code DONE} of a tracked cancel or replace has its target's.
     */
    public @Nullable OrderState order;

    /** On a reversal: the order as the trade left it, without its label. All is zero for a trade of a release before 0.6.0. */
    public @Nullable OrderState orderAtTrade;

    /** On the {@code DONE} of an order that the venue took off its book. */
    public @Nullable Removal removal;

    /** For {@link Reason#REPEATED}: what became of the first request. Null if funds could not be asked in time. */
    public @Nullable Fate fate;

    /** On a fill from a {@link Gap}, which has no request, and whose order has no label. */
    public @Nullable MissedFill missed;

    /** For a maker's fill: the order's whole quantity in lots. */
    public long makerTotal;

    /** For matching events: the shard, and where the event's entry ends in its log, or in a gap the first byte gone. A reversal has the transfer lane's. */
    public int shard;

    public long position;

    public Report copy() {
        Report copy = new Report().start(event, account, clientOrderId, pair);
        copy.reason = reason;
        copy.outcome = outcome;
        copy.pairSeq = pairSeq;
        copy.side = side;
        copy.price = price;
        copy.quantity = quantity;
        copy.tradeSeq = tradeSeq;
        copy.publicId = publicId;
        copy.maker = maker;
        copy.inUncross = inUncross;
        copy.detail = detail;
        copy.fee = fee;
        copy.rebate = rebate;
        copy.locked = locked;
        copy.lockedBase = lockedBase;
        copy.level = level;
        copy.levelPrice = levelPrice;
        copy.lastQuote = lastQuote;
        copy.own = own;
        copy.tag = tag;
        copy.firstResult = firstResult;
        copy.lastResult = lastResult;
        copy.continued = continued;
        copy.request = request == null ? null : new Request().copyFrom(request);
        copy.order = order;
        copy.orderAtTrade = orderAtTrade;
        copy.removal = removal;
        copy.fate = fate;
        copy.missed = missed;
        copy.makerTotal = makerTotal;
        copy.timeMicros = timeMicros;
        copy.tradeTimeMicros = tradeTimeMicros;
        copy.shard = shard;
        copy.position = position;
        return copy;
    }

    /** The reason or outcome as users see it, or an empty string. */
    public String reasonText() {
        return reason != null ? Words.of(reason) : outcome != null ? Words.of(outcome) : "";
    }

    /** Empties it for another event. */
    public Report start(Event newEvent, long newAccount, long id, int newPair) {
        event = newEvent;
        account = newAccount;
        clientOrderId = id;
        pair = newPair;
        reason = null;
        outcome = null;
        pairSeq = 0;
        side = null;
        price = 0;
        quantity = 0;
        tradeSeq = 0;
        publicId = 0;
        maker = false;
        inUncross = false;
        detail = null;
        fee = 0;
        rebate = 0;
        locked = 0;
        lockedBase = 0;
        level = false;
        levelPrice = 0;
        lastQuote = 0;
        own = false;
        tag = 0;
        firstResult = false;
        lastResult = false;
        continued = false;
        request = null;
        order = null;
        orderAtTrade = null;
        removal = null;
        fate = null;
        missed = null;
        makerTotal = 0;
        timeMicros = 0;
        tradeTimeMicros = 0;
        shard = 0;
        position = 0;
        return this;
    }

    @Override
    public String toString() {
        return "%s %s account=%s id=%s pair=%s pairSeq=%s side=%s price=%s quantity=%s tradeSeq=%s locked=%s"
                .formatted(
                        Words.of(event),
                        reasonText(),
                        account,
                        clientOrderId,
                        pair,
                        pairSeq,
                        side,
                        price,
                        quantity,
                        tradeSeq,
                        locked);
    }
}
