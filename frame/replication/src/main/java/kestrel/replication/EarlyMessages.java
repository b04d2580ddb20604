package kestrel.replication;

import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import kestrel.protocol.Request;
import kestrel.protocol.funds.AccountCall;
import kestrel.protocol.funds.Call;
import kestrel.protocol.funds.RequestRun;
import org.jspecify.annotations.Nullable;

/**
 * Picks out the requests that may overtake an overloaded leader's backlog: renewals of cancel-on-disconnect timers, and
 * cancels whose account has nothing queued before them. Overload then neither fires a timer nor keeps a trader from
 * cancelling. It scans each message as {@link FairQueue} reads it, so the state machine decodes only what does
 * overtake.
 */
final class EarlyMessages {
    /** Accounts that share an entry only keep each other's cancels in turn. */
    private static final int ENTRY_BITS = 19;

    private final Encoder early = new Encoder();
    private final RequestRun cancels = new RequestRun();
    /** The last message that named any of the accounts, or attached any of the connections, of an entry. Made at the first backlog. */
    private long[] lastMessages = {};

    private long serial = -1;
    private long seenSince;
    private long takenUpTo;
    private long connection;
    private boolean mayPass;
    private boolean isFound;

    /** Starts on a message. Every one up to {@code nowTakenUpTo} has left the queue. */
    void start(long nextSerial, long nowTakenUpTo) {
        if (lastMessages.length == 0) {
            lastMessages = new long[1 << ENTRY_BITS];
        }
        seenSince = nextSerial == serial + 1 ? seenSince : nextSerial;
        serial = nextSerial;
        takenUpTo = nowTakenUpTo;
        isFound = false;
    }

    void onEnvelope(long connectionId, byte[] message, int length) {
        connection = connectionId;
        early.clear().raw(message, 0, length);
    }

    void onCall(Decoder call) {
        if (Call.Attach.isNext(call)) {
            lastMessages[entryOf(~connection)] = serial;
        } else if (AccountCall.Timer.isNext(call) || Call.Unread.isNext(call)) {
            early.raw(call.array(), call.offset(), call.remaining());
            isFound = true;
        }
    }

    void onRun(RequestRun header) {
        // A message that was queued unseen could hold anything. Behind an attach, funds would take only the later
        // cancels.
        mayPass = seenSince <= takenUpTo + 1 && lastMessages[entryOf(~connection)] <= takenUpTo;
        cancels.start(header.session, header.epoch, header.answeredUpTo, early);
    }

    void onRequest(Request request) {
        int entry = entryOf(request.account);
        if (mayPass && request.cancels() && lastMessages[entry] <= takenUpTo) {
            cancels.write(request, early);
            isFound = true;
        } else {
            lastMessages[entry] = serial;
        }
    }

    /** Has the last message count as unseen, so that nothing passes it. */
    void forget() {
        serial = -1;
        isFound = false;
    }

    /** The part of the last message that may go ahead, as a message of its own. */
    @Nullable
    Encoder found() {
        return isFound ? early : null;
    }

    private static int entryOf(long key) {
        return (int) ((key * 0x9E37_79B9_7F4A_7C15L) >>> (Long.SIZE - ENTRY_BITS));
    }
}
