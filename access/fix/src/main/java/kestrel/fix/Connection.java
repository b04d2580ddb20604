package kestrel.fix;

import com.paritytrading.philadelphia.fix44.FIX44Tags;
import io.netty.buffer.ByteBuf;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import kestrel.apis.Login;
import kestrel.apis.Stall;
import kestrel.fix.wire.Fields;
import kestrel.fix.wire.Framer;
import kestrel.fix.wire.InvalidField;
import kestrel.fix.wire.Kestrel;
import kestrel.fix.wire.Oversized;
import kestrel.fix.wire.Shapes;
import kestrel.fix.wire.UsualMessage;
import kestrel.fix.wire.UsualRun;
import kestrel.fix.wire.Wire;
import kestrel.protocol.MalformedException;
import org.jspecify.annotations.Nullable;

/**
 * One FIX client's TCP connection. It enforces the limits on its input, waits for the Logon, and then hands each
 * message to a {@link Session}.
 */
public final class Connection {
    /** For the Logon, and for the rest of any message that has begun. */
    static final long PATIENCE_NANOS = 5_000_000_000L;

    static final long TICK_NANOS = 100_000_000;

    /** In a slice whose time is over, as it is when the thread has lost its core. Fewer would not pay for the slice's block and write. */
    private static final int LEAST_MESSAGES = 8;

    private static final int MAX_WAITING_BYTES = 128 << 10;
    private static final long NEVER = Long.MAX_VALUE;
    private static final String BAD_KEY = "bad_key: Username (553) must be a key's id, and Password (554) its secret";
    private static final String KEYS_IN_DOUBT = "not_ready: the gateway may not have had the latest keys; log on again";

    final ClientSocket socket;
    final GuardedThread thread;
    final Wire wire;
    final Shapes shapes = new Shapes();
    private final SessionQuotas seats;
    private final Framer framer = new Framer();
    private @Nullable Session session;
    private long deadlineNanos;
    private long tickedNanos;
    private boolean deaf;

    /** The wire is the thread's, and the seats are the gateway's. */
    public Connection(ClientSocket socket, ApiThread thread, Wire wire, SessionQuotas seats) {
        this.socket = socket;
        this.thread = new GuardedThread(thread, this::onBug);
        this.wire = wire;
        this.seats = seats;
        tickedNanos = thread.platform().nanos();
        deadlineNanos = tickedNanos + PATIENCE_NANOS;
        this.thread.after(Duration.ofNanos(TICK_NANOS), this::tick);
    }

    public void onBytes(ByteBuf bytes) {
        if (!deaf) {
            framer.add(bytes);
        }
        if (session == null) {
            thread.run(this::read);
        } else {
            // A session reads only in some of its stages.
            pauseIfFull();
            session.onBytes();
        }
    }

    public void onWritable() {
        if (session != null) {
            session.wake();
        }
    }

    /** Takes no more requests, reports on those that it has taken, and logs the client out. */
    public void onGatewayStopping() {
        if (session != null) {
            thread.atEndOfTurn(session::onGatewayStopping);
        } else if (!deaf) {
            deaf = true;
            socket.close();
        }
    }

    public void onClosed() {
        if (session != null) {
            thread.atEndOfTurn(session::onDisconnected);
        }
    }

    boolean read() {
        return read(Integer.MAX_VALUE, NEVER);
    }

    /**
     * Hands on whole messages for as long as they are wanted, and stops reading while too many wait. Returns whether it
     * stopped at the limit or at that time.
     */
    boolean read(int limit, long untilNanos) {
        int left = limit;
        UsualRun run = wire.usualRun();
        run.clear();
        try {
            for (int taken = 0; left > 0 && !deaf && (session == null || session.isListening()); left--, taken++) {
                left = run.hasNext() ? left : inTime(left, taken, untilNanos);
                if (left == 0) {
                    break;
                }
                ByteBuffer frame = session == null ? null : session.nextInOrder();
                if (frame == null && session != null && takeUsual(session, run, left)) {
                    deadlineNanos = NEVER;
                    continue;
                }
                frame = frame == null ? framer.next() : frame;
                if (session == null && framer.hasSkipped()) {
                    throw new MalformedException("the first bytes must be a Logon");
                }
                if (frame == null) {
                    if (framer.waitingBytes() > 0 && deadlineNanos == NEVER) {
                        deadlineNanos = thread.platform().nanos() + PATIENCE_NANOS;
                    }
                    break;
                }
                deadlineNanos = NEVER;
                onFrame(frame);
            }
            left = readAhead(left);
        } catch (Oversized e) {
            if (session != null && !session.useUp(e.seq)) {
                deadlineNanos = NEVER;
                session.wake();
                return true;
            }
            refuse(String.valueOf(e.getMessage()));
        } catch (MalformedException e) {
            refuse(String.valueOf(e.getMessage()));
        }
        pauseIfFull();
        return left == 0;
    }

    long nowMillis() {
        return TimeUnit.MICROSECONDS.toMillis(thread.platform().wallMicros());
    }

    /**
     * Some engines count any Logout from the venue, whatever its number, and would then skip one of the session's messages.
     * So where the client may go on with its numbers, the Logout comes from outside the session.
     */
    void refuseLogon(String venue, String firm, long logonSeq, String why) {
        turnAway(logonSeq > 1 && !SessionOpener.needsReset(why) ? Kestrel.REFUSING_COMP_ID : venue, firm, 1, why);
    }

    /** A Logout that no session store records, for a peer that has no session to carry on. */
    void turnAway(String venue, String firm, long seq, String why) {
        ByteBuf out = socket.buffer(Wire.MAX_VALUE_BYTES);
        wire.begin(venue, firm, "5", seq, nowMillis()).put(FIX44Tags.Text, why).end(out);
        socket.write(out);
        closeSoon();
    }

    /** Drops what the peer sends from now on, and waits only so long for it to take what has been written. */
    void closeSoon() {
        deaf = true;
        deadlineNanos = thread.platform().nanos() + PATIENCE_NANOS;
        pauseIfFull();
        socket.closeSoon();
    }

    private void pauseIfFull() {
        socket.pauseReading(isFull());
    }

    /** Whether the socket is not being read, so that the client's silence says nothing. */
    boolean isFull() {
        return !deaf && framer.waitingBytes() >= MAX_WAITING_BYTES;
    }

    /** The session's last block stands, and nothing that it has done since is written. */
    private void onBug() {
        deaf = true;
        socket.close();
        if (session != null) {
            session.abort();
        }
    }

    /** Returns what is left of the limit. */
    private int readAhead(int limit) {
        int left = limit;
        for (ByteBuffer frame;
                left > 0 && !deaf && session != null && session.isStalled() && (frame = framer.next()) != null;
                left--) {
            deadlineNanos = NEVER;
            Fields message = wire.parse(frame);
            if (message != null) {
                session.onMessageAhead(message, frame);
            }
        }
        return left;
    }

    /** How many more messages may be taken. */
    private int inTime(int left, int taken, long untilNanos) {
        return thread.platform().nanos() < untilNanos ? left : Math.clamp(LEAST_MESSAGES - taken, 0, left);
    }

    /** Returns false if the framer's next message, if any, must take the general way. */
    private boolean takeUsual(Session open, UsualRun run, int most) {
        if (!run.hasNext()) {
            if (framer.waitingBytes() == 0 || !run.fill(framer, shapes, most)) {
                return false;
            }
            open.prepare(run);
        }
        UsualMessage message = run.next();
        boolean isTaken = open.onUsual(message);
        if (isTaken) {
            framer.pass(message);
        }
        return isTaken;
    }

    private void onFrame(ByteBuffer frame) {
        Fields message = wire.parse(frame, shapes);
        // The standard has a garbled message ignored, so that the gap brings it again.
        if (session != null && message != null) {
            session.onMessage(message, frame);
        } else if (message != null) {
            logOn(message);
        } else if (session == null) {
            throw new MalformedException("the Logon is garbled");
        }
    }

    private void logOn(Fields message) {
        String firm;
        String venue;
        try {
            message.choice(FIX44Tags.MsgType, "A");
            firm = message.text(FIX44Tags.SenderCompID);
            venue = message.text(FIX44Tags.TargetCompID);
        } catch (InvalidField e) {
            throw new MalformedException("the first message must be a Logon");
        }
        long seq = Fields.parse(message.asSent(FIX44Tags.MsgSeqNum));
        try {
            String keyId = message.text(FIX44Tags.Username, firm);
            String secret = message.text(FIX44Tags.Password, "");
            Login login = thread.directory().logIn(keyId, secret);
            if (login == null) {
                deaf = true;
                var _ = thread.isSurelyBad(keyId, secret)
                        .thenAccept(bad -> refuseLogon(venue, firm, seq, bad ? BAD_KEY : KEYS_IN_DOUBT));
                return;
            }
            Logon logon = Logon.read(message, login, thread.platform().wallMicros());
            SessionQuotas.Seat seat = seats.tryTake(keyId);
            if (seat == null) {
                throw new Logon.Refused("too_many_connections: this key has its share of the gateway's sessions");
            }
            socket.onSeated();
            session = new Session(this, logon, seat);
        } catch (InvalidField | Logon.Refused e) {
            refuseLogon(venue, firm, seq, String.valueOf(e.getMessage()));
        }
    }

    private void refuse(String why) {
        deaf = true;
        deadlineNanos = NEVER;
        if (session == null) {
            socket.close();
        } else {
            session.logOut("malformed: " + why);
        }
    }

    private void excuse(Stall stall) {
        if (deadlineNanos != NEVER) {
            deadlineNanos = stall.excuse(deadlineNanos - PATIENCE_NANOS) + PATIENCE_NANOS;
        }
        if (session != null) {
            session.excuse(stall);
        }
    }

    private void tick() {
        long nowNanos = thread.platform().nanos();
        Stall.between(tickedNanos, nowNanos, TICK_NANOS).ifPresent(this::excuse);
        tickedNanos = nowNanos;
        if (nowNanos > deadlineNanos && deaf) {
            socket.close();
        } else if (nowNanos > deadlineNanos && (session == null || session.isListening())) {
            if (session != null && framer.skipIfEnded()) {
                deadlineNanos = NEVER;
            } else {
                refuse("a message took too long to arrive");
            }
        }
        if (session != null && !session.isOver()) {
            session.tick(nowNanos);
        } else if (!socket.isOpen()) {
            return;
        }
        thread.after(Duration.ofNanos(TICK_NANOS), this::tick);
    }
}
