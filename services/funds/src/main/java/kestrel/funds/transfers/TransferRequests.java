package kestrel.funds.transfers;

import static kestrel.state.RecordTable.NONE;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.stream.LongStream;
import kestrel.funds.Caller;
import kestrel.funds.FundsState;
import kestrel.funds.Outbox;
import kestrel.funds.Prefetch;
import kestrel.funds.Waiters;
import kestrel.funds.changes.Recorder;
import kestrel.funds.payouts.EarlierAnswers;
import kestrel.funds.payouts.HeldAnswers;
import kestrel.funds.payouts.PayoutRecorder;
import kestrel.funds.results.Barriers;
import kestrel.funds.shares.Capacity;
import kestrel.protocol.Key;
import kestrel.protocol.Reason;
import kestrel.protocol.Transfer;
import kestrel.protocol.funds.Call;
import kestrel.protocol.funds.Call.Transfers.Row;
import kestrel.protocol.funds.Envelope;
import kestrel.protocol.funds.Reply;
import kestrel.protocol.operate.RetireBatch.Digest;
import kestrel.protocol.payout.Payout;
import kestrel.protocol.payout.PayoutWitness;
import kestrel.state.LeaderContext;
import kestrel.state.Lookahead;
import kestrel.state.RetiredBatches;
import org.jspecify.annotations.Nullable;

/**
 * Applies chunks of transfers in order of arrival, but for those that wait for results, which hold up only their own batch. A final reason is logged as its row's result. A
 * retryable one fails the call and leaves the row undecided, for a rerun to go on from.
 */
public final class TransferRequests {
    private static final int MAX_CHUNKS = 8 * Call.Transfers.MAX_IN_FLIGHT;

    private final FundsState state;
    private final LeaderContext context;
    private final Recorder recorder;
    private final Outbox outbox;
    private final Barriers barriers;
    private final Waiters waiters;
    private final Capacity capacity;
    private final DepositRoom room;
    private final BatchKeeper keeper;
    private final RowDigests digests;
    private final PayoutRecorder payouts;
    private final HeldAnswers heldAnswers;
    private final ArrayDeque<Chunk> chunks = new ArrayDeque<>();
    private final Transfer transfer = new Transfer();
    private final Prefetch prefetch;

    public TransferRequests(
            FundsState state,
            LeaderContext context,
            Recorder recorder,
            Outbox outbox,
            Barriers barriers,
            Waiters waiters,
            Capacity capacity,
            DepositRoom room,
            RetiredBatches ledger,
            PayoutRecorder payouts) {
        this.payouts = payouts;
        heldAnswers = new HeldAnswers(state.payouts, payouts, outbox, waiters);
        this.room = room;
        this.state = state;
        this.context = context;
        this.recorder = recorder;
        this.outbox = outbox;
        this.barriers = barriers;
        this.waiters = waiters;
        this.capacity = capacity;
        keeper = new BatchKeeper(state, context, recorder, barriers, ledger);
        digests = new RowDigests(state.batches, recorder);
        this.prefetch = new Prefetch(state);
    }

    /** No row is decided while {@code isDisplaced}, which is asked when the chunk has its turn. */
    public void submit(Caller caller, Envelope sender, Call.Transfers call, BooleanSupplier isDisplaced) {
        if (!sender.has(Key.Access.TRANSFER) || !call.rows().stream().allMatch(row -> caller.covers(row.account()))) {
            outbox.fail(caller, call.callId(), Reason.FORBIDDEN);
        } else if (chunksOf(caller.keyTag()) >= MAX_CHUNKS - chunks.size()) {
            outbox.fail(caller, call.callId(), Reason.OVERLOADED);
        } else {
            if (chunks.isEmpty()) {
                waiters.add(this::advance);
            }
            waiters.wake();
            chunks.add(new Chunk(caller, sender, call, isDisplaced));
        }
    }

    /** A key may have no more waiting than there is room left for the others. */
    private long chunksOf(long keyTag) {
        return chunks.stream().filter(chunk -> chunk.caller.keyTag() == keyTag).count();
    }

    private boolean advance() {
        Set<String> waitingBatches = new HashSet<>();
        for (Iterator<Chunk> each = chunks.iterator(); each.hasNext() && waiters.spend(1); ) {
            Chunk chunk = each.next();
            Reply reply = waitingBatches.contains(chunk.call.batchId()) ? null : chunk.advance();
            if (reply == null) {
                waitingBatches.add(chunk.call.batchId());
            } else {
                if (reply instanceof Reply.Transferred answer) {
                    boolean hasWithdrawals = chunk.call.rows().stream().anyMatch(row -> row.units() < 0);
                    boolean hasFailures = answer.failures().stream()
                            .anyMatch(failure -> isForRecord(chunk.rowAt(failure.row()), failure.reason()));
                    heldAnswers.send(chunk.caller, answer, hasWithdrawals, hasFailures);
                } else {
                    outbox.reply(chunk.caller, reply);
                }
                each.remove();
            }
        }
        return chunks.isEmpty();
    }

    private boolean isInProgress(int batch) {
        return chunks.stream().anyMatch(chunk -> chunk.batch == batch);
    }

    private @Nullable Reason refusal() {
        // Without the order log a transfer could take effect, but could not be confirmed.
        if (state.isPaused() || context.lacksOrderLog()) {
            return Reason.SHARD_RECOVERING;
        }
        return context.pressure();
    }

    private @Nullable Reason fault(Row row, long roomMark, long keyTag, boolean isBooking) {
        if (row.account() < 0 || !state.owns(row.account())) {
            return Reason.UNKNOWN_ACCOUNT;
        }
        if (row.asset() >= state.listing().assets().size()) {
            return Reason.UNKNOWN_ASSET;
        }
        if (row.units() == 0 || row.units() == Long.MIN_VALUE) {
            return Reason.BAD_AMOUNT;
        }
        // What a restore undid must be booked again before the customer can take the same money out.
        if (row.units() < 0 && state.listing().isHalted() && !isBooking) {
            return Reason.VENUE_HALTED;
        }
        if (row.units() < 0 && !isBooking && state.restrictions.isFrozen(row.account())) {
            return Reason.ACCOUNT_FROZEN;
        }
        if (row.units() < 0) {
            return state.balances.findAccount(row.account()) == NONE ? Reason.UNKNOWN_ACCOUNT : null;
        }
        Reason full = room.against(row.asset(), row.units(), roomMark);
        if (full != null) {
            return full;
        }
        return state.balanceShares.allowsDeposit(keyTag, row.account(), row.asset(), capacity.limits())
                ? null
                : Reason.AT_CAPACITY;
    }

    /** Whether an operator's withdrawal books what custody has paid already. */
    private boolean takesBookings() {
        return state.rules.markBookings() && state.reopening.awaitsBookings(Objects.requireNonNull(state.venue()));
    }

    /** Whether the witness must have a row's failure, since another history could decide the row otherwise. */
    private boolean isForRecord(Row row, Reason reason) {
        return state.rules.recordFailedRows()
                && witness().exists()
                && reason != Reason.BAD_AMOUNT
                && row.account() >= 0
                && state.owns(row.account());
    }

    private PayoutWitness witness() {
        return Objects.requireNonNull(state.venue()).witness();
    }

    private final class Chunk {
        private final Caller caller;
        private final String keyId;
        private final boolean byOperator;
        private final Call.Transfers call;
        private final Digest id;
        private final BooleanSupplier isDisplaced;
        private final Barriers.Barrier barrier = barriers.current();
        private final long roomMark = room.mark();
        private int batch = NONE;
        private int repeated;

        /** Those of the repeated rows that earlier copies of this very call decided. */
        private int repeatedOwn;

        private long deadline;
        /** How many transfers the ledger has once it has this chunk's last one that renewed the deadline. */
        private long awaitedTransfers;

        Chunk(Caller caller, Envelope sender, Call.Transfers call, BooleanSupplier isDisplaced) {
            this.isDisplaced = isDisplaced;
            this.caller = caller;
            keyId = sender.keyId();
            byOperator = sender.isVenues();
            this.call = call;
            id = Digest.of(call.batchId());
        }

        /** Null until it has ended. */
        @Nullable
        Reply advance() {
            // The call fails, and not its row, which would use up the batch's id.
            if (state.restrictions.isRevoked(caller.keyTag())) {
                // A final reason would say that this call had no effect.
                boolean begun = batch != NONE && rowsDone() > repeated;
                return new Reply.Failed(call.callId(), begun ? Reason.NOT_READY : Reason.FORBIDDEN);
            }
            if (isDisplaced.getAsBoolean()) {
                return new Reply.Failed(call.callId(), Reason.NOT_READY);
            }
            // A booking goes on past the rows that it has itself left owed.
            long firstReserving = isOnlyBooked() ? state.batches.nextRow(state.batches.find(id)) : 0;
            if (state.payouts.owed.reserves(call.batchId(), firstReserving)) {
                return new Reply.Failed(
                        call.callId(), payouts.isSuperseded() ? Reason.SUPERSEDED : Reason.AWAITS_REBOOKING);
            }
            // Also after the start, since the witness may have been read only while the first row waited.
            Reason failure = batch == NONE ? start() : reusesUndoneId() ? Reason.BATCH_MISMATCH : null;
            if (failure != null) {
                return new Reply.Failed(call.callId(), failure);
            }
            long firstRow = state.batches.nextRow(batch);
            int repeatedBefore = repeated;
            Reply reply = decideRows();
            digests.record(batch, caller.keyTag(), call, firstRow);
            int rebooked = repeated - repeatedBefore;
            recorder.countForCall(caller.keyTag(), call.callId(), state.batches.nextRow(batch) - firstRow - rebooked);
            return reply;
        }

        private @Nullable Reply decideRows() {
            while (rowsDone() < call.rows().size()) {
                if (!waiters.spend(1)) {
                    return null;
                }
                Row row = nextRow();
                if (isRebooked(row)) {
                    recorder.countRebookedRow(batch);
                    repeated++;
                    continue;
                }
                Reason reason = check(row);
                if (reason != null && !reason.retryable()) {
                    reason = fail(row, reason);
                    if (reason == null) {
                        continue;
                    }
                }
                if (reason == null) {
                    renewDeadline();
                    recorder.chargeOpening(caller.keyTag(), row.account(), row.asset(), capacity.limits());
                    transfer.reference = call.batchId();
                    transfer.keyId = state.rules.recordKeyOfTransfers() ? keyId : "";
                    transfer.rebooked = isBooking(row);
                    transfer.id = state.rules.recordPayouts() && !transfer.rebooked
                            ? state.payouts.nextId(state.partition)
                            : null;
                    transfer.awaitsWitness = row.units() < 0 && witness().exists();
                    recorder.transfer(batch, transfer.set(row.account(), row.asset(), row.units()));
                } else if ((reason == Reason.RESULTS_PENDING || reason == Reason.WITNESS_AWAY)
                        && !waiters.hasPassed(deadline)
                        && !awaitsDeadShard(row)) {
                    return null;
                } else {
                    return new Reply.Failed(call.callId(), reason);
                }
            }
            return result();
        }

        /** Decides the next row as failed, or returns why that must wait. */
        private @Nullable Reason fail(Row row, Reason reason) {
            if (!state.owns(row.account())) {
                recorder.passRow(batch);
            } else if (earlierFailure(row) != null) {
                recorder.failTransfer(batch, reason);
                repeated++;
            } else if (isBooking(row)
                    && witness().exists()
                    && (reason == Reason.INSUFFICIENT_FUNDS || reason == Reason.UNKNOWN_ACCOUNT)
                    && row.account() >= 0) {
                // It has been paid, so nobody may be told that it moved nothing.
                recorder.oweBooking(batch, bookingOf(row));
            } else if (!isForRecord(row, reason)) {
                recorder.failTransfer(batch, reason);
            } else if (payouts.againstFailure() == null) {
                recorder.failTransferOnRecord(batch, reason, row.account());
            } else {
                return payouts.againstFailure();
            }
            return null;
        }

        /** Why the next row failed in a history that a restore undid, if it did. */
        private @Nullable Reason earlierFailure(Row row) {
            return state.payouts.earlier.failure(id, state.batches.nextRow(batch), row.account());
        }

        private boolean isBooking(Row row) {
            return row.units() < 0 && (isOnlyBooked() || (byOperator && takesBookings()));
        }

        private Payout bookingOf(Row row) {
            Payout.Source source = new Payout.Source(
                    state.listing().assets().get(row.asset()),
                    call.batchId(),
                    state.batches.contents(batch),
                    keyId,
                    true);
            return new Payout(
                    state.payouts.nextId(state.partition),
                    row.account(),
                    -row.units(),
                    state.batches.nextRow(batch),
                    source);
        }

        /** It holds for the rest of a booking that was cut off, also once the venue is open. */
        private boolean isOnlyBooked() {
            return state.payouts.earlier.has(id, EarlierAnswers.Mark.ONLY_BOOKED);
        }

        private Row rowAt(long number) {
            return call.rows().get((int) (number - call.firstRow()));
        }

        private boolean isRebooked(Row row) {
            return row.units() < 0
                    && state.owns(row.account())
                    && state.payouts.owed.isBooked(id, state.batches.nextRow(batch), row.account());
        }

        /** Goes before a transfer, which a later withdrawal may have to wait for. That is in vain if the ledger still lacks the last. */
        private void renewDeadline() {
            int lane = state.listing().transferLane();
            if (!waiters.hasPassed(deadline) || state.lanes.settled(lane) >= awaitedTransfers) {
                deadline = waiters.deadline();
                awaitedTransfers = state.lanes.moved(lane) + 1;
            }
        }

        private Row nextRow() {
            int index = (int) rowsDone();
            if (index % Lookahead.GROUP == 0) {
                for (Row row : call.rows()
                        .subList(
                                index,
                                Math.min(index + Lookahead.GROUP, call.rows().size()))) {
                    prefetch.transfer(row.account(), row.asset());
                }
                prefetch.fetch();
            }
            return call.rows().get(index);
        }

        private long rowsDone() {
            return state.batches.nextRow(batch) - call.firstRow();
        }

        private @Nullable Reason start() {
            if (state.payouts.owed.contradicts(id, Digest.of(call.contentHash())) && !differsOnlyInAssetIds()) {
                return Reason.BATCH_MISMATCH;
            }
            Reason refusal = refusal();
            if (refusal == null) {
                int wanted = state.batches.find(id);
                keeper.makeRoom(capacity.limits().transferRecords(), slot -> slot == wanted || isInProgress(slot));
            }
            if (state.batches.find(id) == NONE && (refusal != null || !keeper.recall(id))) {
                return refusal != null ? refusal : Reason.RESULTS_PENDING;
            }
            batch = state.batches.find(id);
            if ((batch != NONE && !state.batches.matches(batch, call.contentHash())) || reusesUndoneId()) {
                return Reason.BATCH_MISMATCH;
            }
            if (state.batches.nextRow(batch) == TransferBatches.FORGOTTEN) {
                return Reason.TOO_OLD;
            }
            if (rowsDone() < 0) {
                return Reason.RESULTS_PENDING;
            }
            repeated = (int) Math.min(rowsDone(), call.rows().size());
            repeatedOwn = (int) Math.min(repeated, state.callCounts.of(caller.keyTag(), call.callId()));
            waiters.spend(repeated);
            if (!digests.repeats(batch, caller.keyTag(), call)) {
                return Reason.BATCH_MISMATCH;
            }
            deadline = waiters.deadline();
            if (batch != NONE && repeated == call.rows().size()) {
                return null;
            }
            if (refusal == null && state.batches.hasTooManyFailures(batch)) {
                return Reason.OVERFLOW;
            }
            // Its sender tries again at once, so this logs nothing.
            if (refusal == null
                    && repeated < call.rows().size()
                    && awaitsDeadShard(call.rows().get(repeated))) {
                return Reason.RESULTS_PENDING;
            }
            if (refusal == null) {
                batch = recorder.startChunk(call.batchId(), call.contentHash(), keyId);
            }
            return refusal;
        }

        /** A batch that has been decided in this log keeps its answers, whatever another history did with its id. */
        private boolean reusesUndoneId() {
            return state.batches.nextRow(batch) == 0
                    && state.payouts.earlier.hadOtherContents(id, Digest.of(call.contentHash()));
        }

        /** A batch's hash covers its assets' ids, and an asset that is listed again after a restore may get another. */
        private boolean differsOnlyInAssetIds() {
            EarlierAnswers earlier = state.payouts.earlier;
            return earlier.has(id, EarlierAnswers.Mark.ASSET_HAS_NEW_ID)
                    && LongStream.range(
                                    call.firstRow(),
                                    call.firstRow() + call.rows().size())
                            .noneMatch(row -> earlier.wasPaidOtherwise(id, row, rowAt(row)));
        }

        private @Nullable Reason check(Row row) {
            // Its sender does not yet know where else to send the row of an account that has moved.
            if (state.isDividing() && (state.isPaused() || !state.owns(row.account()))) {
                return Reason.SHARD_RECOVERING;
            }
            // Until the witness has been read, a final answer could contradict a payout that it holds.
            Reason obstacle = row.units() < 0 ? payouts.againstWithdrawal() : payouts.againstDeposit();
            if (obstacle != null) {
                return obstacle;
            }
            // A row that failed may have been sent again under another reference, and have moved its money there.
            Reason earlier = earlierFailure(row);
            if (earlier != null) {
                return earlier;
            }
            if (row.units() < 0 && state.payouts.isInDoubt(id)) {
                return Reason.TOO_OLD;
            }
            Reason fault = state.lag.weigh(fault(row, roomMark, caller.keyTag(), isBooking(row)));
            if (fault != null || row.units() > 0) {
                return fault;
            }
            int balance = state.balances.find(row.account(), row.asset());
            if (state.balances.withdrawable(balance) >= -row.units()) {
                return null;
            }
            if (!barrier.waitFor(row.account()).isOver()
                    || state.operationChanges.awaitsReversal(row.account(), row.account())) {
                return Reason.RESULTS_PENDING;
            }
            boolean onlyUnsettled = state.balances.available(balance) >= -row.units();
            return onlyUnsettled && !waiters.hasPassed(deadline) ? Reason.RESULTS_PENDING : Reason.INSUFFICIENT_FUNDS;
        }

        private boolean awaitsDeadShard(Row row) {
            if (row.units() > 0 || payouts.againstWithdrawal() != null || check(row) != Reason.RESULTS_PENDING) {
                return false;
            }
            Barriers.Wait wait = barrier.waitFor(row.account());
            return !wait.isOver() && wait.isOnDeadShard();
        }

        private Reply result() {
            List<Reply.Transferred.Failure> failures = new ArrayList<>();
            for (long row = call.firstRow(); row < call.firstRow() + call.rows().size(); row++) {
                long account = rowAt(row).account();
                boolean passed = !state.owns(account)
                        && state.batches.rows.wasPassed(batch, row, account, state.partition, state.listing());
                Reason reason = passed ? Reason.UNKNOWN_ACCOUNT : state.batches.failure(batch, row);
                // This log may have a failure that nobody was told of, in a row that another history then paid.
                if (reason != null && (passed || !state.payouts.owed.isBooked(id, row, account))) {
                    failures.add(new Reply.Transferred.Failure(row, reason));
                }
            }
            return new Reply.Transferred(
                    call.callId(),
                    state.batches.nextRow(batch),
                    repeated - repeatedOwn,
                    failures,
                    witness().epoch(),
                    witness().drill(),
                    isOnlyBooked());
        }
    }
}
