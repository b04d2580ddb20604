package kestrel.protocol.funds;

import kestrel.protocol.Bytes;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import kestrel.protocol.MalformedException;
import kestrel.protocol.Reason;
import org.jspecify.annotations.Nullable;

/**
 * Writes or reads answers to one session's requests: a zero byte, the session id, and answers to the end of the
 * message. They may be out of number order, and may repeat.
 *
 * <p>An answer is one byte (accepted, too old, or denied; the top bit says that the number is not the last plus
 * one), then the difference in number if so, then {@code locked} if accepted, or the reason if denied.
 */
public final class AnswerRun {
    private static final int TYPE = 0;
    private static final int ACCEPTED = 0;
    private static final int TOO_OLD = 1;
    private static final int DENIED = 2;
    private static final int JUMP = 0x80;
    private static final int MAX_ANSWER_BYTES = 1 + 2 * Encoder.MAX_VARINT_BYTES;

    public long session;
    public long number;
    public boolean accepted;
    /** What an accepted request added to the account's locks. For a mass cancel, how many removals it sent. */
    public long locked;
    /** Why it was refused or rejected. Null with {@link #accepted} false means too old: funds has forgotten its fate. */
    public @Nullable Reason reason;

    /** Whether the message from funds, which is not consumed, is a run. Any other is a {@link Reply}. */
    public static boolean isNext(Decoder in) {
        return in.hasRemaining() && in.array()[in.offset()] == TYPE;
    }

    public void start(long session, Encoder out) {
        number = 0;
        out.u8(TYPE).i64(session);
    }

    public void writeAccepted(long number, long locked, Encoder out) {
        write(ACCEPTED, number, out);
        out.varint(locked);
    }

    /** The same for the first so many numbers, each with its lock. */
    public void writeAccepted(long[] numbers, long[] locks, int count, Encoder out) {
        int at = out.reserve(count * MAX_ANSWER_BYTES);
        byte[] bytes = out.array();
        long last = number;
        for (int i = 0; i < count; i++) {
            long step = numbers[i] - last;
            bytes[at++] = (byte) (step == 1 ? ACCEPTED : ACCEPTED | JUMP);
            at = step == 1 ? at : Bytes.putVarint(bytes, at, Encoder.zigzag(step));
            at = Bytes.putVarintAtOnce(bytes, at, locks[i]);
            last += step;
        }
        number = last;
        out.rewind(at);
    }

    public void writeDenied(long number, Reason reason, Encoder out) {
        write(DENIED, number, out);
        reason.write(out);
    }

    public void writeTooOld(long number, Encoder out) {
        write(TOO_OLD, number, out);
    }

    public void readHeader(Decoder in) {
        if (in.u8() != TYPE) {
            throw new MalformedException("not a run of answers");
        }
        session = in.i64();
        number = 0;
    }

    /** Fills the fields, or returns false at the end of the message. */
    public boolean next(Decoder in) {
        if (!in.hasRemaining()) {
            return false;
        }
        int first = in.u8();
        int code = first & ~JUMP;
        if (code > DENIED) {
            throw new MalformedException("unknown answer " + code);
        }
        number += (first & JUMP) != 0 ? in.signed() : 1;
        accepted = code == ACCEPTED;
        locked = accepted ? in.varint() : 0;
        reason = code == DENIED ? Reason.read(in) : null;
        return true;
    }

    private void write(int code, long next, Encoder out) {
        if (next == number + 1) {
            out.u8(code);
        } else {
            out.u8(code | JUMP).signed(next - number);
        }
        number = next;
    }
}
