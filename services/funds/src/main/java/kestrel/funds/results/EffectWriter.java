package kestrel.funds.results;

import java.util.Arrays;
import java.util.BitSet;
import kestrel.funds.FundsState;
import kestrel.funds.results.Effect.Kind;
import kestrel.funds.splits.SplitInFlight;
import kestrel.protocol.Action;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import kestrel.protocol.Listing;
import kestrel.protocol.OrderState;
import kestrel.protocol.Pair;
import kestrel.protocol.Phase;
import kestrel.protocol.PhaseChange;
import kestrel.protocol.Quotes;
import kestrel.protocol.Request;
import kestrel.protocol.ResultReader;
import kestrel.protocol.Side;
import kestrel.protocol.Stamp;
import kestrel.protocol.Subject;
import kestrel.protocol.Trade;
import kestrel.protocol.ValueLimit;
import kestrel.protocol.ledger.LedgerReader;
import kestrel.protocol.ledger.LedgerRecord;
import kestrel.protocol.ledger.PostingSink;
import kestrel.state.FeedbackReducer;
import kestrel.state.Invariant;
import org.jspecify.annotations.Nullable;

/** Takes from shard logs and the ledger what concerns this partition's accounts, and writes it as {@link Effect}s. */
public final class EffectWriter implements FeedbackReducer {
    private final int partition;
    private final SplitInFlight split;
    private final Encoder out = new Encoder(4096);
    private final Decoder written = new Decoder();
    private final ResultReader results = new ResultReader();
    private final LedgerReader ledger = new LedgerReader();
    private final Netting netting = new Netting(out);
    private final PostingSink poster = this::onPosting;
    private final PostingSink inheritedPoster = this::onInheritedPosting;
    private Listing listing;

    private boolean resumesShard;

    /** Whose entry is being read. */
    private int lane;

    // Whether the latest request counted as one that this partition sent, and whether it did so from before a split.
    private boolean counted;
    private boolean inherited;

    // By seat, the orders of the request's latest trade. An account is zero if that order has ended.
    private final long[] seatedAccounts = new long[Effect.SEATS];
    private final long[] seatedIds = new long[Effect.SEATS];
    private final int[] seatedFills = new int[Effect.SEATS];

    // By lane, of the ledger's entries whose postings are still being netted.
    private final BitSet settlingLanes = new BitSet();
    private final long[] settledStamps;
    private final int[] movements;

    /** Counts {@link Lanes#earlierLeft} down, ahead of the machine. */
    private final long[] earlierLeft;

    public EffectWriter(FundsState state) {
        split = new SplitInFlight(state);
        results.states.skipLabels();
        partition = state.partition;
        listing = state.listing();
        earlierLeft = new long[listing.lanes()];
        Arrays.setAll(earlierLeft, state.lanes::earlierLeft);
        settledStamps = new long[listing.lanes()];
        movements = new int[listing.lanes()];
    }

    @Override
    public void follow(Listing next) {
        listing = next;
    }

    @Override
    public boolean needsWholeEntries() {
        return split.awaitRequests();
    }

    @Override
    public boolean isPastSplit() {
        return split.awaitNothing();
    }

    @Override
    public void results(int shard, long stamp, Decoder entry) {
        lane = shard;
        Request request = results.request;
        Arrays.fill(seatedAccounts, 0);
        int trades = 0;
        counted = false;
        // A request counts as answered in the entry that has its last event.
        int ownRequests = results.wrap(entry).isContinued() ? count(request) : 0;
        while (results.hasNext()) {
            switch (results.next()) {
                case REQUEST -> {
                    Arrays.fill(seatedAccounts, 0);
                    ownRequests += count(request);
                    if (request.isTriggered()) {
                        onStop(request, 0, request.price);
                    }
                }
                case TRADE -> {
                    trades++;
                    onTrade(request, results.trade, stamp);
                }
                case RESTING -> onResting();
                case DONE -> onDone(request);
                case PROMPT -> ownRequests += onPrompt();
                case LADDER -> onLadder();
                case PHASE -> onPhase(results.phase());
                default -> throw Invariant.broken("a shard's log holds only requests and their events");
            }
        }
        if (results.isCutShort()) {
            ownRequests += uncount();
        }
        write(Kind.RESULTS_END, ownRequests, results.isCutShort() ? request.account : 0, stamp, trades);
        // This goes into the batch that logs the entry as taken, so no failover can lose it.
        if (results.leavesWork() && Stamp.partition(stamp) == partition) {
            write(Kind.RESUME, 0, 0, 0, 0);
            resumesShard = true;
        }
    }

    @Override
    public void ledger(long stamp, Decoder entry) {
        lane = ledger.wrap(entry).lane();
        settlingLanes.set(lane);
        settledStamps[lane] = stamp;
        while (ledger.hasNext()) {
            LedgerRecord kind = ledger.next();
            if (kind == LedgerRecord.TRADE) {
                movements[lane]++;
                ledger.postings(takesInherited(true) ? inheritedPoster : poster);
            } else if (kind == LedgerRecord.TRANSFER) {
                long account = ledger.transfer.account;
                if (takesInherited(split.share(account)) || owns(account)) {
                    movements[lane]++;
                    netting.post(lane, account, ledger.transfer.asset, ledger.transfer.units);
                }
            } else if (kind == LedgerRecord.OPERATION) {
                onOperation(stamp);
            }
        }
        // The rules change between entries, and no sum may span that.
        if (earlierLeft[lane] > 0 && movements[lane] >= earlierLeft[lane]) {
            endPostings();
        }
    }

    @Override
    public boolean keepsShardWaiting() {
        return resumesShard;
    }

    @Override
    public Decoder finish() {
        resumesShard = false;
        endPostings();
        written.wrap(out);
        out.clear();
        return written;
    }

    private int count(Request request) {
        counted = false;
        return request.isMadeByShard() ? 0 : count(request.account);
    }

    /** Takes back the count of the latest request, which has more to come. */
    private int uncount() {
        if (counted && inherited) {
            split.putBackRequest(lane);
        }
        return counted ? -1 : 0;
    }

    /** Returns by how many it changes the count of answered requests. */
    private int onPrompt() {
        if (results.restUntilMicros != 0) {
            write(Kind.STOPS_REST, results.restingPair, 0, 0, results.restUntilMicros);
            return 0;
        } else if (results.cascade != null) {
            long account = results.cascade.account();
            write(Kind.CASCADE, 0, results.cascade.isEnd() ? 0 : account, 0, 0);
            return results.cascade.isEnd() ? count(account) : uncount();
        }
        return results.valueLimit == null ? count(Listing.FEE_ACCOUNT) : onAnswered(results.valueLimit);
    }

    private int count(long account) {
        inherited = split.awaitRequests() && split.takeRequest(lane, account);
        counted = inherited || owns(account);
        return counted ? 1 : 0;
    }

    /** Whether a movement in the ledger was made before a split, given that it concerns the partition that was divided. */
    private boolean takesInherited(boolean concerned) {
        boolean takes = concerned && split.awaitMovements(lane);
        if (takes) {
            split.takeMovement(lane);
        }
        return takes;
    }

    /** Both halves hold the amount as unsettled, whichever has the account now. */
    private void onInheritedPosting(long account, int asset, long units) {
        if (split.share(account)) {
            netting.post(lane, account, asset, units);
        }
    }

    private void onPosting(long account, int asset, long units) {
        if (owns(account)) {
            netting.post(lane, account, asset, units);
        }
    }

    /** What the leader does about it may depend on what was settled before. */
    private void onOperation(long stamp) {
        endPostings();
        settlingLanes.set(lane);
        int author = Stamp.partition(stamp);
        boolean isInherited = takesInherited(split.descendFrom(author));
        if (isInherited || author == partition) {
            movements[lane]++;
            ledger.postings(isInherited ? inheritedPoster : poster);
        }
        int effect = write(Kind.OPERATION, 0, 0, stamp, 0);
        ledger.operated().write(out);
        Effect.endTail(out, effect);
    }

    private void endPostings() {
        netting.flush();
        for (int each = settlingLanes.nextSetBit(0); each >= 0; each = settlingLanes.nextSetBit(each + 1)) {
            if (movements[each] > 0) {
                Effect.write(out, Kind.LEDGER_END, each, 0, 0, settledStamps[each], movements[each]);
                earlierLeft[each] -= movements[each];
                movements[each] = 0;
            }
        }
        settlingLanes.clear();
    }

    private void onPhase(PhaseChange change) {
        if (change.kind() != PhaseChange.Kind.REFERENCE) {
            Phase phase = change.kind().after(Phase.CONTINUOUS);
            write(Kind.PHASE, change.pair(), 0, phase.ordinal(), change.endsAtMicros());
        }
    }

    private void onTrade(Request taker, Trade trade, long stamp) {
        onFill(trade.makerAccount, trade.makerOrder, taker.side.opposite(), trade.makerFee, stamp);
        onFill(taker.account, taker.order(), taker.side, trade.takerFee, stamp);
        if (trade.rebate != 0) {
            onRebate(Listing.FEE_ACCOUNT, -trade.rebate);
            onRebate(trade.makerAccount, trade.rebate);
        }
        // A level's fill releases what it has saved.
        if (!trade.takerIsLevel) {
            onRelease(taker.account, taker.order(), trade.takerReleased);
        }
        if (!trade.makerIsLevel) {
            onRelease(trade.makerAccount, trade.makerOrder, trade.makerReleased);
        }
    }

    private void onFill(long account, long clientOrderId, Side side, long fee, long stamp) {
        boolean isLevel = side == results.request.side ? results.trade.takerIsLevel : results.trade.makerIsLevel;
        if (isLevel && !owns(account)) {
            onOthersLevelFill(account, stamp);
        }
        if (isLevel && owns(account)) {
            onLevelFill(account, side, fee, stamp);
        } else if (owns(account)) {
            int seat = side == results.request.side ? Effect.TAKER : Effect.MAKER;
            Trade trade = results.trade;
            // A sweep has a fill for each maker, and funds needs only one for each price.
            if (seatOf(account, clientOrderId) == seat
                    && Effect.addToFill(out, seatedFills[seat], trade.price, trade.quantity, fee)) {
                return;
            }
            int effect = write(Kind.FILL, pair().receivedAsset(side), account, clientOrderId, fee);
            seatedFills[seat] = effect;
            seatedAccounts[seat] = account;
            seatedIds[seat] = clientOrderId;
            Effect.writeSeat(out, effect, seat);
            Effect.endTail(out.i64(trade.price).i64(trade.quantity).i64(stamp).i64(trade.tradeSeq), effect);
        } else if (fee != 0 && owns(Listing.FEE_ACCOUNT)) {
            write(Kind.FEE, pair().receivedAsset(side), Listing.FEE_ACCOUNT, 0, fee);
        }
    }

    private void onRebate(long account, long units) {
        if (owns(account)) {
            write(Kind.REBATE, pair().receivedAsset(results.request.side), account, 0, units);
        }
    }

    private int onAnswered(ValueLimit limit) {
        if (limit.sets() && owns(limit.account())) {
            write(Kind.VALUE_LIMIT, limit.asset(), limit.account(), 0, 0);
        }
        if (results.limitNumber != 0) {
            int effect = write(Kind.NUMBERED_LIMIT, limit.asset(), limit.account(), results.limitNumber, limit.units());
            Effect.endTail(out.i64(limit.windowMillis()), effect);
        }
        return count(limit.account());
    }

    /** A shard may report on a pair before this partition has heard that it is listed. */
    private void onOthersLevelFill(long account, long stamp) {
        if (results.request.pair < listing.pairs().size()) {
            Trade trade = results.trade;
            long units = pair().cost(trade.price, trade.quantity);
            write(Kind.OTHERS_LEVEL_FILL, pair().quote(), account, trade.timeMicros(stamp), units);
        }
    }

    private void onLevelFill(long account, Side side, long fee, long stamp) {
        Trade trade = results.trade;
        long levelPrice = side == results.request.side ? results.request.price : trade.makerPrice();
        int effect = write(Kind.LEVEL_FILL, results.request.pair, account, levelPrice, fee);
        Effect.endTail(out.code(side).i64(trade.price).i64(trade.quantity).i64(trade.timeMicros(stamp)), effect);
    }

    private void onLadder() {
        if (owns(results.ladder.account)) {
            int effect = write(Kind.LADDER, 0, 0, 0, 0);
            results.ladder.writeResult(out);
            Effect.endTail(out, effect);
        }
    }

    private void onResting() {
        OrderState order = results.states.requester;
        if (order != null && order.conditions().trigger() != 0 && results.request.action == Action.REPLACE) {
            onStop(
                    results.request,
                    order.conditions().trigger(),
                    order.conditions().stopLimitPrice());
        }
        onRelease(results.account, results.clientOrderId, results.released);
    }

    private void onStop(Request request, long trigger, long limit) {
        if (owns(request.account)) {
            int effect = write(Kind.STOP_PRICE, 0, request.account, request.order(), trigger);
            Effect.endTail(out.i64(limit), effect);
        }
    }

    private void onRelease(long account, long clientOrderId, long units) {
        if (units != 0 && owns(account)) {
            int effect = write(Kind.RELEASE, 0, account, clientOrderId, units);
            Effect.writeSeat(out, effect, seatOf(account, clientOrderId));
        }
    }

    private void onDone(Request request) {
        if (!owns(results.account) || results.endsLevel()) {
            return;
        }
        if (results.visitedInVain > 0) {
            write(Kind.VISITS, 0, 0, request.session, results.visitedInVain);
        }
        if (results.endsOrder()) {
            onOrderDone(results.subject == Subject.MAKER ? results.states.maker : results.states.requester);
            return;
        }
        if (request.once()) {
            int effect = write(Kind.RECEIPT_END, Quotes.pairOf(request), request.account, request.clientOrderId, 0);
            Effect.writeOutcome(out, effect, results.outcome);
        }
        if (request.action == Action.REPLACE) {
            int effect = write(Kind.REPLACE_END, request.pair, request.account, request.target, results.released);
            Effect.writeOutcome(out, effect, results.outcome);
            out.i64(request.price).i64(request.quantity).flag(request.locked > 0);
            request.label().write(out.i32(pair().paidAsset(request.side)));
            Effect.endTail(out, effect);
        } else {
            Invariant.check(results.released == 0, "a cancel holds no lock");
        }
    }

    private void onOrderDone(@Nullable OrderState tracked) {
        Kind kind = tracked == null ? Kind.END : Kind.TRACKED_END;
        int effect = write(kind, 0, results.account, results.clientOrderId, results.released);
        int seat = seatOf(results.account, results.clientOrderId);
        Effect.writeSeat(out, effect, seat);
        seatedAccounts[seat] = 0;
        if (tracked != null) {
            Effect.writeOutcome(out, effect, results.outcome);
            Effect.endTail(out.i64(tracked.price()).i64(tracked.total()), effect);
        }
    }

    private int seatOf(long account, long clientOrderId) {
        for (int seat = Effect.MAKER; seat < Effect.SEATS; seat++) {
            if (seatedAccounts[seat] == account && seatedIds[seat] == clientOrderId) {
                return seat;
            }
        }
        return Effect.NO_SEAT;
    }

    private int write(Kind kind, int subject, long account, long id, long units) {
        return Effect.write(out, kind, lane, subject, account, id, units);
    }

    private Pair pair() {
        return listing.pairs().get(results.request.pair);
    }

    private boolean owns(long account) {
        return listing.partitionOf(account) == partition;
    }
}
