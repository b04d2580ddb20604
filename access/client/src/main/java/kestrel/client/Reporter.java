package kestrel.client;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import kestrel.protocol.Action;
import kestrel.protocol.Decoder;
import kestrel.protocol.LadderChange;
import kestrel.protocol.LevelList;
import kestrel.protocol.Listing;
import kestrel.protocol.MalformedException;
import kestrel.protocol.OrderField;
import kestrel.protocol.OrderState;
import kestrel.protocol.Outcome;
import kestrel.protocol.Reason;
import kestrel.protocol.Removal;
import kestrel.protocol.Request;
import kestrel.protocol.Stamp;
import kestrel.protocol.Subject;
import kestrel.protocol.client.Accounts;
import kestrel.protocol.client.GatewayMessage;
import kestrel.protocol.client.LaneEvent;
import kestrel.protocol.client.MissedFill;
import kestrel.protocol.client.Notice;
import kestrel.protocol.client.ReportCursor;
import kestrel.protocol.client.ReportReader;
import kestrel.protocol.client.ReversedFill;
import kestrel.protocol.funds.AnswerRun;
import kestrel.protocol.funds.Fate;
import kestrel.protocol.funds.Fill;
import org.jspecify.annotations.Nullable;

/** Merges funds' answers and the shards' events into reports, so that each is told once. */
final class Reporter {
    private final ReportListener listener;
    private final Accounts accounts;
    private final boolean promptAnswers;
    private final Report report = new Report();
    private final AnswerRun answers = new AnswerRun();
    private final ReportReader events = new ReportReader();
    private final Function<Request, CompletableFuture<Fate>> fates;

    private final Consumer<Notice.PhaseChanged> phases;

    /** Runs reporting that no frame has started, unless the client has stopped. */
    private final Consumer<Runnable> later;

    private boolean own;
    private long tag;
    private boolean firstResult;
    private boolean continued;
    private boolean unfinished;
    /** Of the last level that has traded. */
    private long levelPrice;

    /** For each shard, the session's request whose events go on in a later frame. */
    private final Map<Integer, CutShort> cutShort = new HashMap<>();

    /** @param owesFirstResult whether its pieces so far have only ended other accounts' orders */
    private record CutShort(int pair, long pairSeq, long tag, boolean owesFirstResult) {}

    /**
     * Having one also loads its class early. The JVM would otherwise discard the compiled {@link #onReports} at the first request that is
     * cut short, which comes in a crash (journal/crash-waves.md).
     */
    private static final CutShort NOT_CUT_SHORT = new CutShort(-1, 0, 0, false);

    Reporter(
            ReportListener listener,
            Accounts accounts,
            ClientOptions options,
            Function<Request, CompletableFuture<Fate>> fates,
            Consumer<Runnable> later,
            Consumer<Notice.PhaseChanged> phases) {
        this.phases = phases;
        this.fates = fates;
        this.later = later;
        this.listener = listener;
        this.accounts = accounts;
        promptAnswers = options.promptAnswers;
    }

    /** Returns whether any request now waits for events that may never come. */
    boolean onAnswers(Window window, Decoder in) {
        boolean forgotten = false;
        answers.readHeader(in);
        while (answers.next(in)) {
            Window.Slot slot = window.unanswered(answers.number);
            if (slot == null) {
                continue;
            }
            if (answers.accepted) {
                onAccepted(window, slot);
            } else if (answers.reason == null && accounts.contains(slot.request.account)) {
                slot.state = Window.State.FORGOTTEN;
                forgotten = true;
            } else if (answers.reason == Reason.REPEATED) {
                askFate(window, slot.request);
            } else {

                window.close(slot);
                deny(slot.request, slot.tag, answers.reason);
            }
        }
        return forgotten;
    }

    /** Reports a request that was not accepted or, without a reason, one whose fate is not known. */
    void deny(Request request, long requestTag, @Nullable Reason reason) {
        Event event = reason == null ? Event.UNKNOWN : reason.retryable() ? Event.REFUSED : Event.REJECTED;
        answer(event, request, true, requestTag).reason = reason;
        listener.onReport(report);
    }

    /** Tells what can still be told of a stopped client's open requests. */
    void abandon(Window window) {
        for (Window.Slot slot : window.openSlots()) {
            if (slot.state == Window.State.UNANSWERED || slot.state == Window.State.FORGOTTEN) {
                deny(slot.request, slot.tag, null);
            } else if (slot.state == Window.State.ACCEPTED_QUIETLY) {
                acceptWithoutEvent(slot);
            }
        }
    }

    void onReports(Decoder in, ReportCursor cursor, List<Attachment> attachments, Listing listing) {
        events.readHeader(in);
        if (events.shard >= cursor.shards() || events.positionAfter <= cursor.position(events.shard)) {
            throw new MalformedException("reports do not follow the cursor");
        }
        while (in.hasRemaining()) {
            switch (events.next(in)) {
                case ACCEPTED -> {
                    Attachment attachment = attachments.get(listing.partitionOf(events.request.account));
                    // The request may have been sent before its account moved to a new partition.
                    for (int i = listing.splits().size() - 1; i >= 0 && ownSlot(attachment) == null; i--) {
                        Attachment earlier = attachments.get(listing.splits().get(i));
                        attachment = ownSlot(earlier) == null ? attachment : earlier;
                    }
                    if (events.request.action == Action.REMOVE) {
                        onRemoval(attachment, in);
                    } else if (events.request.isTriggered()) {
                        onTriggered();
                    } else {
                        onRequest(attachment);
                    }
                }
                case CONTINUED -> onContinued();
                case CAUSE, LATER -> {}
                case PHASE -> phases.accept(events.phase());
                case TAKER_FILL -> fill(ofRequester(Event.FILL, events.request.order()), false);
                case MAKER_FILL -> {
                    ofMaker(Event.FILL).publicId = events.publicId;
                    fill(report, events.madeTrade);
                }
                case RESTING -> resting();
                case CASCADE -> listener.onCascade(events.cascade());
                case LADDER -> onLadder(events.ladder);
                case DONE -> done();
            }
        }
        if (unfinished && own) {
            cutShort.put(events.shard, new CutShort(events.request.pair, events.pairSeq, tag, firstResult));
        }
        unfinished = false;
        cursor.advance(events.shard, events.positionAfter, events.chainAfter, events.stamp);
    }

    private void onContinued() {
        CutShort begun = Objects.requireNonNullElse(cutShort.remove(events.shard), NOT_CUT_SHORT);
        own = begun.pair == events.pair && begun.pairSeq == events.pairSeq;
        tag = own ? begun.tag : 0;
        firstResult = own && begun.owesFirstResult;
        continued = true;
        unfinished = true;
    }

    void onMissed(GatewayMessage.Missed missed, ReportCursor cursor) {
        int shard = missed.shard();
        if (shard >= cursor.shards() || missed.stamp() <= cursor.stamp(shard)) {
            throw new MalformedException("missed fills do not follow the cursor");
        }
        for (MissedFill fill : missed.fills()) {
            report.start(Event.FILL, fill.account(), fill.clientOrderId(), fill.pair());
            report.missed = fill;
            report.level = fill.level();
            report.lastQuote = fill.lastQuote();
            report.levelPrice = fill.level() ? fill.limit() : 0;
            report.order = fill.order();
            report.inUncross = fill.uncrossMicros() != 0;
            report.timeMicros = report.inUncross ? fill.uncrossMicros() : Stamp.micros(missed.stamp());
            report.tradeTimeMicros = report.timeMicros;
            report.pairSeq = fill.pairSeq();
            report.tradeSeq = fill.tradeSeq();
            report.side = fill.side();
            report.maker = fill.maker();
            report.price = fill.price();
            report.quantity = fill.quantity();
            report.fee = fill.fee();
            report.rebate = fill.rebate();
            report.makerTotal = fill.maker() ? fill.total() : 0;
            report.shard = shard;
            report.position = cursor.position(shard) + 1;
            listener.onReport(report);
        }
        cursor.passStamp(shard, missed.stamp());
    }

    void onNotices(GatewayMessage.Notices entry, ReportCursor cursor) {
        int lane = cursor.transferLane();
        boolean inGap = entry.position() == ReportCursor.UNSET;
        if (inGap ? entry.stamp() <= cursor.stamp(lane) : entry.position() <= cursor.position(lane)) {
            throw new MalformedException("notices do not follow the cursor");
        }
        for (LaneEvent event : entry.events()) {
            switch (event) {
                case Notice notice -> listener.onNotice(notice);
                case ReversedFill reversed ->
                    reverse(reversed, lane, inGap ? cursor.position(lane) + 1 : entry.position());
            }
        }
        if (inGap) {
            cursor.passStamp(lane, entry.stamp());
        } else {
            cursor.advance(lane, entry.position(), entry.chain(), entry.stamp());
        }
    }

    /** Closes the answered requests up to a number, whose events will never come. */
    void giveUpOnEvents(Window window, long lastNumber) {
        for (Window.Slot slot : window.openSlots()) {
            if (slot.state != Window.State.CLOSED && slot.request.number <= lastNumber) {
                Window.State state = slot.state;
                window.close(slot);
                if (state == Window.State.ACCEPTED_QUIETLY) {
                    acceptWithoutEvent(slot);
                } else if (state == Window.State.FORGOTTEN) {
                    deny(slot.request, slot.tag, null);
                }
            }
        }
    }

    private void acceptWithoutEvent(Window.Slot slot) {
        answer(Event.ACCEPTED, slot.request, true, slot.tag).locked = slot.locked;
        listener.onReport(report);
    }

    /** The request stays unanswered meanwhile, so that a checkpoint still holds it. */
    private void askFate(Window window, Request repeated) {
        long number = repeated.number;
        var _ = fates.apply(repeated)
                .whenComplete((fate, _) -> later.accept(() -> {
                    Window.Slot slot = window.unanswered(number);
                    if (slot != null) {
                        window.close(slot);
                        answer(Event.REJECTED, slot.request, true, slot.tag).reason = Reason.REPEATED;
                        report.fate = fate;
                        listener.onReport(report);
                    }
                }));
    }

    private void onAccepted(Window window, Window.Slot slot) {
        if (slot.request.action == Action.MASS_CANCEL) {
            acceptMassCancel(slot);
            if (answers.locked == 0) {
                endMassCancel(window, slot);
            } else if (!accounts.contains(slot.request.account)) {
                window.close(slot);
            }
            return;
        }
        if (!accounts.contains(slot.request.account)) {
            window.close(slot);
        } else if (!promptAnswers
                && (slot.request.action == Action.REPLACE ? answers.locked != 0 : slot.request.placesLevels())) {
            // Only the shard's event says which asset a replace has locked, or what a quote's asks have.
            slot.state = Window.State.ACCEPTED_QUIETLY;
            slot.locked = answers.locked;
            return;
        } else {
            slot.state = Window.State.ACCEPTED;
        }
        answer(Event.ACCEPTED, slot.request, true, slot.tag).locked = answers.locked;
        listener.onReport(report);
    }

    private void onRequest(Attachment attachment) {
        Request request = events.request;
        Window.Slot slot = ownSlot(attachment);
        boolean told = false;
        own = false;
        tag = 0;
        if (slot != null) {
            own = true;
            tag = slot.tag;
            told = slot.state == Window.State.ACCEPTED;
            attachment.window.close(slot);
        }
        firstResult = own;
        // A piece of another request may have had no event to take the mark.
        continued = false;
        unfinished = true;
        if (!told) {
            answer(Event.ACCEPTED, request, own, tag).locked = request.locked;
            if (request.action == Action.QUOTE) {
                report.lockedBase = request.get(OrderField.LOCKED_BASE);
            } else if (request.locked != 0) {
                report.side = request.side;
            }
            listener.onReport(report);
        }
    }

    /** Its request was answered when it began to wait, so these events are nobody's own, like a maker's. */
    private void onTriggered() {
        own = false;
        tag = 0;
        firstResult = false;
        continued = false;
        Request stop = events.request;
        OrderState state = OrderState.ofNew(stop);
        ofRequester(Event.TRIGGERED, stop.clientOrderId).order = state;
        report.price = stop.price;
        report.quantity = state.open();
        listener.onReport(report);
    }

    /** Short session numbers are reused, so an old event can carry this session's. */
    private Window.@Nullable Slot ownSlot(Attachment attachment) {
        Request request = events.request;
        Window.Slot slot = attachment.isOwn(request) ? attachment.window.find(request.number) : null;
        return slot != null
                        && slot.request.account == request.account
                        && slot.request.clientOrderId == request.clientOrderId
                ? slot
                : null;
    }

    /** Takes the removal's one event with it, as a mass cancel ends only after that. */
    private void onRemoval(Attachment attachment, Decoder in) {
        Request removal = events.request;
        Window.Slot massCancel = removal.removal == Removal.MASS_CANCEL ? ownSlot(attachment) : null;
        if (massCancel != null && massCancel.state != Window.State.ACCEPTED) {
            acceptMassCancel(massCancel);
        }
        if (events.pairSeq != 0) {
            switch (events.next(in)) {
                case DONE -> {
                    matching(Event.DONE, removal.account, removal.target).order = events.states.requester;
                    report.outcome = events.outcome;
                    tellRemoved(massCancel);
                }
                case LADDER -> {
                    for (LevelList level = events.ladder.ended.rewind(); level.next(); ) {
                        matching(Event.DONE, removal.account, level.quoteId);
                        describe(level);
                        tellRemoved(massCancel);
                    }
                }
                default -> throw new MalformedException("a removal does not end its order");
            }
        }
        if (massCancel != null && ++massCancel.removals == removal.quantity) {
            endMassCancel(attachment.window, massCancel);
        }
    }

    private void tellRemoved(Window.@Nullable Slot massCancel) {
        Removal cause = events.request.removal;
        report.removal = cause == Removal.SELF_TRADE ? null : cause.asTold();
        report.own = massCancel != null;
        report.tag = massCancel == null ? 0 : massCancel.tag;
        report.firstResult = massCancel != null && massCancel.removed++ == 0;
        listener.onReport(report);
    }

    private void onLadder(LadderChange change) {
        if (change.trip() != null || change.cause == LadderChange.Cause.FIRM) {
            onPulled(change);
            return;
        }
        tellLevels(Event.DONE, change.ended);
        if (change.cause == LadderChange.Cause.QUOTE) {
            tellLevels(Event.RESTING, change.standing);
        }
    }

    private void tellLevels(Event event, LevelList levels) {
        for (levels.rewind(); levels.next(); ) {
            ofRequester(event, levels.quoteId).lastResult = false;
            unfinished = true;
            // The request's own next event needs the mark too.
            continued = report.continued;
            listener.onReport(describe(levels));
        }
    }

    private void onPulled(LadderChange pull) {
        if (pull.trip() != null) {
            listener.onReport(ofPull(Event.PULLED, pull, 0));
        }
        for (LevelList level = pull.ended.rewind(); level.next(); ) {
            ofPull(Event.DONE, pull, level.quoteId);
            listener.onReport(describe(level));
        }
    }

    private Report ofPull(Event event, LadderChange pull, long quoteId) {
        matching(event, pull.account, quoteId).pair = pull.pair;
        report.pairSeq = pull.pairSeq;
        report.side = null;
        report.removal = pull.trip();
        return report;
    }

    private Report describe(LevelList level) {
        report.level = true;
        report.side = level.side;
        report.levelPrice = level.price;
        report.price = level.price;
        report.quantity = level.outcome == null ? level.open() : 0;
        report.outcome = level.outcome;
        report.detail = level.detail();
        report.publicId = level.outcome == null ? level.publicId(report.pairSeq) : 0;
        report.order = level.filled == 0 ? null : level.state();
        return report;
    }

    private void acceptMassCancel(Window.Slot slot) {
        slot.state = Window.State.ACCEPTED;
        listener.onReport(answer(Event.ACCEPTED, slot.request, true, slot.tag));
    }

    private void endMassCancel(Window window, Window.Slot slot) {
        window.close(slot);
        answer(Event.DONE, slot.request, true, slot.tag).outcome = Outcome.APPLIED;
        report.quantity = slot.removed;
        report.firstResult = slot.removed == 0;
        report.lastResult = true;
        listener.onReport(report);
    }

    private void fill(Report fill, boolean maker) {
        fill.price = events.price;
        fill.quantity = events.quantity;
        fill.tradeSeq = events.tradeSeq;
        fill.fee = events.fee;
        fill.rebate = events.rebate;
        fill.tradeTimeMicros = fill.timeMicros;
        fill.maker = maker;
        fill.makerTotal = maker ? events.makerTotal : 0;
        listener.onReport(fill);
    }

    private void reverse(ReversedFill reversed, int lane, long position) {
        Fill fill = reversed.fill();
        report.start(Event.REVERSAL, reversed.account(), fill.clientOrderId(), fill.pair());
        report.pairSeq = reversed.pairSeq();
        report.orderAtTrade = reversed.order();
        report.inUncross = reversed.fill().inUncross();
        report.level = reversed.level();
        report.levelPrice = reversed.level() ? reversed.order().price() : 0;
        report.tradeSeq = fill.tradeSeq();
        report.side = fill.side();
        report.maker = fill.maker();
        report.price = fill.price();
        report.quantity = fill.quantity();
        report.fee = fill.fee();
        report.rebate = fill.rebate();
        report.timeMicros = reversed.timeMicros();
        report.tradeTimeMicros = fill.timeMicros();
        report.shard = lane;
        report.position = position;
        listener.onReport(report);
    }

    private void resting() {
        OrderState order = events.states.requester;
        ofRequester(order != null && order.waits() ? Event.WAITING : Event.RESTING, events.request.order());
        report.price = events.request.price;
        report.quantity = events.quantity;
        report.publicId = report.event == Event.RESTING ? events.publicId : 0;
        listener.onReport(report);
    }

    private void done() {
        switch (events.subject) {
            case MAKER -> ofMaker(Event.DONE);
            case OWN_MAKER -> ofRequester(Event.DONE, events.makerOrder);
            case TARGET -> ofRequester(Event.DONE, events.request.target);
            case REQUEST -> {
                ofRequester(Event.DONE, events.request.clientOrderId);
                if (events.request.action != Action.NEW) {
                    report.side = null;
                }
            }
        }
        report.outcome = events.outcome;
        report.detail = events.takeDetail();
        listener.onReport(report);
    }

    private Report answer(Event event, Request request, boolean isOwn, long requestTag) {
        report.start(event, request.account, request.clientOrderId, request.pair);
        report.side = request.action == Action.NEW ? request.side : null;
        report.price = request.price;
        report.quantity = request.quantity;
        report.own = isOwn;
        report.request = request;
        report.tag = requestTag;
        return report;
    }

    private Report ofRequester(Event event, long clientOrderId) {
        matching(event, events.request.account, clientOrderId).order = events.states.requester;
        report.request = events.request;
        report.own = own;
        report.tag = tag;
        report.firstResult = firstResult;
        firstResult = false;
        report.continued = continued;
        continued = false;
        report.lastResult = events.request.action == Action.NEW
                ? event == Event.RESTING
                        || event == Event.WAITING
                        || (event == Event.DONE && events.subject == Subject.REQUEST)
                : event == Event.DONE && events.subject == Subject.REQUEST;
        unfinished = !report.lastResult;
        return report;
    }

    private Report ofMaker(Event event) {
        matching(event, events.makerAccount, events.makerOrder).order = events.states.maker;
        if (events.makerIsLevel) {
            // A level's fill always has its state, and its end as filled follows at once.
            levelPrice = report.order == null ? levelPrice : report.order.price();
            report.level = true;
            report.levelPrice = levelPrice;
            report.price = levelPrice;
            report.lastQuote = events.lastQuote;
        }
        if (events.inUncross) {
            report.inUncross = true;
            report.timeMicros = events.uncrossMicros;
        }
        return report;
    }

    private Report matching(Event event, long account, long clientOrderId) {
        report.start(event, account, clientOrderId, events.pair);
        report.pairSeq = events.pairSeq;
        report.side = events.side;
        report.timeMicros = Stamp.micros(events.stamp);
        report.shard = events.shard;
        report.position = events.positionAfter;
        return report;
    }
}
