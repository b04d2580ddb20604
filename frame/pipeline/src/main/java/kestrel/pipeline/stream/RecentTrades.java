package kestrel.pipeline.stream;

import java.util.Arrays;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import kestrel.protocol.TradeExtract;

/**
 * Cuts the entries of a shard's log down to their trades, for settlement. It keeps what the shard noted while it made its
 * latest entries, so only a settlement that has fallen behind makes the shard's process decode any.
 */
public final class RecentTrades {
    // Of each of two spans, which is many times what passes between two sends to settlement.
    private static final int SPAN_BYTES = 512 * 1024;
    private static final int SPAN_ENTRIES = 1024;

    /** The extracts that are not empty, of consecutive entries. */
    private static final class Span {
        final Encoder bytes = new Encoder(0);
        final long[] stamps = new long[SPAN_ENTRIES];
        final int[] starts = new int[SPAN_ENTRIES + 1];
        int count;

        boolean find(long stamp, Decoder view) {
            int at = count == 0 || stamp < stamps[0] ? -1 : Arrays.binarySearch(stamps, 0, count, stamp);
            if (at >= 0) {
                view.wrap(bytes.array(), starts[at], starts[at + 1] - starts[at]);
            }
            return at >= 0;
        }
    }

    private final TradeExtract decoded = new TradeExtract();
    private Span older = new Span();
    private Span newer = new Span();

    // Every entry with a stamp in this range has been added.
    private long firstStamp = Long.MAX_VALUE;
    private long lastStamp = Long.MIN_VALUE;

    /** Takes the {@link TradeExtract} of each entry in turn, the empty ones too. */
    public void add(long stamp, Decoder extract) {
        firstStamp = Math.min(firstStamp, stamp);
        lastStamp = stamp;
        if (!extract.hasRemaining()) {
            return;
        }
        if (newer.count == SPAN_ENTRIES || newer.bytes.size() >= SPAN_BYTES) {
            dropOlder();
        }
        newer.stamps[newer.count++] = stamp;
        newer.starts[newer.count] = newer.bytes.raw(extract).size();
    }

    /** Points {@code entry} at its extract, which is valid until the next call. */
    public void narrow(long stamp, Decoder entry) {
        if (stamp < firstStamp || stamp > lastStamp) {
            entry.wrap(decoded.of(entry).bytes());
        } else if (!newer.find(stamp, entry) && !older.find(stamp, entry)) {
            entry.skip(entry.remaining());
        }
    }

    private void dropOlder() {
        Span dropped = older;
        if (dropped.count > 0) {
            firstStamp = dropped.stamps[dropped.count - 1] + 1;
        }
        dropped.count = 0;
        dropped.bytes.clear();
        older = newer;
        newer = dropped;
    }
}
