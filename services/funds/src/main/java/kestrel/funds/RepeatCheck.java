package kestrel.funds;

import kestrel.funds.tables.Receipt;
import kestrel.funds.tables.ReceiptFile;
import kestrel.funds.tables.ReceiptShares;
import kestrel.funds.tables.Receipts;
import kestrel.protocol.Action;
import kestrel.protocol.History;
import kestrel.protocol.Outcome;
import kestrel.protocol.Reason;
import kestrel.protocol.Request;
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
final class RepeatCheck {
    private static final long NANOS_PER_SECOND = 1_000_000_000;
    private static final long MICROS_PER_SECOND = 1_000_000;
    private static final long FILING_NANOS = 10_000_000;

    /** On top of twice what was issued since the last filing, so that it gains ground however long the turns are. */
    private static final int FILED_PER_TURN = 512;

    /** Fewer than any full page holds, so that dropping keeps up with filing. */
    private static final int RECEIPTS_PER_PAGE = 24;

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
    private final Precedence precedence;

    private int nextMassCancel;
    private long dueNanos;
    private long seconds;
    private int issued;

    RepeatCheck(FundsState state, LeaderContext context, Recorder recorder, Capacity capacity) {
        this.state = state;
        this.receipts = state.receipts;
        precedence = new Precedence(state, context, recorder);
        firstSecond = receipts.lastDate();
        seconds = firstSecond;
        this.context = context;
        this.recorder = recorder;
        this.capacity = capacity;
    }

    /** The answer that an earlier request with the same id dictates, if any. */
    @Nullable
    Reason repeat(Request request) {
        if (!request.options.once()) {
            return null;
        }
        Receipt receipt = receipts.lookUp(request.account, request.clientOrderId);
        if (receipt == null) {
            return request.resent && isTooOld(request) ? Reason.TOO_OLD : null;
        }
        // The fate of this id is the other request's, so a copy of one that was a duplicate must not be sent to look
        // there.
        return isCopy(request, receipt) && !receipt.isOfDuplicate() ? Reason.REPEATED : Reason.DUPLICATE_ID;
    }

    /** Whether an earlier copy was rejected as {@code unknown_pair}, and so before its terms were looked at. */
    boolean cameBeforeItsPair(Request request) {
        Receipt receipt = request.options.once() ? receipts.lookUp(request.account, request.clientOrderId) : null;
        return receipt != null && receipt.wasRejectedAs(Reason.UNKNOWN_PAIR) && isCopy(request, receipt);
    }

    private boolean isCopy(Request request, Receipt receipt) {
        return receipt.isOf(request) || (state.isListed(request.pair) && receipt.isOf(beforeListing(request)));
    }

    /** Whether an earlier copy could have been taken although there is no receipt: forgotten, or lost with its history. */
    private boolean isTooOld(Request resent) {
        long nowMicros = context.micros();
        boolean dated = precedence.datedMicros(resent) != 0;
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
                || (dated && earliestDate <= receipts.forgotten.lastDate())
                || earliestDate < receipts.untracedDate();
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

    /**
     * The answer to a copy that could otherwise take effect after a cancel, replace or mass cancel that followed its first, or
     * null. Within the window it is a refusal, which is true even if the copy was the later one, and leaves its sender the id.
     * An order that is not resent is held back only if a cancel or replace has missed it, and then for good.
     */
    @Nullable
    Reason holdBack(Attachment from, Request request) {
        // A paused partition refuses all, and what it noted now would not reach the one that is being split off.
        if (!request.options.once() || state.isPaused()) {
            return null;
        }
        if (!request.resent) {
            return request.action == Action.NEW && wasMissed(request.account, request.clientOrderId, request.pair)
                    ? Reason.OVERTAKEN
                    : null;
        }
        Receipt mark = markOf(request.account, -request.clientOrderId);
        mark = mark != null ? mark : markOf(request.account, request.clientOrderId);
        long markedMicros = mark == null ? context.micros() : mark.markedMicros();
        if (mark == null && precedence.isLatest(from, request)) {
            return null;
        }
        long datedMicros = precedence.datedMicros(request);
        if (context.micros() - (datedMicros != 0 ? datedMicros : markedMicros) >= Fate.MIN_WINDOW_MICROS) {
            return Reason.TOO_OLD;
        }
        // Without a date, its next copies would look ever younger.
        if (mark == null && datedMicros == 0 && hasRoomFor(from.throttle, request)) {
            mark(from.throttle, request, -request.clientOrderId);
        }
        return Reason.OVERLOADED;
    }

    /** See {@link Precedence#scopeOf}. */
    int[] scopeOf(Attachment from, Request massCancel, int[] orders) {
        return precedence.scopeOf(from, massCancel, orders);
    }

    void onUpgrade() {
        // A restore leaves the venue halted, so an earlier release has served one that is open.
        boolean wasServed =
                state.listing().history() != History.FIRST && !state.listing().isHalted();
        if (wasServed) {
            // It kept no date for that. Copies from its last minute are held back as overtaken, and so are never new
            // either.
            recorder.serveHistory(
                    state.listing().history(), Stamp.micros(context.stampFloor()) - Fate.MIN_WINDOW_MICROS);
        }
        if (wasServed || receipts.bytes() > 0) {
            precedence.onUpgrade(seconds);
        }
    }

    void onRefused(Attachment from, Request request) {
        precedence.onRefused(from, request);
    }

    /** For a request that is accepted, before it is. The subject is as from {@link FundsState#subjectOf}. */
    void onAccepted(Attachment from, Request request, int subject) {
        if (request.options.once()) {
            count(from.throttle);
            // A target that funds does not know may be on its way, or have been refused and be sent again.
            if (request.action != Action.NEW
                    && receipts.lookUp(request.account, request.target) == null
                    && state.orders.findTarget(request) == RecordTable.NONE
                    && !wasMissed(request.account, request.target, request.pair)) {
                markMiss(from.throttle, request);
            }
        }
        precedence.onAccepted(from, request, subject);
    }

    /** A cancel or replace reaches only its own pair. */
    private boolean wasMissed(long account, long id, int pair) {
        Receipt mark = markOf(account, id);
        return mark != null && (mark.pair() == pair || markOf(account, idOnPair(id, pair)) != null);
    }

    /** An id's mark has one pair, so a miss on another gets a mark of its own. */
    private void markMiss(Throttle key, Request cause) {
        if (markOf(cause.account, cause.target) == null) {
            mark(key, cause, cause.target);
        } else {
            miss.cancel(-cause.account, idOnPair(cause.target, cause.pair), cause.pair, cause.target);
            keep(key, miss, Receipt.kind(miss, Fate.State.REJECTED, Reason.OVERTAKEN.ordinal()), 0);
        }
    }

    private static long idOnPair(long id, int pair) {
        return (id + (pair + 1L) * 0x9E37_79B9_7F4A_7C15L) | Long.MIN_VALUE;
    }

    private @Nullable Receipt markOf(long account, long id) {
        return receipts.lookUp(-account, id);
    }

    /**
     * Notes that a cancel or replace has missed this id or, if it is negated, that an undated copy with it was held back. The
     * mark ages like any receipt, under an account that nobody can name.
     */
    private void mark(Throttle key, Request cause, long id) {
        miss.cancel(-cause.account, id, cause.pair, id);
        keep(key, miss, Receipt.kindOfMark(miss, id > cause.clientOrderId), context.micros());
    }

    boolean hasRoomFor(Throttle key, Request request) {
        if (!request.options.once()) {
            return true;
        }
        long freeBytes = capacity.limits().receiptBytes() - receipts.bytes();
        if (freeBytes > receipts.bytes()) {
            return true;
        }
        long held = receipts.shares.countAt(key.keyTag, seconds) + key.uncountedReceipts;
        return held * ReceiptFile.USUAL_BYTES < SHARE_OF_FREE * freeBytes;
    }

    /** Returns the reason to answer with. A rejection that cannot be remembered becomes a refusal. */
    Reason keepRejection(Throttle key, Request request, Reason reason) {
        if (!hasRoomFor(key, request)) {
            return Reason.AT_CAPACITY;
        }
        if (request.options.once()) {
            keep(key, request, Receipt.kind(request, Fate.State.REJECTED, reason.ordinal()), request.quantity);
        }
        return reason;
    }

    void keepMassCancel(Attachment from, Request request, int[] orders) {
        if (request.options.once()) {
            long kind = Receipt.kind(request, Fate.State.DONE, Outcome.APPLIED.ordinal());
            keep(from.throttle, request, kind, orders.length);
            precedence.onMassCancel(from, request, orders, seconds);
        }
    }

    /** Takes the time for which this leader has run, and returns whether there is more to do at once. */
    boolean work(long nowNanos) {
        if (nowNanos < dueNanos) {
            return false;
        }
        seconds = firstSecond + nowNanos / NANOS_PER_SECOND;
        if (state.venue() != null && receipts.servedHistory() != state.listing().history()) {
            recorder.serveHistory(state.listing().history(), context.micros());
        }
        int most = FILED_PER_TURN + 2 * issued;
        issued = 0;
        int finished = receipts.countFinished(most);
        if (finished > 0) {
            recorder.fileReceipts(finished, seconds);
        }
        for (int left = most / RECEIPTS_PER_PAGE; left > 0 && isOldestPageDue(); left--) {
            recorder.dropReceiptPage();
        }
        forgetMassCancels(most);
        boolean more = finished == most || isOldestPageDue();
        dueNanos = more ? nowNanos : nowNanos + FILING_NANOS;
        return more;
    }

    private void forgetMassCancels(int slots) {
        int limit = receipts.successors.massCancelSlotLimit();
        for (int left = Math.min(slots, limit - 1); left > 0; left--) {
            nextMassCancel = nextMassCancel + 1 < limit ? nextMassCancel + 1 : 1;
            if (receipts.successors.isDue(nextMassCancel)) {
                recorder.forgetMassCancel(nextMassCancel);
            }
        }
    }

    private boolean isOldestPageDue() {
        boolean tight = receipts.file.bytes() > capacity.limits().receiptBytes() / LONG_WINDOW_PART;
        return receipts.file.startsBefore(seconds - (tight ? Fate.MIN_WINDOW_SECONDS : Fate.MAX_WINDOW_SECONDS));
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
