package kestrel.protocol.funds;

import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;

/** The answers to a {@link SessionStoreCall}. A writer that has been fenced, or is outside the session store, fails as {@code stale}. */
public sealed interface SessionStoreReply extends Reply {
    long callId();

    /**
     * A generation of zero says that there is no such session store, or to a writer that there is no room for it.
     *
     * @param roomBytes as in {@link Appended}
     * @param windowBytes as in {@link Appended}
     * @param nowMicros the venue's time
     * @param mayHavePredecessor for an empty session store or a redirect: whether another key for its accounts has one of this name, or may have had
     * @param mayBecomeRedirect whether there is no such session store, and room for one that is never dropped
     */
    record Opened(
            long callId,
            long generation,
            long start,
            long end,
            boolean keyHasLostSessionStores,
            long roomBytes,
            long windowBytes,
            long nowMicros,
            boolean mayHavePredecessor,
            boolean mayBecomeRedirect)
            implements SessionStoreReply {
        static final int TYPE = 48;

        @Override
        public void write(Encoder out) {
            out.u8(TYPE)
                    .varint(callId)
                    .varint(generation)
                    .varint(start)
                    .varint(end)
                    .flag(keyHasLostSessionStores)
                    .varint(roomBytes)
                    .varint(windowBytes)
                    .varint(nowMicros)
                    .flag(mayHavePredecessor)
                    .flag(mayBecomeRedirect);
        }
    }

    record Piece(long callId, Decoder bytes) implements SessionStoreReply {
        static final int TYPE = 49;

        @Override
        public void write(Encoder out) {
            out.u8(TYPE).varint(callId).varint(bytes.remaining());
            out.raw(bytes.array(), bytes.offset(), bytes.remaining());
        }
    }

    /**
     * The block is on the session store.
     *
     * @param tight whether half of the key's room, or of all the room, is taken
     * @param windowBytes how much of the session store funds lets its session leave unconfirmed
     * @param roomBytes how long the session store can count on becoming, beside the others
     */
    record Appended(long callId, boolean tight, long windowBytes, long roomBytes) implements SessionStoreReply {
        static final int TYPE = 50;

        @Override
        public void write(Encoder out) {
            out.u8(TYPE).varint(callId).flag(tight).varint(windowBytes).varint(roomBytes);
        }
    }
}
