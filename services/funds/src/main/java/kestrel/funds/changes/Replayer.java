package kestrel.funds.changes;

import kestrel.funds.FundsState;
import kestrel.funds.Prefetch;
import kestrel.funds.legacy.EarlierResendNotes.Sending;
import kestrel.funds.retries.ResendCutoffs;
import kestrel.funds.sessions.Acceptances;
import kestrel.funds.sessions.Sessions;
import kestrel.protocol.Action;
import kestrel.protocol.Decoder;
import kestrel.protocol.Label;
import kestrel.protocol.LadderChange;
import kestrel.protocol.LaneRecord;
import kestrel.protocol.MalformedException;
import kestrel.protocol.Outcome;
import kestrel.protocol.Phase;
import kestrel.protocol.Reason;
import kestrel.protocol.Request;
import kestrel.protocol.Rulebook;
import kestrel.protocol.Side;
import kestrel.protocol.SliceReader;
import kestrel.protocol.UnknownFormatException;
import kestrel.protocol.ValueLimit;
import kestrel.protocol.Venue;
import kestrel.protocol.payout.Payout;
import kestrel.protocol.payout.PayoutRecord;
import kestrel.state.Invariant;
import kestrel.state.ReplicatedMachine.Batch;
import kestrel.state.Stages;
import org.jspecify.annotations.Nullable;

/** Makes the changes that a leader's {@link Recorder} wrote. It takes them through {@link Stages}: a group is read, fetched for, and then made. */
public final class Replayer {
    private static final Reason[] REASONS = Reason.values();
    private static final Outcome[] OUTCOMES = Outcome.values();

    private static final Side[] SIDES = Side.values();
    private static final ValueLimit.Step[] LIMIT_STEPS = ValueLimit.Step.values();
    private static final int MAX_DENIED = 1 << 24;

    private final FundsState state;
    private final ChangeReader reader = new ChangeReader();
    private final Stages<ChangeGroup> stages;
    private final TransferReplayer transfers;
    private final Acceptances accepted = new Acceptances();
    private final LadderChange ladderChange = new LadderChange();
    private final Decoder blob = new Decoder();
    private final Label label = new Label();

    private @Nullable RevocationCheck revocations;
    private long resultStamp;
    private byte[] body = {};

    // Of the group that is being made.
    private long[] numbers = {};
    private int numberAt;

    public Replayer(FundsState state) {
        this.state = state;
        transfers = new TransferReplayer(state, reader);
        stages = new Stages<>(state.sideTasks, () -> new ChangeGroup(new Prefetch(state)), new Stages.Work<>() {
            @Override
            public boolean fill(ChangeGroup group) {
                return reader.fill(group);
            }

            @Override
            public void use(ChangeGroup group, boolean isStaged) {
                if (group.changeCount > 0) {
                    fetch(group, isStaged);
                    make(group);
                }
            }
        });
    }

    public static Venue readVenue(Decoder in) {
        int version = in.u8();
        if (version != Change.FORMAT_VERSION) {
            throw new UnknownFormatException("the funds state", version, Change.FORMAT_VERSION);
        }
        return Venue.read(in);
    }

    public void check(RevocationCheck check) {
        revocations = check;
    }

    public void apply(Batch batch) {
        reader.start(batch);
        resultStamp = 0;
        Decoder in = batch.body();
        body = in.array();
        while (in.hasRemaining()) {
            stages.run(true);
            Change unread = reader.stoppedAt();
            if (unread != null) {
                readAndMake(unread, in);
            }
        }
        state.sideTasks.finishAll();
    }

    private void readAndMake(Change change, Decoder in) {
        switch (change) {
            case CONFIGURED -> state.configure(readVenue(in));
            case CHUNK_STARTED -> {
                int batch = state.batches.open(in.text(), in.text());
                String keyId = in.text();
                if (revocations != null) {
                    revocations.onChunk(batch, keyId);
                }
            }
            case OPERATED -> {
                SliceReader slice = reader.slice(state.listing().transferLane());
                Invariant.check(slice.next() == LaneRecord.OPERATION, "a batch's slices follow its body");
                state.operationChanges.operate(slice.operated());
            }
            case LADDER_CHANGED -> state.quotes.apply(ladderChange.readResult(in));
            case PAYOUTS_READ -> state.movements.readPayouts(PayoutRecord.read(in.blob()));
            case BOOKING_OWED ->
                state.movements.oweBooking(in.count(), Payout.readAll(in).getFirst());
            case REBOOKED -> state.movements.rebook(in.varint(), transfers.next().asset);
            case TRANSFERRED -> transfers.make(in.count(), in.count(), revocations);
            default -> throw Invariant.broken(change + " is read into a group");
        }
    }

    private void fetch(ChangeGroup group, boolean isStaged) {
        if (isStaged) {
            group.prefetch.fetchDecoded(group.requests, group.requestCount);
        }
        for (int i = 0; i < group.namedCount; i++) {
            int place = group.namedPlaces[i];
            switch (group.namedChanges[i]) {
                case ACCEPTED -> group.prefetch.namedAcceptance(group.requests[place]);
                case RECEIPT_ADDED -> group.prefetch.receipt(group.numbers[place], group.numbers[place + 1]);
                default -> state.receipts.earlier.expect((int) group.numbers[place]);
            }
        }
        group.prefetch.fetch();
    }

    private void make(ChangeGroup group) {
        numbers = group.numbers;
        numberAt = 0;
        Change[] changes = group.changes;
        for (int i = 0, count = group.changeCount, requestAt = 0; i < count; i++) {
            if (changes[i] == Change.ACCEPTED) {
                Request request = group.requests[requestAt];
                accept(request, group.prefetch.likelySubject(request, group.prefetched[requestAt++]));
            } else {
                rememberAnswers();
                make(changes[i]);
            }
        }
        rememberAnswers();
    }

    private void make(Change change) {
        switch (change) {
            case ATTACHED -> state.sessions.attach(number(), number(), number());
            case CLOSED -> state.sessions.close(count());
            case EVICTED -> state.sessions.evict(count());
            case FORGOTTEN -> state.sessions.forget(count(), number());
            case DENIED -> deny(count(), number(), reason(), count());
            case REST_NOTED -> state.phases.setRestEnd(count(), number());
            case PROMPTED -> state.lanes.send(count());
            case PHASE_NOTED -> state.notePhase(count(), code(Phase.values()), number());
            case RESERVE_USED -> state.orders.useReserve(count());
            case FILLED -> state.orderChanges.fill(count(), number(), number(), number());
            case LEVEL_FILLED -> state.quotes.fill(count(), code(SIDES), number(), number(), number(), number());
            case VALUE_LIMIT_SENT -> state.quotes.onSent(valueLimit());
            case NUMBERED_LIMIT_SET -> state.quotes.othersValues.set(number(), valueLimit());
            case NUMBERED_LIMIT_ANSWERED -> state.quotes.othersValues.onAnswered(count(), number());
            case OTHERS_VALUE_COUNTED ->
                state.quotes.othersValues.sums.countInAnyOrder(number(), number(), number(), number(), number());
            case VALUE_LIMIT_ANSWERED -> state.quotes.values.onSettingAnswered(number(), count(), count());
            case VALUE_LIMIT_CHARGED -> state.quotes.values.charge(number(), count(), number());
            case VALUE_COUNTED -> state.quotes.values.sums.count(number(), number(), number(), number());
            case VALUE_COUNTED_IN_ANY_ORDER ->
                state.quotes.values.sums.countInAnyOrder(number(), number(), number(), number(), number());
            case FEE_COLLECTED -> state.movements.collectFee(count(), count(), number());
            case REBATED -> state.movements.moveRebate(count(), number(), count(), Decoder.unzigzag(number()));
            case RELEASED -> state.orderChanges.release(count(), number());
            case ENDED -> {
                int order = count();
                state.orderChanges.end(order, state.orderChanges.usualRelease(order));
            }
            case FINISHED_AND_ENDED -> {
                int order = count();
                state.orderChanges.finishOrder(
                        order, code(OUTCOMES), state.orders.price(order), state.orders.total(order));
                state.orderChanges.end(order, state.orderChanges.usualRelease(order));
            }
            case ENDED_RELEASING -> state.orderChanges.end(count(), number());
            case REPLACE_ENDED -> state.orderChanges.endReplace(count(), number() != 0, number(), number());
            case STOP_SET -> state.conditions.setStop(count(), number(), number());
            case ORPHANED_REPLACE_ENDED -> state.orderChanges.endOrphanedReplace(count(), count(), number());
            case RESULTS_APPLIED -> {
                int shard = count();
                resultStamp += Decoder.unzigzag(number());
                state.lanes.applyResults(shard, resultStamp, count(), count());
            }
            case POSTED -> state.movements.settle(count(), count(), Decoder.unzigzag(number()));
            case LEDGER_APPLIED -> state.lanes.settle(count(), count());
            case TRANSFER_FAILED -> state.batches.failRow(count(), reason());
            case TRANSFER_FAILED_ON_RECORD -> state.movements.failOnRecord(count(), reason(), number());
            case ROW_REBOOKED -> state.batches.countRow(count());
            case ROW_PASSED -> state.movements.passRow(count());
            case ROWS_DIGESTED -> state.batches.rows.setDigest(count(), number(), number(), number(), number());
            case REPLACE_NOTED -> state.receipts.earlierNotes.noteReplace(count(), sending(), number() != 0);
            case MASS_CANCEL_NOTED ->
                state.receipts.earlierNotes.noteMassCancel(
                        number(), (int) Decoder.unzigzag(number()), sending(), number() != 0, number());
            case MASS_CANCEL_FORGOTTEN -> state.receipts.earlierNotes.forget(count());
            case SEQUENCE_NOTED ->
                state.receipts.cutoffs.noteSequence(ResendCutoffs.ANY_KEY, number(), number(), number());
            case KEYS_SEQUENCE_NOTED -> state.receipts.cutoffs.noteSequence(number(), number(), number(), number());
            case CUTOFF_NOTED ->
                state.receipts.cutoffs.noteMassCancel(
                        number(), number(), (int) Decoder.unzigzag(number()), number(), number());
            case HISTORY_SERVED -> state.receipts.serveHistory(number(), number());
            case CLEARED -> state.clearings.end(number());
            case ROOM_RECEIVED -> state.balances.addRoom(count(), number());
            case REVERSAL_ENDED -> state.operationChanges.endReversal(number() != 0);
            case DECIDED -> state.decisions.remember(number(), number(), number());

            case MASS_CANCELLED -> answerMassCancel(count(), number(), count());
            case RECEIPT_ADDED ->
                state.receipts.add(
                        number(), number(), number(), number(), number(), number(), number(), (int) number());
            case RECEIPT_FINISHED -> state.receipts.finish(number(), code(OUTCOMES));
            case RING_DATED -> state.receipts.date(number());
            case RING_PAGE_DROPPED -> state.dropReceiptPage();
            case RECEIPT_KEPT ->
                state.receipts.earlier.addFinished(
                        number(), number(), number(), number(), number(), number(), number());
            case NAME_NOTED -> state.receipts.earlier.noteName(count(), (int) number());
            case ORIGIN_NOTED -> state.receipts.earlier.noteOrigin(count(), (int) number());
            case REQUEST_FINISHED -> state.receipts.earlier.finish(count(), code(OUTCOMES));
            case ORDER_FINISHED -> state.orderChanges.finishOrder(count(), code(OUTCOMES), number(), number());
            case RECEIPTS_FILED -> state.receipts.fileEarlier(count(), number());
            case RECEIPTS_COUNTED -> state.receipts.shares.addStep(number(), number());
            case RECEIPT_PAGE_DROPPED -> state.receipts.earlier.dropOldestPage(state.receipts.forgotten);
            case RECEIPTS_DATED -> state.receipts.earlier.date(number());
            case RECEIPTS_DROPPED -> state.receipts.earlier.dropOldest(count());
            case FILL_NOTED ->
                state.orderChanges.noteFill(count(), number(), number(), number() != 0, number(), number(), number());
            case TIMER_STARTED -> state.timers.start(number(), number(), number(), number());
            case TIMER_ADVANCED -> state.timers.advance(count(), number(), number(), number());
            case TIMER_BOUND -> state.earlierTimerSetters.bind(count(), number());
            case FENCE_RAISED -> state.fences.raise(count(), number());
            case FENCE_LIFTED -> state.fences.lift(count());
            case KEY_NUMBERED -> state.keyNumbers.give(count(), number());
            case KEY_NUMBER_FREED -> state.keyNumbers.free(count());
            case TIMER_STOPPED -> state.timers.stop(count());
            case TAPE_OPENED -> state.sessionStores.open(number(), number(), number());
            case TAPE_APPENDED -> state.sessionStores.append(count(), blob().blob(blob));
            case RENAMED -> state.tracked.rename(count(), label.read(blob()));
            case TAPE_SEALED -> state.sessionStores.seal(count(), number());
            case TAPE_CLAIMED -> state.sessionStores.setClaim(count(), number());
            case CALL_COUNTED -> state.callCounts.add(number(), number(), number());
            case TAPE_USED -> state.sessionStores.noteUse(count(), number(), number() != 0);
            case TAPE_EVICTED -> state.sessionStores.evict(count());
            case TAPE_REMOVED -> state.sessionStores.remove(count());
            case QUOTER_CHARGED -> state.shares.chargeQuoter(number());
            case ACCOUNT_CHARGED -> state.balanceShares.chargeAccount(number());
            case BALANCE_CHARGED -> state.balanceShares.chargeBalance(number(), number(), count());
            case ORDER_CHARGED -> state.orderChanges.charge(count(), number());
            case RULES_BEGUN -> state.beginRules(Rulebook.named(number()));
            case ACCEPTED,
                    CONFIGURED,
                    OPERATED,
                    CHUNK_STARTED,
                    LADDER_CHANGED,
                    PAYOUTS_READ,
                    REBOOKED,
                    BOOKING_OWED,
                    TRANSFERRED,
                    IDENTIFIED,
                    IDENTIFIED_AND_NAMED -> throw Invariant.broken(change + " is made apart from the others");
        }
    }

    private void accept(Request request, int likelySubject) {
        state.orderChanges.accept(request, state.orderChanges.subjectOf(request, likelySubject));
        if (request.action != Action.REMOVE) {
            if (!accepted.canTake(request)) {
                rememberAnswers();
            }
            accepted.add(request);
        }
        if (revocations != null) {
            revocations.onAccepted(request);
        }
    }

    private void rememberAnswers() {
        if (accepted.count() > 0) {
            state.sessions.remember(accepted);
            accepted.clear();
        }
    }

    private void answerMassCancel(int session, long number, int removals) {
        state.sessions.remember(session, number, Sessions.accepted(removals));
        if (revocations != null) {
            revocations.onMassCancel(session);
        }
    }

    private void deny(int session, long firstNumber, Reason reason, int count) {
        if (count > MAX_DENIED) {
            throw new MalformedException("a batch denies more requests than it could have taken");
        }
        for (int i = 0; i < count; i++) {
            state.sessions.remember(session, firstNumber + i, Sessions.denied(reason));
        }
    }

    private ValueLimit valueLimit() {
        return new ValueLimit(number(), count(), code(LIMIT_STEPS), number(), number());
    }

    private long number() {
        return numbers[numberAt++];
    }

    /** With its length. */
    private Decoder blob() {
        return blob.wrap(body, count(), count());
    }

    private int count() {
        return Decoder.toCount(number());
    }

    private Reason reason() {
        return code(REASONS);
    }

    private Sending sending() {
        return new Sending(number(), number(), number(), Decoder.unzigzag(number()), number());
    }

    private <E extends Enum<E>> E code(E[] values) {
        int code = count();
        if (code >= values.length) {
            throw new MalformedException("unknown reason or outcome " + code);
        }
        return values[code];
    }
}
