package kestrel.protocol.funds;

import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import kestrel.protocol.MalformedException;

/**
 * Calls on a <em>session store</em>: a bounded run of bytes that funds keeps for a key under a name, and never reads. A session store
 * grows at its end and is trimmed at its start. Positions and lengths are multiples of {@link #ALIGNMENT}.
 */
public sealed interface SessionStoreCall extends Call {
    int ALIGNMENT = Long.BYTES;
    int MAX_PIECE_BYTES = 256 << 10;
    long MAX_STORE_BYTES = 128 << 20;

    /** A session store that ends here, and is not idle, says where its session is stored. Funds keeps it for as long as its key. */
    int REDIRECT_BYTES = ALIGNMENT;

    long callId();

    long name();

    /**
     * Makes the session store if need be, fences its earlier writers, and drops what they left unsealed. Answered by {@link
     * SessionStoreReply.Opened}.
     *
     * @param writer a random number, so that a resend changes nothing and nobody can guess the generation. With
     *     {@link #READER} the call changes nothing, and the answer ends where the session store was last sealed
     * @param pass the venue's {@link kestrel.protocol.Venue#digestOfKeys}. Only the venue's own processes know it, so a
     *     API can trust what it reads from a session store
     * @param seenGeneration the session store's, or zero for none, when the writer last read it. The call fails as {@code stale} if
     *     another writer has taken it since, so one that was held up never displaces its successor
     */
    record Open(long callId, long name, long writer, long pass, long seenGeneration) implements SessionStoreCall {
        public static final long READER = 0;

        static final int TYPE = 48;

        public static boolean isNext(Decoder in) {
            return in.hasRemaining() && in.array()[in.offset()] == TYPE;
        }

        @Override
        public void write(Encoder out) {
            out.u8(TYPE).varint(callId).i64(name).i64(writer).i64(pass).i64(seenGeneration);
        }
    }

    /** Answered by {@link SessionStoreReply.Piece}. */
    record Read(long callId, long name, long generation, long position) implements SessionStoreCall {
        static final int TYPE = 49;

        @Override
        public void write(Encoder out) {
            out.u8(TYPE).varint(callId).i64(name).varint(generation).varint(position);
        }
    }

    /**
     * Answered by {@link SessionStoreReply.Appended}.
     *
     * @param seal whether the session store is whole after these bytes. Only then is it trimmed, to {@code start}
     * @param idle whether the session has ended with nothing open, so that the session store may go when room is short
     * @param neededBytes how long the session store may have to become before it can shrink. Funds keeps that much for it, if it has it
     * @param bytes a view that is never consumed
     */
    record Append(
            long callId,
            long name,
            long generation,
            long position,
            boolean seal,
            long start,
            boolean idle,
            long neededBytes,
            Decoder bytes)
            implements SessionStoreCall {
        static final int TYPE = 50;

        public static boolean isNext(Decoder in) {
            return in.hasRemaining() && in.array()[in.offset()] == TYPE;
        }

        public long end() {
            return position + bytes.remaining();
        }

        @Override
        public void write(Encoder out) {
            out.u8(TYPE).varint(callId).i64(name).varint(generation).varint(position);
            out.flag(seal).varint(start).flag(idle).varint(neededBytes).varint(bytes.remaining());
            out.raw(bytes.array(), bytes.offset(), bytes.remaining());
        }

        static Append read(Decoder in) {
            Append call = new Append(
                    in.varint(),
                    in.i64(),
                    in.varint(),
                    in.varint(),
                    in.flag(),
                    in.varint(),
                    in.flag(),
                    in.varint(),
                    in.blob(new Decoder()));
            int length = call.bytes.remaining();
            if (length > MAX_PIECE_BYTES
                    || (call.position | call.start | call.neededBytes | call.end()) < 0
                    || (call.position | call.start | length) % ALIGNMENT != 0
                    || call.start > call.end()) {
                throw new MalformedException("an append's size or positions are out of range");
            }
            return call;
        }
    }
}
