package kestrel.pipeline;

import kestrel.log.Block;
import kestrel.log.Cursor;
import kestrel.log.Entry;
import kestrel.log.Log;
import kestrel.platform.Platform;
import kestrel.protocol.Decoder;
import kestrel.state.Invariant;

/**
 * Takes a derived machine's output into its log. After a restart the log is ahead of the machine, whose output must then
 * be the very bytes that the log holds.
 */
final class DerivedOutput implements WorkBatch.Output {
    private static final long MAX_UNWRITTEN_BYTES = 64 << 20;
    private static final long SPILL_BYTES = 128 * 1024;
    private static final long FLUSH_NANOS = 2_000_000_000L;

    private final Platform platform;
    private final String service;
    private final Log log;
    private final Entry stored = new Entry();
    private long position;
    private int chain;
    private long regeneratedBytes;
    private long flushAt;
    private long endAtFlush;

    DerivedOutput(Platform platform, String service, Log log, Cursor from) {
        this.platform = platform;
        this.service = service;
        this.log = log;
        position = from.position();
        chain = from.chain();
    }

    /** The end of the machine's output, which is short of the log's while it regenerates. */
    Cursor cursor() {
        return new Cursor(position, chain);
    }

    boolean isRegenerating() {
        return position < log.end();
    }

    long regeneratedBytes() {
        return regeneratedBytes;
    }

    /** False while the disk is too far behind. */
    boolean hasRoom() {
        return log.end() - log.stored() < MAX_UNWRITTEN_BYTES;
    }

    @Override
    public void add(long stamp, Decoder entry) {
        if (isRegenerating()) {
            requireStored(stamp, entry);
            regeneratedBytes += stored.end() - position;
            position = stored.end();
            chain = stored.chain();
        } else {
            log.append(stamp, entry);
            position = log.end();
            chain = log.endChain();
        }
    }

    /** The output can be recomputed, so it is published at once, and synced only for a snapshot or in a lull. */
    void writeOut(long nowNanos) {
        if (nowNanos >= flushAt) {
            flushAt = nowNanos + FLUSH_NANOS / 2 + platform.random().nextLong(FLUSH_NANOS);
            if (log.stored() == log.end() && log.end() == endAtFlush) {
                log.flush();
            }
            endAtFlush = log.end();
            log.spill();
        } else if (log.end() - log.stored()
                >= Math.min(SPILL_BYTES, log.options().blockBytes())) {
            log.spill();
        }
    }

    private void requireStored(long stamp, Decoder entry) {
        Block block = log.readNow(position, chain);
        if (block == null) {
            throw new IllegalStateException("the " + service + " log was damaged at position " + position
                    + " while it was being replayed; start the process again");
        }
        if (!stored.read(block, position).equalTo(stamp, entry)) {
            throw Invariant.broken(service + " regenerated other bytes than its log holds at position " + position);
        }
    }
}
