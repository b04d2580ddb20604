package kestrel.fix;

import kestrel.platform.Platform;

/**
 * Says when, by the venue's clock, a resent request was first sent. It trusts neither the client's clock nor the
 * gateway's, and only the difference between the two times in the copy.
 */
final class RetryClock {
    private static final long UNKNOWN = Long.MIN_VALUE;

    private final Platform platform;
    private long logonSeq;
    /** The venue's time less this process's own count. It is never too large, as the venue's word takes time to come. */
    private long offsetMicros;

    private long replyMicros;
    /** How far the venue's clock is at least ahead of the client's. */
    private long leadMicros = UNKNOWN;

    RetryClock(Platform platform, long logonSeq) {
        this.platform = platform;
        this.logonSeq = logonSeq;
    }

    void set(long venueMicros) {
        offsetMicros = venueMicros - platform.nanos() / 1000;
    }

    long venueMicros() {
        return platform.nanos() / 1000 + offsetMicros;
    }

    /** Call it before the reply leaves. */
    void onLogonReply() {
        replyMicros = venueMicros();
    }

    void onReset() {
        logonSeq = 1;
    }

    /**
     * A copy may have waited anywhere on its way, so its arrival does not date it. But one from before the Logon, whose first
     * may have been accepted, was sent again only after the Logon's reply. A later one's first was never acted on.
     */
    long firstSentMicros(long seq, long sendingMicros, long origSendingMicros) {
        // Engines cut times off at a millisecond, or at a second.
        long grainMicros = sendingMicros % 1_000_000 == 0 ? 1_000_000 : 1000;
        if (seq > logonSeq) {
            return venueMicros() - (sendingMicros + grainMicros - origSendingMicros);
        }
        leadMicros = Math.max(leadMicros, replyMicros - sendingMicros - grainMicros);
        return origSendingMicros + leadMicros;
    }
}
