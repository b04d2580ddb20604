package kestrel.funds.quotes;

import static kestrel.state.RecordTable.NONE;

import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;
import kestrel.funds.FundsState;
import kestrel.funds.changes.Recorder;
import kestrel.funds.orders.Admission;
import kestrel.funds.orders.Admission.Verdict;
import kestrel.funds.sessions.Attachment;
import kestrel.funds.shares.Capacity;
import kestrel.funds.shares.ShareRule;
import kestrel.funds.shares.Throttle;
import kestrel.protocol.Action;
import kestrel.protocol.Ladder;
import kestrel.protocol.OrderField;
import kestrel.protocol.Pair;
import kestrel.protocol.Quotes;
import kestrel.protocol.Reason;
import kestrel.protocol.Request;
import kestrel.protocol.Side;
import kestrel.protocol.ValueLimit;
import kestrel.state.FillLimits;

/** The last steps of {@link Admission} for a quote or a protect, which nothing has refused. */
public final class QuoteAdmission {
    /** A quote takes about as many bytes as this many orders, so a shard may have that much fewer waiting. */
    private static final int BACKLOG_PER_QUOTE = 8;
    /** Accounts and pairs that have ever quoted may number one for so many places for orders. */
    private static final int ORDERS_PER_QUOTER = 8;

    private final FundsState state;
    private final IntToLongFunction quotesInFlight;
    private final QuoteState quotes;
    private final Admission admission;
    private final Recorder recorder;
    private final Capacity capacity;

    public QuoteAdmission(FundsState state, Admission admission, Recorder recorder, Capacity capacity) {
        this.state = state;
        quotesInFlight = state.quotes::inFlight;
        this.admission = admission;
        this.recorder = recorder;
        this.capacity = capacity;
        quotes = state.quotes;
    }

    /** The stand-in of the ladder that a pull would be the first to take off the book, or NONE. */
    public int reserveFor(Request pull) {
        return quotes.ladders.mayStand(quotes.ladders.find(pull.account, pull.pair)) && quotes.isNewest(pull)
                ? quotes.standIn(pull.account, pull.pair)
                : NONE;
    }

    public Verdict decide(Attachment from, Request request, Pair pair, boolean pastBarrier) {
        int quoter = quotes.quoters.find(request.account, request.pair);
        boolean isKnown = quoter != NONE || state.balances.findAccount(request.account) != NONE;
        boolean hasRoom =
                quoter != NONE || state.shares.allowsQuoter(from.throttle.keyTag, quotes.quoters.size(), mostQuoters());
        if (request.cancels()) {
            return accept(from, isKnown && hasRoom && quotes.isNewest(request) ? request : Quotes.outdate(request));
        } else if (!isKnown) {
            return admission.reject(from, request, Reason.UNKNOWN_ACCOUNT);
        } else if (request.get(OrderField.BY_VALUE) != 0) {
            return decideValueLimit(from, request, pair);
        } else if (!hasRoom) {
            return admission.deny(from, request, Reason.AT_CAPACITY);
        } else if (request.action == Action.PROTECT) {
            return accept(from, request);
        } else if (quotes.quoters.hasTripped(quoter) || quotes.values.sums.hasTripped(request.account, pair.quote())) {
            return admission.reject(from, request, Reason.PROTECTION_TRIPPED);
        }
        return quotes.isNewest(request)
                ? decideLevels(from, request, pair, pastBarrier)
                : accept(from, Quotes.outdate(request));
    }

    /** Every shard keeps a row for it, and gets a request. One that ends a trip always has room, since a trip takes a trade. */
    private Verdict decideValueLimit(Attachment from, Request protect, Pair pair) {
        int shards = state.listing().shards();
        FillLimits sums = quotes.values.sums;
        boolean isNew = protect.quantity > 0
                && !sums.isCounting(protect.account, pair.quote())
                && !sums.hasTripped(protect.account, pair.quote());
        long keyTag = from.throttle.keyTag;
        int most = Math.ceilDiv(mostQuoters(), shards);
        if (isNew && !state.shareRule.allows(quotes.values.chargedTo(keyTag), sums.size(), most)) {
            return admission.deny(from, protect, Reason.AT_CAPACITY);
        } else if (!sums.hasTripped(protect.account, pair.quote()) && !mayGoToEveryShard(from.throttle)) {
            return admission.deny(from, protect, Reason.OVERLOADED);
        }
        from.throttle.chargeRows(Throttle.Kind.ORDER, shards);
        recorder.send(
                ValueLimit.set(protect.account, pair.quote(), protect.quantity, protect.get(OrderField.WINDOW_MILLIS)));
        if (isNew && ShareRule.isCounted(sums.size(), most)) {
            recorder.chargeValueLimit(protect.account, pair.quote(), keyTag);
        }
        return accept(from, protect);
    }

    /** A shard that is away must not stop the makers of the others, so past its backlog each key still gets a trickle. */
    private boolean mayGoToEveryShard(Throttle key) {
        long most = capacity.limits().shardBacklog();
        long longest = IntStream.range(0, state.listing().shards())
                .mapToLong(state.lanes::backlog)
                .max()
                .orElse(0);
        return longest < 2 * most || (longest < 4 * most && key.admitsTrickle());
    }

    private Verdict decideLevels(Attachment from, Request quote, Pair pair, boolean pastBarrier) {
        int ladder = quotes.ladders.find(quote.account, quote.pair);
        if (admission.isOverloaded(from.throttle, pair.shard(), quotesInFlight, mostQuotes())) {
            return admission.deny(from, quote, Reason.OVERLOADED);
        } else if (ladder == NONE && !admission.hasRoomFor(from.throttle, quote)) {
            return admission.deny(from, quote, Reason.AT_CAPACITY);
        } else if (ladder == NONE && admission.hasTooManyOrders(from, quote)) {
            return failPastBarrier(from, quote, Reason.TOO_MANY_ORDERS, pastBarrier);
        }
        Ladder asked = Ladder.of(quote);
        long forBids = Math.max(0, asked.need(pair, Side.BUY) - quotes.ladders.expectedLock(ladder, Side.BUY));
        long forAsks = Math.max(0, asked.need(pair, Side.SELL) - quotes.ladders.expectedLock(ladder, Side.SELL));
        if (!canLock(quote, pair, Side.BUY, forBids) || !canLock(quote, pair, Side.SELL, forAsks)) {
            return state.operationChanges.awaitsReversal(quote.account, quote.account)
                    ? admission.deny(from, quote, Reason.RESULTS_PENDING)
                    : failPastBarrier(from, quote, Reason.INSUFFICIENT_FUNDS, pastBarrier);
        }
        boolean isCharged = ladder == NONE && admission.isCounted(quote, pair);
        quote.with(OrderField.LOCKED_BASE, forAsks).locked = forBids;
        Verdict accepted = accept(from, quote);
        if (isCharged) {
            recorder.charge(quotes.standIn(quote.account, quote.pair), from.throttle.keyTag);
        }
        if (ladder == NONE) {
            admission.chargeOpening(from.throttle, quote);
        }
        return accepted;
    }

    private boolean canLock(Request quote, Pair pair, Side side, long units) {
        return units == 0 || units <= state.balances.available(quotes.balance(quote.account, pair, side));
    }

    private Verdict failPastBarrier(Attachment from, Request quote, Reason cause, boolean pastBarrier) {
        return pastBarrier ? accept(from, Quotes.fail(quote, cause)) : Verdict.WAIT_FOR_MONEY;
    }

    /** A quote that has failed or is outdated keeps its levels for the record, so it needs a quote's room unless it pulls a ladder. */
    private boolean isBallast(Throttle key, Request quote) {
        return quote.isPull()
                && quote.fields().hasBytes(OrderField.LADDER)
                && admission.isOverloaded(key, state.pair(quote.pair).shard(), admission.backlogs, mostQuotes())
                && reserveFor(quote) == NONE;
    }

    private Verdict accept(Attachment from, Request request) {
        if (isBallast(from.throttle, request)) {
            return admission.deny(from, request, Reason.OVERLOADED);
        }
        int known = quotes.quoters.size();
        Verdict accepted = admission.accept(from, request, NONE);
        if (quotes.quoters.size() > known && ShareRule.isCounted(known, mostQuoters())) {
            recorder.chargeQuoter(from.throttle.keyTag);
        }
        return accepted;
    }

    private int mostQuotes() {
        return Math.ceilDiv(capacity.limits().shardBacklog(), BACKLOG_PER_QUOTE);
    }

    private int mostQuoters() {
        return capacity.limits().openOrders() / ORDERS_PER_QUOTER;
    }
}
