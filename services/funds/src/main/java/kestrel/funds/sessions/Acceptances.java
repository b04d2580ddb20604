package kestrel.funds.sessions;

import kestrel.protocol.Encoder;
import kestrel.protocol.Request;
import kestrel.protocol.funds.AnswerRun;
import kestrel.state.Lookahead;

/**
 * Batches the answers to a run of one session's requests that were accepted one after another. They are remembered and
 * sent together, which is cheaper than one by one, and always before anything else is done with any session.
 */
public final class Acceptances {
    final long[] numbers = new long[Lookahead.GROUP];
    final long[] locks = new long[Lookahead.GROUP];

    private int session;
    private int count;

    /** Whether {@link #add} may follow. */
    public boolean canTake(Request request) {
        return count == 0 || (request.session == session && request.number > numbers[count - 1]);
    }

    /** For at most a group of requests. */
    public void add(Request request) {
        session = request.session;
        numbers[count] = request.number;
        locks[count] = request.locked;
        count++;
    }

    public int count() {
        return count;
    }

    public void writeTo(AnswerRun run, Encoder message) {
        run.writeAccepted(numbers, locks, count, message);
    }

    public void clear() {
        count = 0;
    }

    int slot() {
        return Sessions.slotOf(session);
    }
}
