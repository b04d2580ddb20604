package kestrel.log;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.LongSupplier;
import kestrel.platform.DiskFile;
import kestrel.platform.Worker;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import kestrel.state.Invariant;
import org.jspecify.annotations.Nullable;

/**
 * An append-only log of checksummed entries, owned by the process's thread. Appends go to memory, and {@link #flush}
 * has a worker write and sync them.
 *
 * <p>Below the snapshot that it was opened at, a log may have damage or a hole. Readers notice, and {@link #repair}
 * fills it from another replica. A {@link Mark} says how far it has been trimmed, so that a lost first file is a hole too.
 */
public final class Log {
    public static final int MAX_ENTRY_BYTES = 1 << 30;

    private final Segments segments;
    private final LogOptions options;
    private final Worker writeWorker;
    private final Worker upkeepWorker;
    private final Spares spares;
    private final SegmentWriter writer;
    private final WriteQueue queue = new WriteQueue();
    private final BlockCache cache;
    private final Block recent;
    private final Holes holes;
    private final @Nullable Mark startMark;
    /** The segment that holds {@link #written}, and those begun in memory after it. */
    private final ArrayDeque<Cursor> openSegments = new ArrayDeque<>();

    private long start;
    private boolean knowsStart;
    private long end;
    private long written;
    private long stored;
    private long durable;

    /** A sync up to here has been asked for. */
    private long syncing;

    private boolean preparing;
    private boolean extending;
    private boolean mayExtend = true;
    private long preparedAt;
    /** Raised when the end moves back, so that a write in flight is not taken for the new entries. */
    private int generation;

    private Log(LogEnd read, @Nullable Mark startMark, Worker writeWorker, Worker upkeepWorker) {
        segments = read.segments;
        options = read.options;
        this.startMark = startMark;
        this.writeWorker = writeWorker;
        this.upkeepWorker = upkeepWorker;
        spares = new Spares(segments.folder(), options);
        writer = new SegmentWriter(segments, spares);
        cache = read.cache;
        recent = new Block(0);
        holes = new Holes(segments);
        start = segments.starts().first();
        knowsStart = start == 0 || startMark == null || startMark.get().isPresent();
        if (knowsStart) {
            mark(start);
        }
        end = cache.last().end();
        written = end;
        stored = end;
        durable = end;
        syncing = end;
        preparedAt = end;
        openSegments.add(new Cursor(segments.starts().last(), 0));
    }

    /**
     * Opens a log that is known to reach {@code from}, and ends it at the first entry after that which does not
     * verify. This blocks, and may run on any thread.
     */
    public static Log open(Segments segments, Cursor from, LogOptions options, Worker writeWorker, Worker upkeep) {
        return open(LogEnd.read(segments, from, options), null, writeWorker, upkeep);
    }

    /** The same, for a log whose files have not changed since they were read. */
    public static Log open(LogEnd read, @Nullable Mark startMark, Worker writeWorker, Worker upkeep) {
        Segments segments = read.segments;
        Cursor from = read.from;
        BlockCache cache = read.cache;
        Block scratch = new Block(0);
        long marked = startMark == null ? Long.MAX_VALUE : startMark.get().orElse(Long.MAX_VALUE);
        if (!segments.starts().isEmpty() && marked < segments.starts().first()) {
            segments.markLost(marked);
        }
        if (segments.starts().floor(from.position()) == null) {
            segments.beginDurably(Cursor.START);
        }
        Cursor tail = cache.last().endCursor();
        segments.removeAfter(tail.position());
        long position = tail.position();
        if (!segments.read(position, position, 0, scratch) || scratch.chainAt(position) != tail.chain()) {
            segments.beginDurably(tail);
        }
        // What a killed process wrote may still be only in the page cache.
        for (long segment : segments.starts().tailSet(segments.starts().floor(from.position()), true)) {
            try (DiskFile file = segments.folder().disk().open(segments.path(segment))) {
                file.sync();
            }
        }
        segments.folder().sync();
        return new Log(read, startMark, writeWorker, upkeep);
    }

    /** Starts a log whose earlier entries are elsewhere, for {@link #open} at the same cursor. */
    public static void beginAt(Folder folder, Cursor start) {
        new Segments(folder).beginDurably(start);
    }

    /** Writes a new log of one entry, and blocks until it is durable. */
    public static void create(Folder folder, long stamp, Encoder payload) {
        Block block = new Block(payload.size() + Block.MAX_OVERHEAD);
        block.append(stamp, payload.array(), 0, payload.size());
        try (DiskFile file = new Segments(folder).begin(Cursor.START, null)) {
            file.write(Segments.HEADER_BYTES, block.array(), Block.CHAIN_BYTES, (int) block.end());
            file.sync();
        }
        folder.sync();
    }

    /** The first position that has not been trimmed. */
    public long start() {
        return start;
    }

    /** False for a log without a mark, whose first file may be one that is left of many. See {@link #learnStart}. */
    public boolean knowsStart() {
        return knowsStart;
    }

    /** Says that nothing before a segment's start is needed. If that lies before the first file, the rest is a hole. */
    public void learnStart(long position, Runnable done) {
        long first = start;
        upkeepWorker.submit(
                () -> {
                    if (position < first) {
                        segments.markLost(position);
                    }
                    mark(position);
                },
                () -> {
                    holes.add(position, first);
                    start = position;
                    knowsStart = true;
                    done.run();
                });
    }

    /** Where the files start that reach a position without a hole. It is no earlier than the position if none do. */
    public long heldFrom(long position) {
        return position > stored ? position : Math.max(start, holes.endBefore(position));
    }

    /** How much of the log no file covers. */
    public long missingBytes() {
        return holes.bytes();
    }

    public long end() {
        return end;
    }

    public int endChain() {
        return cache.last().chainAt(end);
    }

    /** Everything before this position survives power loss. */
    public long durable() {
        return durable;
    }

    /** Everything before this position can be read from the files. */
    public long stored() {
        return stored;
    }

    public long diskBytes() {
        return end - start - holes.bytes() + (spares.count() + (options.prewrites() ? 1L : 0)) * options.segmentBytes();
    }

    public LogOptions options() {
        return options;
    }

    /** For workers that read below {@link #stored}. */
    public Segments segments() {
        return segments;
    }

    /** Appends what remains in {@code payload}, without consuming it. */
    public void append(long stamp, Decoder payload) {
        int needed = payload.remaining() + Block.MAX_OVERHEAD + Long.BYTES;
        Invariant.check(needed <= MAX_ENTRY_BYTES, "an entry fits the log");
        boolean newSegment = options.startsSegment(openSegments.getLast().position(), end);
        if (newSegment) {
            openSegments.add(new Cursor(end, endChain()));
        }
        Block block = newSegment || cache.last().room() < needed ? cache.extend(needed, stored) : cache.last();
        block.append(stamp, payload);
        end = block.end();
    }

    /** Has what has been appended written and synced, at once or after the write under way. */
    public void flush() {
        if (syncing < end) {
            syncing = end;
            write(true);
        }
    }

    /** As {@link #flush} without the sync, which holds up every other log on the device, and only if no write is under way. */
    public void spill() {
        if (written < end && stored == written) {
            write(false);
        }
    }

    private void write(boolean sync) {
        if (queue.add(new WriteQueue.Job(takeUnwritten(), end, sync))) {
            int startedIn = generation;
            writeWorker.submit(this::writeQueued, done -> {
                if (startedIn == generation) {
                    stored = done.end();
                    durable = done.sync() ? done.end() : durable;
                }
            });
        }
        if (!preparing
                && spares.needsOne()
                && end - preparedAt >= Math.min(DiskFile.PIECE_BYTES, options.segmentBytes()) * 2 / 3) {
            preparing = true;
            preparedAt = end;
            long used = end - openSegments.getLast().position();
            upkeepWorker.submit(() -> spares.prepare(used), () -> preparing = false);
        }
    }

    /** The block in memory that holds this position or ends at it, or null if it is only on disk. */
    public @Nullable Block cached(long position) {
        return cache.find(position);
    }

    /** For a worker that will soon read between two positions, before which no entry can be dropped. */
    public CachedEntries cachedBetween(long from, long to) {
        return new CachedEntries(cache.between(from, to));
    }

    /**
     * While the cache has room, as after a start, reads the segment before it into it, so that many readers share one
     * read. Returns whether the worker is at that; if so, look again after it.
     */
    public boolean extendCacheBack(Worker reader) {
        long cachedFrom = cache.start();
        Long segment = segments.starts().lower(cachedFrom);
        if (!extending && mayExtend && segment != null && segment >= start && cache.hasRoomFor(cachedFrom - segment)) {
            extending = true;
            reader.submit(() -> BlockCache.read(options, segments, segment, cachedFrom), blocks -> {
                extending = false;
                mayExtend = cache.prepend(blocks);
            });
        }
        return extending;
    }

    /**
     * The block that holds the entry after a cursor, read from disk if need be, or null if that is damaged. It blocks,
     * so it is for a service's own recovery, and is valid until the next call.
     */
    public @Nullable Block readNow(long position, int chain) {
        Block block = cache.find(position);
        if (block != null) {
            return block;
        }
        if (recent.holds(position)
                || segments.readAfter(new Cursor(position, chain), stored, options.blockBytes(), recent)) {
            return recent;
        }
        recent.reset(0, 0);
        return null;
    }

    /** Drops the entries after a cursor. This blocks for a write in flight. */
    public void truncate(Cursor newEnd) {
        quiesce();
        segments.removeAfter(newEnd.position());
        cache.cut(newEnd);
        recent.reset(0, 0);
        end = newEnd.position();
        stored = Math.min(stored, end);
        durable = stored;
        written = stored;
        syncing = stored;
        // What was in flight is written again, which is simpler than working out how much of it stands.
        openSegments.removeIf(
                segment -> segment.position() > end || segments.starts().contains(segment.position()));
        for (long segment : segments.starts()
                .tailSet(segments.starts().floor(written), true)
                .descendingSet()) {
            openSegments.addFirst(new Cursor(segment, 0));
        }
    }

    /** Lets go of whole segments that end at or before a position. Returns whether there were any. */
    public boolean trim(long position) {
        Long keep = segments.starts().floor(Math.min(position, durable - 1));
        if (keep == null || keep <= start || !knowsStart) {
            return false;
        }
        start = keep;
        holes.dropBefore(start);
        upkeepWorker.submit(() -> removeBefore(keep), () -> {});
        return true;
    }

    /**
     * Whether the last segment starts at or after a position. If the log is idle and would never get there by itself,
     * this begins a new segment, and blocks.
     */
    public boolean sealBefore(long position) {
        if (segments.starts().last() < position && position <= durable && durable == end) {
            quiesce();
            Cursor tail = new Cursor(end, endChain());
            segments.beginDurably(tail);
            openSegments.clear();
            openSegments.add(tail);
        }
        return segments.starts().last() >= position;
    }

    /** Gives up on a hole that nobody needs, by starting at a later cursor. What the files hold after that stays. */
    public void skipTo(Cursor newStart, Runnable done) {
        long position = newStart.position();
        Invariant.check(position <= segments.starts().last(), "the segment being written is not split");
        knowsStart |= position >= start;
        start = Math.max(start, position);
        holes.dropBefore(start);
        upkeepWorker.submit(
                () -> {
                    if (position >= segments.starts().first()) {
                        if (!segments.starts().contains(position)) {
                            SegmentRepair.split(segments, newStart);
                        }
                        removeBefore(position);
                    }
                },
                done);
    }

    /** Writes entries from another replica over damaged or missing ones below {@code limit}. */
    public void repair(Block block, long limit, Runnable done) {
        long below = Math.min(limit, durable);
        long from = block.start();
        LongSupplier overwrite = () -> SegmentRepair.overwrite(segments, options, block, below);
        boolean nearEnd = from >= Objects.requireNonNullElse(segments.starts().floor(stored - 1), 0L);
        upkeepWorker.submit(() -> nearEnd ? writer.between(overwrite) : overwrite.getAsLong(), reached -> {
            holes.fill(from, reached);
            done.run();
        });
    }

    /**
     * For damage at a segment's start that no other replica can supply. It changes nothing unless the header is bad and the
     * first entry is not. {@code known} is the cursor there, if the entries before it have been verified.
     */
    public void repairHeader(long segment, @Nullable Cursor known, Runnable done) {
        Cursor filed =
                new Cursor(stored, Objects.requireNonNull(cache.find(stored)).chainAt(stored));
        upkeepWorker.submit(() -> new HeaderRepair(segments, options, filed).repair(segment, known), done);
    }

    /** An empty log has no entry whose reading would show that its header is damaged. This looks, and writes it again. */
    public void repairIfEmpty() {
        if (end() == start()) {
            Cursor first = new Cursor(end(), endChain());
            writeWorker.submit(() -> new HeaderRepair(segments, options, first).repairEmpty(), () -> {});
        }
    }

    /** Blocks until the workers have finished with the files. */
    public void close() {
        quiesce();
        upkeepWorker.drain();
    }

    private WriteQueue.Job writeQueued() {
        WriteQueue.Job job = queue.take();
        writer.write(job.pieces(), job.sync());
        return job;
    }

    private void quiesce() {
        writeWorker.drain();
        writer.close();
        generation++;
    }

    private void mark(long position) {
        if (startMark != null) {
            startMark.set(position);
        }
    }

    private void removeBefore(long position) {
        mark(position);
        List.copyOf(segments.starts().headSet(position, false)).forEach(old -> spares.recycle(segments, old));
    }

    private List<SegmentWriter.Piece> takeUnwritten() {
        List<SegmentWriter.Piece> pieces = new ArrayList<>(2);
        while (written < end) {
            Cursor segment = openSegments.removeFirst();
            while (!openSegments.isEmpty() && openSegments.getFirst().position() <= written) {
                segment = openSegments.removeFirst();
            }
            Block block = Objects.requireNonNull(cache.find(written));
            // After a cut at the start of a segment, the block before it goes on into that segment.
            long to = Math.min(
                    block.end(),
                    openSegments.isEmpty() ? end : openSegments.getFirst().position());
            openSegments.addFirst(segment);
            pieces.add(new SegmentWriter.Piece(
                    segment, written, block.array(), block.offsetOf(written), (int) (to - written)));
            written = to;
        }
        return pieces;
    }
}
