package kestrel.fix;

import com.paritytrading.philadelphia.fix44.FIX44MsgTypes;
import java.util.concurrent.TimeUnit;
import kestrel.apis.Stall;

/** Sends a Heartbeat when the session has been silent, and a TestRequest when its client has. */
final class Heartbeats {
    private final long intervalNanos;
    private final long allowanceNanos;
    private long heardNanos;
    private long spokeNanos;
    private long spokenSeq;

    // Of the TestRequest that asks whether the client is alive.
    private boolean probing;
    private long probedNanos;
    private long probeSeq;

    Heartbeats(Logon logon) {
        intervalNanos = TimeUnit.SECONDS.toNanos(logon.heartbeatSeconds());
        allowanceNanos = logon.allowanceNanos();
    }

    void onHeard(long nowNanos) {
        heardNanos = nowNanos;
        probing = false;
    }

    void excuse(Stall stall) {
        probedNanos = stall.excuse(probedNanos);
    }

    /**
     * Returns false if the client has left a TestRequest unanswered for too long.
     *
     * @param isUnread whether the socket is not being read, so that the client's silence says nothing
     */
    boolean tick(long nowNanos, MessageStore store, Outbound outbound, Confirmations confirmations, boolean isUnread) {
        if (probing && outbound.sentSeq() < probeSeq && store.sessionStore.isWriting()) {
            // It leaves only once it is durable, and that wait is the venue's.
            probedNanos = nowNanos;
        }
        if (probing && nowNanos - probedNanos > allowanceNanos && !isUnread) {
            return false;
        }
        if (nowNanos - heardNanos > allowanceNanos && !probing) {
            probing = true;
            probedNanos = nowNanos;
            probeSeq = store.nextSeq();
            confirmations.ask();
        } else if (store.nextSeq() == spokenSeq && nowNanos - spokeNanos >= intervalNanos - Connection.TICK_NANOS) {
            store.send(new PlainMessage(FIX44MsgTypes.Heartbeat));
        }
        if (store.nextSeq() != spokenSeq) {
            spokenSeq = store.nextSeq();
            spokeNanos = nowNanos;
        }
        return true;
    }
}
