package kestrel.funds.quotes;

import static kestrel.state.RecordTable.NONE;

import kestrel.funds.FundsState;
import kestrel.funds.retries.Receipt;
import kestrel.funds.retries.Receipts;
import kestrel.protocol.Action;
import kestrel.protocol.Ladder;
import kestrel.protocol.LadderChange;
import kestrel.protocol.OrderField;
import kestrel.protocol.Outcome;
import kestrel.protocol.Pair;
import kestrel.protocol.Phase;
import kestrel.protocol.Quotes;
import kestrel.protocol.Request;
import kestrel.protocol.Rulebook;
import kestrel.protocol.Side;
import kestrel.protocol.TimeInForce;
import kestrel.protocol.UnlistedPair;
import kestrel.protocol.ValueLimit;
import kestrel.state.Invariant;
import kestrel.state.LongArray;
import kestrel.state.Memory;
import org.jspecify.annotations.Nullable;

/**
 * The part of {@link FundsState} that quotes change.
 *
 * <p>Each ladder has a <em>stand-in</em> among the orders, with {@link Quotes#ladderId} and no terms. It holds the account's stake
 * in the shard, and whatever removes an account's or a key's orders pulls the ladder by it.
 */
public final class QuoteState {
    private static final Side[] SIDES = Side.values();

    private interface ReceiptSearch {
        @Nullable
        Receipt find(Receipts receipts, long account, long clientOrderId, int pair);
    }

    final Quoters quoters;
    public final Ladders ladders;
    public final ValueLimits values;
    public final OthersValueLimits othersValues;

    private final FundsState state;
    /** The quotes with levels that each shard has yet to answer. */
    private final LongArray inFlight;
    /** By ladder, whether a protect has followed its last quote, behind something that could trade. */
    private final LongArray mayHaveTripped;

    private final Request standIn = new Request();

    public QuoteState(Memory memory, FundsState state) {
        this.state = state;
        quoters = new Quoters(memory, state::originOf);
        ladders = new Ladders(memory);
        inFlight = memory.newArray();
        values = new ValueLimits(memory, state.lanes);
        othersValues = new OthersValueLimits(memory);
        mayHaveTripped = memory.addedIn(Rulebook.V0_6_0).newArray();
    }

    /** Whether a protect on its way may be ending a trip that funds has yet to hear of, which would have left nothing locked. */
    public boolean isLockInDoubt(long account, Pair pair) {
        int ladder = ladders.find(account, pair.id());
        return mayHaveTripped.get(ladder) != 0
                && ladders.mayStand(ladder)
                && (quoters.awaitsProtect(quoters.find(account, pair.id()))
                        || values.awaitsSetting(account, pair.quote(), pair.shard()));
    }

    long inFlight(int shard) {
        return inFlight.get(shard);
    }

    public int standIn(long account, int pair) {
        return state.orders.find(account, Quotes.ladderId(pair));
    }

    public boolean isNewest(Request quote) {
        return Quotes.number(quote) > lastNumber(quote.account, quote.pair);
    }

    public long lastNumber(long account, int pair) {
        return quoters.lastNumber(quoters.find(account, pair));
    }

    /** The quote may have come before its pair was listed, or under any other of its listings. */
    public @Nullable Receipt receipt(long account, long clientOrderId, int pair) {
        return receipt(account, clientOrderId, pair, Receipts::lookUpQuote);
    }

    /** The same for a pull that is {@link Quotes#APART_FROM_REJECTED}. */
    public @Nullable Receipt receiptOfPull(long account, long clientOrderId, int pair) {
        return receipt(account, clientOrderId, pair, Receipts::lookUpPull);
    }

    private @Nullable Receipt receipt(long account, long clientOrderId, int pair, ReceiptSearch search) {
        Receipt receipt = search.find(state.receipts, account, clientOrderId, pair);
        if (receipt != null || !state.isListed(pair)) {
            return receipt;
        }
        Pair named = state.pair(pair);
        if (named.hasPredecessor() || named.state().hasEnded()) {
            for (Pair other : state.listingsOf(pair)) {
                receipt = receipt != null ? receipt : search.find(state.receipts, account, clientOrderId, other.id());
            }
        }
        return receipt != null
                ? receipt
                : search.find(state.receipts, account, clientOrderId, UnlistedPair.code(named.name()));
    }

    public int ladderOf(int standIn) {
        return ladders.find(state.orders.account(standIn), state.orders.pair(standIn));
    }

    /** For a quote or a protect. Returns the stand-in of a new ladder, or NONE. */
    public int accept(Request request, long ticket) {
        if (request.action == Action.PROTECT) {
            if (request.get(OrderField.BY_VALUE) == 0) {
                quoters.startProtect(quoters.open(request.account, request.pair));
                onProtected(request.account, request.pair);
            }
        } else if (Quotes.verdict(request) != Outcome.TOO_LATE) {
            quoters.setLastNumber(quoters.open(request.account, request.pair), Quotes.number(request));
            if (request.placesLevels()) {
                return place(request, ticket);
            }
            onPulling(request.account, request.pair);
        }
        return NONE;
    }

    public void onSent(ValueLimit limit) {
        values.onSent(limit, state.listing().shards());
        for (Pair pair : state.listing().pairs()) {
            if (pair.quote() == limit.asset() && limit.trips()) {
                onPulling(limit.account(), pair.id());
            } else if (pair.quote() == limit.asset() && limit.sets()) {
                onProtected(limit.account(), pair.id());
            }
        }
    }

    private void onProtected(long account, int pair) {
        int ladder = ladders.find(account, pair);
        if (ladder != NONE && state.rules.noteProtectedLadders() && mayTradeUnheard(state.pair(pair))) {
            mayHaveTripped.set(ladder, 1);
        }
    }

    /** Ahead of the request that has just been sent. Any request may set off an uncross. */
    private boolean mayTradeUnheard(Pair pair) {
        return state.listing().partitions() > 1
                || state.lanes.backlog(pair.shard()) > 1
                || state.phases.of(pair.id()) != Phase.CONTINUOUS;
    }

    private void forgetProtect(int ladder) {
        if (mayHaveTripped.get(ladder) != 0) {
            mayHaveTripped.set(ladder, 0);
        }
    }

    /** The next quote will find nothing locked. */
    public void onPulling(long account, int pair) {
        int ladder = ladders.find(account, pair);
        if (ladder != NONE) {
            ladders.ask(ladder, Side.BUY, 0);
            ladders.ask(ladder, Side.SELL, 0);
        }
    }

    public void apply(LadderChange change) {
        Pair pair = state.pair(change.pair);
        int ladder = ladders.find(change.account, change.pair);
        switch (change.cause) {
            case QUOTE -> {
                Invariant.check(ladder != NONE, "a quote has a ladder until it is answered");
                addInFlight(ladder, pair, -1);
            }
            case PROTECT -> quoters.endProtect(quoters.open(change.account, change.pair));
            case TRIP -> onTrip(change.account, change.pair);
            case REQUEST, VALUE_TRIP, FIRM, OTHER -> {}
        }
        if (ladder == NONE) {
            return;
        }
        ladders.setLevels(ladder, change.standing);
        for (Side side : SIDES) {
            if (change.released(side) != 0) {
                ladders.hold(ladder, side, -change.released(side));
                state.balances.release(balance(change.account, pair, side), change.released(side));
            }
        }
    }

    /** Only an uncross trades a level at another price than its own. */
    public void fill(int standIn, Side side, long levelPrice, long price, long lots, long fee) {
        Pair pair = state.pairOf(standIn);
        long account = state.orders.account(standIn);
        int ladder = ladderOf(standIn);
        int balance = balance(account, pair, side);
        long lock = pair.paid(side, levelPrice, lots);
        ladders.fill(ladder, side, levelPrice, price, lots);
        ladders.hold(ladder, side, -lock);
        state.movements.trade(account, balance, pair, side, price, lots, fee);
        state.balances.release(balance, lock - pair.paid(side, price, lots));
    }

    /** Quotes are still in flight only if a split has taken the account away. */
    public void onEnded(int standIn) {
        int ladder = ladderOf(standIn);
        inFlight.add(state.pairOf(standIn).shard(), -ladders.quotesInFlight(ladder));
        forgetProtect(ladder);
        ladders.remove(ladder);
    }

    int balance(long account, Pair pair, Side side) {
        return state.balances.find(account, pair.paidAsset(side));
    }

    private int place(Request quote, long ticket) {
        Pair pair = state.pair(quote.pair);
        int ladder = ladders.find(quote.account, quote.pair);
        int added = NONE;
        if (ladder == NONE) {
            ladder = ladders.add(quote.account, quote.pair);
            standIn.limit(quote.account, Quotes.ladderId(quote.pair), quote.pair, Side.BUY, TimeInForce.GTC, 0, 0)
                    .session = quote.session;
            added = state.orderChanges.addOrder(standIn, state.balances.firstOf(quote.account), 0, ticket);
        } else {
            state.orders.renew(standIn(quote.account, quote.pair), state.orderChanges.keyNumberOf(quote));
        }
        addInFlight(ladder, pair, 1);
        forgetProtect(ladder);
        Ladder asked = Ladder.of(quote);
        for (Side side : SIDES) {
            long locked = Quotes.locked(quote, side);
            ladders.ask(ladder, side, asked.need(pair, side));
            if (locked != 0) {
                ladders.hold(ladder, side, locked);
                state.balances.lock(balance(quote.account, pair, side), locked);
            }
        }
        return added;
    }

    private void onTrip(long account, int pair) {
        int quoter = quoters.open(account, pair);
        quoters.onTrip(quoter);
        if (quoters.hasTripped(quoter)) {
            onPulling(account, pair);
        }
    }

    private void addInFlight(int ladder, Pair pair, int quotes) {
        ladders.addInFlight(ladder, quotes);
        inFlight.add(pair.shard(), quotes);
    }
}
