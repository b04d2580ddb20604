package kestrel.client;

import kestrel.protocol.Encoder;
import kestrel.protocol.client.Frames;
import kestrel.protocol.funds.Call;

/**
 * Tells funds to take a FIX session's next requests only if it has the session's store up to some position. The
 * requests can then be sent right behind the store's appends, without waiting for those to commit, and the log still
 * never has a request before its record in the store.
 */
final class SessionStoreCondition {
    private final Calls calls;
    private final int partition;
    private final long name;
    private final long generation;
    private long position;
    private boolean due;

    SessionStoreCondition(Calls calls, int partition, long name, long generation) {
        this.calls = calls;
        this.partition = partition;
        this.name = name;
        this.generation = generation;
    }

    void raiseTo(long newPosition) {
        due |= newPosition > position;
        position = Math.max(position, newPosition);
    }

    /** The appends may have been lost with a leader or a connection, and so go again. */
    void onAttach() {
        calls.resend(partition);
        due = position > 0;
    }

    /** Call it before each run of requests. */
    void send(long session, long epoch, Dialer gateway, Encoder out) {
        if (due) {
            due = false;
            calls.sendUrgent(out);
            new Call.RequireSessionStore(session, epoch, name, generation, position)
                    .write(Frames.startFunds(partition, out));
            gateway.send(out);
        }
    }
}
