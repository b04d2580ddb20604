package kestrel.funds;

import java.util.Arrays;
import kestrel.funds.calls.OrderFinder;
import kestrel.funds.tables.Receipt;
import kestrel.funds.tables.Sending;
import kestrel.funds.tables.Sessions;
import kestrel.protocol.Action;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import kestrel.protocol.Listing;
import kestrel.protocol.Outcome;
import kestrel.protocol.Pair;
import kestrel.protocol.Reason;
import kestrel.protocol.Request;
import kestrel.protocol.Rulebook;
import kestrel.protocol.SliceWriter;
import kestrel.protocol.Transfer;
import kestrel.protocol.Venue;
import kestrel.protocol.operate.BringBack;
import kestrel.protocol.operate.Operated;
import kestrel.protocol.operate.RetireBatch.Digest;
import kestrel.state.LeaderContext;

/** The leader's only way to change the state: each method makes one {@link Change} and writes it to the open batch. */
public final class Recorder {
    private static final int NO_RUN = -1;

    private final FundsState state;
    private final LeaderContext context;
    private final OrderFinder finder;
    private final Barriers barriers;
    private final Encoder body;
    private SliceWriter[] slices = {};
    private long resultStamp;

    // The last record, if it ends in a count that the next change of the same kind could raise.
    private int runEnd = NO_RUN;
    private int runCountAt;
    private int runCount;
    private Change runKind = Change.DENIED;
    private int runSlot;
    private long runNextNumber;
    private Reason runReason = Reason.OVERLOADED;

    Recorder(FundsState state, LeaderContext context, OrderFinder finder, Barriers barriers) {
        this.barriers = barriers;
        this.finder = finder;
        this.state = state;
        this.context = context;
        this.body = context.body();
    }

    void onSeal() {
        runEnd = NO_RUN;
        resultStamp = 0;
    }

    void configure(Venue venue) {
        venue.write(body.code(Change.CONFIGURED).u8(Change.FORMAT_VERSION));
        state.configure(venue);
    }

    /** Goes before all else in its batch. */
    void beginRules(Listing listing) {
        body.code(Change.RULES_BEGUN).varint(Rulebook.LATEST.version());
        for (int lane = 0; lane < listing.lanes(); lane++) {
            slice(lane).beginRules();
        }
        state.beginRules(Rulebook.LATEST);
    }

    /** For the lanes alone. The state has the pair from the venue. */
    void announce(Pair pair, long salt) {
        slice(pair.shard()).pair(pair, salt);
        slice(state.listing().transferLane()).pair(pair);
    }

    void resume(int shard) {
        slice(shard).resume();
    }

    public void operate(Operated operated) {
        body.code(Change.OPERATED);
        slice(state.listing().transferLane()).operation(operated);
        if (operated.operation() instanceof BringBack(int shard)) {
            slice(shard).operation(operated);
        }
        state.operate(operated.operation());
    }

    public void endReversal(boolean carriedOut) {
        body.code(Change.REVERSAL_ENDED).flag(carriedOut);
        state.endReversal(carriedOut);
    }

    public void receiveRoom(int asset, long units) {
        body.code(Change.ROOM_RECEIVED).varint(asset).varint(units);
        state.balances.addRoom(asset, units);
    }

    public void endClearing(long account) {
        body.code(Change.CLEARED).varint(account);
        state.clearings.end(account);
    }

    public void decide(long keyTag, long operationId, long version) {
        body.code(Change.DECIDED).varint(keyTag).varint(operationId).varint(version);
        state.decisions.remember(keyTag, operationId, version);
    }

    int attach(long keyTag, long id, long epoch) {
        body.code(Change.ATTACHED).varint(keyTag).varint(id).varint(epoch);
        return state.sessions.attach(keyTag, id, epoch);
    }

    void close(int session) {
        body.code(Change.CLOSED).varint(session);
        state.sessions.close(session);
    }

    void evict(int session) {
        body.code(Change.EVICTED).varint(session);
        state.sessions.evict(session);
    }

    void forget(int session, long upTo) {
        body.code(Change.FORGOTTEN).varint(session).varint(upTo);
        state.sessions.forget(session, upTo);
    }

    void charge(int order, long keyTag) {
        body.code(Change.ORDER_CHARGED).varint(order).varint(keyTag);
        state.charge(order, keyTag);
    }

    public void accept(Request request, int subject) {
        int shard = state.pair(request.pair).shard();
        if (Change.FIRST_SHARD_CODE + shard <= 0xFF) {
            body.u8(Change.FIRST_SHARD_CODE + shard);
        } else {
            body.code(Change.ACCEPTED).varint(shard);
        }
        slice(shard).request(request);
        barriers.onSending(shard, request.account);
        finder.onAdded(state.accept(request, subject));
        noteOrigin(request);
        if (request.nameCheck != 0 && request.action == Action.NEW && request.options.once()) {
            int receipt = state.receipts.find(request.account, request.clientOrderId);
            body.code(Change.NAME_NOTED).varint(receipt).varint(Integer.toUnsignedLong(request.nameCheck));
            state.receipts.noteName(receipt, request.nameCheck);
        }
    }

    void answerMassCancel(int session, long number, int removals) {
        body.code(Change.MASS_CANCELLED).varint(session).varint(number).varint(removals);
        state.sessions.remember(session, number, Sessions.accepted(removals));
    }

    /** For a request marked once that is rejected, or is a mass cancel. The kind is from {@link Receipt#kind}. */
    void keepReceipt(Request request, long kind, long total) {
        long fingerprint = Receipt.fingerprint(request);
        body.code(Change.RECEIPT_KEPT)
                .varint(request.account)
                .varint(request.clientOrderId)
                .varint(fingerprint);
        body.varint(kind).varint(request.price).varint(total).varint(request.target);
        state.receipts.addFinished(
                request.account, request.clientOrderId, fingerprint, kind, request.price, total, request.target);
        noteOrigin(request);
    }

    private void noteOrigin(Request request) {
        if (request.origin < 0 && request.options.once()) {
            int receipt = state.receipts.find(request.account, request.clientOrderId);
            body.code(Change.ORIGIN_NOTED).varint(receipt).varint(Integer.toUnsignedLong(request.origin));
            state.receipts.noteOrigin(receipt, request.origin);
        }
    }

    void finishRequest(int receipt, Outcome outcome) {
        body.code(Change.REQUEST_FINISHED).varint(receipt).code(outcome);
        state.receipts.finish(receipt, outcome);
    }

    void finishOrder(int order, Outcome outcome, long price, long total) {
        body.code(Change.ORDER_FINISHED)
                .varint(order)
                .code(outcome)
                .varint(price)
                .varint(total);
        state.finishOrder(order, outcome, price, total);
    }

    void fileReceipts(int count, long seconds) {
        body.code(Change.RECEIPTS_FILED).varint(count).varint(seconds);
        state.receipts.fileOldest(count, seconds);
    }

    void dropReceiptPage() {
        body.code(Change.RECEIPT_PAGE_DROPPED);
        state.receipts.dropOldestPage();
    }

    void noteReplace(int order, Sending sending, boolean isNewest) {
        sending.write(body.code(Change.REPLACE_NOTED).varint(order)).flag(isNewest);
        state.receipts.successors.noteReplace(order, sending, isNewest);
    }

    void noteMassCancel(long account, int pair, Sending sending, boolean isNewest, long date) {
        body.code(Change.MASS_CANCEL_NOTED).varint(account).signed(pair);
        sending.write(body).flag(isNewest).varint(date);
        state.receipts.successors.noteMassCancel(account, pair, sending, isNewest, date);
    }

    void forgetMassCancel(int slot) {
        body.code(Change.MASS_CANCEL_FORGOTTEN).varint(slot);
        state.receipts.successors.forget(slot);
    }

    void serveHistory(long history, long micros) {
        body.code(Change.HISTORY_SERVED).varint(history).varint(micros);
        state.receipts.serveHistory(history, micros);
    }

    void noteFill(int order, long timeMicros, long tradeSeq, boolean maker, long price, long lots, long fee) {
        body.code(Change.FILL_NOTED)
                .varint(order)
                .varint(timeMicros)
                .varint(tradeSeq)
                .flag(maker);
        body.varint(price).varint(lots).varint(fee);
        state.noteFill(order, timeMicros, tradeSeq, maker, price, lots, fee);
    }

    void rename(int order, String label) {
        body.code(Change.RENAMED).varint(order).text(label);
        finder.onChanging(order);
        state.rename(order, label);
    }

    public int startTimer(long keyTag, long name, long account, long timeoutMillis) {
        body.code(Change.TIMER_STARTED)
                .varint(keyTag)
                .varint(name)
                .varint(account)
                .varint(timeoutMillis);
        return state.timers.start(keyTag, name, account, timeoutMillis);
    }

    public int openTape(long keyTag, long name, long writer) {
        body.code(Change.TAPE_OPENED).varint(keyTag).varint(name).varint(writer);
        return state.tapes.open(keyTag, name, writer);
    }

    public void appendToTape(int tape, Decoder bytes) {
        body.code(Change.TAPE_APPENDED).varint(tape).varint(bytes.remaining());
        body.raw(bytes.array(), bytes.offset(), bytes.remaining());
        state.tapes.append(tape, bytes);
    }

    public void sealTape(int tape, long start) {
        body.code(Change.TAPE_SEALED).varint(tape).varint(start);
        state.tapes.seal(tape, start);
    }

    public void noteTapeUse(int tape, long micros, boolean idle) {
        body.code(Change.TAPE_USED).varint(tape).varint(micros).varint(idle ? 1 : 0);
        state.tapes.noteUse(tape, micros, idle);
    }

    public void evictTape(int tape) {
        body.code(Change.TAPE_EVICTED).varint(tape);
        state.tapes.evict(tape);
    }

    public void removeTape(int tape) {
        body.code(Change.TAPE_REMOVED).varint(tape);
        state.tapes.remove(tape);
    }

    public void bindTimer(int timer, long sessionId) {
        body.code(Change.TIMER_BOUND).varint(timer).varint(sessionId);
        state.fences.bind(timer, sessionId);
    }

    void raiseFence(int session, long account) {
        body.code(Change.FENCE_RAISED).varint(session).varint(account);
        state.fences.raise(session, account);
    }

    void liftFence(int session) {
        body.code(Change.FENCE_LIFTED).varint(session);
        state.fences.lift(session);
    }

    public void numberKey(int session, long keyTag) {
        body.code(Change.KEY_NUMBERED).varint(session).varint(keyTag);
        state.keyNumbers.give(session, keyTag);
    }

    public void freeKeyNumber(int number) {
        body.code(Change.KEY_NUMBER_FREED).varint(number);
        state.keyNumbers.free(number);
    }

    public void stopTimer(int timer) {
        body.code(Change.TIMER_STOPPED).varint(timer);
        state.timers.stop(timer);
    }

    void deny(int session, long number, Reason reason) {
        if (!inRun(Change.DENIED, session) || number != runNextNumber || reason != runReason) {
            body.code(Change.DENIED).varint(session).varint(number).varint(reason.ordinal());
            startRun(Change.DENIED, session);
            runReason = reason;
        }
        runNextNumber = number + 1;
        extendRun();
        state.sessions.remember(session, number, Sessions.denied(reason));
    }

    void useReserve(int order) {
        body.code(Change.RESERVE_USED).varint(order);
        state.orders.useReserve(order);
    }

    void fill(int order, long price, long lots, long fee) {
        body.code(Change.FILLED).varint(order).varint(price).varint(lots).varint(fee);
        finder.onChanging(order);
        state.fill(order, price, lots, fee);
    }

    void collectFee(int shard, int asset, long units) {
        body.code(Change.FEE_COLLECTED).varint(shard).varint(asset).varint(units);
        state.collectFee(shard, asset, units);
    }

    void release(int order, long units) {
        body.code(Change.RELEASED).varint(order).varint(units);
        state.release(order, units);
    }

    void end(int order, long released) {
        if (released == state.usualRelease(order)) {
            body.code(Change.ENDED).varint(order);
        } else {
            body.code(Change.ENDED_RELEASING).varint(order).varint(released);
        }
        finder.onEnding(order);
        state.end(order, released);
    }

    /** The price and total are zero if the replace failed. */
    void endReplace(int order, boolean heldLock, long price, long total) {
        body.code(Change.REPLACE_ENDED).varint(order).flag(heldLock);
        body.varint(price).varint(total);
        finder.onChanging(order);
        state.endReplace(order, heldLock, price, total);
    }

    void endOrphanedReplace(int shard, int balance, long released) {
        body.code(Change.ORPHANED_REPLACE_ENDED).varint(shard).varint(balance).varint(released);
        state.endOrphanedReplace(shard, balance, released);
    }

    void applyResults(int shard, long stamp, int requests, int trades) {
        body.code(Change.RESULTS_APPLIED).varint(shard).signed(stamp - resultStamp);
        body.varint(requests).varint(trades);
        resultStamp = stamp;
        state.lanes.applyResults(shard, stamp, requests, trades);
    }

    void post(int shard, int balance, long units) {
        body.code(Change.POSTED).varint(shard).varint(balance).signed(units);
        state.settle(shard, balance, units);
    }

    void applyLedger(int lane, int movements) {
        body.code(Change.LEDGER_APPLIED).varint(lane).varint(movements);
        state.lanes.settle(lane, movements);
    }

    public int startChunk(String batchId, String contentHash, String keyId) {
        body.code(Change.CHUNK_STARTED).text(batchId).text(contentHash).text(keyId);
        return state.batches.open(batchId, contentHash);
    }

    public void transfer(int batch, Transfer transfer) {
        if (!inRun(Change.TRANSFERRED, batch)) {
            body.code(Change.TRANSFERRED).varint(batch);
            startRun(Change.TRANSFERRED, batch);
        }
        extendRun();
        slice(state.listing().transferLane()).transfer(transfer);
        state.transfer(batch, transfer.account, transfer.asset, transfer.units);
    }

    public void failTransfer(int batch, Reason reason) {
        body.code(Change.TRANSFER_FAILED).varint(batch).varint(reason.ordinal());
        state.batches.failRow(batch, reason);
    }

    public void passRow(int batch) {
        body.code(Change.ROW_PASSED).varint(batch);
        state.passRow(batch);
    }

    public void digestRows(int batch, long block, Digest digest, long keyTag) {
        body.code(Change.ROWS_DIGESTED).varint(batch).varint(block);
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

    private SliceWriter slice(int lane) {
        if (lane >= slices.length) {
            addSlices(lane + 1);
        }
        return slices[lane];
    }

    private void addSlices(int count) {
        int known = slices.length;
        slices = Arrays.copyOf(slices, count);
        for (int lane = known; lane < count; lane++) {
            slices[lane] = new SliceWriter(context.slice(lane));
        }
    }
}
