package kestrel.funds.payouts;

import java.util.ArrayDeque;
import kestrel.funds.Caller;
import kestrel.funds.Outbox;
import kestrel.funds.Waiters;
import kestrel.protocol.Reason;
import kestrel.protocol.funds.Reply;

/**
 * Holds back the confirmation of a withdrawal until the payout log in the witness has every withdrawal up to it. A
 * restored venue then knows of each payout that was confirmed, and cannot pay it again. The same goes for word that a row failed.
 */
public final class HeldAnswers {
    /** A standby may hold the witness's records up for hours. The oldest answers are then dropped, whose callers have long given up. */
    private static final int MAX_HELD = 16_384;

    private record Held(
            Caller caller, Reply.Transferred answer, long transferCount, long failureSerial, long deadline) {}

    private final PayoutState payouts;
    private final PayoutRecorder recorder;
    private final Outbox outbox;
    private final Waiters waiters;
    private final ArrayDeque<Held> held = new ArrayDeque<>();

    public HeldAnswers(PayoutState payouts, PayoutRecorder recorder, Outbox outbox, Waiters waiters) {
        this.payouts = payouts;
        this.recorder = recorder;
        this.outbox = outbox;
        this.waiters = waiters;
    }

    public void send(Caller caller, Reply.Transferred answer, boolean hasWithdrawals, boolean hasFailures) {
        Held next = new Held(
                caller,
                answer,
                hasWithdrawals ? payouts.transferCount() : 0,
                hasFailures ? payouts.unrecordedFailures.lastSerial() : 0,
                waiters.deadline());
        if (isRecorded(next)) {
            outbox.replyLasting(caller, answer);
            return;
        }
        if (held.isEmpty()) {
            waiters.add(this::release);
        } else if (held.size() == MAX_HELD) {
            held.removeFirst();
        }
        held.add(next);
    }

    private boolean isRecorded(Held answer) {
        return answer.transferCount <= payouts.recordedCount()
                && !payouts.unrecordedFailures.hasAnyUpTo(answer.failureSerial);
    }

    private boolean release() {
        Reason obstacle = recorder.againstRecording();
        while (!held.isEmpty() && waiters.spend(1)) {
            Held first = held.getFirst();
            if (isRecorded(first)) {
                outbox.replyLasting(first.caller, first.answer);
            } else if (obstacle != null && waiters.hasPassed(first.deadline)) {
                // Clients take these two to mean that the outcome is not known.
                outbox.fail(
                        first.caller,
                        first.answer.callId(),
                        obstacle == Reason.SUPERSEDED ? obstacle : Reason.WITNESS_AWAY);
            } else {
                break;
            }
            held.removeFirst();
        }
        return held.isEmpty();
    }
}
