package kestrel.protocol.funds;

import java.util.List;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import kestrel.protocol.MalformedException;
import kestrel.protocol.operate.Operation;

/**
 * A client's message other than a {@link RequestRun}. Each gets one {@link Reply}. Those with a {@code callId} need no
 * session, may be sent again at any time, and may get {@link Reply.Failed}.
 */
public sealed interface Call
        permits Call.Attach,
                Call.Close,
                Call.Hangup,
                Call.Unread,
                Call.LiftFence,
                Call.RequireSessionStore,
                Call.CancelKeyOrders,
                Call.ReadBalances,
                Call.ListBalances,
                Call.ListOrders,
                Call.Transfers,
                Call.SessionTransfers,
                Call.ReadProgress,
                Call.ReadPlaces,
                Call.ReadPauses,
                Call.Operate,
                Call.ReadVenue,
                Call.Rebook,
                AccountCall,
                SessionStoreCall {
    /** A client that gives a call an id from here up has drawn it at random, so any call of its key with that id is a copy. */
    long FIRST_UNIQUE_ID = 1L << 40;

    void write(Encoder out);

    /** Reads a whole message. */
    static Call read(Decoder in) {
        int type = in.u8();
        Call call = switch (type) {
            case Attach.TYPE -> new Attach(in.i64(), in.varint(), in.flag(), in.hasRemaining() && in.flag());
            case Close.TYPE -> new Close(in.i64(), in.varint());
            case LiftFence.TYPE -> new LiftFence(in.i64(), in.varint(), in.varint());
            case CancelKeyOrders.TYPE -> new CancelKeyOrders(in.varint(), in.text());
            case Unread.TYPE -> new Unread();
            case Hangup.TYPE -> new Hangup();
            case ReadBalances.TYPE -> new ReadBalances(in.varint(), in.varint());
            case ListBalances.TYPE -> new ListBalances(in.varint(), in.count());
            case ListOrders.TYPE -> new ListOrders(in.varint(), in.count());
            case Transfers.TYPE -> Transfers.read(in);
            case SessionTransfers.TYPE -> SessionTransfers.read(in);
            case ReadProgress.TYPE -> new ReadProgress(in.varint());
            case ReadPlaces.TYPE -> new ReadPlaces(in.varint());
            case ReadPauses.TYPE -> new ReadPauses(in.varint());
            case Operate.TYPE -> new Operate(in.varint(), in.i64(), Operation.read(in));
            case Rebook.TYPE -> new Rebook(in.varint(), in.flag(), in.varint());
            case ReadVenue.TYPE -> new ReadVenue(in.varint(), in.varint());
            case AccountCall.ReadFate.TYPE -> AccountCall.ReadFate.read(in);
            case AccountCall.ReadOrders.TYPE -> new AccountCall.ReadOrders(in.varint(), in.varint(), (int) in.signed());
            case AccountCall.ReadClosedOrders.TYPE -> AccountCall.ReadClosedOrders.read(in);
            case AccountCall.ReadLastQuote.TYPE -> new AccountCall.ReadLastQuote(in.varint(), in.varint(), in.count());
            case AccountCall.ReadFills.TYPE -> AccountCall.ReadFills.read(in);
            case AccountCall.Timer.TYPE -> AccountCall.Timer.read(in);
            case RequireSessionStore.TYPE ->
                new RequireSessionStore(in.i64(), in.varint(), in.i64(), in.varint(), in.varint());
            case SessionStoreCall.Open.TYPE ->
                new SessionStoreCall.Open(in.varint(), in.i64(), in.i64(), in.i64(), in.i64());
            case SessionStoreCall.Read.TYPE ->
                new SessionStoreCall.Read(in.varint(), in.i64(), in.varint(), in.varint());
            case SessionStoreCall.Append.TYPE -> SessionStoreCall.Append.read(in);
            default -> throw new MalformedException("unknown call " + type);
        };
        if (in.hasRemaining()) {
            throw new MalformedException("bytes follow the end of a call");
        }
        return call;
    }

    /**
     * Makes this connection the session's only source of requests. Answered by {@link Reply.Attached}.
     *
     * @param epoch higher than in any earlier attach of the session
     * @param resuming true once any attach of the session to this partition has succeeded. Funds then refuses a session
     *     that it has evicted, instead of taking its resent requests for new ones. So a new session waits for its first
     *     attach to succeed before it sends requests; later attaches need no wait
     * @param inOrder asks that the session's requests keep their order across accounts, unless one is short of money
     */
    record Attach(long session, long epoch, boolean resuming, boolean inOrder) implements Call {
        static final int TYPE = 1;

        public static boolean isNext(Decoder in) {
            return in.hasRemaining() && in.array()[in.offset()] == TYPE;
        }

        /**
         * Takes nothing, and is answered with a {@link Reply.Attached#rank}: an epoch above the session's and above every rank given
         * before. Release 0.6.0 answers without one.
         */
        public static Attach askingForRank(long session) {
            return new Attach(session, 0, true);
        }

        public boolean asksForRank() {
            return epoch == 0 && resuming;
        }

        public Attach(long session, long epoch, boolean resuming) {
            this(session, epoch, resuming, false);
        }

        @Override
        public void write(Encoder out) {
            out.u8(TYPE).i64(session).varint(epoch).flag(resuming);
            if (inOrder) {
                out.flag(true);
            }
        }
    }

    /** Lets funds forget the session's answers. Its orders stay. Answered by {@link Reply.Attached}. */
    record Close(long session, long epoch) implements Call {
        static final int TYPE = 2;

        @Override
        public void write(Encoder out) {
            out.u8(TYPE).i64(session).varint(epoch);
        }
    }

    /** Waits for no shard, so it also serves as a round trip to a true leader. Answered by {@link Reply.Places}. */
    record ReadPlaces(long callId) implements Call {
        static final int TYPE = 33;

        @Override
        public void write(Encoder out) {
            out.u8(TYPE).varint(callId);
        }
    }

    /** For any partition. Answered by {@link Reply.Pauses}. */
    record ReadPauses(long callId) implements Call {
        static final int TYPE = 70;

        @Override
        public void write(Encoder out) {
            out.u8(TYPE).varint(callId);
        }
    }

    /** A chunk that is applied only while its connection has the session's latest attach, and else fails retryably. */
    record SessionTransfers(long session, Transfers chunk) implements Call {
        static final int TYPE = 32;

        @Override
        public void write(Encoder out) {
            chunk.write(out.u8(TYPE).i64(session));
        }

        private static SessionTransfers read(Decoder in) {
            long session = in.i64();
            if (in.u8() != Transfers.TYPE) {
                throw new MalformedException("a chunk of transfers must follow the session");
            }
            return new SessionTransfers(session, Transfers.read(in));
        }
    }

    /** From a gateway: the connection has closed, so its reads can be dropped. It gets no reply. */
    record Hangup() implements Call {
        static final int TYPE = 15;

        public static boolean isNext(Decoder in) {
            return in.hasRemaining() && in.array()[in.offset()] == TYPE;
        }

        @Override
        public void write(Encoder out) {
            out.u8(TYPE);
        }
    }

    /** From a gateway: it is holding the connection back, so its timers' renewals may lie unread. It gets no reply. */
    record Unread() implements Call {
        /** Well within the shortest timeout. */
        public static final long REPEAT_NANOS = 25_000_000;

        static final int TYPE = 14;

        public static boolean isNext(Decoder in) {
            return in.hasRemaining() && in.array()[in.offset()] == TYPE;
        }

        @Override
        public void write(Encoder out) {
            out.u8(TYPE);
        }
    }

    /** One account's balances, with every fill that anyone has been told about. Answered by {@link Reply.Balances}. */
    record ReadBalances(long callId, long account) implements Call {
        static final int TYPE = 3;

        @Override
        public void write(Encoder out) {
            out.u8(TYPE).varint(callId).varint(account);
        }
    }

    /**
     * A page of the balances of all the key's accounts in this partition. Answered by {@link Reply.Balances}.
     *
     * @param cursor zero for the first page, which waits at the barrier, and then the last page's {@code nextCursor}
     */
    record ListBalances(long callId, int cursor) implements Call {
        static final int TYPE = 4;

        @Override
        public void write(Encoder out) {
            out.u8(TYPE).varint(callId).varint(cursor);
        }
    }

    /** As {@link ListBalances}, for resting orders. Answered by {@link Reply.Orders}. */
    record ListOrders(long callId, int cursor) implements Call {
        /** For a first page that waits for no shard. It is true at its cursor, which may lie before reports that have been told. */
        public static final int AT_ONCE = 1;

        static final int TYPE = 5;

        @Override
        public void write(Encoder out) {
            out.u8(TYPE).varint(callId).varint(cursor);
        }
    }

    /**
     * Part of a batch of transfers, each row of which is applied once. Answered by {@link Reply.Transferred}. Chunks
     * may be pipelined, up to {@link #MAX_IN_FLIGHT}; one that would leave a gap fails retryably. Partition 0
     * should get the first chunk, even an empty one, so that it knows every batch's hash.
     *
     * @param contentHash any digest of the whole batch. The same {@code batchId} with another is a mismatch, as are other rows than those decided
     * @param firstRow counts from zero over the batch's rows that belong to this partition's {@code Listing.founder}
     */
    record Transfers(long callId, String batchId, String contentHash, long firstRow, List<Row> rows) implements Call {
        public static final int MAX_ROWS = 4096;
        public static final int MAX_IN_FLIGHT = 16;
        public static final int MAX_TEXT_CHARS = 200;
        static final int TYPE = 6;

        /** A deposit, or with negative units a withdrawal. */
        public record Row(long account, int asset, long units) {}

        @Override
        public void write(Encoder out) {
            out.u8(TYPE).varint(callId).text(batchId).text(contentHash).varint(firstRow);
            out.list(rows, (row, to) -> to.varint(row.account).varint(row.asset).signed(row.units));
        }

        private static Transfers read(Decoder in) {
            Transfers chunk = new Transfers(
                    in.varint(),
                    in.text(),
                    in.text(),
                    in.varint(),
                    in.list(row -> new Row(row.varint(), row.count(), row.signed())));
            if (chunk.batchId.length() > MAX_TEXT_CHARS || chunk.contentHash.length() > MAX_TEXT_CHARS) {
                throw new MalformedException("a batch id or hash is longer than " + MAX_TEXT_CHARS + " characters");
            }
            if (chunk.firstRow < 0 || chunk.rows.size() > MAX_ROWS) {
                throw new MalformedException("a chunk of transfers is out of range");
            }
            return chunk;
        }
    }

    /** Waits at the barrier on all shards, and then briefly for settlement. Answered by {@link Reply.Progress}. */
    record ReadProgress(long callId) implements Call {
        static final int TYPE = 7;

        @Override
        public void write(Encoder out) {
            out.u8(TYPE).varint(callId);
        }
    }

    /**
     * An operator's action, for partition 0. Answered by {@link Reply.Decided}.
     *
     * @param operationId chosen at random. The same id from the same key gets the first decision again
     */
    record Operate(long callId, long operationId, Operation operation) implements Call {
        static final int TYPE = 40;

        @Override
        public void write(Encoder out) {
            operation.write(out.u8(TYPE).varint(callId).i64(operationId));
        }
    }

    /**
     * Answers {@link Reply.Fenced}, and must follow every request that the client had numbered when that came. It has no
     * reply.
     */
    record LiftFence(long session, long epoch, long firings) implements Call {
        static final int TYPE = 30;

        @Override
        public void write(Encoder out) {
            out.u8(TYPE).i64(session).varint(epoch).varint(firings);
        }
    }

    /**
     * Ends the session's attachment unless that generation of the key's session store is sealed up to the position, so that the
     * requests which follow are dropped, and resent after the next attach. It has no reply. See {@link SessionStoreCall}.
     */
    record RequireSessionStore(long session, long epoch, long name, long generation, long position) implements Call {
        static final int TYPE = 51;

        @Override
        public void write(Encoder out) {
            out.u8(TYPE).i64(session).varint(epoch).i64(name).varint(generation).varint(position);
        }
    }

    /** For operators: cancels the partition's orders that a key placed. Answered by {@link Reply.Cancelled}. */
    record CancelKeyOrders(long callId, String keyId) implements Call {
        static final int TYPE = 31;

        @Override
        public void write(Encoder out) {
            out.u8(TYPE).varint(callId).text(keyId);
        }
    }

    /** For operators. Answered by {@link Reply.Configured}, and fails retryably until the partition has that version. */
    record ReadVenue(long callId, long leastVersion) implements Call {
        static final int TYPE = 41;

        @Override
        public void write(Encoder out) {
            out.u8(TYPE).varint(callId).varint(leastVersion);
        }
    }

    /**
     * An operator's pass over a page of the payouts that the witness has and this partition's log lacks. Answered by {@link Reply.Unbooked}.
     *
     * @param books false only to list them
     * @param from zero, or the {@link Reply.Unbooked#next} of the page before
     */
    record Rebook(long callId, boolean books, long from) implements Call {
        static final int TYPE = 42;

        @Override
        public void write(Encoder out) {
            out.u8(TYPE).varint(callId).flag(books).varint(from);
        }
    }
}
