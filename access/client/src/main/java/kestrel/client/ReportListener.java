package kestrel.client;

import java.util.function.Supplier;
import kestrel.protocol.CascadeMark;
import kestrel.protocol.client.Notice;
import kestrel.protocol.client.ReportCursor;

/** Hears from a client, on the client's thread. It may offer requests and make calls. */
@FunctionalInterface
public interface ReportListener {
    /** Each report comes once, and in order within an account and pair. */
    void onReport(Report report);

    /** A pair was listed, halted, reopened or changed, or one of the accounts had a transfer. Each comes once. */
    default void onNotice(Notice notice) {}

    /**
     * Called after each group of reports and notices, and at each heartbeat. {@code now} gives the checkpoint that matches
     * exactly what this listener has been told, so here the two can be stored together. It is valid only during the call.
     */
    default void onCheckpoint(Supplier<Checkpoint> now) {}

    /** Every report up to the cursor has been told, and no later one. The client goes on changing that object. */
    default void onCursor(ReportCursor cursor) {}

    /**
     * Returns whether to go on with only the gap's fills, which then come in their order, each once. Otherwise the
     * client stops as {@code cursor_expired}, since a program that waits for the other events would wait for ever.
     * After a reconnect within a gap, this is called again for the rest of it. Crossing a gap gains every missed fill
     * without a new start, so return true if the program can then read its open orders again. That gain was not
     * measured (journal/gaps.md).
     */
    default boolean onGap(Gap gap) {
        return false;
    }

    /** The client has stopped for good, after reporting each request with no answer as {@link Event#UNKNOWN}. */
    default void onFailure(ClientException failure) {
        throw failure;
    }

    /** A followed account's request has triggered stops, or the last of them has now had its events. */
    default void onCascade(CascadeMark mark) {}
}
