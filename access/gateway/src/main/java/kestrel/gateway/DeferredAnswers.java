package kestrel.gateway;

import java.util.Objects;
import kestrel.platform.Agent;
import kestrel.platform.Connection;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import kestrel.protocol.funds.AnswerRun;
import org.jspecify.annotations.Nullable;

/**
 * Acknowledgements that wait a moment, to share a packet with the matching result that follows them. In a crowd each request has its
 * packets to itself, and they are most of its cost, in the gateway and in the client. See journal/crowds.md.
 */
final class DeferredAnswers implements Agent {
    static final int NONE = -1;
    static final long NEVER = Long.MIN_VALUE;

    // Bounds of the wait for a result that is late, or that the connection does not follow.
    static final long LEAST_WAIT_NANOS = 2_000_000;
    static final long MOST_WAIT_NANOS = 20_000_000;

    // These steps make the wait settle where one result in twenty is late.
    private static final long STEP_NANOS = 1000;
    private static final int STEPS_IF_LATE = 19;

    /** A report that comes so long after an acknowledgement is taken for the result of something else. */
    private static final long UNRELATED_NANOS = 4 * MOST_WAIT_NANOS;

    /** While acknowledgements come no more often than this, all leave at once. */
    private static final long PROMPT_GAP_NANOS = 200_000;

    private static final int PROMPT_BURST = 16;
    /** A longer frame answers so many requests that it is worth a packet. */
    private static final int SLOT_BYTES = 64;

    private static final int SLOTS = 8192;

    // A ring, oldest first. A slot that has been sent has no owner.
    private final @Nullable BinaryConnection[] owners = new BinaryConnection[SLOTS];
    private final long[] sinceNanos = new long[SLOTS];
    private final byte[] lengths = new byte[SLOTS];
    private final byte[] frames = new byte[SLOTS * SLOT_BYTES];
    private long first;
    private long end;

    private final AnswerRun answers = new AnswerRun();
    private final Decoder view = new Decoder();
    private long nowNanos;
    private long waitNanos = LEAST_WAIT_NANOS;
    private long promptUntilNanos = Long.MIN_VALUE / 2;

    /**
     * Keeps the frame that carries a message from funds, if that only accepts requests and the gateway is busy.
     *
     * @return its slot, or {@link #NONE} if the caller must send it
     */
    int tryDefer(BinaryConnection owner, Encoder frame, int messageOffset) {
        if (frame.size() > SLOT_BYTES
                || end - first == SLOTS
                || !onlyAccepts(view.wrap(frame.array(), messageOffset, frame.size() - messageOffset))) {
            return NONE;
        }
        boolean isQuiet = promptUntilNanos <= nowNanos;
        long burstNanos = PROMPT_BURST * PROMPT_GAP_NANOS;
        promptUntilNanos =
                Math.clamp(promptUntilNanos, nowNanos - burstNanos, nowNanos + burstNanos) + PROMPT_GAP_NANOS;
        if (isQuiet) {
            return NONE;
        }
        int slot = slotOf(end++);
        owners[slot] = owner;
        sinceNanos[slot] = nowNanos;
        lengths[slot] = (byte) frame.size();
        System.arraycopy(frame.array(), 0, frames, slot * SLOT_BYTES, frame.size());
        return slot;
    }

    /** When the slot's acknowledgement began to wait. */
    long sinceNanos(int slot) {
        return sinceNanos[slot];
    }

    /**
     * The first report has come for a connection since one of its acknowledgements began to wait. On one host that takes under a
     * millisecond, and among separate or busy machines five or more.
     */
    void onReport(long deferredNanos) {
        long lagNanos = nowNanos - deferredNanos;
        if (lagNanos < UNRELATED_NANOS) {
            long step = lagNanos >= waitNanos ? STEPS_IF_LATE * STEP_NANOS : -STEP_NANOS;
            waitNanos = Math.clamp(waitNanos + step, LEAST_WAIT_NANOS, MOST_WAIT_NANOS);
        }
    }

    /** Frees the slot. Its frame is dropped if the connection has closed. */
    void send(int slot, @Nullable Connection connection) {
        owners[slot] = null;
        if (connection != null) {
            connection.send(frames, slot * SLOT_BYTES, lengths[slot]);
        }
    }

    @Override
    public long step(long turnNanos) {
        nowNanos = turnNanos;
        for (; first < end; first++) {
            int slot = slotOf(first);
            if (owners[slot] != null) {
                if (sinceNanos[slot] + waitNanos > nowNanos) {
                    return sinceNanos[slot] + waitNanos;
                }
                Objects.requireNonNull(owners[slot]).sendDeferredAnswer();
            }
        }
        return IDLE;
    }

    private boolean onlyAccepts(Decoder message) {
        if (!AnswerRun.isNext(message)) {
            return false;
        }
        answers.readHeader(message);
        while (answers.next(message)) {
            if (!answers.accepted) {
                return false;
            }
        }
        return true;
    }

    private static int slotOf(long index) {
        return (int) index & (SLOTS - 1);
    }
}
