package kestrel.fix;

import java.util.Arrays;
import java.util.stream.IntStream;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import kestrel.protocol.client.ReportCursor;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a FIX session's position in the shards' logs in its session store, so that another gateway can resume its
 * reports with none missed or repeated. Each block of the store ends with the positions that have moved since the block
 * before.
 */
final class StoredCursor {
    private static final long NOWHERE = Long.MAX_VALUE;

    private final SessionStore sessionStore;

    /** For each shard, the position up to which events are from before the session's reports began. */
    private final long[] reportsFrom;

    /** For each shard, where on the session store its present cursor was first written. */
    private final long[] startedAt;

    /** What the session store has had since its last restatement. */
    private ReportCursor recorded;

    private @Nullable ReportCursor live;

    StoredCursor(SessionStore sessionStore, int shards) {
        this.sessionStore = sessionStore;
        recorded = new ReportCursor(shards);
        reportsFrom = new long[shards];
        startedAt = new long[recorded.transferLane() + 1];
    }

    /** Null if reports have never started. */
    @Nullable
    ReportCursor get() {
        return live;
    }

    /** It is read as a block is sealed, which must be between two frames of reports. */
    void follow(ReportCursor cursor) {
        live = cursor;
    }

    /** Whether a durable block holds a cursor for the shard. Otherwise its events could be missed after a failover. */
    boolean isStarted(int shard) {
        return startedAt[shard] < sessionStore.durable();
    }

    /** Whether an event at this place in a shard's log happened before the session's reports began. */
    boolean predatesReports(int shard, long position) {
        return position <= reportsFrom[shard];
    }

    /** Events up to {@code unreported} only change the table of orders. A restatement must follow. */
    void startAfresh(ReportCursor from, ReportCursor unreported) {
        live = from;
        Arrays.setAll(reportsFrom, unreported::position);
        Arrays.fill(startedAt, NOWHERE);
    }

    /** For a new history. */
    void clear() {
        live = null;
        Arrays.fill(startedAt, NOWHERE);
    }

    /** {@code lazily} leaves out every move but a shard's first. */
    boolean hasMoved(boolean lazily) {
        for (int shard = 0; live != null && shard <= live.transferLane(); shard++) {
            if (live.position(shard) != recorded.position(shard) && !(lazily && isRecorded(shard))) {
                return true;
            }
        }
        return false;
    }

    /** They take the rest of a record of progress. */
    void writeMoves(Encoder out) {
        for (int shard = 0; live != null && shard <= live.transferLane(); shard++) {
            long stamp = recorded.stamp(shard);
            if (live.position(shard) > recorded.position(shard) || live.stamp(shard) > stamp) {
                recorded.advance(shard, live);
                startedAt[shard] = Math.min(startedAt[shard], sessionStore.end());
                out.varint(shard).varint(recorded.position(shard)).i32(recorded.chain(shard));
                out.signed(recorded.stamp(shard) - stamp).flag(recorded.isInGap(shard));
            }
        }
    }

    /** The block's record of progress then has every place. */
    void restate() {
        for (int shard = 0; live != null && shard < reportsFrom.length; shard++) {
            if (reportsFrom[shard] > Math.max(0, live.position(shard))) {
                sessionStore
                        .begin(SessionStoreRecord.REPORTS_FROM)
                        .varint(shard)
                        .varint(reportsFrom[shard]);
                sessionStore.finish();
            }
        }
        recorded = new ReportCursor(recorded.shards());
    }

    void onRestatementLoaded() {
        Arrays.fill(reportsFrom, 0);
        recorded = new ReportCursor(recorded.shards());
    }

    void loadReportsFrom(Decoder in) {
        reportsFrom[in.count()] = in.varint();
    }

    void loadMoves(Decoder in, int format) {
        while (in.hasRemaining()) {
            int shard = in.count();
            if (format == 1) {
                recorded.advance(shard, in.varint(), in.i32());
                continue;
            }
            recorded.advance(shard, in.varint(), in.i32(), recorded.stamp(shard) + in.signed());
            if (in.flag()) {
                recorded.passStamp(shard, recorded.stamp(shard));
            }
        }
    }

    /** Follows the session store's last record. */
    void finishLoad(long history) {
        Arrays.setAll(startedAt, shard -> isRecorded(shard) ? sessionStore.start() : NOWHERE);
        boolean hasStarted = IntStream.range(0, recorded.shards()).anyMatch(this::isRecorded);
        live = hasStarted ? recorded.copy().inHistory(history) : null;
    }

    private boolean isRecorded(int shard) {
        return recorded.position(shard) != ReportCursor.UNSET;
    }
}
