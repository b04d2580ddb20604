package kestrel.fix;

import com.paritytrading.philadelphia.fix44.FIX44MsgTypes;
import com.paritytrading.philadelphia.fix44.FIX44Tags;
import java.nio.ByteBuffer;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import kestrel.fix.wire.Fields;
import kestrel.fix.wire.InvalidField;
import kestrel.fix.wire.InvalidField.Fault;
import kestrel.fix.wire.Shapes;
import kestrel.fix.wire.UsualMessage;
import kestrel.fix.wire.UsualRun;
import kestrel.fix.wire.Validator;
import org.jspecify.annotations.Nullable;

/** The standard's rules for incoming sequence numbers and session messages. What passes them comes once, in order. */
final class Inbound {
    /** Messages beyond a gap wait here. Past this they are dropped, and asked for again. */
    private static final int MAX_EARLY_BYTES = 1 << 20;

    private static final byte[] HANDLED = {};

    interface Listener {
        void onRequest(Fields message, long seq);

        /** One that has been read ahead comes again in its turn. */
        void onHeartbeat(Fields message, boolean inTurn);

        void onTestRequest(String id);

        void onLogout();

        /** A further Logon, which asks for both sequences to start again. */
        void onReset(Fields message);
    }

    private final SessionContext context;
    private final Logon logon;
    private final MessageStore store;
    private final Outbound outbound;
    private final Shapes shapes;
    private final Listener listener;
    private final NavigableMap<Long, byte[]> early = new TreeMap<>();
    private long runMicros;
    private int earlyBytes;
    private long expected;
    private long highestSeen;
    /** A ResendRequest is out until this number has been passed. */
    private long askedThrough;
    /** The BeginSeqNo of the last ResendRequest. */
    private long askedFrom;

    /** The number of the last ResendRequest that was served ahead of its turn. */
    private long servedAhead;

    /** The number of a Logout that waits for a gap before it, or zero. A resend puts a gap fill in its place. */
    private long logoutSeq;

    private long expectedAtTick;
    private long movedNanos;

    /** Takes the Logon's own number, which must not be too low. */
    Inbound(
            SessionContext context,
            Logon logon,
            MessageStore store,
            Outbound outbound,
            Shapes shapes,
            Listener listener) {
        this.shapes = shapes;
        this.context = context;
        this.logon = logon;
        this.store = store;
        this.outbound = outbound;
        this.listener = listener;
        expected = store.incoming.decidedSeq() + 1;
        if (logon.seq() == expected) {
            expected++;
        } else {
            // A client that says what it expects is told the same in the reply, and resends unasked.
            askedThrough = logon.nextExpected() == 0 ? 0 : logon.seq();
            keepEarly(logon.seq(), HANDLED);
        }
    }

    /** The reply to a Logon, which must be sent before this class is given that Logon. */
    static PlainMessage reply(Logon logon, MessageStore store) {
        PlainMessage reply = new PlainMessage(FIX44MsgTypes.Logon)
                .put(FIX44Tags.EncryptMethod, 0L)
                .put(FIX44Tags.HeartBtInt, (long) logon.heartbeatSeconds());
        if (logon.reset()) {
            reply.put(FIX44Tags.ResetSeqNumFlag, 'Y');
        }
        long expected = store.incoming.decidedSeq() + 1;
        return logon.nextExpected() == 0
                ? reply
                : reply.put(FIX44Tags.NextExpectedMsgSeqNum, logon.seq() == expected ? expected + 1 : expected);
    }

    static String tooLow(long expected, long seq) {
        return "MsgSeqNum too low, expecting " + expected + " but received " + seq;
    }

    long expected() {
        return expected;
    }

    /** A message that came early, if its turn has come. */
    @Nullable
    ByteBuffer nextInOrder() {
        while (!isLogoutDue() && !early.isEmpty() && early.firstKey() <= expected) {
            Map.Entry<Long, byte[]> first = early.pollFirstEntry();
            earlyBytes -= cost(first.getValue());
            if (first.getKey() == expected && first.getValue().length > 0) {
                return ByteBuffer.wrap(first.getValue());
            }
            expected += first.getKey() == expected ? 1 : 0;
        }
        if (isLogoutDue()) {
            logoutSeq = 0;
            listener.onLogout();
        } else {
            askForGap();
        }
        return null;
    }

    private boolean isLogoutDue() {
        return logoutSeq != 0 && expected > logoutSeq;
    }

    /** Asks again for a gap that has stopped closing, as when a resent message was itself garbled. */
    void tick(long nowNanos) {
        if (expected != expectedAtTick || expected > highestSeen) {
            expectedAtTick = expected;
            movedNanos = nowNanos;
        } else if (nowNanos - movedNanos > Connection.PATIENCE_NANOS) {
            movedNanos = nowNanos;
            askedThrough = 0;
            askForGap();
        }
    }

    void onMessage(Fields message, ByteBuffer frame) {
        long seq = Fields.parse(message.asSent(FIX44Tags.MsgSeqNum));
        if (seq < 0 || seq > Logon.MAX_SEQ) {
            context.logOut("malformed: MsgSeqNum is missing, or is no number");
            return;
        }
        char type = message.type();
        boolean resetsOwn = type == FIX44MsgTypes.SequenceReset && !isSet(message, FIX44Tags.GapFillFlag);
        boolean resetsBoth = type == FIX44MsgTypes.Logon && isSet(message, FIX44Tags.ResetSeqNumFlag);
        // QuickFIX/J can end a resend with a gap fill of nothing, and then gives its next message the same number.
        if (type == FIX44MsgTypes.SequenceReset
                && !resetsOwn
                && isSet(message, FIX44Tags.PossDupFlag)
                && Fields.parse(message.asSent(FIX44Tags.NewSeqNo)) == seq) {
            return;
        }
        boolean inTurn = seq == expected && !resetsOwn && !resetsBoth;
        expected += inTurn ? 1 : 0;
        try {
            requireNamed(message, FIX44Tags.SenderCompID, logon.firm());
            requireNamed(message, FIX44Tags.TargetCompID, logon.venue());
            // The venue passes nothing on.
            requireNamed(message, FIX44Tags.DeliverToCompID, logon.venue());
            if (resetsBoth) {
                listener.onReset(message);
            } else if (resetsOwn || inTurn) {
                // A gap fill that stands in for an answered message speaks for the numbers after it too.
                if (!store.incoming.isAnswered(seq) || type == FIX44MsgTypes.SequenceReset) {
                    onExpected(message, type, seq);
                }
            } else if (seq > expected) {
                onEarly(message, type, seq, frame);
            } else if (isSet(message, FIX44Tags.PossDupFlag)) {
                checkFirstSent(message, type);
            } else {
                context.logOut(tooLow(expected, seq));
            }
        } catch (InvalidField e) {
            reject(message, seq, inTurn, e);
        }
    }

    /** Reads the clock once for a run of usual messages, and fetches what they need. */
    void prepare(UsualRun run, UsualRequests requests) {
        runMicros = context.nowMicros();
        requests.fetchFor(run);
    }

    /** Returns false, having done nothing, if the message must come through {@link #onMessage}. */
    boolean onUsual(UsualMessage message, UsualRequests requests) {
        boolean isTaken = message.seq == expected
                && message.seq <= Logon.MAX_SEQ
                && message.is(UsualMessage.SENDER, logon.firm())
                && message.is(UsualMessage.TARGET, logon.venue())
                && Math.abs(runMicros - message.sentMicros) <= Logon.MAX_SKEW_MICROS
                && !store.incoming.isAnswered(message.seq)
                && requests.take(message);
        expected += isTaken ? 1 : 0;
        return isTaken;
    }

    /** Counts a message as answered, and returns whether it had not been. */
    boolean useUp(long seq) {
        boolean isNew = seq >= expected && !store.incoming.isAnswered(seq);
        if (isNew) {
            store.incoming.noteAnswered(seq);
        }
        if (seq == expected) {
            expected++;
        } else if (seq > expected && !isNew) {
            keepEarly(seq, HANDLED);
        }
        return isNew;
    }

    /** Messages were dropped unread. The answer to the last ResendRequest may have been among them. */
    void onDropped() {
        askedThrough = 0;
    }

    /** Serves a confirmation or a ResendRequest at once. Like any other message, it comes again in its turn, to be judged. */
    void onMessageAhead(Fields message) {
        try {
            if (message.type() == FIX44MsgTypes.Heartbeat) {
                listener.onHeartbeat(message, false);
            } else if (message.type() == FIX44MsgTypes.ResendRequest) {
                Validator.check(message);
                long seq = message.number(FIX44Tags.MsgSeqNum, 1, Logon.MAX_SEQ);
                onResendRequest(message, seq);
                servedAhead = seq;
            }
        } catch (InvalidField _) {
            // It gets its Reject in its turn.
        }
    }

    private void onExpected(Fields message, char type, long seq) {
        // Answering these could go on for ever.
        if (type == FIX44MsgTypes.Reject || type == FIX44MsgTypes.BusinessMessageReject) {
            return;
        }
        shapes.check(message);
        if (Math.abs(context.nowMicros() - message.micros(FIX44Tags.SendingTime)) > Logon.MAX_SKEW_MICROS) {
            throw new InvalidField(FIX44Tags.SendingTime, Fault.TIME);
        }
        if (message.flag(FIX44Tags.PossDupFlag)) {
            checkFirstSent(message, type);
        }
        switch (type) {
            case FIX44MsgTypes.Heartbeat -> listener.onHeartbeat(message, true);
            case FIX44MsgTypes.TestRequest -> listener.onTestRequest(message.text(FIX44Tags.TestReqID));
            case FIX44MsgTypes.ResendRequest -> onResendRequest(message, seq);
            case FIX44MsgTypes.SequenceReset -> expected = message.number(FIX44Tags.NewSeqNo, expected, Logon.MAX_SEQ);
            case FIX44MsgTypes.Logout -> listener.onLogout();
            case FIX44MsgTypes.Logon -> context.logOut("the session is logged on already");
            default -> listener.onRequest(message, seq);
        }
    }

    /** Both sides may have a gap at once, so a ResendRequest cannot wait for its turn. */
    private void onEarly(Fields message, char type, long seq, ByteBuffer frame) {
        // A resend comes in order, so a copy that is early shows that one before it was garbled too.
        if (expected != askedFrom && isSet(message, FIX44Tags.PossDupFlag)) {
            askedThrough = 0;
        }
        if (type == FIX44MsgTypes.Logout) {
            logoutSeq = logoutSeq == 0 ? seq : logoutSeq;
            keepEarly(seq, HANDLED);
        } else if (type == FIX44MsgTypes.ResendRequest) {
            keepEarly(seq, HANDLED);
            Validator.check(message);
            onResendRequest(message, seq);
        } else {
            byte[] copy = new byte[frame.remaining()];
            frame.get(copy);
            keepEarly(seq, copy);
        }
    }

    private void onResendRequest(Fields message, long seq) {
        long first = message.number(FIX44Tags.BeginSeqNo, 1, Long.MAX_VALUE);
        long end = message.number(FIX44Tags.EndSeqNo, 0, Long.MAX_VALUE);
        if (end != 0 && end < first) {
            throw new InvalidField(FIX44Tags.EndSeqNo, Fault.VALUE);
        }
        if (seq != servedAhead) {
            outbound.resend(first, end);
        }
    }

    private void keepEarly(long seq, byte[] frame) {
        highestSeen = Math.max(highestSeen, seq);
        if (earlyBytes < MAX_EARLY_BYTES && early.putIfAbsent(seq, frame) == null) {
            earlyBytes += cost(frame);
        }
        askForGap();
    }

    private void askForGap() {
        if (expected <= highestSeen && expected > askedThrough) {
            askedThrough = highestSeen;
            askedFrom = expected;
            store.send(new PlainMessage(FIX44MsgTypes.ResendRequest)
                    .put(FIX44Tags.BeginSeqNo, expected)
                    .put(FIX44Tags.EndSeqNo, 0L));
        }
    }

    /** Only a message whose turn it was is answered for good. Another with its number may still be undecided. */
    private void reject(Fields message, long seq, boolean inTurn, InvalidField invalid) {
        store.send(new PlainMessage(FIX44MsgTypes.Reject)
                .put(FIX44Tags.RefSeqNum, seq)
                .put(FIX44Tags.RefTagID, invalid.tag == InvalidField.NO_TAG ? "" : Integer.toString(invalid.tag))
                .put(FIX44Tags.RefMsgType, message.asSent(FIX44Tags.MsgType).toString())
                .put(FIX44Tags.SessionRejectReason, (long) invalid.fault.code)
                .put(FIX44Tags.Text, invalid.getMessage()));
        if (inTurn) {
            store.incoming.noteAnswered(seq);
        }
        if (invalid.fault == Fault.COMP_ID || invalid.fault == Fault.TIME) {
            context.logOut(invalid.getMessage());
        }
    }

    /** A gap fill is a copy of nothing, and many engines give it no such time. */
    private static void checkFirstSent(Fields copy, char type) {
        if (type != FIX44MsgTypes.SequenceReset
                && copy.micros(FIX44Tags.OrigSendingTime) > copy.micros(FIX44Tags.SendingTime)) {
            throw new InvalidField(FIX44Tags.OrigSendingTime, Fault.TIME);
        }
    }

    /** A missing or empty name is for the {@link Validator}. */
    private static void requireNamed(Fields message, int tag, String name) {
        CharSequence given = message.asSent(tag);
        if (!given.isEmpty() && !name.contentEquals(given)) {
            throw new InvalidField(tag, Fault.COMP_ID);
        }
    }

    private static boolean isSet(Fields message, int tag) {
        return "Y".contentEquals(message.asSent(tag));
    }

    private static int cost(byte[] frame) {
        return frame.length + Long.SIZE;
    }
}
