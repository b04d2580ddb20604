package kestrel.fix;

import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;

/**
 * Tracks, by MsgSeqNum, which of a FIX session's outgoing messages have been sent, and which the client has confirmed.
 * After a sequence reset the session can then bring those that were never sent, and no others. A message is sent before
 * the session store can record that, so a gateway's death leaves a few in doubt.
 */
final class Delivery {
    /** An engine asks for a hole at its Logon, so only one that ignores its numbers has more than a few. */
    private static final int MAX_HOLES = 64;

    private static final long NONE = Long.MAX_VALUE;

    enum Sent {
        YES,
        PERHAPS,
        NEVER
    }

    /** First and last numbers that earlier connections did not send, and that no resend is known to have brought. */
    private final NavigableMap<Long, Long> holes = new TreeMap<>();

    private long sentSeq;
    private long confirmedSeq;
    private long partedSeq;
    private long lastMadeSeq;
    private long lastReportSeq;
    /** Set once the connection can send nothing more. */
    private long neverSentFrom = NONE;

    private boolean unrecorded;
    private boolean due;

    long confirmedSeq() {
        return confirmedSeq;
    }

    boolean hasUnconfirmedReports() {
        return lastReportSeq > Math.max(confirmedSeq, partedSeq);
    }

    /** Whether the next block should not wait for other news. */
    boolean isDue() {
        return due;
    }

    Sent of(long seq) {
        if (seq >= neverSentFrom) {
            return Sent.NEVER;
        }
        Map.Entry<Long, Long> hole = holes.floorEntry(seq);
        boolean inDoubt = seq > sentSeq || (hole != null && seq <= hole.getValue());
        return inDoubt && seq > confirmedSeq ? Sent.PERHAPS : Sent.YES;
    }

    /** For when both sequences start again. */
    void restart() {
        holes.clear();
        sentSeq = 0;
        confirmedSeq = 0;
        partedSeq = 0;
        lastMadeSeq = 0;
        lastReportSeq = 0;
        neverSentFrom = NONE;
    }

    /** For a connection that goes on from this number. */
    void resume(long nextSeq) {
        if (neverSentFrom < nextSeq) {
            holes.put(neverSentFrom, nextSeq - 1);
        }
        while (holes.size() > MAX_HOLES) {
            holes.pollFirstEntry();
        }
        neverSentFrom = NONE;
        unrecorded = true;
    }

    /** For a message that a resend would bring again. */
    void onMade(long seq, boolean isReport) {
        lastMadeSeq = seq;
        lastReportSeq = isReport ? seq : lastReportSeq;
    }

    void onSent(long seq) {
        unrecorded |= sentSeq < lastMadeSeq;
        sentSeq = seq;
    }

    /** By a resend or a gap fill. */
    void onResent(long first, long last) {
        for (Map.Entry<Long, Long> hole; (hole = holes.floorEntry(last)) != null && hole.getValue() >= first; ) {
            holes.remove(hole.getKey());
            if (hole.getKey() < first) {
                holes.put(hole.getKey(), first - 1);
            }
            if (hole.getValue() > last) {
                holes.put(last + 1, hole.getValue());
            }
            unrecorded = true;
        }
    }

    /** The client has had every message up to this one. */
    void onConfirmed(long seq) {
        if (seq > confirmedSeq) {
            confirmedSeq = seq;
            onResent(1, seq);
            unrecorded = true;
            due = true;
        }
    }

    /**
     * The client has logged out, and hung up after this message was sent. That lets the session count as out of use. It does not
     * show that the client has read anything, so the messages stay.
     */
    void onParted(long seq) {
        partedSeq = seq;
        unrecorded = true;
        due = true;
    }

    /** The connection will not send this message, or any later one. */
    void onEnded(long firstUnsentSeq) {
        if (neverSentFrom == NONE) {
            neverSentFrom = firstUnsentSeq;
            unrecorded = true;
            due = true;
        }
    }

    /** Asks for a block, if the session store is behind. */
    void recordSoon() {
        due = unrecorded;
    }

    void record(SessionStore sessionStore) {
        if (unrecorded) {
            restate(sessionStore);
        }
    }

    void restate(SessionStore sessionStore) {
        Encoder out =
                sessionStore.begin(SessionStoreRecord.DELIVERY).varint(sentSeq).varint(confirmedSeq);
        out.varint(neverSentFrom == NONE ? 0 : neverSentFrom);
        holes.forEach((first, last) -> out.varint(first).varint(last));
        sessionStore.finish();
        unrecorded = false;
        due = false;
    }

    void load(Decoder in) {
        sentSeq = in.varint();
        confirmedSeq = in.varint();
        long from = in.varint();
        neverSentFrom = from == 0 ? NONE : from;
        holes.clear();
        while (in.hasRemaining()) {
            holes.put(in.varint(), in.varint());
        }
    }
}
