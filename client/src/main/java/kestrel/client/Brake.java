package kestrel.client;

import kestrel.protocol.Action;
import kestrel.protocol.Request;

/**
 * Refuses orders in the client while a partition is overloaded. A refusal by funds must be logged, so a flood of
 * retries would leave it no time for anything else. Cancels always go through.
 */
final class Brake {
    /** A few milliseconds of a partition's work. */
    static final int MOST_UNANSWERED = 2048;

    static final long RELEASE_NANOS = 500_000_000;

    /** Fewer refusals than this in that time are a hiccup, which the window can absorb. */
    static final int LASTING_REFUSALS = 8192;

    private boolean pressed;
    private int refusals;
    private boolean on;
    private long releaseNanos;

    /** Funds has refused a request as {@code overloaded}. */
    void press() {
        pressed = true;
    }

    boolean isOn() {
        return on;
    }

    /** For a brake that is on. Many refusals keep it on. */
    boolean refuses(Request request, long unanswered) {
        boolean refuses =
                unanswered >= MOST_UNANSWERED && (request.action == Action.NEW || request.action == Action.REPLACE);
        refusals += refuses ? 1 : 0;
        pressed |= refusals >= LASTING_REFUSALS;
        return refuses;
    }

    void step(long nowNanos) {
        releaseNanos = pressed ? nowNanos + RELEASE_NANOS : releaseNanos;
        refusals = pressed ? 0 : refusals;
        on = pressed || (on && nowNanos < releaseNanos);
        pressed = false;
    }
}
