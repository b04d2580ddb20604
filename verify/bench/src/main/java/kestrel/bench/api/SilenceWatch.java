package kestrel.bench.api;

/**
 * Judges whether a client's gateway is lost, or only busy. A client that leaves a busy gateway adds a logon and its resends to
 * the next one's load. So this waits while other clients still hear from the gateway, and waits longer after each recent move.
 * It counts in watches, so that a pause of this process is not blamed on the gateway.
 */
final class SilenceWatch {
    static final long WATCH_MILLIS = 50;

    enum Advice {
        WAIT,
        PROBE,
        LEAVE
    }

    /** When any of this process's clients last heard from one gateway. Safe from any thread. */
    static final class Pulse {
        /** Threads that wrote it for every message would fight over its cache line. */
        private static final long GRAIN_NANOS = 5_000_000;

        private volatile long heardNanos;

        private long beat(long nowNanos) {
            long last = heardNanos;
            if (Math.abs(nowNanos - last) <= GRAIN_NANOS) {
                return last;
            }
            heardNanos = nowNanos;
            return nowNanos;
        }
    }

    private static final int WATCHES_BEFORE_PROBE = 2;
    private static final int LEAST_PATIENCE = 8;
    private static final int MOST_PATIENCE = 128;
    /** How long a client takes what others hear for a sign of its own gateway's life, as the Java client does. */
    private static final int MOST_VOUCHED = 100;
    /** After so long without a move, the next silence is a new failure. */
    private static final long CALM_NANOS = 20_000_000_000L;

    private Pulse pulse = new Pulse();
    private long seenPulseNanos;
    private int quiet;
    private int unanswered;
    private int vouched;
    private int patience = LEAST_PATIENCE;
    private long leftNanos;

    /** For a new connection. */
    void follow(Pulse gateway) {
        pulse = gateway;
        restart(gateway.heardNanos);
    }

    void onHeard(long nowNanos) {
        restart(pulse.beat(nowNanos));
    }

    /** For a probe that {@link #watch} did not ask for. */
    void onProbed() {
        unanswered = Math.max(1, unanswered);
    }

    boolean awaitsAnswer() {
        return unanswered > 0;
    }

    /** Call it every {@link #WATCH_MILLIS} while the client waits for something, or for the answer to a probe. */
    Advice watch(boolean waits, long nowNanos) {
        long pulseNanos = pulse.heardNanos;
        boolean isVouchedFor = pulseNanos != seenPulseNanos && vouched++ < MOST_VOUCHED;
        seenPulseNanos = pulseNanos;
        if (isVouchedFor) {
            quiet = 0;
            unanswered = Math.min(unanswered, 1);
        } else if (awaitsAnswer()) {
            patience = nowNanos - leftNanos > CALM_NANOS ? LEAST_PATIENCE : patience;
            if (++unanswered > patience) {
                patience = Math.min(2 * patience, MOST_PATIENCE);
                leftNanos = nowNanos;
                return Advice.LEAVE;
            }
        } else if (waits && ++quiet > WATCHES_BEFORE_PROBE) {
            onProbed();
            return Advice.PROBE;
        }
        return Advice.WAIT;
    }

    private void restart(long pulseNanos) {
        seenPulseNanos = pulseNanos;
        quiet = 0;
        unanswered = 0;
        vouched = 0;
    }
}
