package kestrel.funds;

import static kestrel.state.RecordTable.NONE;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import java.util.stream.Collectors;
import kestrel.funds.balances.Balances;
import kestrel.funds.balances.Movements;
import kestrel.funds.changes.Recorder;
import kestrel.funds.changes.Replayer;
import kestrel.funds.fixstore.SessionStores;
import kestrel.funds.legacy.RecentFills;
import kestrel.funds.legacy.TimerSetters;
import kestrel.funds.operations.Clearings;
import kestrel.funds.operations.Decisions;
import kestrel.funds.operations.Freezes;
import kestrel.funds.operations.OperationChanges;
import kestrel.funds.operations.PairPhases;
import kestrel.funds.operations.PendingReversal;
import kestrel.funds.operations.Reopening;
import kestrel.funds.operations.Restrictions;
import kestrel.funds.operations.RetiredKeys;
import kestrel.funds.orders.KeyNumbers;
import kestrel.funds.orders.OrderChanges;
import kestrel.funds.orders.OrderConditions;
import kestrel.funds.orders.OrderCounts;
import kestrel.funds.orders.Orders;
import kestrel.funds.orders.Stakes;
import kestrel.funds.orders.TermsIndex;
import kestrel.funds.orders.TrackedOrders;
import kestrel.funds.payouts.PayoutState;
import kestrel.funds.quotes.QuoteState;
import kestrel.funds.results.Lanes;
import kestrel.funds.retries.CallCounts;
import kestrel.funds.retries.Receipt;
import kestrel.funds.retries.Receipts;
import kestrel.funds.sessions.CancelTimers;
import kestrel.funds.sessions.Fences;
import kestrel.funds.sessions.Sessions;
import kestrel.funds.shares.BalanceShares;
import kestrel.funds.shares.OrderShares;
import kestrel.funds.shares.ShareRule;
import kestrel.funds.splits.Inheritance;
import kestrel.funds.splits.StrayOrders;
import kestrel.funds.transfers.TransferBatches;
import kestrel.protocol.Listing;
import kestrel.protocol.Pair;
import kestrel.protocol.PairState;
import kestrel.protocol.Phase;
import kestrel.protocol.Reason;
import kestrel.protocol.Request;
import kestrel.protocol.Rulebook;
import kestrel.protocol.Split;
import kestrel.protocol.TextIds;
import kestrel.protocol.UnlistedPair;
import kestrel.protocol.Venue;
import kestrel.protocol.funds.Envelope;
import kestrel.protocol.funds.OpenOrder;
import kestrel.state.Deadlines;
import kestrel.state.Invariant;
import kestrel.state.Memory;
import kestrel.state.PartFills;
import kestrel.state.Rules;
import kestrel.state.SideTasks;
import org.jspecify.annotations.Nullable;

/**
 * A partition's replicated state: its tables, and the venue that it has reached. Nothing here decides anything. The leader
 * ({@link Recorder}) and its followers ({@link Replayer}) make the same calls in the same order.
 */
public final class FundsState {
    public final int partition;
    public final Rules rules;
    public final CallCounts callCounts;
    public final Balances balances;
    public final Orders orders;
    public final Stakes stakes;
    public final ShareRule shareRule = new ShareRule();
    public final OrderShares shares;
    public final BalanceShares balanceShares;
    public final Sessions sessions;
    public final TransferBatches batches;
    public final Lanes lanes;
    public final Inheritance inheritance;
    public final Decisions decisions;
    public final PendingReversal reversal;
    public final RetiredKeys retiredKeys;
    public final Clearings clearings;
    public final Freezes freezes;
    public final Reopening reopening;
    public final PayoutState payouts;
    public final Restrictions restrictions;
    public final PairPhases phases;
    public final TermsIndex terms = new TermsIndex();
    public final QuoteState quotes;
    public final OrderConditions conditions;
    public final TrackedOrders tracked;
    public final PartFills partFills;
    public final Receipts receipts;
    public final RecentFills fills;
    public final CancelTimers timers;
    public final Fences fences;
    public final TimerSetters earlierTimerSetters;
    public final KeyNumbers keyNumbers;
    public final SessionStores sessionStores;
    public final OrderCounts orderCounts;

    // The changes that span tables.
    public final OrderChanges orderChanges;
    public final Movements movements;
    public final OperationChanges operationChanges;

    /** Of the orders for which no removal has been sent, by account and client order id. */
    public final Deadlines expiries;

    /** Steers a leader's decisions, and is no part of the replicated state. */
    public final VenueLag lag = new VenueLag(this);

    /** No part of the replicated state either. None is left once a batch has been sealed or applied. */
    public final SideTasks sideTasks = new SideTasks();

    private final Memory memory;
    private @Nullable Venue venue;
    private Pair[] pairs = {};
    private Map<Integer, List<Pair>> listingsByOrigin = Map.of();
    private int[] nameCodes = {};
    private @Nullable Listing listing;

    /** Until its fork, a new partition repeats the log of the one that it is split from, and so acts for that one. */
    private int actsFor;

    private final LongPredicate isOwn = this::owns;

    private boolean dividing;
    private boolean paused;
    private long dilution;

    FundsState(Memory memory, int partition) {
        this.memory = memory;
        this.partition = partition;
        rules = new Rules(memory);
        balances = new Balances(memory);
        orders = new Orders(memory);
        stakes = new Stakes(memory, balances, rules);
        shares = new OrderShares(memory, orders, shareRule);
        sessions = new Sessions(memory);
        batches = new TransferBatches(memory, rules);
        lanes = new Lanes(memory, rules);
        decisions = new Decisions(memory, keyTag -> rules.setFirmsApart() && !isVenuesKey(keyTag));
        reversal = new PendingReversal(memory.addedIn(Rulebook.V0_3));
        retiredKeys = new RetiredKeys(memory);
        clearings = new Clearings(memory);
        freezes = new Freezes(memory);
        reopening = new Reopening(memory);
        phases = new PairPhases(memory.addedIn(Rulebook.V0_6));
        payouts = new PayoutState(memory, rules);
        restrictions = new Restrictions(retiredKeys, clearings, phases, payouts);
        tracked = new TrackedOrders(memory, orders, rules);
        partFills = new PartFills(memory);
        receipts = new Receipts(memory, balances, orders, tracked, rules);
        fills = new RecentFills(memory);
        timers = new CancelTimers(memory);
        fences = new Fences(memory.addedIn(Rulebook.V0_3));
        earlierTimerSetters = new TimerSetters(memory.addedIn(Rulebook.V0_3));
        keyNumbers = new KeyNumbers(memory.addedIn(Rulebook.V0_3));
        sessionStores = new SessionStores(memory, rules);
        expiries = new Deadlines(memory);
        inheritance = new Inheritance(memory.addedIn(Rulebook.V0_4), lanes);
        quotes = new QuoteState(memory.addedIn(Rulebook.V0_6), this);
        balanceShares = new BalanceShares(memory.addedIn(Rulebook.V0_6_0), balances, shareRule);
        conditions = new OrderConditions(memory.addedIn(Rulebook.V0_7), orders);
        callCounts = new CallCounts(memory.addedIn(Rulebook.V0_7));
        orderCounts = new OrderCounts();
        orderChanges = new OrderChanges(this);
        movements = new Movements(this);
        operationChanges = new OperationChanges(this);
        actsFor = partition;
    }

    public @Nullable Venue venue() {
        return venue;
    }

    /** See {@link Venue#ownership}. */
    public Listing listing() {
        if (listing == null) {
            throw Invariant.broken("the venue is configured before anything else happens");
        }
        return listing;
    }

    public boolean isListed(int pair) {
        return pair >= 0 && pair < pairs.length;
    }

    /** Whether this is the {@link UnlistedPair} code of a pair that is listed. */
    public boolean listsNameOf(int code) {
        return Arrays.binarySearch(nameCodes, code) >= 0;
    }

    public Pair pair(int id) {
        return pairs[id];
    }

    /** As {@link Listing#listingsOf}, without a search. */
    public List<Pair> listingsOf(int pair) {
        return Objects.requireNonNull(listingsByOrigin.get(pairs[pair].origin()));
    }

    /** The id under which a pair goes on. What names no listed pair is returned as it is. */
    public int latestIdOf(int pair) {
        return isListed(pair) && pairs[pair].state().hasEnded()
                ? listingsOf(pair).getLast().id()
                : pair;
    }

    /** Likewise, its first id. */
    public int originOf(int pair) {
        return isListed(pair) ? pairs[pair].origin() : pair;
    }

    /** Whether an API has read the request before it heard that its pair was relisted. See {@link Request#isReadByName}. */
    public boolean isReadOnEndedGrid(Request request) {
        return request.isReadByName()
                && isListed(request.pair)
                && pair(request.pair).state() == PairState.RELISTED;
    }

    /** Whether this is one half of a split that clients have yet to hear of. What spans partitions would miss the other. */
    public boolean isDividing() {
        return dividing;
    }

    /** Whether this is a new partition that clients have yet to hear of. */
    public boolean isPaused() {
        return paused;
    }

    /** See {@link Listing#dilution}. */
    public long dilution() {
        return dilution;
    }

    public boolean owns(long account) {
        return listing().partitionOf(account) == actsFor;
    }

    /** Whether it has been half of a split, and so may still have orders of the other half's accounts. */
    public boolean mayHoldStrays() {
        return venue != null
                && venue.placement().splits().stream()
                        .anyMatch(split -> split.stage() != Split.Stage.COPYING
                                && (split.from() == partition || split.partition() == partition));
    }

    /** Goes before each batch that is replayed. */
    void followAuthor(int author) {
        if (listing == null || partition >= listing.partitions()) {
            actsFor = author;
        }
    }

    /** The answer about an account that this partition does not own. */
    public Reason whyNotOwned() {
        // The account may have just moved to a new partition.
        return !listing().splits().isEmpty() ? Reason.SHARD_RECOVERING : Reason.UNKNOWN_ACCOUNT;
    }

    /** Whether a slot holds an order that its shard has put on the book, as opposed to one still in flight. */
    public boolean isResting(int order) {
        return orders.inUse(order)
                && orders.ticket(order) <= lanes.answered(pairOf(order).shard())
                && owns(orders.account(order));
    }

    public @Nullable Receipt receiptOfQuote(long account, long clientOrderId, int pair) {
        return quotes.receipt(account, clientOrderId, pair);
    }

    public @Nullable Receipt receiptOfPull(long account, long clientOrderId, int pair) {
        return quotes.receiptOfPull(account, clientOrderId, pair);
    }

    public long lastQuoteNumber(long account, int pair) {
        return quotes.lastNumber(account, pair);
    }

    public Pair pairOf(int order) {
        return pairs[orders.pair(order)];
    }

    /** Leaves the memory alone, as a load must. */
    void setVenue(Venue next) {
        boolean isFirst = venue == null;
        if (isFirst) {
            receipts.buildIndexes(next.digestOfKeys());
        }
        venue = next;
        restrictions.set(next);
        terms.set(next.terms());
        payouts.setVenue(next);
        shareRule.setKeyCount(next.keys().size());
        listing = next.ownership();
        Split split = listing.partitions() > next.listing().partitions()
                ? next.placement().pendingSplit()
                : null;
        paused = split != null && split.partition() == partition;
        dividing = paused || (split != null && split.from() == partition);
        actsFor = partition < listing.partitions() ? partition : actsFor;
        dilution = partition < listing.partitions() ? listing.dilution(partition) : Long.MAX_VALUE;
        pairs = next.listing().pairs().toArray(Pair[]::new);
        listingsByOrigin = Arrays.stream(pairs).collect(Collectors.groupingBy(Pair::origin));
        nameCodes = Arrays.stream(pairs)
                .mapToInt(pair -> UnlistedPair.code(pair.name()))
                .sorted()
                .toArray();
        if (isFirst) {
            orderCounts.setShardCount(listing.shards());
            for (int order = 1; order < orders.slotLimit(); order++) {
                if (orders.inUse(order)) {
                    orderCounts.add(pairOf(order).shard(), orders.places(order), orders.hasNote(order) ? 1 : 0);
                    shares.recount(order, pairOf(order).shard(), orders.hasNote(order));
                }
            }
        }
    }

    public void beginRules(Rulebook rulebook) {
        boolean countedAll = rules.countAllUnsettled();
        boolean notedWhoFroze = rules.setFirmsApart();
        rules.begin(rulebook);
        if (!notedWhoFroze && rules.setFirmsApart() && venue != null) {
            freezes.inherit(venue.frozen());
        }
        if (!countedAll && rules.countAllUnsettled() && listing != null) {
            lanes.endEarlier(listing.lanes());
            balances.keepEarlierUnsettled();
        }
    }

    public void configure(Venue next) {
        Venue before = venue;
        int actedFor = actsFor;
        memory.onUndo(() -> {
            if (before == null) {
                throw Invariant.broken("the first entry is in every member's log, so it is never undone");
            }
            setVenue(before);
            actsFor = actedFor;
        });
        if (venue == null) {
            memory.salt(next.digestOfKeys());
        } else {
            retiredKeys.follow(venue, next);
            if (rules.oweClearings()) {
                clearings.follow(venue.frozen(), next.frozen());
            }
            if (rules.noteRestores()) {
                reopening.follow(venue, next);
            }
            if (rules.markBookings()) {
                reopening.followWitness(venue, next);
            }
        }
        payouts.follow(venue, next);
        boolean grown = listing != null && next.ownership().partitions() > listing.partitions();
        setVenue(next);
        if (grown) {
            followSplit(next, listing().splits().getLast(), listing().partitions() - 1);
        }
        if (owns(Listing.FEE_ACCOUNT)) {
            next.listing().assets().forEach(asset -> balances.open(Listing.FEE_ACCOUNT, asset.id()));
        }
    }

    public void notePhase(int pair, Phase phase, long pauseEndMicros) {
        phases.set(pair, phase, pauseEndMicros, Objects.requireNonNull(venue).version());
    }

    /** As listings show it: an order itself, or each level of a ladder. */
    public void list(int order, Consumer<OpenOrder> rows) {
        if (orders.isLadder(order)) {
            quotes.ladders.forEachLevel(quotes.ladderOf(order), rows);
        } else {
            rows.accept(describe(order));
        }
    }

    public OpenOrder describe(int order) {
        return orders.describe(order, tracked, partFills, conditions.of(order));
    }

    /** Whether the open order that has the id of the request's target has a name that only shares its hash with the one that was given. */
    public boolean isMisnamed(Request request, int order) {
        if (order == NONE || request.nameCheck() == 0 || !request.once()) {
            return false;
        }
        int check = receipts.nameCheckOf(order);
        // An order of an earlier release has no check, but its label is its first name until it is replaced.
        return check != 0
                ? check != request.nameCheck()
                : TextIds.onlySharesHash(describe(order).state().label(), request.target, request.nameCheck());
    }

    /** Returns how many rows it had. */
    public int dropReceiptPage() {
        return receipts.dropOldestPage(isOwn);
    }

    /**
     * Both halves have the same state. The other's balances stay, unused and unlisted, since a balance is named by its slot. Its
     * orders go later, as {@link StrayOrders}.
     */
    private void followSplit(Venue next, int from, int added) {
        if (actsFor != from && actsFor != added) {
            return;
        }
        if (next.placement().split(added) != null) {
            inheritance.begin(listing().lanes());
        } else {
            dropStraysAtOnce();
        }
        payouts.owed.keepOnly(this::owns);
        listing().assets().forEach(asset -> balances.halveNetDeposits(asset.id(), actsFor == from));
    }

    /** Releases up to 0.3.0 split a partition in a pause, with nothing in flight. */
    private void dropStraysAtOnce() {
        for (int order = 1; order < orders.slotLimit(); order++) {
            if (orders.inUse(order) && !owns(orders.account(order))) {
                orderChanges.end(order, 0);
            }
        }
    }

    private boolean isVenuesKey(long keyTag) {
        return venue != null
                && venue.keys().stream().anyMatch(key -> key.isVenues() && Envelope.keyTagOf(key) == keyTag);
    }
}
