package kestrel.gateway;

import kestrel.pipeline.mesh.Link;
import kestrel.pipeline.mesh.MessageType;
import kestrel.protocol.Encoder;

/**
 * Tells within a fraction of a second whether a link works, which is far sooner than the link gives up by itself. It
 * asks for an echo only when nothing else has shown that.
 */
final class LinkHeartbeat {
    private static final long QUIET_NANOS = 40_000_000;
    private static final long LOST_NANOS = 100_000_000;

    private final Link link;
    private boolean proven;
    private boolean asking;
    private long provenNanos;
    private long askedNanos;
    private boolean beating;

    LinkHeartbeat(Link link) {
        this.link = link;
        beating = true;
    }

    boolean isBeating() {
        return beating && link.isOpen();
    }

    /** Something else has shown that the link works. */
    void prove() {
        proven = true;
    }

    void check(long nowNanos) {
        if (proven) {
            proven = false;
            provenNanos = nowNanos;
        }
        if (!asking && link.isOpen() && nowNanos - provenNanos >= QUIET_NANOS) {
            asking = true;
            askedNanos = nowNanos;
            link.call(MessageType.ECHO, new Encoder(0), _ -> {
                asking = false;
                proven = true;
            });
        }
        beating = !asking || nowNanos - Math.max(askedNanos, provenNanos) < LOST_NANOS;
    }
}
