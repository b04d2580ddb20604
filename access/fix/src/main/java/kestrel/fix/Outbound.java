package kestrel.fix;

import com.paritytrading.philadelphia.fix44.FIX44Tags;
import io.netty.buffer.ByteBuf;
import kestrel.client.Markets;
import kestrel.fix.wire.Wire;

/**
 * The sending side of a FIX session. It reads messages from the session store once they are durable there, renders
 * them, and writes them as fast as the socket takes them. A ResendRequest is served by reading the store again.
 */
final class Outbound {
    /** Small, so that the client reads the start of a burst while the rest is rendered. */
    private static final int BYTES_PER_WRITE = 8 << 10;

    private static final int WRITES_PER_TURN = 4;
    private static final int RECORDS_PER_WRITE = 1024;

    private final SessionContext context;
    private final Connection connection;
    private final Logon logon;
    private final SessionStore sessionStore;
    private final Delivery delivery;
    private final StoreReader unsent;
    /** As of the write that is being made. */
    private Markets markets;

    private long sentSeq;
    /** The number of the next message to send for the first time. */
    private long nextSeq;

    // A resend: the next number owed, the last, and how far the search for them has come.
    private long owedSeq = 1;
    private long lastOwedSeq;
    private final StoreReader resent;
    private long afterLogonSeq;
    private long resentMessages;

    /** Starts with the message of that number, which is yet to be written to the session store. */
    Outbound(SessionContext context, Connection connection, Logon logon, MessageStore store, long firstSeq) {
        this.context = context;
        this.connection = connection;
        this.logon = logon;
        sessionStore = store.sessionStore;
        delivery = store.delivery;
        markets = context.markets();
        nextSeq = firstSeq;
        unsent = new StoreReader(sessionStore, sessionStore.end());
        resent = new StoreReader(sessionStore, sessionStore.start());
    }

    long position() {
        return unsent.position();
    }

    long sentSeq() {
        return sentSeq;
    }

    long nextSeq() {
        return nextSeq;
    }

    /** For when the stored messages have been written again, from the session store's start. Not for use during a resend. */
    void onMoved() {
        unsent.moveTo(sessionStore.start());
        while (unsent.next()) {
            if (unsent.kind.isMessage() && unsent.seq >= nextSeq) {
                unsent.moveTo(unsent.recordStart());
                return;
            }
        }
    }

    long resentMessages() {
        return resentMessages;
    }

    boolean isDone() {
        return position() == sessionStore.end() && !isResending();
    }

    /** An end of zero means all. A request made during a resend widens it. */
    void resend(long first, long end) {
        long last = end == 0 ? sentSeq : Math.min(end, sentSeq);
        if (first <= last) {
            boolean widen = isResending();
            lastOwedSeq = widen ? Math.max(lastOwedSeq, last) : last;
            owedSeq = widen ? Math.min(owedSeq, first) : first;
            resent.moveTo(sessionStore.start());
        }
    }

    /** For a client whose Logon says where its gap starts. */
    void resendAfterLogon(long first, long logonSeq) {
        afterLogonSeq = first < logonSeq ? first : 0;
    }

    /** Writes at least once, however late it is. Returns whether there is more to send at once. */
    boolean pump(long untilNanos) {
        ClientSocket socket = connection.socket;
        // Only what has been sent is confirmed, so a trim that passes this place takes no message with it.
        unsent.moveTo(Math.max(position(), sessionStore.start()));
        for (int left = WRITES_PER_TURN; left > 0 && hasWork() && socket.isWritable(); left--) {
            write(socket);
            if (context.nanos() >= untilNanos) {
                break;
            }
        }
        return hasWork() && socket.isWritable();
    }

    private void write(ClientSocket socket) {
        long nowMillis = connection.nowMillis();
        markets = context.markets();
        ByteBuf out = socket.buffer(BYTES_PER_WRITE + BYTES_PER_WRITE / 8);
        for (int left = RECORDS_PER_WRITE; left > 0 && hasWork() && out.readableBytes() < BYTES_PER_WRITE; left--) {
            if (isResending()) {
                resendNext(out, nowMillis);
            } else {
                sendNext(out, nowMillis);
            }
        }
        socket.write(out);
    }

    private boolean hasWork() {
        return isResending() || position() < sessionStore.durable();
    }

    boolean isResending() {
        return owedSeq <= lastOwedSeq;
    }

    private void sendNext(ByteBuf out, long nowMillis) {
        if (unsent.next() && unsent.kind.isMessage()) {
            sentSeq = unsent.seq;
            nextSeq = sentSeq + 1;
            delivery.onSent(sentSeq);
            render(unsent, false, out, nowMillis);
            if (afterLogonSeq != 0) {
                resend(afterLogonSeq, 0);
                afterLogonSeq = 0;
            }
        }
    }

    private void resendNext(ByteBuf out, long nowMillis) {
        resent.moveTo(Math.max(resent.position(), sessionStore.start()));
        if (resent.position() >= position() || !resent.next()) {
            fillGap(lastOwedSeq + 1, out, nowMillis);
            return;
        }
        long seq = resent.kind.isMessage() && resent.kind != SessionStoreRecord.SESSION_MESSAGE ? resent.seq : 0;
        if (seq >= owedSeq) {
            fillGap(Math.min(seq, lastOwedSeq + 1), out, nowMillis);
            if (isResending()) {
                resentMessages++;
                delivery.onResent(owedSeq, owedSeq);
                render(resent, true, out, nowMillis);
                owedSeq++;
            }
        }
    }

    private void fillGap(long newSeq, ByteBuf out, long nowMillis) {
        if (newSeq > owedSeq) {
            Wire wire = connection.wire.begin(logon.venue(), logon.firm(), "4", owedSeq, nowMillis);
            wire.put(FIX44Tags.PossDupFlag, 'Y').putTime(FIX44Tags.OrigSendingTime, nowMillis);
            wire.put(FIX44Tags.GapFillFlag, 'Y').put(FIX44Tags.NewSeqNo, newSeq).end(out);
            delivery.onResent(owedSeq, newSeq - 1);
            owedSeq = newSeq;
        }
    }

    private void render(StoreReader message, boolean again, ByteBuf out, long nowMillis) {
        long madeMillis = message.madeMillis;
        boolean isReport = message.kind == SessionStoreRecord.EXECUTION;
        String type = isReport ? "8" : message.fields.text();
        Wire wire = connection.wire.begin(logon.venue(), logon.firm(), type, message.seq, nowMillis);
        if (again) {
            // Another gateway's clock may have been ahead, and engines reject a message first sent in the future.
            wire.put(FIX44Tags.PossDupFlag, 'Y').putTime(FIX44Tags.OrigSendingTime, Math.min(madeMillis, nowMillis));
        }
        if (isReport) {
            message.execution().render(wire, markets, madeMillis);
            if (logon.isDropCopy()) {
                wire.put(FIX44Tags.CopyMsgIndicator, 'Y');
            }
        } else {
            PlainMessage.render(message.fields, wire);
        }
        wire.end(out);
    }
}
