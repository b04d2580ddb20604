package kestrel.protocol.funds;

import java.util.List;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import kestrel.protocol.MalformedException;
import kestrel.protocol.Reason;
import kestrel.protocol.Venue;
import kestrel.protocol.client.ReportCursor;
import kestrel.protocol.payout.Payout;

/** The answer to a {@link Call}. */
public sealed interface Reply
        permits Reply.Attached,
                Reply.Fenced,
                Reply.Cancelled,
                Reply.Failed,
                Reply.Balances,
                Reply.Orders,
                Reply.Transferred,
                Reply.Progress,
                Reply.Places,
                Reply.Pauses,
                Reply.Decided,
                Reply.Configured,
                Reply.Unbooked,
                AccountReply,
                SessionStoreReply {
    void write(Encoder out);

    static Reply read(Decoder in) {
        int type = in.u8();
        return switch (type) {
            case Attached.TYPE ->
                new Attached(
                        in.i64(),
                        in.varint(),
                        in.code(Attached.Status.values()),
                        in.count(),
                        in.varint(),
                        in.hasRemaining() ? in.varint() : 0);
            case Fenced.TYPE -> new Fenced(in.varint(), in.varint());
            case Cancelled.TYPE -> new Cancelled(in.varint(), in.varint());
            case Failed.TYPE -> new Failed(in.varint(), Reason.read(in));
            case Balances.TYPE -> new Balances(in.varint(), in.count(), in.list(Balance::read));
            case Orders.TYPE -> Orders.read(in);
            case Transferred.TYPE ->
                new Transferred(
                        in.varint(),
                        in.varint(),
                        in.count(),
                        in.list(row -> new Transferred.Failure(row.varint(), Reason.read(row))),
                        in.hasRemaining() ? in.varint() : 0,
                        in.hasRemaining() && in.flag(),
                        in.hasRemaining() && in.flag());
            case Progress.TYPE -> new Progress(in.varint(), in.list(Decoder::varint), in.flag(), in.varint());
            case Places.TYPE ->
                new Places(in.varint(), in.varint(), ReportCursor.read(in).withStampsFrom(in));
            case Pauses.TYPE -> new Pauses(in.varint(), in.list(row -> new Pauses.Pause(row.count(), row.varint())));
            case Decided.TYPE -> new Decided(in.varint(), in.varint(), in.text());
            case Unbooked.TYPE -> Unbooked.read(in);
            case Configured.TYPE -> new Configured(in.varint(), Venue.read(in));
            case AccountReply.FateOf.TYPE -> new AccountReply.FateOf(in.varint(), Fate.read(in));
            case AccountReply.OrdersPart.TYPE ->
                new AccountReply.OrdersPart(
                        in.varint(),
                        in.count(),
                        in.count(),
                        ReportCursor.read(in),
                        OpenOrder.readAppendix(in.list(OpenOrder::read), in));
            case AccountReply.ClosedOrders.TYPE -> AccountReply.ClosedOrders.read(in);
            case AccountReply.LastQuote.TYPE -> new AccountReply.LastQuote(in.varint(), in.varint());
            case AccountReply.Fills.TYPE -> AccountReply.Fills.read(in);
            case AccountReply.FillsAllowed.TYPE -> AccountReply.FillsAllowed.read(in);
            case AccountReply.TimerState.TYPE -> AccountReply.TimerState.read(in);
            case SessionStoreReply.Opened.TYPE ->
                new SessionStoreReply.Opened(
                        in.varint(),
                        in.varint(),
                        in.varint(),
                        in.varint(),
                        in.flag(),
                        in.varint(),
                        in.varint(),
                        in.varint(),
                        in.flag(),
                        in.flag());
            case SessionStoreReply.Piece.TYPE -> new SessionStoreReply.Piece(in.varint(), Decoder.of(in.blob()));
            case SessionStoreReply.Appended.TYPE ->
                new SessionStoreReply.Appended(in.varint(), in.flag(), in.varint(), in.varint());
            default -> throw new MalformedException("unknown reply " + type);
        };
    }

    /**
     * Answers an attach or a close, and also a run of requests that was dropped.
     *
     * @param epoch that of the message answered; a client ignores any but its latest
     * @param shortSession the session's number in shard logs ({@code Request.session})
     * @param highestNumber the highest that has an answer
     * @param rank zero, but in the answer to {@link Call.Attach#askingForRank}
     */
    record Attached(long session, long epoch, Status status, int shortSession, long highestNumber, long rank)
            implements Reply {
        static final int TYPE = 1;

        public Attached(long session, long epoch, Status status, int shortSession, long highestNumber) {
            this(session, epoch, status, shortSession, highestNumber, 0);
        }

        public enum Status {
            ATTACHED,
            /** A later attach has taken the session over. */
            STALE_EPOCH,
            /** Never attached, or evicted. The fate of its unanswered requests is not known. */
            UNKNOWN_SESSION,
            /** The message was dropped, as this leader has not seen its attach. Attach again and resend. */
            NOT_ATTACHED,
            CLOSED
        }

        @Override
        public void write(Encoder out) {
            out.u8(TYPE).i64(session).varint(epoch).code(status);
            out.varint(shortSession).varint(highestNumber);
            if (rank != 0) {
                out.varint(rank);
            }
        }
    }

    /** The pairs that a breaker has paused, and with an end of zero those that were halted in any auction, where a pause may run on. */
    record Pauses(long callId, List<Pause> rows) implements Reply {
        static final int TYPE = 70;

        public record Pause(int pair, long endsAtMicros) {}

        @Override
        public void write(Encoder out) {
            out.u8(TYPE)
                    .varint(callId)
                    .list(rows, (row, to) -> to.varint(row.pair).varint(row.endsAtMicros));
        }
    }

    /**
     * Comes unasked when a timer that the session set has fired, and at each attach from then on. The session's orders for
     * that account are refused until {@link Call.LiftFence}.
     */
    record Fenced(long epoch, long firings) implements Reply {
        static final int TYPE = 30;

        @Override
        public void write(Encoder out) {
            out.u8(TYPE).varint(epoch).varint(firings);
        }
    }

    /** How many orders were sent their removals. */
    record Cancelled(long callId, long orders) implements Reply {
        static final int TYPE = 31;

        @Override
        public void write(Encoder out) {
            out.u8(TYPE).varint(callId).varint(orders);
        }
    }

    /** The call may be sent again if the reason is retryable. */
    record Failed(long callId, Reason reason) implements Reply {
        static final int TYPE = 2;

        @Override
        public void write(Encoder out) {
            reason.write(out.u8(TYPE).varint(callId));
        }
    }

    /** An account's rows are together, in order of asset. A {@code nextCursor} of zero ends a listing; no rows does not. */
    record Balances(long callId, int nextCursor, List<Balance> rows) implements Reply {
        static final int TYPE = 3;

        @Override
        public void write(Encoder out) {
            out.u8(TYPE).varint(callId).varint(nextCursor).list(rows, Balance::write);
        }
    }

    /** Rows are in no particular order. A {@code nextCursor} of zero ends the listing; no rows does not. */
    record Orders(long callId, int nextCursor, List<OpenOrder> rows, ReportCursor trueAt) implements Reply {
        static final int TYPE = 4;

        static Orders read(Decoder in) {
            long callId = in.varint();
            int nextCursor = in.count();
            List<OpenOrder> rows = in.list(OpenOrder::read);
            ReportCursor trueAt = ReportCursor.read(in);
            return new Orders(callId, nextCursor, OpenOrder.readAppendix(rows, in), trueAt);
        }

        @Override
        public void write(Encoder out) {
            trueAt.write(out.u8(TYPE).varint(callId).varint(nextCursor).list(rows, OpenOrder::write));
            OpenOrder.writeAppendix(rows, out);
        }
    }

    /**
     * Every row of the chunk is decided for good.
     *
     * @param nextRow the batch's first undecided row, where a rerun could go on
     * @param repeated how many of the chunk's rows another call had decided before
     * @param failures the chunk's rows that moved nothing, the same on every rerun
     * @param epoch the venue's, or zero if it has no witness
     * @param drill whether the venue is a rehearsal
     */
    record Transferred(
            long callId,
            long nextRow,
            int repeated,
            List<Failure> failures,
            long epoch,
            boolean drill,
            boolean isOnlyBooked)
            implements Reply {
        static final int TYPE = 5;

        /** Of a venue with no witness. */
        public Transferred(long callId, long nextRow, int repeated, List<Failure> failures) {
            this(callId, nextRow, repeated, failures, 0, false, false);
        }

        /** Rows are numbered like {@link Call.Transfers#firstRow}. */
        public record Failure(long row, Reason reason) {}

        @Override
        public void write(Encoder out) {
            out.u8(TYPE).varint(callId).varint(nextRow).varint(repeated);
            out.list(failures, (failure, to) -> failure.reason.write(to.varint(failure.row)));
            if (epoch != 0 || drill || isOnlyBooked) {
                out.varint(epoch).flag(drill);
            }
            if (isOnlyBooked) {
                out.flag(true);
            }
        }
    }

    /**
     * How far matching and settlement have come.
     *
     * @param appliedStamps for each shard, the stamp of the last entry of its log that funds had applied at the barrier
     * @param settled whether the ledger holds every trade up to those stamps, and the partition's transfers so far
     * @param laneStamp no transfer or operation that the partition had answered has a later stamp
     */
    record Progress(long callId, List<Long> appliedStamps, boolean settled, long laneStamp) implements Reply {
        static final int TYPE = 6;

        @Override
        public void write(Encoder out) {
            out.u8(TYPE).varint(callId).list(appliedStamps, (stamp, to) -> to.varint(stamp));
            out.flag(settled).varint(laneStamp);
        }
    }

    /** How far funds has taken each shard's log, with stamps, and a stamp for the present in the transfer lane. */
    record Places(long callId, long laneStamp, ReportCursor taken) implements Reply {
        static final int TYPE = 33;

        @Override
        public void write(Encoder out) {
            taken.write(out.u8(TYPE).varint(callId).varint(laneStamp));
            taken.writeStamps(out);
        }
    }

    /**
     * An operation is decided for good.
     *
     * @param venueVersion the version that it made, or {@link #DECLINED}
     */
    record Decided(long callId, long venueVersion, String whyDeclined) implements Reply {
        public static final long DECLINED = 0;
        static final int TYPE = 40;

        @Override
        public void write(Encoder out) {
            out.u8(TYPE).varint(callId).varint(venueVersion).text(whyDeclined);
        }
    }

    /** The venue without hashes, and without the keys and frozen accounts that lie outside the caller's accounts. */
    record Configured(long callId, Venue venue) implements Reply {
        static final int TYPE = 41;

        @Override
        public void write(Encoder out) {
            venue.write(out.u8(TYPE).varint(callId));
        }
    }

    /**
     * A page of recorded payouts.
     *
     * @param booked how many this call has booked
     * @param left those of the page that are still not booked
     * @param available for each of those, what its account has available of its asset
     * @param next where the next page starts, or zero after the last
     */
    record Unbooked(long callId, int booked, List<Payout> left, List<Long> available, long next) implements Reply {
        static final int TYPE = 42;

        @Override
        public void write(Encoder out) {
            Payout.writeAll(left, out.u8(TYPE).varint(callId).varint(booked));
            out.list(available, (units, to) -> to.varint(units)).varint(next);
        }

        private static Unbooked read(Decoder in) {
            return new Unbooked(in.varint(), in.count(), Payout.readAll(in), in.list(Decoder::varint), in.varint());
        }
    }
}
