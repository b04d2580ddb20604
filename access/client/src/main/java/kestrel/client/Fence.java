package kestrel.client;

import java.util.HashSet;
import java.util.Set;
import kestrel.protocol.Request;
import kestrel.protocol.funds.Reply;

/**
 * The client's side of the fence that funds raises in one partition when a cancel-on-disconnect timer fires. Funds then
 * refuses the session's orders until the client lifts the fence, so that an order still in flight cannot outlive the
 * cancel. An order is <em>early</em> if its sender may not have heard of the firing when it first sent it. See
 * {@link Proxy}.
 */
final class Fence {
    private static final long NOT_YET = Long.MAX_VALUE;
    private static final int MAX_MET = ClientOptions.MAX_WINDOW * 2;

    private record Id(long account, long clientOrderId) {}

    /** As funds last told of it. */
    Reply.Fenced told;

    private final Window window;
    /** Requests that have met it. To send one of them yet again is a choice, and not a copy of what was in flight. */
    private final Set<Id> met = new HashSet<>();

    private long liftBefore = NOT_YET;
    private long earlyBefore;
    /** The question whose answer shows that the sender has heard of the firing. */
    private final long firingQuestion;
    /** The same for the refusals of all early orders, which it would otherwise resend to a later connection. */
    private long refusalsQuestion;

    Fence(Reply.Fenced told, Window window, long firingQuestion) {
        this.told = told;
        this.window = window;
        this.firingQuestion = firingQuestion;
        earlyBefore = window.nextNumber();
        refusalsQuestion = window.hasUnanswered() ? NOT_YET : firingQuestion;
        window.openSlots().forEach(slot -> met.add(new Id(slot.request.account, slot.request.clientOrderId)));
    }

    /** The requests that have their numbers still meet it. */
    void lift() {
        liftBefore = window.nextNumber();
    }

    boolean isLifted() {
        return liftBefore != NOT_YET;
    }

    long liftBefore() {
        return liftBefore;
    }

    /** For an order or replace that has just got its number. Returns whether the fence is lifted ahead of it. */
    boolean meet(Request request, boolean isCopy, long answeredQuestion) {
        if (met.size() >= MAX_MET) {
            met.clear();
        }
        boolean isFirstMeeting = met.add(new Id(request.account, request.clientOrderId));
        if (answeredQuestion < firingQuestion || (isCopy && isFirstMeeting)) {
            earlyBefore = window.nextNumber();
            refusalsQuestion = NOT_YET;
        } else if (answeredQuestion >= refusalsQuestion) {
            liftBefore = window.nextNumber() - 1;
        }
        return isLifted();
    }

    /** Takes the next question for its own if every early order has had its answer by now, and returns whether it did. */
    boolean takeQuestion(long next) {
        boolean due = !isLifted() && refusalsQuestion == NOT_YET && window.answeredUpTo() + 1 >= earlyBefore;
        refusalsQuestion = due ? next : refusalsQuestion;
        return due;
    }
}
