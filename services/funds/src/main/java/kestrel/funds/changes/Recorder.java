package kestrel.funds.changes;

import java.util.List;
import java.util.Objects;
import kestrel.funds.FundsState;
import kestrel.funds.Limits;
import kestrel.funds.legacy.ReceiptTableRecorder;
import kestrel.funds.orders.OrderFinder;
import kestrel.funds.retries.Receipt;
import kestrel.funds.retries.Receipts;
import kestrel.funds.sessions.Acceptances;
import kestrel.funds.sessions.Sessions;
import kestrel.protocol.Action;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import kestrel.protocol.Label;
import kestrel.protocol.LadderChange;
import kestrel.protocol.Outcome;
import kestrel.protocol.Pair;
import kestrel.protocol.Phase;
import kestrel.protocol.Prompt;
import kestrel.protocol.Quotes;
import kestrel.protocol.Reason;
import kestrel.protocol.Request;
import kestrel.protocol.Side;
import kestrel.protocol.Transfer;
import kestrel.protocol.ValueLimit;
import kestrel.protocol.Venue;
import kestrel.protocol.funds.Call;
import kestrel.protocol.operate.BringBack;
import kestrel.protocol.operate.Operated;
import kestrel.protocol.operate.RetireBatch.Digest;
import kestrel.protocol.payout.Payout;
import kestrel.protocol.payout.PayoutRecord;
import kestrel.state.LeaderContext;
import kestrel.state.RecordTable;

/** The leader's only way to change the state: each method makes one {@link Change} and writes it to the open batch. */
public final class Recorder {
    private static final int NO_RUN = -1;

    public final ReceiptTableRecorder earlierReceipts;
    public final Slices slices;

    private final FundsState state;
    private final OrderFinder finder;
    private final Encoder body;
    private long resultStamp;
    private int lastOrigin;
    /** For a shard that has no pair yet. Any secret will do, so it is worked out once. */
    private long salt;

    private final LadderChange ladderChange = new LadderChange();

    // The last record, if it ends in a count that the next change of the same kind could raise.
    private int runEnd = NO_RUN;
    private int runCountAt;
    private int runCount;
    private Change runKind = Change.DENIED;
    private int runSlot;
    private long runNextNumber;
    private Reason runReason = Reason.OVERLOADED;

    public Recorder(FundsState state, LeaderContext context, OrderFinder finder) {
        this.finder = finder;
        this.state = state;
        slices = new Slices(context, state.sideTasks, state.rules);
        body = context.body();
        earlierReceipts = new ReceiptTableRecorder(state.receipts, body);
    }

    public void onSeal() {
        runEnd = NO_RUN;
        resultStamp = 0;
        lastOrigin = 0;
    }

    public void configure(Venue venue) {
        venue.write(Change.CONFIGURED.start(body).u8(Change.FORMAT_VERSION));
        state.configure(venue);
    }

    /** Goes before all else in its batch. */
    public void beginRules(Venue venue) {
        Change.RULES_BEGUN.start(body).varint(venue.rulebook().version());
        for (int lane = 0; lane < venue.listing().lanes(); lane++) {
            slices.of(lane).beginRules(venue.rulebook());
        }
        state.beginRules(venue.rulebook());
    }

    /** For the lanes alone. The state has the pair from the venue. */
    public void announce(Pair pair, long salt, boolean inPause) {
        slices.of(pair.shard()).pair(pair, salt);
        slices.of(state.listing().transferLane()).pair(pair.withPause(inPause));
    }

    /** Returns its ticket. */
    public long prompt(Prompt prompt) {
        int shard = state.pair(prompt.pair()).shard();
        Change.PROMPTED.start(body).varint(shard);
        slices.of(shard).prompt(prompt);
        return state.lanes.send(shard);
    }

    public void notePhase(int pair, Phase phase, long pauseEndMicros) {
        Change.PHASE_NOTED.start(body).varint(pair).code(phase).varint(pauseEndMicros);
        state.notePhase(pair, phase, pauseEndMicros);
    }

    /** Nothing counts it, so the state does not change. */
    public void endPause(Pair pair) {
        slices.of(pair.shard()).endPause(pair.id());
    }

    public void noteRest(int pair, long untilMicros) {
        Change.REST_NOTED.start(body).varint(pair).varint(untilMicros);
        state.phases.setRestEnd(pair, untilMicros);
    }

    public void endExpired(int shard) {
        slices.of(shard).endExpired();
    }

    public void resume(int shard) {
        slices.of(shard).resume();
    }

    public void operate(Operated operated) {
        Change.OPERATED.start(body);
        slices.of(state.listing().transferLane()).operation(operated);
        if (operated.operation() instanceof BringBack(int shard)) {
            slices.of(shard).operation(operated);
        }
        state.operationChanges.operate(operated);
    }

    public void endReversal(boolean carriedOut) {
        Change.REVERSAL_ENDED.start(body).flag(carriedOut);
        state.operationChanges.endReversal(carriedOut);
    }

    public void receiveRoom(int asset, long units) {
        Change.ROOM_RECEIVED.start(body).varint(asset).varint(units);
        state.balances.addRoom(asset, units);
    }

    public void endClearing(long account) {
        Change.CLEARED.start(body).varint(account);
        state.clearings.end(account);
    }

    public void decide(long keyTag, long operationId, long version) {
        Change.DECIDED.start(body).varint(keyTag).varint(operationId).varint(version);
        state.decisions.remember(keyTag, operationId, version);
    }

    public int attach(long keyTag, long id, long epoch) {
        Change.ATTACHED.start(body).varint(keyTag).varint(id).varint(epoch);
        return state.sessions.attach(keyTag, id, epoch);
    }

    public void close(int session) {
        Change.CLOSED.start(body).varint(session);
        state.sessions.close(session);
    }

    public void evict(int session) {
        Change.EVICTED.start(body).varint(session);
        state.sessions.evict(session);
    }

    public void forget(int session, long upTo) {
        Change.FORGOTTEN.start(body).varint(session).varint(upTo);
        state.sessions.forget(session, upTo);
    }

    public void chargeQuoter(long keyTag) {
        Change.QUOTER_CHARGED.start(body).varint(keyTag);
        state.shares.chargeQuoter(keyTag);
    }

    public void chargeValueLimit(long account, int asset, long keyTag) {
        Change.VALUE_LIMIT_CHARGED.start(body).varint(account).varint(asset).varint(keyTag);
        state.quotes.values.charge(account, asset, keyTag);
    }

    /** Goes with whatever may open the balance, and before it does. It charges nothing while there is ample room. */
    public void chargeOpening(long keyTag, long account, int asset, Limits limits) {
        if (state.balanceShares.chargesAccount(account, limits)) {
            Change.ACCOUNT_CHARGED.start(body).varint(keyTag);
            state.balanceShares.chargeAccount(keyTag);
        }
        if (state.balanceShares.chargesBalance(account, asset, limits)) {
            Change.BALANCE_CHARGED.start(body).varint(keyTag).varint(account).varint(asset);
            state.balanceShares.chargeBalance(keyTag, account, asset);
        }
    }

    public void charge(int order, long keyTag) {
        Change.ORDER_CHARGED.start(body).varint(order).varint(keyTag);
        state.orderChanges.charge(order, keyTag);
    }

    /** Unless it is a removal, {@link #remember} must follow. */
    public void accept(Request request, int subject) {
        int shard = state.pair(request.pair).shard();
        boolean isIdentified = request.once() && (request.origin() | request.nameCheck()) != 0;
        if (isIdentified && state.rules.keepReceiptsInRing()) {
            identify(request);
        }
        if (Change.FIRST_SHARD_CODE + shard <= 0xFF) {
            body.u8(Change.FIRST_SHARD_CODE + shard);
        } else {
            Change.ACCEPTED.start(body).varint(shard);
        }
        slices.request(shard, request);
        finder.onAdded(state.orderChanges.accept(request, subject));
        if (isIdentified && !state.rules.keepReceiptsInRing()) {
            earlierReceipts.onAccepted(request);
        }
    }

    /** The second half of {@link #accept}. It writes nothing, since a follower finds the answers in the slices. */
    public void remember(Acceptances accepted) {
        state.sessions.remember(accepted);
    }

    private void identify(Request request) {
        boolean isNamed = request.action == Action.NEW && request.nameCheck() != 0;
        (isNamed ? Change.IDENTIFIED_AND_NAMED : Change.IDENTIFIED)
                .start(body)
                .signed((long) request.origin() - lastOrigin);
        lastOrigin = request.origin();
        if (isNamed) {
            body.i32(request.nameCheck());
        }
    }

    public void answerMassCancel(int session, long number, int removals) {
        Change.MASS_CANCELLED.start(body).varint(session).varint(number).varint(removals);
        state.sessions.remember(session, number, Sessions.accepted(removals));
    }

    /** For a request marked once that is rejected, or is a mass cancel. The kind is from {@link Receipt#kind}. */
    public void keepReceipt(Request request, long kind, long total) {
        long fingerprint = state.receipts.fingerprint(request);
        boolean shares = state.receipts.sharesId(request);
        long account = shares ? -request.account : request.account;
        long id = shares ? state.receipts.sharedId(request) : request.clientOrderId;
        if (state.rules.keepReceiptsInRing()) {
            Change.RECEIPT_ADDED
                    .start(body)
                    .varint(account)
                    .varint(id)
                    .varint(fingerprint)
                    .varint(kind);
            body.varint(request.price)
                    .varint(total)
                    .varint(request.target)
                    .varint(Integer.toUnsignedLong(request.origin()));
            state.receipts.add(account, id, fingerprint, kind, request.price, total, request.target, request.origin());
        } else {
            earlierReceipts.keep(account, id, fingerprint, kind, total, request);
        }
    }

    /** For a request marked once that is no order. The pair is {@link Quotes#pairOf}. */
    public void finishRequest(long account, long clientOrderId, int quotePair, Outcome outcome) {
        if (quotePair == Request.ALL_PAIRS) {
            finishReceipt(account, clientOrderId, outcome);
        } else {
            Receipt quote = state.receipts.pendingQuote(account, clientOrderId, quotePair);
            finishReceipt(quote.account, quote.clientOrderId, outcome);
        }
    }

    private void finishReceipt(long account, long id, Outcome outcome) {
        long distance = state.receipts.distanceOf(account, id);
        if (distance == Receipts.NOT_IN_RING) {
            earlierReceipts.finish(account, id, outcome);
        } else {
            Change.RECEIPT_FINISHED.start(body).varint(distance).code(outcome);
            state.receipts.finish(distance, outcome);
        }
    }

    public void finishOrder(int order, Outcome outcome, long price, long total) {
        Change.ORDER_FINISHED
                .start(body)
                .varint(order)
                .code(outcome)
                .varint(price)
                .varint(total);
        state.orderChanges.finishOrder(order, outcome, price, total);
    }

    /** As {@link #finishOrder} and {@link #end}, for an order that is no stop. Most take one short record for both. */
    public void finishAndEnd(int order, Outcome outcome, long price, long total, long released) {
        if (price == state.orders.price(order)
                && total == state.orders.total(order)
                && released == state.orderChanges.usualRelease(order)
                && state.rules.keepReceiptsInRing()) {
            Change.FINISHED_AND_ENDED.start(body).varint(order).code(outcome);
            finder.onEnding(order);
            state.orderChanges.finishOrder(order, outcome, price, total);
            state.orderChanges.end(order, released);
        } else {
            finishOrder(order, outcome, price, total);
            end(order, released);
        }
    }

    public void dateReceipts(long seconds) {
        Change.RING_DATED.start(body).varint(seconds);
        state.receipts.date(seconds);
    }

    public void countReceipts(long keyTag, long seconds) {
        Change.RECEIPTS_COUNTED.start(body).varint(keyTag).varint(seconds);
        state.receipts.shares.addStep(keyTag, seconds);
    }

    /** Returns how many rows it had. */
    public int dropReceiptPage() {
        Change.RING_PAGE_DROPPED.start(body);
        return state.dropReceiptPage();
    }

    public void noteSequence(long keyTag, long session, long sequence, long date) {
        Change.KEYS_SEQUENCE_NOTED
                .start(body)
                .varint(keyTag)
                .varint(session)
                .varint(sequence)
                .varint(date);
        state.receipts.cutoffs.noteSequence(keyTag, session, sequence, date);
    }

    public void noteCutoff(long session, long account, int pair, long micros, long date) {
        Change.CUTOFF_NOTED.start(body).varint(session).varint(account).signed(pair);
        body.varint(micros).varint(date);
        state.receipts.cutoffs.noteMassCancel(session, account, pair, micros, date);
    }

    public void serveHistory(long history, long micros) {
        Change.HISTORY_SERVED.start(body).varint(history).varint(micros);
        state.receipts.serveHistory(history, micros);
    }

    public void noteFill(int order, long timeMicros, long tradeSeq, boolean maker, long price, long lots, long fee) {
        Change.FILL_NOTED
                .start(body)
                .varint(order)
                .varint(timeMicros)
                .varint(tradeSeq)
                .flag(maker);
        body.varint(price).varint(lots).varint(fee);
        state.orderChanges.noteFill(order, timeMicros, tradeSeq, maker, price, lots, fee);
    }

    public void setStop(int order, long trigger, long limit) {
        Change.STOP_SET.start(body).varint(order).varint(trigger).varint(limit);
        finder.onChanging(order);
        state.conditions.setStop(order, trigger, limit);
    }

    public void rename(int order, Label label) {
        label.write(Change.RENAMED.start(body).varint(order));
        finder.onChanging(order);
        state.tracked.rename(order, label);
    }

    public int startTimer(long keyTag, long name, long account, long timeoutMillis) {
        Change.TIMER_STARTED
                .start(body)
                .varint(keyTag)
                .varint(name)
                .varint(account)
                .varint(timeoutMillis);
        return state.timers.start(keyTag, name, account, timeoutMillis);
    }

    public int openSessionStore(long keyTag, long name, long writer) {
        Change.TAPE_OPENED.start(body).varint(keyTag).varint(name).varint(writer);
        return state.sessionStores.open(keyTag, name, writer);
    }

    public void appendToSessionStore(int sessionStore, Decoder bytes) {
        Change.TAPE_APPENDED.start(body).varint(sessionStore).varint(bytes.remaining());
        body.raw(bytes.array(), bytes.offset(), bytes.remaining());
        state.sessionStores.append(sessionStore, bytes);
    }

    public void sealSessionStore(int sessionStore, long start) {
        Change.TAPE_SEALED.start(body).varint(sessionStore).varint(start);
        state.sessionStores.seal(sessionStore, start);
    }

    public void noteSessionStoreUse(int sessionStore, long micros, boolean idle) {
        Change.TAPE_USED.start(body).varint(sessionStore).varint(micros).varint(idle ? 1 : 0);
        state.sessionStores.noteUse(sessionStore, micros, idle);
    }

    public void claimForSessionStore(int sessionStore, long bytes) {
        Change.TAPE_CLAIMED.start(body).varint(sessionStore).varint(bytes);
        state.sessionStores.setClaim(sessionStore, bytes);
    }

    public void evictSessionStore(int sessionStore) {
        Change.TAPE_EVICTED.start(body).varint(sessionStore);
        state.sessionStores.evict(sessionStore);
    }

    public void removeSessionStore(int sessionStore) {
        Change.TAPE_REMOVED.start(body).varint(sessionStore);
        state.sessionStores.remove(sessionStore);
    }

    public void advanceTimer(int timer, long generation, long timeoutMillis, long sessionId) {
        Change.TIMER_ADVANCED
                .start(body)
                .varint(timer)
                .varint(generation)
                .varint(timeoutMillis)
                .varint(sessionId);
        state.timers.advance(timer, generation, timeoutMillis, sessionId);
    }

    public void raiseFence(int session, long account) {
        Change.FENCE_RAISED.start(body).varint(session).varint(account);
        state.fences.raise(session, account);
    }

    public void liftFence(int session) {
        Change.FENCE_LIFTED.start(body).varint(session);
        state.fences.lift(session);
    }

    public void numberKey(int session, long keyTag) {
        Change.KEY_NUMBERED.start(body).varint(session).varint(keyTag);
        state.keyNumbers.give(session, keyTag);
    }

    public void freeKeyNumber(int number) {
        Change.KEY_NUMBER_FREED.start(body).varint(number);
        state.keyNumbers.free(number);
    }

    public void stopTimer(int timer) {
        Change.TIMER_STOPPED.start(body).varint(timer);
        state.timers.stop(timer);
    }

    public void deny(int session, long number, Reason reason) {
        if (!inRun(Change.DENIED, session) || number != runNextNumber || reason != runReason) {
            Change.DENIED.start(body).varint(session).varint(number).varint(reason.ordinal());
            startRun(Change.DENIED, session);
            runReason = reason;
        }
        runNextNumber = number + 1;
        extendRun();
        state.sessions.remember(session, number, Sessions.denied(reason));
    }

    public void useReserve(int order) {
        Change.RESERVE_USED.start(body).varint(order);
        state.orders.useReserve(order);
    }

    public void fill(int order, long price, long lots, long fee) {
        Change.FILLED.start(body).varint(order).varint(price).varint(lots).varint(fee);
        finder.onChanging(order);
        state.orderChanges.fill(order, price, lots, fee);
    }

    public void fillLevel(int standIn, Side side, long levelPrice, long price, long lots, long fee) {
        Change.LEVEL_FILLED.start(body).varint(standIn).code(side).varint(levelPrice);
        body.varint(price).varint(lots).varint(fee);
        finder.onChanging(standIn);
        state.quotes.fill(standIn, side, levelPrice, price, lots, fee);
        endLadderIfOver(standIn);
    }

    public void send(ValueLimit limit) {
        limit.write(Change.VALUE_LIMIT_SENT.start(body));
        salt = salt != 0 ? salt : Objects.requireNonNull(state.venue()).digestOfKeys();
        for (int shard = 0; shard < state.listing().shards(); shard++) {
            slices.of(shard).valueLimit(limit, salt);
        }
        state.quotes.onSent(limit);
    }

    public void answerValueLimit(long account, int asset, int shard) {
        Change.VALUE_LIMIT_ANSWERED.start(body).varint(account).varint(asset).varint(shard);
        state.quotes.values.onSettingAnswered(account, asset, shard);
    }

    /** Returns whether it trips the account's limit. */
    public boolean countValue(long account, int asset, long units, long micros, long heardMicros) {
        boolean isOwn = state.owns(account);
        (isOwn ? Change.VALUE_COUNTED_IN_ANY_ORDER : Change.OTHERS_VALUE_COUNTED)
                .start(body)
                .varint(account)
                .varint(asset)
                .varint(units)
                .varint(micros)
                .varint(heardMicros);
        return (isOwn ? state.quotes.values.sums : state.quotes.othersValues.sums)
                .countInAnyOrder(account, asset, units, micros, heardMicros);
    }

    public void noteNumberedLimit(int shard, long number, ValueLimit limit) {
        if (state.quotes.othersValues.isNew(number)) {
            limit.write(Change.NUMBERED_LIMIT_SET.start(body).varint(number));
            state.quotes.othersValues.set(number, limit);
        }
        Change.NUMBERED_LIMIT_ANSWERED.start(body).varint(shard).varint(number);
        state.quotes.othersValues.onAnswered(shard, number);
    }

    /** For another partition's account. */
    public void tripForOwner(long account, int asset) {
        long number = state.quotes.othersValues.numberOf(account, asset);
        for (int shard = 0; shard < state.listing().shards(); shard++) {
            slices.of(shard).tripForOwner(account, asset, number);
        }
    }

    /** Returns the change, which lasts until the next call. */
    public LadderChange changeLadder(Decoder result) {
        Change.LADDER_CHANGED.start(body).raw(result.array(), result.offset(), result.remaining());
        int standIn = state.quotes.standIn(ladderChange.readResult(result).account, ladderChange.pair);
        if (standIn != RecordTable.NONE) {
            finder.onChanging(standIn);
        }
        state.quotes.apply(ladderChange);
        endLadderIfOver(standIn);
        return ladderChange;
    }

    private void endLadderIfOver(int standIn) {
        if (standIn != RecordTable.NONE && state.quotes.ladders.isOver(state.quotes.ladderOf(standIn))) {
            end(standIn, 0);
        }
    }

    public void collectFee(int shard, int asset, long units) {
        Change.FEE_COLLECTED.start(body).varint(shard).varint(asset).varint(units);
        state.movements.collectFee(shard, asset, units);
    }

    public void moveRebate(int shard, long account, int asset, long units) {
        Change.REBATED.start(body).varint(shard).varint(account).varint(asset).signed(units);
        state.movements.moveRebate(shard, account, asset, units);
    }

    public void release(int order, long units) {
        Change.RELEASED.start(body).varint(order).varint(units);
        state.orderChanges.release(order, units);
    }

    public void end(int order, long released) {
        if (released == state.orderChanges.usualRelease(order)) {
            Change.ENDED.start(body).varint(order);
        } else {
            Change.ENDED_RELEASING.start(body).varint(order).varint(released);
        }
        finder.onEnding(order);
        state.orderChanges.end(order, released);
    }

    /** The price and total are zero if the replace failed. */
    public void endReplace(int order, boolean heldLock, long price, long total) {
        Change.REPLACE_ENDED.start(body).varint(order).flag(heldLock);
        body.varint(price).varint(total);
        finder.onChanging(order);
        state.orderChanges.endReplace(order, heldLock, price, total);
    }

    public void endOrphanedReplace(int shard, int balance, long released) {
        Change.ORPHANED_REPLACE_ENDED.start(body).varint(shard).varint(balance).varint(released);
        state.orderChanges.endOrphanedReplace(shard, balance, released);
    }

    public void applyResults(int shard, long stamp, int requests, int trades) {
        Change.RESULTS_APPLIED.start(body).varint(shard).signed(stamp - resultStamp);
        body.varint(requests).varint(trades);
        resultStamp = stamp;
        state.lanes.applyResults(shard, stamp, requests, trades);
    }

    public void post(int shard, int balance, long units) {
        Change.POSTED.start(body).varint(shard).varint(balance).signed(units);
        state.movements.settle(shard, balance, units);
    }

    public void applyLedger(int lane, int movements) {
        Change.LEDGER_APPLIED.start(body).varint(lane).varint(movements);
        state.lanes.settle(lane, movements);
    }

    public int startChunk(String batchId, String contentHash, String keyId) {
        Change.CHUNK_STARTED.start(body).text(batchId).text(contentHash).text(keyId);
        return state.batches.open(batchId, contentHash);
    }

    public void transfer(int batch, Transfer transfer) {
        if (!inRun(Change.TRANSFERRED, batch)) {
            Change.TRANSFERRED.start(body).varint(batch);
            startRun(Change.TRANSFERRED, batch);
        }
        extendRun();
        slices.of(state.listing().transferLane()).transfer(transfer);
        state.movements.noteTransfer(batch, transfer);
        state.movements.transfer(batch, transfer.account, transfer.asset, transfer.units);
    }

    /** Does nothing for a call whose id another may have too. */
    public void countForCall(long keyTag, long callId, long count) {
        if (count > 0 && callId >= Call.FIRST_UNIQUE_ID && state.rules.countForCalls()) {
            Change.CALL_COUNTED.start(body).varint(keyTag).varint(callId).varint(count);
            state.callCounts.add(keyTag, callId, count);
        }
    }

    public void readPayouts(PayoutRecord record) {
        Change.PAYOUTS_READ.start(body).blob(record.bytes());
        state.movements.readPayouts(record);
    }

    public void rebook(long serial, Payout payout, int asset) {
        Transfer transfer = new Transfer().set(payout.account(), asset, -payout.units());
        transfer.reference = payout.source().reference();
        transfer.keyId = payout.source().keyId();
        transfer.id = payout.source().isOnlyBooked() ? null : payout.id();
        transfer.rebooked = true;
        Change.REBOOKED.start(body).varint(serial);
        slices.of(state.listing().transferLane()).transfer(transfer);
        state.movements.rebook(serial, asset);
    }

    public void oweBooking(int batch, Payout payout) {
        Payout.writeAll(List.of(payout), Change.BOOKING_OWED.start(body).varint(batch));
        state.movements.oweBooking(batch, payout);
    }

    public void countRebookedRow(int batch) {
        Change.ROW_REBOOKED.start(body).varint(batch);
        state.batches.countRow(batch);
    }

    public void failTransfer(int batch, Reason reason) {
        Change.TRANSFER_FAILED.start(body).varint(batch).varint(reason.ordinal());
        state.batches.failRow(batch, reason);
    }

    public void failTransferOnRecord(int batch, Reason reason, long account) {
        Change.TRANSFER_FAILED_ON_RECORD
                .start(body)
                .varint(batch)
                .varint(reason.ordinal())
                .varint(account);
        state.movements.failOnRecord(batch, reason, account);
    }

    public void passRow(int batch) {
        Change.ROW_PASSED.start(body).varint(batch);
        state.movements.passRow(batch);
    }

    public void digestRows(int batch, long block, Digest digest, long keyTag) {
        Change.ROWS_DIGESTED.start(body).varint(batch).varint(block);
        body.varint(digest.high()).varint(digest.low()).varint(keyTag);
        state.batches.rows.setDigest(batch, block, digest.high(), digest.low(), keyTag);
    }

    private boolean inRun(Change kind, int slot) {
        return runEnd == body.size() && runKind == kind && runSlot == slot;
    }

    private void startRun(Change kind, int slot) {
        runKind = kind;
        runSlot = slot;
        runCountAt = body.size();
        runCount = 0;
    }

    private void extendRun() {
        body.rewind(runCountAt);
        runEnd = body.varint(++runCount).size();
    }
}
