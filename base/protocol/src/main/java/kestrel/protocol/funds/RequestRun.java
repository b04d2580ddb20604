package kestrel.protocol.funds;

import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import kestrel.protocol.MalformedException;
import kestrel.protocol.Request;
import kestrel.protocol.RequestCodec;

/**
 * Writes or reads numbered requests of one session: a zero byte, the session id, the epoch, the answered-up-to mark,
 * and requests to the end of the message. Numbers rise within a run, and may skip. A run may be empty.
 */
public final class RequestRun {
    public static final int MAX_REQUESTS = 4096;
    /** Funds remembers the answers to at most this many numbers, ending at the highest that it has answered. */
    public static final int WINDOW = 1 << 18;

    private static final int TYPE = 0;
    private static final long MAX_NUMBER = 1L << 62;

    public long session;
    public long epoch;
    /** The client has the answers to all numbers up to this one, so funds may forget them. */
    public long answeredUpTo;

    /** Of the run that {@link #checkMessage} took last. */
    public boolean onlyCancels;

    public final Request request = new Request();

    private final RequestCodec codec = RequestCodec.forSent();
    private int count;
    private long lastNumber;

    /** Whether the client's message, which is not consumed, is a run. Any other is a {@link Call}. */
    public static boolean isNext(Decoder in) {
        return in.hasRemaining() && in.array()[in.offset()] == TYPE;
    }

    public void start(long session, long epoch, long answeredUpTo, Encoder out) {
        codec.reset();
        out.u8(TYPE).i64(session).varint(epoch).varint(answeredUpTo);
    }

    public void write(Request next, Encoder out) {
        codec.write(next, out);
    }

    public void readHeader(Decoder in) {
        if (in.u8() != TYPE) {
            throw new MalformedException("not a run of requests");
        }
        session = in.i64();
        epoch = in.varint();
        answeredUpTo = in.varint();
        if (answeredUpTo < 0 || answeredUpTo > MAX_NUMBER) {
            throw new MalformedException("the answered-up-to mark is out of range");
        }
        codec.reset();
        lastNumber = 0;
        count = 0;
    }

    /** Fills {@link #request}, or returns false at the end of the message. */
    public boolean next(Decoder in) {
        return next(in, request);
    }

    /** As {@link #next(Decoder)}, but fills the caller's object. */
    public boolean next(Decoder in, Request into) {
        if (!in.hasRemaining()) {
            return false;
        }
        codec.read(in.u8(), in, into);
        if (into.number <= lastNumber || into.number > MAX_NUMBER) {
            throw new MalformedException("request numbers must rise from 1");
        }
        lastNumber = into.number;
        if (++count > MAX_REQUESTS) {
            throw new MalformedException("a run holds more than " + MAX_REQUESTS + " requests");
        }
        return true;
    }

    /**
     * All that a gateway must check before it forwards a client's message, be it a run or a {@link Call}. Consumes it.
     *
     * @return how many requests it holds
     * @throws MalformedException if funds could not read it
     */
    public int checkMessage(Decoder in) {
        if (!isNext(in)) {
            Call.read(in);
            return 0;
        }
        readHeader(in);
        int requests = 0;
        onlyCancels = true;
        while (next(in)) {
            requests++;
            onlyCancels &= request.cancels();
        }
        return requests;
    }
}
