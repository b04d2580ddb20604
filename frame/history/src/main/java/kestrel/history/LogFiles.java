package kestrel.history;

import java.util.HashMap;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import kestrel.log.Archive;
import kestrel.log.Block;
import kestrel.log.Cursor;
import kestrel.log.Entry;
import kestrel.log.Proof;
import kestrel.log.Segments;
import org.jspecify.annotations.Nullable;

/** Reads a log's entries at any position, from its own files or its archive. Once it is open, any thread may read. */
final class LogFiles {
    static final int BULK_BYTES = 256 * 1024;
    private static final int PROBE_BYTES = 4096;

    /** No file has a valid entry there. */
    static final class Unreadable extends RuntimeException {
        final long position;

        Unreadable(long position) {
            super("the log cannot be read at position " + position, null, false, false);
            this.position = position;
        }
    }

    /** Each thread keeps its own for good, so that a search makes no large arrays. */
    private static final class Buffers {
        final Block block = new Block(0);
        final Block proof = new Block(0);
        final Entry entry = new Entry();
        /** Tells which opening of which log the block is from. */
        @Nullable
        Object opening;
    }

    private static final ThreadLocal<Buffers> BUFFERS = ThreadLocal.withInitial(Buffers::new);

    private Object opening = new Object();
    private @Nullable Segments own;
    private Supplier<@Nullable Segments> archive = () -> null;
    private Supplier<@Nullable Segments> firstListing = () -> null;
    private volatile @Nullable Segments archived;
    private LongConsumer onUnreadable = _ -> {};
    private long end;

    /** Starts on a log whose files hold everything before {@code stored}. */
    LogFiles open(Segments segments, Supplier<@Nullable Segments> archiveNow, long stored) {
        own = segments;
        archive = archiveNow;
        firstListing = archiveNow;
        archived = null;
        end = stored;
        opening = new Object();
        return this;
    }

    /** The same, with no wait for a long archive to be listed again unless a read fails. */
    LogFiles open(Segments segments, Archive stored, long storedEnd) {
        open(segments, stored::segments, storedEnd);
        firstListing = stored::recentSegments;
        return this;
    }

    LogFiles withoutArchive() {
        return open(Objects.requireNonNull(own), () -> null, end);
    }

    /** Has each position that is {@link Unreadable} told, whatever the reader then makes of it. */
    LogFiles telling(LongConsumer listener) {
        onUnreadable = listener;
        return this;
    }

    long end() {
        return end;
    }

    /** Where the next file starts, in the log or its archive. */
    OptionalLong fileAfter(long position) {
        return nearest(starts -> starts.higher(position)).min();
    }

    /** The same, or the position if a file starts there. */
    OptionalLong fileFrom(long position) {
        listArchiveFor(position);
        return fileAfter(position - 1);
    }

    /** Of the last file that starts before a position. */
    OptionalLong fileBefore(long position) {
        listArchiveFor(position - 1);
        return nearest(starts -> starts.lower(position)).max();
    }

    private LongStream nearest(Function<NavigableSet<Long>, @Nullable Long> choice) {
        return Stream.of(own, archived)
                .map(files -> files == null ? null : choice.apply(files.starts()))
                .filter(Objects::nonNull)
                .mapToLong(Long::longValue);
    }

    private void listArchiveFor(long position) {
        if (archived == null && (own == null || own.starts().floor(position) == null)) {
            archived = firstListing.get();
        }
    }

    /** Where the log can be read again after a failure. Throws that failure if it cannot. */
    long after(Unreadable gap) {
        for (long position = gap.position; ; ) {
            long next = fileAfter(position).orElse(end);
            if (next >= end) {
                throw gap;
            }
            if (startsBy(next, Long.MAX_VALUE)) {
                return next;
            }
            position = next;
        }
    }

    /** The first file of each stretch of so many bytes, in the log or its archive. Only those start alike on every replica. */
    NavigableSet<Long> stretches(long stretchBytes) {
        archived = archive.get();
        Map<Long, Long> firsts = new HashMap<>();
        Stream.of(own, archived)
                .filter(Objects::nonNull)
                .flatMap(files -> files.starts().headSet(end, false).stream())
                .forEach(start -> firsts.merge(start / stretchBytes, start, Math::min));
        return new TreeSet<>(firsts.values());
    }

    /** Whether a position that could not be read lies before every file. */
    boolean isBeforeStart(long position) {
        return Stream.of(own, archived)
                .allMatch(files -> files == null || files.starts().floor(position) == null);
    }

    /** The start of a file from which to read for a stamp, or the position if that is later. */
    long seek(long position, long stamp) {
        // What is recent is found with no look at the archive.
        Long ownStart = own == null ? null : own.starts().ceiling(position);
        long found = ownStart != null && ownStart < end && startsBy(ownStart, stamp) ? ownStart : position;
        for (long low = found, high = end; low < high; ) {
            long middle = (low + high) >>> 1;
            long start = fileFrom(middle).orElse(high);
            if (start < high && startsBy(start, stamp)) {
                found = start;
                low = start + 1;
            } else {
                high = middle;
            }
        }
        return found;
    }

    private boolean startsBy(long position, long stamp) {
        return stampAt(position).stream().anyMatch(first -> first <= stamp);
    }

    /** Empty if the entry is {@link Unreadable}. */
    OptionalLong stampAt(long position) {
        try {
            return OptionalLong.of(at(position, PROBE_BYTES).stamp());
        } catch (Unreadable _) {
            return OptionalLong.empty();
        }
    }

    /** Whether this thread can have the entry with no read. */
    boolean hasInMemory(long position) {
        return buffers().block.holds(position);
    }

    /** Valid until the thread's next read of any log. If the entry is not in memory, about {@code wantedBytes} are read. */
    Entry at(long position, int wantedBytes) {
        Buffers buffers = buffers();
        Block block = buffers.block;
        if (!block.holds(position)) {
            // A recycled file's old entries, or another history's, have checksums that hold among themselves.
            OptionalInt chain = !block.isEmpty() && block.end() == position
                    ? OptionalInt.of(block.chainAt(position))
                    : OptionalInt.empty();
            listArchiveFor(position);
            if (!load(own, position, chain, wantedBytes) && !loadArchived(position, chain, wantedBytes)) {
                // The segment may have moved there since the archive was listed.
                archived = archive.get();
                if (!loadArchived(position, chain, wantedBytes)) {
                    block.clear();
                    onUnreadable.accept(position);
                    throw new Unreadable(position);
                }
            }
        }
        return buffers.entry.read(block, position);
    }

    private Buffers buffers() {
        Buffers buffers = BUFFERS.get();
        if (!opening.equals(buffers.opening)) {
            buffers.opening = opening;
            buffers.block.clear();
        }
        return buffers;
    }

    /** A venue that 0.4.0 restored can share its archive with the undone history, so what the log contradicts is not taken. */
    private boolean loadArchived(long position, OptionalInt chain, int wantedBytes) {
        Buffers buffers = buffers();
        return load(archived, position, chain, wantedBytes)
                && (own == null
                        || own.fileEnd(position) <= position
                        || own.prove(
                                        new Cursor(position, buffers.block.chainAt(position)),
                                        end,
                                        BULK_BYTES,
                                        buffers.proof)
                                != Proof.FALSE);
    }

    private boolean load(@Nullable Segments from, long position, OptionalInt chain, int wantedBytes) {
        Block block = buffers().block;
        return from != null
                && from.read(position, end, wantedBytes, block)
                && !block.isEmpty()
                && (chain.isEmpty() || block.chainAt(position) == chain.getAsInt());
    }
}
