package kestrel.funds;

import kestrel.funds.calls.DisconnectTimers;
import kestrel.funds.tables.Restrictions;
import kestrel.protocol.Decoder;
import kestrel.protocol.Request;
import kestrel.protocol.funds.AccountCall;
import kestrel.protocol.funds.Call;
import kestrel.protocol.funds.Envelope;
import kestrel.protocol.funds.RequestRun;

/** Under a backlog, finds what may go first: renewals of timers, and cancels with nothing of their own account queued ahead. */
final class EarlyCancels {
    private static final int ACCOUNT_BITS = 19;

    private final SessionRequests sessions;
    private final DisconnectTimers timers;
    private final Restrictions restrictions;
    private final Envelope sender = new Envelope();
    private final RequestRun run = new RequestRun();
    /** The last message that named any of the accounts that share an entry. Made at the first backlog. */
    private long[] lastMessages = {};

    private long lastSeen = -1;
    private long seenSince;

    EarlyCancels(SessionRequests sessions, DisconnectTimers timers, Restrictions restrictions) {
        this.timers = timers;
        this.sessions = sessions;
        this.restrictions = restrictions;
    }

    void onQueued(int origin, Decoder message, long serial, long takenUpTo) {
        if (lastMessages.length == 0) {
            lastMessages = new long[1 << ACCOUNT_BITS];
        }
        seenSince = serial == lastSeen + 1 ? seenSince : serial;
        lastSeen = serial;
        sender.read(message);
        if (!restrictions.isRevoked(sender.keyTag())
                && (AccountCall.Timer.isNext(message) || Call.Unread.isNext(message))) {
            timers.onQueued(Caller.of(origin, sender), sender, Call.read(message));
            return;
        }
        if (!RequestRun.isNext(message)) {
            return;
        }
        // A message that was queued unseen could hold anything.
        boolean mayPass = seenSince <= takenUpTo + 1 && !restrictions.isRevoked(sender.keyTag());
        run.readHeader(message);
        Request request = run.request;
        while (run.next(message)) {
            int entry = (int) ((request.account * 0x9E37_79B9_7F4A_7C15L) >>> (Long.SIZE - ACCOUNT_BITS));
            boolean passed = mayPass
                    && request.cancels()
                    && lastMessages[entry] <= takenUpTo
                    && sessions.takeEarly(origin, sender, run);
            if (!passed) {
                lastMessages[entry] = serial;
            }
        }
    }
}
