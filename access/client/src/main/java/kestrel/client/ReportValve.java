package kestrel.client;

/**
 * Stops a client's reports without stopping its answers and calls, which share their connection. Reports that come while it
 * is shut are thrown away, and a new connection brings them again from the cursor.
 */
final class ReportValve {
    private final Dialer gateway;
    private boolean shut;
    private boolean skipped;

    ReportValve(Dialer gateway) {
        this.gateway = gateway;
    }

    void set(boolean nowShut) {
        boolean opens = shut && !nowShut;
        shut = nowShut;
        if (opens) {
            fetchSkipped();
        }
    }

    /** Throws a frame away, and all that follow it until {@link #fetchSkipped}. */
    void skip() {
        skipped = true;
    }

    void fetchSkipped() {
        if (skipped && !shut) {
            gateway.reconnect();
        }
    }

    void onConnected() {
        skipped = false;
    }

    /** Whether a frame of reports, gaps or notices is to be told. */
    boolean admits() {
        skipped |= shut;
        return !skipped;
    }

    /** Whether the listener has had all that this connection has sent. */
    boolean isWhole() {
        return !skipped;
    }
}
