package kestrel.funds;

import static kestrel.state.RecordTable.NONE;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import kestrel.funds.balances.Balances;
import kestrel.funds.changes.Recorder;
import kestrel.funds.changes.Replayer;
import kestrel.funds.fixstore.SessionStores;
import kestrel.funds.legacy.RecentFills;
import kestrel.funds.operations.Clearings;
import kestrel.funds.operations.Decisions;
import kestrel.funds.operations.Freezes;
import kestrel.funds.operations.PairPhases;
import kestrel.funds.operations.PendingReversal;
import kestrel.funds.operations.Reopening;
import kestrel.funds.operations.Restrictions;
import kestrel.funds.operations.RetiredKeys;
import kestrel.funds.orders.KeyNumbers;
import kestrel.funds.orders.Orders;
import kestrel.funds.orders.Stakes;
import kestrel.funds.orders.StopPrices;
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
import kestrel.protocol.Action;
import kestrel.protocol.Listing;
import kestrel.protocol.Outcome;
import kestrel.protocol.Pair;
import kestrel.protocol.Phase;
import kestrel.protocol.Reason;
import kestrel.protocol.Request;
import kestrel.protocol.Rulebook;
import kestrel.protocol.Side;
import kestrel.protocol.Split;
import kestrel.protocol.TextIds;
import kestrel.protocol.Transfer;
import kestrel.protocol.UnlistedPair;
import kestrel.protocol.Venue;
import kestrel.protocol.funds.Envelope;
import kestrel.protocol.funds.Fill;
import kestrel.protocol.funds.OpenOrder;
import kestrel.protocol.ledger.PostingSink;
import kestrel.protocol.operate.Operated;
import kestrel.protocol.operate.Operation;
import kestrel.protocol.operate.RetireBatch;
import kestrel.protocol.operate.ReversalVote;
import kestrel.protocol.operate.ReverseTrade;
import kestrel.protocol.operate.RoomStep;
import kestrel.protocol.operate.SetFrozen;
import kestrel.protocol.payout.Payout;
import kestrel.protocol.payout.PayoutRecord;
import kestrel.state.Deadlines;
import kestrel.state.Invariant;
import kestrel.state.LongArray;
import kestrel.state.Memory;
import kestrel.state.PartFills;
import kestrel.state.Rules;
import org.jspecify.annotations.Nullable;

/**
 * A partition's replicated state, and the changes that span its tables. Nothing here decides anything. The leader
 * ({@link Recorder}) and its followers ({@link Replayer}) make the same calls in the same order.
 */
public final class FundsState {
    // The fields of {@link #shardCounts}.
    private static final int PLACES = 0;
    private static final int NOTES = 1;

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
    public final StopPrices stops;
    public final TrackedOrders tracked;
    final PartFills partFills;
    public final Receipts receipts;
    final RecentFills fills;
    public final CancelTimers timers;
    public final Fences fences;
    public final KeyNumbers keyNumbers;
    public final SessionStores sessionStores;

    /** Of the orders for which no removal has been sent, by account and client order id. */
    public final Deadlines expiries;

    /** Steers a leader's decisions, and is no part of the replicated state. */
    public final VenueLag lag = new VenueLag(this);

    private final Memory memory;
    private @Nullable Venue venue;
    private Pair[] pairs = {};
    private Map<Integer, List<Pair>> listingsByOrigin = Map.of();
    private int[] nameCodes = {};
    private @Nullable Listing listing;

    /** By shard, its open orders' places and their notes. */
    private final LongArray shardCounts;

    // Their sums.
    private int places;
    private int notes;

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
        payouts = new PayoutState(memory);
        restrictions = new Restrictions(retiredKeys, clearings, phases, payouts);
        tracked = new TrackedOrders(memory, orders, rules);
        partFills = new PartFills(memory);
        receipts = new Receipts(memory, balances, orders, tracked, rules);
        fills = new RecentFills(memory);
        timers = new CancelTimers(memory);
        fences = new Fences(memory.addedIn(Rulebook.V0_3));
        keyNumbers = new KeyNumbers(memory.addedIn(Rulebook.V0_3));
        sessionStores = new SessionStores(memory, rules);
        expiries = new Deadlines(memory);
        inheritance = new Inheritance(memory.addedIn(Rulebook.V0_4), lanes);
        quotes = new QuoteState(memory.addedIn(Rulebook.V0_6), this);
        balanceShares = new BalanceShares(memory.addedIn(Rulebook.V0_6_0), balances, shareRule);
        stops = new StopPrices(memory.addedIn(Rulebook.V0_7), orders);
        callCounts = new CallCounts(memory.addedIn(Rulebook.V0_7));
        shardCounts = memory.newDerivedArray(NOTES + 1);
        memory.afterUndo(() -> {
            places = IntStream.range(0, listing().shards()).map(this::ordersOn).sum();
            notes = IntStream.range(0, listing().shards()).map(this::notesOn).sum();
        });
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

    /** The open orders as the venue's capacity counts them: see {@link Orders#places}. */
    public int places() {
        return places;
    }

    /** How many open orders are tracked or expire. */
    public int notes() {
        return notes;
    }

    /** As {@link #places}, of one shard. Those in flight are included. */
    public int ordersOn(int shard) {
        return (int) shardCounts.get(shard, PLACES);
    }

    /** Of those, the ones that are tracked or expire. */
    public int notesOn(int shard) {
        return (int) shardCounts.get(shard, NOTES);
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
            for (int order = 1; order < orders.slotLimit(); order++) {
                if (orders.inUse(order)) {
                    countPlaces(pairOf(order).shard(), orders.places(order));
                    countNotes(pairOf(order).shard(), orders.hasNote(order) ? 1 : 0);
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

    /** The one lookup that {@link #accept} needs: a new order's paid balance, or another request's target. May be NONE. */
    public int subjectOf(Request request) {
        return subjectOf(request, NONE);
    }

    /** With a guess from {@link Prefetch#likelySubject}. */
    public int subjectOf(Request request, int likely) {
        return switch (request.action) {
            case NEW -> balances.find(request.account, pair(request.pair).paidAsset(request.side), likely);
            case REPLACE, REMOVE -> orders.findTarget(request.account, request.target, request.pair, likely);
            case CANCEL, MASS_CANCEL, QUOTE, PROTECT -> NONE;
        };
    }

    /** Returns the slot of a new order. */
    public int accept(Request request, int subject) {
        int shard = pair(request.pair).shard();
        long ticket = lanes.send(shard);
        int order = NONE;
        if (request.action == Action.NEW) {
            balances.lock(subject, request.locked);
            order = addOrder(request, subject, ticket);
        } else if (request.action == Action.REMOVE) {
            orders.startRemoving(subject);
            dropExpiry(subject);
            if (orders.isLadder(subject)) {
                quotes.onPulling(request.account, request.pair);
            }
            return NONE;
        } else if (request.isOfLadder()) {
            order = quotes.accept(request, ticket);
        } else if (subject != NONE) {
            orders.startReplace(subject, request);
            if (request.locked > 0) {
                int balance = orders.balance(subject);
                balances.lock(balance, request.locked);
                stakes.addReplace(balance, shard);
            }
        }
        sessions.remember(Sessions.slotOf(request.session), request.number, Sessions.accepted(request.locked));
        if (!request.isPlain()) {
            keepOptions(request, order);
        }
        return order;
    }

    public int addOrder(Request request, int balance, long ticket) {
        int shard = pair(request.pair).shard();
        int order = orders.add(
                request, balance, stakes.addOrder(request.account, balance, shard), ticket, keyNumberOf(request));
        countPlaces(shard, orders.places(order));
        return order;
    }

    public int keyNumberOf(Request request) {
        return keyNumbers.ofSession(Sessions.slotOf(request.session));
    }

    public void notePhase(int pair, Phase phase, long pauseEndMicros) {
        phases.set(pair, phase, pauseEndMicros, Objects.requireNonNull(venue).version());
    }

    public void charge(int order, long keyTag) {
        shares.charge(order, keyTag, pairOf(order).shard(), orders.hasNote(order));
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
        return orders.describe(order, tracked, partFills, stops.of(order));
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

    /** Whether the order has just had its first fill, of these lots, and may have more. */
    public boolean beginsToFill(int order, long lots) {
        return orders.filledLots(order) == lots && orders.mayFillMore(order) && rules.keepTotals();
    }

    /** Follows the fill of an order that is tracked and has no row, or {@link #beginsToFill}. */
    public void noteFill(int order, long timeMicros, long tradeSeq, boolean maker, long price, long lots, long fee) {
        if (orders.isTracked(order) && !tracked.hasRow(order)) {
            tracked.addFillToNote(order, price, lots);
        }
        if (beginsToFill(order, lots)) {
            partFills.setFirstTrade(orders.account(order), orders.clientOrderId(order), tradeSeq);
        }
        if (!rules.leaveFillsToTheLedger()) {
            fills.add(
                    orders.account(order),
                    new Fill(
                            timeMicros,
                            orders.clientOrderId(order),
                            orders.pair(order),
                            tradeSeq,
                            orders.side(order),
                            maker,
                            price,
                            lots,
                            fee,
                            0,
                            false,
                            false));
        }
    }

    /** The terms are the shard's, since a replace can end its order before funds hears that it applied. */
    public void finishOrder(int order, Outcome outcome, long price, long total) {
        long filled = orders.filledLots(order);
        receipts.finishOrder(
                order, outcome, price, total, filled, filled == 0 ? stops.of(order) : tracked.filledValue(order));
    }

    /** Returns how many rows it had. */
    public int dropReceiptPage() {
        return receipts.dropOldestPage(isOwn);
    }

    /** One side of a trade. In the fee account's partition it also collects that side's fee. */
    public void fill(int order, long price, long lots, long fee) {
        Pair pair = pairOf(order);
        Side side = orders.side(order);
        int balance = orders.balance(order);
        long account = orders.account(order);
        orders.fill(order, lots);
        if (orders.isTracked(order)) {
            tracked.addFill(order, price, lots);
        }
        if (orders.mayFillMore(order) && rules.keepTotals()) {
            partFills.addFill(account, orders.clientOrderId(order), orders.filledLots(order) - lots, price, lots);
        }
        trade(account, balance, pair, side, price, lots, fee);
    }

    /** The money of a fill, which the balance pays out of its lock. */
    public void trade(long account, int balance, Pair pair, Side side, long price, long lots, long fee) {
        long paid = pair.paid(side, price, lots);
        balances.pay(balance, paid);
        lanes.addUnsettled(pair.shard(), balance, -paid);
        move(pair.shard(), balances.open(account, pair.receivedAsset(side)), pair.received(side, price, lots) - fee);
        if (fee != 0 && owns(Listing.FEE_ACCOUNT)) {
            collectFee(pair.shard(), pair.receivedAsset(side), fee);
        }
    }

    public void collectFee(int shard, int asset, long units) {
        move(shard, balances.openForFees(asset), units);
    }

    /** One side of a rebate: the units are negative for the fee account. */
    public void moveRebate(int shard, long account, int asset, long units) {
        move(shard, balances.open(account, asset), units);
    }

    public void release(int order, long units) {
        balances.release(orders.balance(order), units);
    }

    /** What most orders release when they end, which therefore need not be logged. */
    public long usualRelease(int order) {
        return orders.confirmedNeed(order, pairOf(order));
    }

    public void end(int order, long released) {
        // Reads that stand together resolve the row once.
        int balance = orders.balance(order);
        int stake = orders.stake(order);
        long account = orders.account(order);
        long filled = orders.filledLots(order);
        boolean noted = orders.hasNote(order);
        boolean replaced = orders.hasHadReplace(order);
        boolean isLadder = orders.isLadder(order);
        int shard = pairOf(order).shard();
        countPlaces(shard, -orders.places(order));
        balances.release(balance, released);
        shares.onEnded(order, shard, noted);
        if (noted) {
            tracked.remove(order);
            countNotes(shard, -1);
            dropExpiry(order);
        }
        if (filled > 0) {
            partFills.remove(account, orders.clientOrderId(order));
        }
        if (replaced) {
            receipts.earlierNotes.onOrderEnded(order);
        }
        stakes.dropOrder(account, balance, stake);
        if (isLadder) {
            quotes.onEnded(order);
        }
        orders.remove(order);
    }

    public void endReplace(int order, boolean heldLock, long price, long total) {
        orders.endReplace(order, price, total);
        if (heldLock) {
            stakes.dropReplace(orders.balance(order), pairOf(order).shard());
        }
    }

    /** Ends a replace that held a lock and whose order is gone. */
    public void endOrphanedReplace(int shard, int balance, long released) {
        balances.release(balance, released);
        stakes.dropReplace(balance, shard);
    }

    /** Releases what the pending reversal, if any, has locked. */
    public void endReversal(boolean carriedOut) {
        ReverseTrade pending = reversal.get();
        if (pending != null) {
            forEachReversalLock((account, asset, units) -> balances.release(balances.find(account, asset), units));
            reversal.clear();
            if (carriedOut) {
                // This partition has heard of it from the ledger.
                forEachOwnPosting(
                        pending, (account, asset, units) -> balances.receive(balances.open(account, asset), units));
            }
        }
    }

    void forEachReversalLock(PostingSink locks) {
        ReverseTrade pending = reversal.get();
        if (pending != null) {
            pending.postings((account, asset, units) -> {
                if (units < 0 && owns(account)) {
                    locks.post(account, asset, -units);
                }
            });
        }
    }

    /**
     * Whether a pending reversal leaves any of these accounts' balances in doubt: what it has locked may come back, and
     * partition 0 may have carried it out, and told clients so, without this one knowing yet.
     */
    public boolean awaitsReversal(long firstAccount, long lastAccount) {
        ReverseTrade pending = reversal.get();
        return pending != null
                && LongStream.of(pending.base().payer(), pending.base().receiver(), Listing.FEE_ACCOUNT)
                        .anyMatch(account -> account >= firstAccount && account <= lastAccount && owns(account));
    }

    /** The units are a sum of postings of one sign, and of movements that were all made under the same rules. */
    public void settle(int lane, int balance, long units) {
        boolean isEarlier = lanes.earlierLeft(lane) > 0;
        if (isEarlier && lane == listing().transferLane()) {
            return;
        }
        if (!isEarlier && units > 0) {
            balances.addCredits(balance, -units);
        } else if (isEarlier && rules.countAllUnsettled()) {
            balances.settleEarlier(balance, units);
        }
        balances.settle(balance, units);
        lanes.addUnsettled(lane, balance, -units);
    }

    public void transfer(int batch, long account, int asset, long units) {
        depositOrWithdraw(account, asset, units);
        batches.countRow(batch);
    }

    /** Goes before {@link #transfer}, for one that has an id. */
    public void noteTransfer(int batch, Transfer transfer) {
        payouts.countTransfer();
        if (transfer.awaitsWitness) {
            Payout.Source source = new Payout.Source(
                    listing().assets().get(transfer.asset),
                    transfer.reference,
                    batches.contents(batch),
                    transfer.keyId);
            payouts.enqueue(new Payout(
                    Objects.requireNonNull(transfer.id),
                    transfer.account,
                    -transfer.units,
                    batches.nextRow(batch),
                    source));
        }
    }

    public void readPayouts(PayoutRecord record) {
        payouts.read(record, this::owns, account -> {
            // A restore has cancelled every order already.
            if (!reopening.isAwaited()) {
                clearings.follow(List.of(), List.of(account));
            }
        });
    }

    public void rebook(long serial, int asset) {
        Payout payout = payouts.owed.book(serial);
        depositOrWithdraw(payout.account(), asset, -payout.units());
    }

    public void passRow(int batch) {
        batches.passRow(batch, listing().splits().size());
    }

    /** What an operation does beyond its change to the venue. Like a transfer, it counts as settled once in the ledger. */
    public void operate(Operated operated) {
        Operation operation = operated.operation();
        if (operation instanceof ReverseTrade undone) {
            endReversal(false);
            forEachOwnPosting(undone, this::moveDirectly);
            decisions.markReversed(undone);
        } else if (operation instanceof ReversalVote vote && vote.agrees()) {
            reversal.set(vote.reversal());
            forEachReversalLock((account, asset, units) -> balances.lock(balances.find(account, asset), units));
        } else if (operation instanceof RetireBatch move && move.recalled()) {
            batches.recall(move);
        } else if (operation instanceof RetireBatch move) {
            batches.retire(move);
        } else if (operation instanceof RoomStep step && step.isAnswer()) {
            balances.addRoom(step.asset(), -step.units());
        } else if (operation instanceof SetFrozen set && !set.frozen()) {
            freezes.lift(set.account());
        } else if (operation instanceof SetFrozen set && rules.setFirmsApart()) {
            freezes.freeze(set.account(), Envelope.keyTagOf(operated.keyId()));
        }
        lanes.move(listing().transferLane(), 1);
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
                end(order, 0);
            }
        }
    }

    private void forEachOwnPosting(ReverseTrade undone, PostingSink sink) {
        undone.postings((account, asset, units) -> {
            if (owns(account)) {
                sink.post(account, asset, units);
            }
        });
    }

    private boolean isVenuesKey(long keyTag) {
        return venue != null
                && venue.keys().stream().anyMatch(key -> key.isVenues() && Envelope.keyTagOf(key) == keyTag);
    }

    private void depositOrWithdraw(long account, int asset, long units) {
        moveDirectly(account, asset, units);
        balances.addNetDeposit(asset, units);
        lanes.move(listing().transferLane(), 1);
    }

    /** For a movement of the transfer lane. */
    private void moveDirectly(long account, int asset, long units) {
        int balance = balances.open(account, asset);
        if (rules.countAllUnsettled()) {
            move(listing().transferLane(), balance, units);
        } else {
            balances.receive(balance, units);
        }
    }

    private void keepOptions(Request request, int order) {
        if (request.once()) {
            receipts.open(request);
        }
        if (order != NONE && orders.hasNote(order)) {
            tracked.add(order, request, request.once() ? receipts.fingerprint(request) : 0);
            countNotes(pairOf(order).shard(), 1);
            if (orders.expires(order)) {
                expiries.set(request.account, request.clientOrderId, request.expiresAt());
            }
        }
    }

    private void countPlaces(int shard, int count) {
        shardCounts.add(shard, PLACES, count);
        places += count;
    }

    private void countNotes(int shard, int count) {
        shardCounts.add(shard, NOTES, count);
        notes += count;
    }

    private void dropExpiry(int order) {
        if (orders.expires(order)) {
            expiries.remove(orders.account(order), orders.clientOrderId(order));
        }
    }

    private void move(int lane, int balance, long units) {
        balances.move(balance, units);
        lanes.addUnsettled(lane, balance, units);
        if (units > 0 && rules.countAllUnsettled()) {
            balances.addCredits(balance, units);
        }
    }
}
