package kestrel.simulator;

import java.util.HashSet;
import java.util.Set;
import kestrel.client.Event;
import kestrel.client.Report;
import kestrel.protocol.Removal;
import kestrel.protocol.Request;

/**
 * Checks that nothing which an account sent while its partition was away outlives its timer. The timer cannot be started again
 * before the partition is back, so such a request may rest or trade only ahead of the firing.
 */
final class AbsenceWatch {
    private final long account;
    private final Set<Long> sentInAbsence = new HashSet<>();
    private final Set<Long> sentAfterFiring = new HashSet<>();
    private boolean isAway = true;
    private boolean hearsOrderLog;
    private long firedMicros = Long.MAX_VALUE;

    /** From the start of the absence, for an account whose only session is under cancel on disconnect. */
    AbsenceWatch(long account) {
        this.account = account;
    }

    /**
     * Such a partition tells the client of the firing while it is still away. What the program sends after that may wait in the client
     * until its timer runs again, so it counts as in flight only if it is accepted during the absence.
     */
    void letPartitionHearOrderLog() {
        hearsOrderLog = true;
    }

    void onReturn() {
        isAway = false;
    }

    void sent(Request request) {
        if (request.account != account) {
            return;
        }
        if (!isAway) {
            sentInAbsence.remove(request.clientOrderId);
        } else if (hearsOrderLog && firedMicros != Long.MAX_VALUE) {
            sentAfterFiring.add(request.clientOrderId);
        } else {
            sentInAbsence.add(request.clientOrderId);
        }
    }

    void heard(Report report) {
        if (report.account != account) {
            return;
        }
        if (isAway
                && report.event == Event.ACCEPTED
                && report.request != null
                && sentAfterFiring.contains(report.request.clientOrderId)) {
            sentInAbsence.add(report.request.clientOrderId);
        }
        if (isAway && report.removal == Removal.DISCONNECT) {
            firedMicros = Math.min(firedMicros, report.timeMicros);
        }
        if ((report.event == Event.RESTING || report.event == Event.WAITING || report.event == Event.FILL)
                && report.request != null
                && sentInAbsence.contains(report.request.clientOrderId)
                && report.timeMicros >= firedMicros
                && !isAway) {
            throw new IllegalStateException(
                    "a request outlived the timer that fired in its partition's absence: " + report);
        }
    }
}
