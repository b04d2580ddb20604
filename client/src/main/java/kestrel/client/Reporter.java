package kestrel.client;

import java.util.List;
import kestrel.protocol.Action;
import kestrel.protocol.Decoder;
import kestrel.protocol.Listing;
import kestrel.protocol.MalformedException;
import kestrel.protocol.Reason;
import kestrel.protocol.Request;
import kestrel.protocol.client.Accounts;
import kestrel.protocol.client.ReportCursor;
import kestrel.protocol.client.ReportReader;
import kestrel.protocol.funds.AnswerRun;
import org.jspecify.annotations.Nullable;

/** Merges funds' answers and the shards' events into reports, so that each is told once. */
final class Reporter {
    private final ReportListener listener;
    private final Accounts accounts;
    private final Report report = new Report();
    private final AnswerRun answers = new AnswerRun();
    private final ReportReader events = new ReportReader();
    private boolean own;
    private long tag;
    private boolean firstResult;

    Reporter(ReportListener listener, Accounts accounts) {
        this.listener = listener;
        this.accounts = accounts;
    }

    void onAnswers(Window window, Decoder in) {
        answers.readHeader(in);
        while (answers.next(in)) {
            Window.Slot slot = window.unanswered(answers.number);
            if (slot == null) {
                continue;
            }
            if (answers.accepted) {
                onAccepted(window, slot);
            } else {
                window.close(slot);
                deny(slot.request, slot.tag, answers.reason);
            }
        }
    }

    /** Reports a request that was not accepted or, without a reason, one whose fate is not known. */
    void deny(Request request, long requestTag, @Nullable Reason reason) {
        Event event = reason == null ? Event.UNKNOWN : reason.retryable() ? Event.REFUSED : Event.REJECTED;
        answer(event, request, true, requestTag).reason = reason;
        listener.onReport(report);
    }

    /** Tells what can still be told of a stopped client's open requests. */
    void abandon(Window window) {
        for (long number = window.answeredUpTo() + 1; number < window.nextNumber(); number++) {
            Window.Slot slot = window.unanswered(number);
            if (slot != null) {
                deny(slot.request, slot.tag, null);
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
                case ACCEPTED -> onRequest(attachments.get(listing.partitionOf(events.request.account)));
                case CAUSE -> {}
                case TAKER_FILL -> fill(ofRequester(Event.FILL, events.request.order()), false);
                case MAKER_FILL -> fill(ofMaker(Event.FILL), true);
                case RESTING -> resting();
                case DONE -> done();
            }
        }
        cursor.advance(events.shard, events.positionAfter, events.chainAfter);
    }

    private void onAccepted(Window window, Window.Slot slot) {
        if (!accounts.contains(slot.request.account)) {
            window.close(slot);
        } else if (slot.request.action == Action.REPLACE && answers.locked != 0) {
            // Only the shard's event has the order's side, which says what asset was locked.
            slot.state = Window.State.ACCEPTED_QUIETLY;
            return;
        } else {
            slot.state = Window.State.ACCEPTED;
        }
        answer(Event.ACCEPTED, slot.request, true, slot.tag).locked = answers.locked;
        listener.onReport(report);
    }

    private void onRequest(Attachment attachment) {
        Request request = events.request;
        Window.Slot slot = attachment.isOwn(request) ? attachment.window.find(request.number) : null;
        boolean told = false;
        own = false;
        tag = 0;
        // Short session numbers are reused, so an old event can carry this session's.
        if (slot != null
                && slot.request.account == request.account
                && slot.request.clientOrderId == request.clientOrderId) {
            own = true;
            tag = slot.tag;
            told = slot.state == Window.State.ACCEPTED;
            attachment.window.close(slot);
        }
        firstResult = own;
        if (!told) {
            answer(Event.ACCEPTED, request, own, tag).locked = request.locked;
            if (request.locked != 0) {
                report.side = request.side;
            }
            listener.onReport(report);
        }
    }

    private void fill(Report fill, boolean maker) {
        fill.price = events.price;
        fill.quantity = events.quantity;
        fill.tradeSeq = events.tradeSeq;
        fill.fee = events.fee;
        fill.maker = maker;
        listener.onReport(fill);
    }

    private void resting() {
        ofRequester(Event.RESTING, events.request.order());
        report.price = events.request.price;
        report.quantity = events.quantity;
        listener.onReport(report);
    }

    private void done() {
        switch (events.subject) {
            case MAKER -> ofMaker(Event.DONE);
            case TARGET -> ofRequester(Event.DONE, events.request.target);
            case REQUEST -> {
                ofRequester(Event.DONE, events.request.clientOrderId);
                if (events.request.action != Action.NEW) {
                    report.side = null;
                }
            }
        }
        report.outcome = events.outcome;
        listener.onReport(report);
    }

    private Report answer(Event event, Request request, boolean isOwn, long requestTag) {
        report.start(event, request.account, request.clientOrderId, request.pair);
        report.side = request.action == Action.NEW ? request.side : null;
        report.price = request.price;
        report.quantity = request.quantity;
        report.own = isOwn;
        report.tag = requestTag;
        return report;
    }

    private Report ofRequester(Event event, long clientOrderId) {
        matching(event, events.request.account, clientOrderId);
        report.own = own;
        report.tag = tag;
        report.firstResult = firstResult;
        firstResult = false;
        return report;
    }

    private Report ofMaker(Event event) {
        return matching(event, events.makerAccount, events.makerOrder);
    }

    private Report matching(Event event, long account, long clientOrderId) {
        report.start(event, account, clientOrderId, events.pair);
        report.pairSeq = events.pairSeq;
        report.side = events.side;
        return report;
    }
}
