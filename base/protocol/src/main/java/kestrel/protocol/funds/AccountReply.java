package kestrel.protocol.funds;

import java.util.ArrayList;
import java.util.List;
import kestrel.protocol.Appendix;
import kestrel.protocol.ClosedOrder;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import kestrel.protocol.client.ReportCursor;
import org.jspecify.annotations.Nullable;

/** The answer to an {@link AccountCall}. */
public sealed interface AccountReply extends Reply {
    long callId();

    record FateOf(long callId, Fate fate) implements AccountReply {
        static final int TYPE = 16;

        @Override
        public void write(Encoder out) {
            fate.write(out.u8(TYPE).varint(callId));
        }
    }

    /**
     * The parts of one reading follow each other, and are all true at the same cursor.
     *
     * @param index from zero. A call that was sent again starts over
     */
    record OrdersPart(long callId, int index, int parts, ReportCursor cursor, List<OpenOrder> rows)
            implements AccountReply {
        static final int TYPE = 17;

        @Override
        public void write(Encoder out) {
            cursor.write(out.u8(TYPE).varint(callId).varint(index).varint(parts));
            OpenOrder.writeAppendix(rows, out.list(rows, OpenOrder::write));
        }
    }

    /** The highest {@linkplain kestrel.protocol.Quotes#number number} of the accepted quotes and pulls on the pair, or zero. */
    record LastQuote(long callId, long number) implements AccountReply {
        static final int TYPE = 25;

        @Override
        public void write(Encoder out) {
            out.u8(TYPE).varint(callId).varint(number);
        }
    }

    /** Newest first. If there are older ones, {@code next} says where they start. */
    record Fills(long callId, List<Fill> rows, @Nullable FillsMark next) implements AccountReply {
        static final int TYPE = 18;

        static Fills read(Decoder in) {
            long callId = in.varint();
            List<Fill> rows = new ArrayList<>(in.list(Fill::read));
            rows.replaceAll(row -> in.flag() ? row.asReversed() : row);
            FillsMark next = in.flag() ? FillsMark.read(in) : null;
            // Gateways of 0.6.0 end here.
            rows.replaceAll(row -> in.hasRemaining() && in.flag() ? row.asOfUncross() : row);
            return new Fills(callId, Appendix.read(List.copyOf(rows), Fill::withRebate, in), next);
        }

        @Override
        public void write(Encoder out) {
            out.u8(TYPE).varint(callId).list(rows, Fill::write);
            rows.forEach(row -> out.flag(row.reversed()));
            out.flag(next != null);
            if (next != null) {
                next.write(out);
            }
            rows.forEach(row -> out.flag(row.inUncross()));
            Appendix.write(rows, Fill::rebate, out);
        }
    }

    /**
     * A page, which may be short without being the last. Older ones go on from {@code next}, unless that is null.
     *
     * @param missingBeforeMicros unless it is zero, the archive lacks some of what came before then, as when it has expired
     */
    record ClosedOrders(
            long callId,
            List<ClosedOrder> rows,
            long missingBeforeMicros,
            @Nullable FillsMark next) implements AccountReply {
        static final int TYPE = 24;

        static ClosedOrders read(Decoder in) {
            long callId = in.varint();
            List<ClosedOrder> rows = in.list(ClosedOrder::read);
            long missingBeforeMicros = in.varint();
            FillsMark next = in.flag() ? FillsMark.read(in) : null;
            return new ClosedOrders(callId, ClosedOrder.readAppendix(rows, in), missingBeforeMicros, next);
        }

        @Override
        public void write(Encoder out) {
            out.u8(TYPE)
                    .varint(callId)
                    .list(rows, ClosedOrder::write)
                    .varint(missingBeforeMicros)
                    .flag(next != null);
            if (next != null) {
                next.write(out);
            }
            ClosedOrder.writeAppendix(rows, out);
        }
    }

    /** Funds keeps no fills or closed orders. It checks the call and says this to the gateway, which searches the logs up to the stamp. */
    record FillsAllowed(AccountCall call, long throughStamp) implements AccountReply {
        static final int TYPE = 60;

        public static boolean isNext(Decoder in) {
            return in.hasRemaining() && in.array()[in.offset()] == TYPE;
        }

        static FillsAllowed read(Decoder in) {
            long throughStamp = in.varint();
            return new FillsAllowed((AccountCall) Call.read(in), throughStamp);
        }

        @Override
        public long callId() {
            return call.callId();
        }

        @Override
        public void write(Encoder out) {
            call.write(out.u8(TYPE).varint(throughStamp));
        }
    }

    /**
     * A timer as it is after a call.
     *
     * @param applied whether this call, or a copy of it, has had its effect, and nothing has happened to the timer since
     * @param timeoutMillis zero unless it is running
     */
    record TimerState(long callId, boolean applied, long generation, State state, long timeoutMillis)
            implements AccountReply {
        static final int TYPE = 19;

        /** Ordinals are sent. */
        public enum State {
            /** It has never run, or ended so long ago that funds has forgotten how. */
            NONE,
            RUNNING,
            FIRED,
            STOPPED
        }

        public boolean isRunning() {
            return state == State.RUNNING;
        }

        static TimerState read(Decoder in) {
            return new TimerState(in.varint(), in.flag(), in.varint(), in.code(State.values()), in.varint());
        }

        @Override
        public void write(Encoder out) {
            out.u8(TYPE)
                    .varint(callId)
                    .flag(applied)
                    .varint(generation)
                    .code(state)
                    .varint(timeoutMillis);
        }
    }
}
