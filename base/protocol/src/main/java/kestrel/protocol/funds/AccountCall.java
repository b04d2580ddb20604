package kestrel.protocol.funds;

import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import kestrel.protocol.Request;

/** The calls with which a trader reconciles and guards one account. They go to that account's partition. */
public sealed interface AccountCall extends Call {
    long callId();

    long account();

    /**
     * Answered by {@link AccountReply.FateOf}.
     *
     * @param ofRepeat whether {@link Fate.State#ACCEPTED} will do, if the request's results cannot be had
     * @param origin of a repeat, or zero. A request with another {@link kestrel.protocol.Request#origin} counts as unknown
     * @param tradeSeq or zero. Any order but an open one that had begun to fill by this trade counts as unknown
     * @param quotePair asks for the quote with the id on this pair, unless it is {@link Request#ALL_PAIRS}
     */
    record ReadFate(
            long callId, long account, long clientOrderId, boolean ofRepeat, int origin, long tradeSeq, int quotePair)
            implements AccountCall {
        static final int TYPE = 16;

        static ReadFate read(Decoder in) {
            return new ReadFate(
                    in.varint(),
                    in.varint(),
                    in.varint(),
                    in.hasRemaining() && in.flag(),
                    in.hasRemaining() ? in.i32() : 0,
                    in.hasRemaining() ? in.varint() : 0,
                    in.hasRemaining() ? in.i32() : Request.ALL_PAIRS);
        }

        public ReadFate(long callId, long account, long clientOrderId, boolean ofRepeat, int origin, long tradeSeq) {
            this(callId, account, clientOrderId, ofRepeat, origin, tradeSeq, Request.ALL_PAIRS);
        }

        public ReadFate(long callId, long account, long clientOrderId) {
            this(callId, account, clientOrderId, false);
        }

        public ReadFate(long callId, long account, long clientOrderId, boolean ofRepeat) {
            this(callId, account, clientOrderId, ofRepeat, 0, 0);
        }

        @Override
        public void write(Encoder out) {
            out.u8(TYPE).varint(callId).varint(account).varint(clientOrderId);
            if (ofRepeat || tradeSeq != 0 || quotePair != Request.ALL_PAIRS) {
                out.flag(ofRepeat).i32(origin).varint(tradeSeq);
            }
            if (quotePair != Request.ALL_PAIRS) {
                out.i32(quotePair);
            }
        }
    }

    /**
     * Answered by one or more {@link AccountReply.OrdersPart}, or fails as {@code too_many_orders}.
     *
     * @param pair or {@link kestrel.protocol.Request#ALL_PAIRS}
     */
    record ReadOrders(long callId, long account, int pair) implements AccountCall {
        public static final int MAX_ROWS = 1 << 17;

        static final int TYPE = 17;

        @Override
        public void write(Encoder out) {
            out.u8(TYPE).varint(callId).varint(account).signed(pair);
        }
    }

    /** Waits for no shard. Answered by {@link AccountReply.LastQuote}. */
    record ReadLastQuote(long callId, long account, int pair) implements AccountCall {
        static final int TYPE = 25;

        @Override
        public void write(Encoder out) {
            out.u8(TYPE).varint(callId).varint(account).varint(pair);
        }
    }

    /** The account's fills in the ledger, newest first. Answered by {@link AccountReply.Fills}. */
    record ReadFills(long callId, long account, int limit, FillsMark from) implements AccountCall {
        public static final int MAX_ROWS = 1000;

        static final int TYPE = 18;

        @Override
        public void write(Encoder out) {
            from.write(out.u8(TYPE).varint(callId).varint(account).varint(limit));
        }

        static ReadFills read(Decoder in) {
            return new ReadFills(
                    in.varint(),
                    in.varint(),
                    Math.min(in.count(), MAX_ROWS),
                    in.hasRemaining() ? FillsMark.read(in) : FillsMark.NEWEST);
        }
    }

    /**
     * The account's closed orders, the last to end first. Answered by {@link AccountReply.ClosedOrders}.
     *
     * @param pair or {@link kestrel.protocol.Request#ALL_PAIRS}
     */
    record ReadClosedOrders(long callId, long account, int pair, int limit, FillsMark from) implements AccountCall {
        static final int TYPE = 24;

        @Override
        public void write(Encoder out) {
            from.write(out.u8(TYPE).varint(callId).varint(account).signed(pair).varint(limit));
        }

        static ReadClosedOrders read(Decoder in) {
            return new ReadClosedOrders(
                    in.varint(),
                    in.varint(),
                    Math.clamp(in.signed(), Integer.MIN_VALUE, Integer.MAX_VALUE),
                    Math.clamp(in.count(), 1, ReadFills.MAX_ROWS),
                    FillsMark.read(in));
        }
    }

    /**
     * Starts, renews or stops a timer that cancels all the account's orders. Each start, stop and firing gives the timer its next
     * generation, and a call acts only on the generation that it names. So a late or repeated call undoes nothing and hides
     * nothing. Answered by {@link AccountReply.TimerState}.
     *
     * @param name tells apart the timers that one key has for one account
     * @param timeoutMillis of a start, and otherwise zero
     * @param session whose orders in flight are refused if it fires, or zero. See {@link Reply.Fenced}
     */
    record Timer(Step step, long callId, long account, long name, long generation, long timeoutMillis, long session)
            implements AccountCall {
        public static final long MIN_MILLIS = 100;
        public static final long MAX_MILLIS = 3_600_000;

        static final int TYPE = 19;

        /** Ordinals are sent. */
        public enum Step {
            START,
            RENEW,
            STOP
        }

        public static boolean isNext(Decoder in) {
            return in.hasRemaining() && in.array()[in.offset()] == TYPE;
        }

        static Timer read(Decoder in) {
            return new Timer(
                    in.code(Step.values()), in.varint(), in.varint(), in.i64(), in.varint(), in.varint(), in.i64());
        }

        @Override
        public void write(Encoder out) {
            out.u8(TYPE).code(step).varint(callId).varint(account).i64(name);
            out.varint(generation).varint(timeoutMillis).i64(session);
        }
    }
}
