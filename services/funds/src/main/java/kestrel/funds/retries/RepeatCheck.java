package kestrel.funds.retries;

import kestrel.funds.FundsState;
import kestrel.funds.changes.Recorder;
import kestrel.funds.sessions.Attachment;
import kestrel.funds.shares.Capacity;
import kestrel.funds.shares.ReceiptShares;
import kestrel.funds.shares.Throttle;
import kestrel.protocol.Action;
import kestrel.protocol.History;
import kestrel.protocol.OrderField;
import kestrel.protocol.Outcome;
import kestrel.protocol.Quotes;
import kestrel.protocol.Reason;
import kestrel.protocol.Request;
import kestrel.protocol.RequestOptions;
import kestrel.protocol.Rulebook;
import kestrel.protocol.Stamp;
import kestrel.protocol.UnlistedPair;
import kestrel.protocol.funds.Fate;
import kestrel.state.LeaderContext;
import kestrel.state.RecordTable;
import org.jspecify.annotations.Nullable;

/**
 * The leader's side of {@link Receipts}: recognises repeats, keeps rejections, shares the room out among keys, and forgets
 * what is old enough. Dates count the seconds for which leaders have run, so no wall clock can shorten the window.
 */
public final class RepeatCheck {
    private static final long NANOS_PER_SECOND = 1_000_000_000;
    private static final long MICROS_PER_SECOND = 1_000_000;
    private static final long ODD = 0x9E37_79B9_7F4A_7C15L;
    private static final long TURN_NANOS = 1_000_000;

    /** On top of twice what was issued since the last turn, so that dropping gains ground however long the turns are. */
    private static final int DROPPED_PER_TURN = 512;

    /** The long window gets one part in this many of the room, so the rest takes memory only at a rate that needs it. */
    private static final int LONG_WINDOW_PART = 8;

    /** A key may hold this many times the room that is free. So one can use most of it, and none can use it up. */
    private static final int SHARE_OF_FREE = 8;

    private final FundsState state;
    private final Receipts receipts;

    private final LeaderContext context;
    private final Recorder recorder;
    private final Request miss = new Request();
    private final Request disguised = new Request();
    private final Capacity capacity;
    private final long firstSecond;

    private long dueNanos;
    private long seconds;
    private int issued;

    public RepeatCheck(FundsState state, LeaderContext context, Recorder recorder, Capacity capacity) {
        this.state = state;
        this.receipts = state.receipts;

        firstSecond = receipts.lastDate();
        seconds = firstSecond;
        this.context = context;
        this.recorder = recorder;
        this.capacity = capacity;
    }

    /** The answer that an earlier request with the same id dictates, if any. */
    public @Nullable Reason repeat(Request request) {
        if (!request.once()) {
            return null;
        }
        Receipt receipt = earlier(request);
        if (receipt == null) {
            boolean isResent = request.isRetry() || (request.firstSentMicros != 0 && request.sequence() != 0);
            return isResent && isTooOld(request) ? Reason.TOO_OLD : null;
        }
        if (isOutdatedBy(receipt, request)) {
            return null;
        }
        // The fate of this id is the other request's, so a copy of one that was a duplicate must not be sent to look
        // there.
        return isCopy(request, receipt) && !receipt.isOfDuplicate() ? Reason.REPEATED : Reason.DUPLICATE_ID;
    }

    /**
     * Whether neither {@link #repeat} nor {@link #whyTooLate} has anything against an order, cancel or replace whose id no open order has.
     * On any doubt it is false.
     */
    public boolean isFirstSending(Request request) {
        return !request.once()
                || (!request.resent
                        && request.firstSentMicros == 0
                        && !receipts.has(request.account, request.clientOrderId)
                        && (request.action != Action.NEW || !wasMissed(request)));
    }

    /** Settles whether a FIX quote that is no {@link #repeat} gets a receipt, and where. */
    public void placeReceipt(Request quote) {
        if (quote.action != Action.QUOTE || quote.get(OrderField.ID_APART) == 0 || !quote.once()) {
            return;
        }
        if (earlier(quote) != null) {
            Quotes.outdate(quote.with(RequestOptions.NONE));
        } else {
            quote.with(OrderField.ID_APART, firstOnPair(quote) == null ? Quotes.APART : Quotes.APART_FROM_REJECTED);
        }
    }

    /** FIX has no answer that stands for an earlier one. So a quote under an accepted one's id is taken, and its shard reports it as too late. */
    private static boolean isOutdatedBy(Receipt earlier, Request quote) {
        return quote.action == Action.QUOTE && quote.get(OrderField.ID_APART) != 0 && !earlier.wasRejected();
    }

    /** A fault in the terms is the answer, unless an earlier copy may have met no grid, or another one. */
    public @Nullable Reason weighFault(Request request, @Nullable Reason fault) {
        if (fault == null || !request.once()) {
            return fault;
        }
        Receipt receipt = earlier(request);
        if (receipt != null && receipt.pair() > request.pair && isOfOtherListing(receipt, request)) {
            // Its API has yet to hear of the grid on which the first copy was read.
            return Reason.NOT_READY;
        }
        // The terms may be right on the grid that the pair has now.
        Reason verdict = state.isReadOnEndedGrid(request) ? Reason.NOT_READY : fault;
        if (state.isListed(request.pair) && state.pair(request.pair).hasPredecessor()) {
            Reason repeat = repeat(request);
            return repeat == Reason.REPEATED || repeat == Reason.TOO_OLD ? repeat : verdict;
        }
        return receipt != null && receipt.wasRejectedAs(Reason.UNKNOWN_PAIR) && isCopy(request, receipt)
                ? Reason.REPEATED
                : verdict;
    }

    private @Nullable Receipt earlier(Request request) {
        if (request.action != Action.QUOTE) {
            return receipts.lookUp(request.account, request.clientOrderId);
        }
        Receipt first = firstOnPair(request);
        return first != null && isPullAfter(first, request)
                ? state.receiptOfPull(request.account, request.clientOrderId, request.pair)
                : first;
    }

    private @Nullable Receipt firstOnPair(Request quote) {
        return state.quotes.receipt(quote.account, quote.clientOrderId, quote.pair);
    }

    /** A FIX engine may pull under the id of the quote that was just rejected. */
    private boolean isPullAfter(Receipt first, Request quote) {
        boolean isMeantAsPull = quote.isPull() && Quotes.verdict(quote) == null;
        return isMeantAsPull && quote.get(OrderField.ID_APART) != 0 && first.wasRejected() && !isCopy(quote, first);
    }

    private boolean isCopy(Request request, Receipt receipt) {
        return receipt.isOf(request)
                || (state.isListed(request.pair)
                        && (receipt.isOf(beforeListing(request)) || isCopyOnOtherGrid(request, receipt)));
    }

    /** An API that takes decimals reads a resend by the grid of that moment. */
    private boolean isCopyOnOtherGrid(Request request, Receipt receipt) {
        if (!isOfOtherListing(receipt, request)) {
            return false;
        }
        if (request.fields().hasBytes(OrderField.EARLIER_FINGERPRINTS)) {
            return receipt.isOfEarlierReading(request);
        }
        return Regrid.move(disguised.copyFrom(request), state.pair(request.pair), state.pair(receipt.pair()))
                && receipt.isOf(disguised);
    }

    private boolean isOfOtherListing(Receipt receipt, Request request) {
        return receipt.pair() != request.pair && state.originOf(receipt.pair()) == state.originOf(request.pair);
    }

    /** Whether an earlier copy could have been taken although there is no receipt: forgotten, or lost with its history. */
    private boolean isTooOld(Request resent) {
        long nowMicros = context.micros();
        boolean dated = resent.firstSentMicros > 0 && resent.firstSentMicros - nowMicros <= Fate.SKEW_MICROS;
        long ageMicros = dated
                ? nowMicros - resent.firstSentMicros + Fate.SKEW_MICROS
                : Fate.MAX_WINDOW_SECONDS * MICROS_PER_SECOND;
        if (Math.max(0, nowMicros - ageMicros) < historyBegunMicros()) {
            return true;
        }
        if (ageMicros < Fate.MIN_WINDOW_MICROS) {
            return false;
        }
        // Dates run no faster than the clock, so the first copy's is no earlier than this.
        long earliestDate = Math.max(0, seconds - Math.ceilDiv(ageMicros, MICROS_PER_SECOND));
        return receipts.forgotten.mayHold(resent.account, resent.clientOrderId)
                || (resent.action == Action.QUOTE
                        && receipts.forgotten.lastDate() >= 0
                        && !state.quotes.isNewest(resent))
                || (dated && earliestDate <= receipts.forgotten.lastDate())
                || earliestDate < receipts.earlier.untracedDate();
    }

    /** The history before may have gone on after the restore, until its cluster was stopped to make way for this one. */
    private long historyBegunMicros() {
        long history = state.listing().history();
        return Math.max(
                History.begunMicros(history),
                receipts.servedHistory() == history ? receipts.servedSinceMicros() : context.micros());
    }

    /** What a copy looked like that came before its pair was listed. */
    private Request beforeListing(Request request) {
        return UnlistedPair.disguise(
                disguised.copyFrom(request), state.pair(request.pair).name());
    }

    /** Makes a retry of a FIX message that its session has gone past. Call it as requests come, as accounts are decided out of order. */
    public void onArrival(Attachment from, Request request) {
        if (request.isResentInSession()
                && receipts.cutoffs.hasPassed(from.throttle.keyTag, nameOf(from), request.sequence())) {
            request.resent = true;
        }
    }

    /** Why a request that has no receipt may never act, or null. */
    public @Nullable Reason whyTooLate(Attachment from, Request request) {
        if (request.isRetry() || (request.isResentInSession() && isCutOff(from, request))) {
            return Reason.NOT_RECEIVED;
        }
        boolean isMissed = request.once() && request.action == Action.NEW && wasMissed(request);
        return isMissed ? Reason.OVERTAKEN : null;
    }

    /** A replace cannot bring back what a mass cancel took. */
    private boolean isCutOff(Attachment from, Request request) {
        return isCutOff(from, request, ResendCutoffs.EVERY_ACCOUNT)
                || (request.action == Action.NEW && isCutOff(from, request, request.account));
    }

    private boolean isCutOff(Attachment from, Request request, long account) {
        return receipts.cutoffs.wasCancelledByAnother(
                nameOf(from), account, state.originOf(request.pair), request.firstSentMicros);
    }

    /** Unlike its short number, it outlasts an eviction. */
    private static long nameOf(Attachment session) {
        return nameOf(session.throttle.keyTag, session.sessionId);
    }

    public static long nameOf(long keyTag, long sessionId) {
        return keyTag * ODD + sessionId;
    }

    /** Releases before 0.6.0 noted no cutoffs, so their last batch counts as one for every account. */
    public void onUpgradeFrom(Rulebook earlier) {
        long lastMicros = Stamp.micros(context.stampFloor());
        // A restore leaves the venue halted, so one that is open has been served. Only since 0.5.0 is that noted.
        if (!earlier.includes(Rulebook.V0_5)
                && state.listing().history() != History.FIRST
                && !state.listing().isHalted()) {
            recorder.serveHistory(state.listing().history(), lastMicros - Fate.MIN_WINDOW_MICROS);
        }
        if (receipts.bytes() > 0) {
            recorder.noteCutoff(0, ResendCutoffs.EVERY_ACCOUNT, Request.ALL_PAIRS, lastMicros, seconds);
        }
    }

    /** For a request that is accepted, before it is. The target is that of {@link kestrel.funds.orders.Orders#findTarget}, if it has one. */
    public void onAccepted(Attachment from, Request request, int target) {
        if (!request.once()) {
            return;
        }
        count(from.throttle);
        if (request.action == Action.REPLACE) {
            noteSequence(from, request);
        }
        // A target that funds does not know may be on its way.
        if (request.action != Action.NEW
                && !request.isOfLadder()
                && target == RecordTable.NONE
                && receipts.lookUp(request.account, request.target) == null
                && !wasMissed(request)) {
            miss.cancel(
                    -request.account,
                    idOfMiss(request.order(), state.originOf(request.pair)),
                    request.pair,
                    request.target);
            keep(from.throttle, miss, Receipt.kind(miss, Fate.State.REJECTED, Reason.OVERTAKEN.ordinal()), 0);
        }
    }

    private void noteSequence(Attachment from, Request request) {
        if (request.sequence() != 0) {
            recorder.noteSequence(from.throttle.keyTag, nameOf(from), request.sequence(), seconds);
        }
    }

    /** Whether a cancel or replace has missed the request's order. That ages like a receipt, of an account that nobody can name. */
    private boolean wasMissed(Request request) {
        return receipts.has(-request.account, idOfMiss(request.order(), state.originOf(request.pair)));
    }

    /** A cancel or replace reaches only its own pair. */
    public static long idOfMiss(long order, int pair) {
        return (order + (pair + 1L) * ODD) | Long.MIN_VALUE;
    }

    /** Whether every key has room for so many more requests, even if each leaves three rows. */
    public boolean isAmpleFor(int requests) {
        return 2 * (receipts.bytes() + 3L * Receipts.MAX_BYTES * requests)
                < capacity.limits().receiptBytes();
    }

    public boolean hasRoomFor(Throttle key, Request request) {
        if (!request.once()) {
            return true;
        }
        long freeBytes = capacity.limits().receiptBytes() - receipts.bytes();
        if (freeBytes > receipts.bytes()) {
            return true;
        }
        long held = receipts.shares.countAt(key.keyTag, seconds) + key.uncountedReceipts;
        return held * Receipts.USUAL_BYTES < SHARE_OF_FREE * freeBytes;
    }

    /** Returns the reason to answer with. A rejection that cannot be remembered becomes a refusal. */
    public Reason keepRejection(Throttle key, Request request, Reason reason) {
        if (!hasRoomFor(key, request)) {
            return Reason.AT_CAPACITY;
        }
        placeReceipt(request);
        if (request.once()) {
            keep(key, request, Receipt.kind(request, Fate.State.REJECTED, reason.ordinal()), request.quantity);
        }
        return reason;
    }

    public void keepMassCancel(Attachment from, Request request, int[] orders) {
        if (request.once()) {
            long kind = Receipt.kind(request, Fate.State.DONE, Outcome.APPLIED.ordinal());
            keep(from.throttle, request, kind, orders.length);
            noteSequence(from, request);
            recorder.noteCutoff(nameOf(from), request.account, state.originOf(request.pair), context.micros(), seconds);
        }
    }

    /** Takes the time for which this leader has run, and returns whether there is more to do at once. */
    public boolean work(long nowNanos) {
        if (nowNanos < dueNanos) {
            return false;
        }
        seconds = firstSecond + nowNanos / NANOS_PER_SECOND;
        if (state.venue() != null && receipts.servedHistory() != state.listing().history()) {
            recorder.serveHistory(state.listing().history(), context.micros());
        }
        if (receipts.awaitsDate(seconds)) {
            recorder.dateReceipts(seconds);
        }
        boolean more = recorder.earlierReceipts.work(issued, seconds, oldestKeptDate());
        for (int left = DROPPED_PER_TURN + 2 * issued; left > 0 && receipts.startsBefore(oldestKeptDate()); ) {
            left -= recorder.dropReceiptPage();
        }
        issued = 0;
        more |= receipts.startsBefore(oldestKeptDate());
        dueNanos = more ? nowNanos : nowNanos + TURN_NANOS;
        return more;
    }

    private long oldestKeptDate() {
        boolean tight = receipts.agingBytes() > capacity.limits().receiptBytes() / LONG_WINDOW_PART;
        return seconds - (tight ? Fate.MIN_WINDOW_SECONDS : Fate.MAX_WINDOW_SECONDS);
    }

    private void keep(Throttle key, Request request, long kind, long total) {
        count(key);
        recorder.keepReceipt(request, kind, total);
    }

    private void count(Throttle key) {
        if (++key.uncountedReceipts == ReceiptShares.STEP) {
            key.uncountedReceipts = 0;
            recorder.countReceipts(key.keyTag, seconds);
        }
        issued++;
    }
}
