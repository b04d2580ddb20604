package kestrel.client;

import kestrel.protocol.client.ReportCursor;

/** Hears from a client, on the client's thread. It may offer requests and make calls. */
@FunctionalInterface
public interface ReportListener {
    /** Each report comes once, and in order within an account and pair. */
    void onReport(Report report);

    /** Every report up to the cursor has been told, and no later one. The client goes on changing that object. */
    default void onCursor(ReportCursor cursor) {}

    /** The client has stopped for good, after reporting each request with no answer as {@link Event#UNKNOWN}. */
    default void onFailure(ClientException failure) {
        throw failure;
    }
}
