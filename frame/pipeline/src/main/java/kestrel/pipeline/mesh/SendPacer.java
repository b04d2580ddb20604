package kestrel.pipeline.mesh;

/** Paces the sends that share a link, so that those of one turn leave in one packet. */
public final class SendPacer {
    private final long paceNanos;
    private long passedAt = Long.MIN_VALUE / 2;

    SendPacer(long paceNanos) {
        this.paceNanos = paceNanos;
    }

    public boolean isOpen(long nowNanos) {
        return nowNanos == passedAt || nowNanos >= opensAt();
    }

    public void pass(long nowNanos) {
        passedAt = nowNanos;
    }

    public long opensAt() {
        return passedAt + paceNanos;
    }
}
