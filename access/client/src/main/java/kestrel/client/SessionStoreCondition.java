package kestrel.client;

import kestrel.protocol.Encoder;
import kestrel.protocol.client.Frames;
import kestrel.protocol.funds.Call;

/**
 * Makes a session's requests to one partition depend on a session store there, so that they can leave right behind the appends and
 * need not wait for their commit. The log then has the requests only if it has the session store's bytes before them.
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
