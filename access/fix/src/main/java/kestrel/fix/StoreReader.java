package kestrel.fix;

import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;

/** Walks a session store's records in order. It must start at a restatement, or where a connection began to write. */
final class StoreReader {
    /**
     * What the short records that follow are stored as differences from. Each byte of a session store is written to disk about six
     * times, and a busy session's messages have much in common. A record depends on its baseline alone, so it can be passed over unread.
     *
     * @param label a recent ClOrdID. Most firms' start alike, with a date or the high digits of a count
     */
    record Baseline(long seq, long millis, ClOrdId label) {
        /** So many messages can differ from its {@link #seq} by one byte. */
        static final int MESSAGES = 128;

        void write(Encoder out) {
            label.write(out.varint(seq).varint(millis));
        }
    }

    /** The record's fields, or those of a message that follow its number and time. Valid until the session store is next written. */
    final Decoder fields = new Decoder();

    /** A short report passes for an {@link SessionStoreRecord#EXECUTION}. */
    SessionStoreRecord kind = SessionStoreRecord.PADDING;

    // Of a message.
    long seq;
    long madeMillis;

    /** The last that has been passed. */
    Baseline baseline = new Baseline(0, 0, new ClOrdId());

    private final SessionStore sessionStore;
    private final Execution execution = new Execution();
    private long recordStart;
    private long position;
    private boolean isShort;

    StoreReader(SessionStore sessionStore, long position) {
        this.sessionStore = sessionStore;
        this.position = position;
    }

    /** Of the next record. */
    long position() {
        return position;
    }

    long recordStart() {
        return recordStart;
    }

    /** Goes to a place at which a reader may start, or back to the start of the record that it has just read. */
    void moveTo(long place) {
        position = place;
    }

    /** Returns false at the session store's end. */
    boolean next() {
        if (position >= sessionStore.end()) {
            return false;
        }
        recordStart = position;
        kind = sessionStore.kindAt(position);
        position = sessionStore.read(position, fields);
        isShort = kind == SessionStoreRecord.SHORT_EXECUTION;
        if (isShort) {
            kind = SessionStoreRecord.EXECUTION;
            seq = baseline.seq + fields.varint();
            madeMillis = baseline.millis + fields.signed();
        } else if (kind.isMessage()) {
            seq = fields.varint();
            madeMillis = fields.varint();
        } else if (kind == SessionStoreRecord.BASELINE) {
            baseline = new Baseline(fields.varint(), fields.varint(), new ClOrdId());
            baseline.label.read(fields);
        }
        return true;
    }

    /** Reads the report that the record holds, which can be done once. The result is reused. */
    Execution execution() {
        execution.read(fields, madeMillis, isShort ? baseline : null, sessionStore.recentIds.of(seq, recordStart));
        return execution;
    }
}
