package kestrel.gateway;

import java.util.BitSet;
import kestrel.protocol.client.Accounts;
import kestrel.protocol.client.ReportCursor;
import kestrel.protocol.client.ReportWriter;
import org.jspecify.annotations.Nullable;

/**
 * One connection's subscription to reports: its accounts, where the reports go, and its position in each shard's log,
 * with the {@link Feed} that is serving it there.
 */
final class Subscription {
    final Accounts accounts;
    final ReportSink sink;
    final FanOut fanOut;
    final boolean takesNotices;

    /** For each shard and the transfer lane, the feed that is exactly at this subscription's place, or null while it waits for one. */
    final @Nullable Feed[] feeds;

    /** Its place where it has no feed; elsewhere as of the last {@link #reached}. */
    final ReportCursor cursor;

    private @Nullable ReportCursor present;
    /** Its cursor may be ahead of the logs, so the client is not yet told that it holds. */
    boolean inDoubt;

    /** It has yet to get its first place in the logs. See {@link SubscriptionStarts}. */
    boolean isStarting;

    boolean closed;

    /** Where its part of the entry being routed goes, once it has one. */
    @Nullable
    ReportWriter inEntry;

    /** Whether that part has a copy beyond its key's free ones. */
    boolean hasSurplus;

    /** The shards in which it waits for its turn, with no feed. See {@link FanOut}. */
    final BitSet setAsideIn = new BitSet(0);
    /** Those in which it waits for {@link Replays}, with no feed. */
    final BitSet awaitsReplayIn = new BitSet(0);

    /** The {@link Tail}'s earlier entries were read without a funds partition of its accounts. */
    long firstTailEntry;

    long lastLookup;

    Subscription(Accounts accounts, ReportCursor cursor, boolean takesNotices, ReportSink sink, FanOut fanOut) {
        this.takesNotices = takesNotices;
        this.fanOut = fanOut;
        this.accounts = accounts;
        this.cursor = cursor;
        this.sink = sink;
        feeds = new Feed[cursor.transferLane() + 1];
    }

    /**
     * Where the live feeds were when it was found to be behind them. A gap ends there, so that it swallows nothing that
     * the connection has asked for since.
     */
    ReportCursor present() {
        if (present == null) {
            present = new ReportCursor(cursor.shards());
        }
        return present;
    }

    /** Every report up to here has gone to the sink. Not for use between an entry's start and end. */
    ReportCursor reached() {
        for (Feed feed : feeds) {
            if (feed != null) {
                feed.advance(cursor);
            }
        }
        return cursor;
    }
}
