package kestrel.node;

import kestrel.log.Block;
import kestrel.log.Cursor;
import kestrel.log.Log;
import kestrel.log.Restored;
import kestrel.matching.BookPage;
import kestrel.matching.MatchingMachine;
import kestrel.pipeline.DerivedService;
import kestrel.platform.Worker;
import kestrel.protocol.Encoder;
import kestrel.state.DerivedMachine;
import org.jspecify.annotations.Nullable;

/** Gives market data a shard's resting orders, a page at a time. */
final class BookServer {
    /** How far back a reader starts in the log, so that it begins with some trades. */
    private static final long RECENT_BYTES = 1 << 20;

    private BookServer() {}

    /** The log position at which the page is true, a cursor not after that, the shard's stamp, and the page. Empty unless live. */
    static Encoder answer(@Nullable DerivedService shard, int firstSlot, Worker reader) {
        Encoder out = new Encoder();
        Restored<DerivedMachine> state = shard == null || !shard.isLive() ? null : shard.state();
        Log log = shard == null ? null : shard.store().log();
        if (state != null && log != null && state.machine() instanceof MatchingMachine machine) {
            Cursor end = state.header().output();
            Cursor from = firstSlot == BookPage.FIRST_SLOT ? recent(log, end) : end;
            // A process that has restarted has little of its log in memory. The reader asks again.
            if (firstSlot == BookPage.FIRST_SLOT
                    && isShort(from, end)
                    && from.position() > log.start()
                    && log.extendCacheBack(reader)) {
                return out;
            }
            from.write(out.varint(end.position()));
            out.i64(state.header().stamp());
            BookPage.write(machine, firstSlot, out);
        }
        return out;
    }

    private static boolean isShort(Cursor from, Cursor end) {
        return end.position() - from.position() < RECENT_BYTES;
    }

    private static Cursor recent(Log log, Cursor end) {
        Cursor cursor = end;
        while (cursor.position() > 0 && isShort(cursor, end)) {
            Block before = log.cached(cursor.position() - 1);
            if (before == null || before.start() < log.start()) {
                break;
            }
            cursor = new Cursor(before.start(), before.chainAt(before.start()));
        }
        return cursor;
    }
}
