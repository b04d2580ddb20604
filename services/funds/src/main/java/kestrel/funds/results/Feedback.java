package kestrel.funds.results;

import static kestrel.state.RecordTable.NONE;

import kestrel.funds.FundsState;
import kestrel.funds.Prefetch;
import kestrel.funds.changes.Recorder;
import kestrel.funds.operations.Prompts;
import kestrel.funds.operations.ReversalSteps;
import kestrel.funds.sessions.SessionRequests;
import kestrel.funds.transfers.DepositRoom;
import kestrel.protocol.Decoder;
import kestrel.protocol.Label;
import kestrel.protocol.LadderChange;
import kestrel.protocol.Outcome;
import kestrel.protocol.Pair;
import kestrel.protocol.Phase;
import kestrel.protocol.Side;
import kestrel.protocol.Stamp;
import kestrel.protocol.ValueLimit;
import kestrel.protocol.operate.Operated;
import kestrel.protocol.operate.RoomStep;
import kestrel.state.Invariant;
import kestrel.state.Lookahead;

/**
 * Applies to funds' state what comes back from the shards and from settlement: fills, ended orders, released locks and
 * settled amounts. They arrive as {@link Effect}s. It prefetches the rows for a group of them, and then applies them in
 * order.
 */
public final class Feedback {
    private static final long LATEST_FILL_MICROS = 60_000_000;

    private final FundsState state;
    private final Recorder recorder;
    private final Barriers barriers;
    private final ReversalSteps reversals;
    private final DepositRoom room;
    private final SessionRequests sessions;
    private final Prompts prompts;
    private final Prefetch prefetch;
    private final Effect effect = new Effect();
    private final Decoder tail = new Decoder();
    private final Label label = new Label();
    private final int[] seated = new int[Effect.SEATS];
    private final int[] prefetched = new int[Lookahead.GROUP];

    /** Of the effect in its group. */
    private int index;

    public Feedback(
            FundsState state,
            Recorder recorder,
            ReversalSteps reversals,
            DepositRoom room,
            Barriers barriers,
            SessionRequests sessions,
            Prompts prompts) {
        this.prompts = prompts;
        this.state = state;
        this.recorder = recorder;
        this.reversals = reversals;
        this.room = room;
        this.barriers = barriers;
        this.sessions = sessions;
        this.prefetch = new Prefetch(state);
    }

    public void take(Decoder effects) {
        effect.wrap(effects.array());
        int end = effects.offset() + effects.remaining();
        for (int first = effects.offset(); first < end; ) {
            int count = 0;
            for (int at = first; count < Lookahead.GROUP && at < end; count++) {
                at = effect.moveTo(at);
                prefetched[count] = gather();
            }
            prefetch.fetch();
            for (index = 0; index < count; index++) {
                first = effect.moveTo(first);
                make();
            }
        }
    }

    /** Returns the number that {@link Prefetch} gave the effect's order or, for a posting, its balance. */
    private int gather() {
        return switch (effect.kind()) {
            case END, RELEASE, REPLACE_END, STOP_PRICE -> gatherOrder();
            case FILL -> {
                prefetch.balance(effect.account(), effect.subject());
                yield prefetch.order(effect.account(), effect.id());
            }
            case TRACKED_END -> {
                prefetch.finishedOrder(effect.account(), effect.id());
                yield gatherOrder();
            }
            case RECEIPT_END -> {
                prefetch.finishedRequest(effect.account(), effect.id());
                yield 0;
            }
            case POSTING -> prefetch.balance(effect.account(), effect.subject());
            case LEVEL_FILL,
                    LADDER,
                    VALUE_LIMIT,
                    NUMBERED_LIMIT,
                    OTHERS_LEVEL_FILL,
                    FEE,
                    REBATE,
                    VISITS,
                    RESULTS_END,
                    CASCADE,
                    PHASE,
                    STOPS_REST,
                    RESUME,
                    LEDGER_END,
                    OPERATION -> 0;
        };
    }

    private int gatherOrder() {
        return effect.seat() == Effect.NO_SEAT ? prefetch.order(effect.account(), effect.id()) : 0;
    }

    private void make() {
        switch (effect.kind()) {
            case FILL -> fill(findOrder(), effect.tail(tail));
            case LEVEL_FILL -> fillLevel(effect.tail(tail));
            case LADDER -> onChanged(recorder.changeLadder(effect.tail(tail)));
            case VALUE_LIMIT -> recorder.answerValueLimit(effect.account(), effect.subject(), effect.lane());
            case NUMBERED_LIMIT -> noteNumberedLimit(effect.tail(tail).i64());
            case OTHERS_LEVEL_FILL -> countForOwner(effect.account(), effect.subject(), effect.id());
            case FEE -> recorder.collectFee(effect.lane(), effect.subject(), effect.units());
            case REBATE -> recorder.moveRebate(effect.lane(), effect.account(), effect.subject(), effect.units());
            case RELEASE -> recorder.release(order(), effect.units());
            case STOP_PRICE ->
                recorder.setStop(order(), effect.units(), effect.tail(tail).i64());
            case END -> recorder.end(order(), effect.units());
            case TRACKED_END -> endTracked(order(), effect.tail(tail));
            case RECEIPT_END ->
                recorder.finishRequest(effect.account(), effect.id(), effect.subject(), effect.outcome());
            case REPLACE_END -> endReplace(effect.outcome(), effect.units(), effect.tail(tail));
            case VISITS -> sessions.chargeRows((int) effect.id(), (int) effect.units());
            case RESULTS_END -> {
                recorder.applyResults(effect.lane(), effect.id(), effect.subject(), (int) effect.units());
                barriers.onEntry(effect.lane(), effect.id(), effect.account());
            }
            case CASCADE -> barriers.onCascade(effect.lane(), effect.account());
            case PHASE -> prompts.onPhase(effect.subject(), Phase.values()[(int) effect.id()], effect.units());
            case STOPS_REST -> prompts.onStopsRest(effect.subject(), effect.units());
            case RESUME -> recorder.resume(effect.lane());
            case POSTING -> recorder.post(effect.lane(), balance(), effect.units());
            case LEDGER_END -> endLedger(effect.lane(), effect.id(), (int) effect.units());
            case OPERATION -> operation(Stamp.partition(effect.id()), Operated.read(effect.tail(tail)));
        }
    }

    private void operation(int from, Operated operated) {
        if (operated.operation() instanceof RoomStep step) {
            room.onLedger(from, step);
        } else {
            reversals.onLedger(from, operated);
        }
    }

    private void fill(int order, Decoder terms) {
        long price = terms.i64();
        long lots = terms.i64();
        seated[effect.seat()] = order;
        recorder.fill(order, price, lots, effect.units());
        if ((state.orders.isTracked(order) && !state.tracked.hasRow(order))
                || state.orderChanges.beginsToFill(order, lots)) {
            boolean maker = effect.seat() == Effect.MAKER;
            recorder.noteFill(order, Stamp.micros(terms.i64()), terms.i64(), maker, price, lots, effect.units());
        }
    }

    private void fillLevel(Decoder terms) {
        int standIn = state.quotes.standIn(effect.account(), effect.subject());
        Invariant.check(standIn != NONE, "a level that trades has a ladder");
        Side side = terms.flag() ? Side.SELL : Side.BUY;
        long price = terms.i64();
        long lots = terms.i64();
        recorder.fillLevel(standIn, side, effect.id(), price, lots, effect.units());
        Pair pair = state.pair(effect.subject());
        long micros = terms.i64();
        if (state.quotes.values.watches(effect.account(), pair.quote(), pair.shard())
                && recorder.countValue(
                        effect.account(), pair.quote(), pair.cost(price, lots), micros, heardMicros(micros))) {
            recorder.send(ValueLimit.trip(effect.account(), pair.quote()));
        }
    }

    private void noteNumberedLimit(long windowMillis) {
        // The shard may have had the rules from another partition first.
        if (state.rules.standInForAbsentPartitions()) {
            ValueLimit limit = new ValueLimit(effect.account(), effect.subject(), false, effect.units(), windowMillis);
            recorder.noteNumberedLimit(effect.lane(), effect.id(), limit);
        }
    }

    /** It trips the limit whether the owner is away or not, since an absence is known only after a second. */
    private void countForOwner(long account, int asset, long micros) {
        if (state.quotes.othersValues.watches(account, asset, effect.lane())
                && recorder.countValue(account, asset, effect.units(), micros, heardMicros(micros))) {
            recorder.tripForOwner(account, asset);
        }
    }

    /** Fills are kept for a shard that is behind, but not for ever for one that is dead. */
    private long heardMicros(long fillMicros) {
        return Math.clamp(barriers.heardMicros(), Math.max(0, fillMicros - LATEST_FILL_MICROS), fillMicros);
    }

    /** One shard's fills can reach a limit although the sum does not, if they came too late to be counted exactly. */
    private void onChanged(LadderChange change) {
        Pair pair = state.pair(change.pair);
        if (change.cause == LadderChange.Cause.VALUE_TRIP
                && state.quotes.values.watches(change.account, pair.quote(), pair.shard())) {
            recorder.send(ValueLimit.trip(change.account, pair.quote()));
        }
    }

    private void endTracked(int order, Decoder terms) {
        if (state.orders.isOnce(order)) {
            recorder.finishAndEnd(order, effect.outcome(), terms.i64(), terms.i64(), effect.units());
        } else {
            recorder.end(order, effect.units());
        }
    }

    private void endReplace(Outcome outcome, long released, Decoder terms) {
        long price = terms.i64();
        long total = terms.i64();
        boolean heldLock = terms.flag();
        int paidAsset = terms.i32();
        // After too_late, an order with the target's id is a later one that reuses it.
        int order = outcome == Outcome.TOO_LATE
                ? NONE
                : state.orders.findTarget(effect.account(), effect.id(), effect.subject(), likelyOrder());
        if (order != NONE) {
            boolean applied = outcome == Outcome.APPLIED;
            recorder.endReplace(order, heldLock, applied ? price : 0, applied ? total : 0);
            if (applied && state.orders.isTracked(order) && !label.read(terms).isEmpty()) {
                recorder.rename(order, label);
            }
            if (released != 0) {
                recorder.release(order, released);
            }
        } else if (heldLock) {
            recorder.endOrphanedReplace(effect.lane(), state.balances.find(effect.account(), paidAsset), released);
        } else {
            Invariant.check(released == 0, "a replace without an order releases only its own lock");
        }
    }

    private void endLedger(int lane, long stamp, int movements) {
        Invariant.check(
                lane == state.listing().transferLane() || state.lanes.appliedStamp(lane) >= stamp,
                "the ledger is taken after the results that it settles");
        recorder.applyLedger(lane, movements);
    }

    private int order() {
        return effect.seat() == Effect.NO_SEAT ? findOrder() : seated[effect.seat()];
    }

    private int findOrder() {
        int order = state.orders.find(effect.account(), effect.id(), likelyOrder());
        Invariant.check(
                order != NONE, "a shard reports only on open orders; the end of the funds log may have been lost");
        return order;
    }

    private int likelyOrder() {
        return prefetch.likelyOrder(prefetched[index]);
    }

    private int balance() {
        int balance =
                state.balances.find(effect.account(), effect.subject(), prefetch.likelyBalance(prefetched[index]));
        Invariant.check(balance != NONE, "the ledger posts only to balances that funds knows");
        return balance;
    }
}
