package kestrel.history;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.TreeSet;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import kestrel.log.Block;
import kestrel.log.Cursor;
import kestrel.log.Entry;
import kestrel.log.Proof;
import kestrel.log.Segments;
import org.jspecify.annotations.Nullable;

/** Reads a log's entries at any position, from its own files or its archive. One worker uses it. */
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

    private final Block block = new Block(0);
    private final Block proof = new Block(0);
    private final Entry entry = new Entry();
    private @Nullable Segments own;
    private Supplier<@Nullable Segments> archive = () -> null;
    private @Nullable Segments archived;
    private LongConsumer onUnreadable = _ -> {};
    private long end;

    /** Starts on a log whose files hold everything before {@code stored}. */
    LogFiles open(Segments segments, Supplier<@Nullable Segments> archiveNow, long stored) {
        own = segments;
        archive = archiveNow;
        archived = null;
        end = stored;
        block.clear();
        return this;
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
        return Stream.of(own, archived)
                .map(files -> files == null ? null : files.starts().higher(position))
                .filter(Objects::nonNull)
                .mapToLong(Long::longValue)
                .min();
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
        archived = archive.get();
        List<Long> starts = Stream.of(own, archived)
                .filter(Objects::nonNull)
                .flatMap(files -> files.starts().subSet(position, Math.max(position, end)).stream())
                .sorted()
                .toList();
        long found = position;
        for (int low = 0, high = starts.size() - 1; low <= high; ) {
            int middle = (low + high) >>> 1;
            if (startsBy(starts.get(middle), stamp)) {
                found = starts.get(middle);
                low = middle + 1;
            } else {
                high = middle - 1;
            }
        }
        return found;
    }

    private boolean startsBy(long position, long stamp) {
        try {
            return at(position, PROBE_BYTES).stamp() <= stamp;
        } catch (Unreadable _) {
            return false;
        }
    }

    /** Valid until the next call. If the entry is not in memory, about {@code wantedBytes} are read. */
    Entry at(long position, int wantedBytes) {
        if (!block.holds(position)) {
            // A recycled file's old entries, or another history's, have checksums that hold among themselves.
            OptionalInt chain = !block.isEmpty() && block.end() == position
                    ? OptionalInt.of(block.chainAt(position))
                    : OptionalInt.empty();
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
        return entry.read(block, position);
    }

    /** A venue that 0.4.0 restored can share its archive with the undone history, so what the log contradicts is not taken. */
    private boolean loadArchived(long position, OptionalInt chain, int wantedBytes) {
        return load(archived, position, chain, wantedBytes)
                && (own == null
                        || own.fileEnd(position) <= position
                        || own.prove(new Cursor(position, block.chainAt(position)), end, BULK_BYTES, proof)
                                != Proof.FALSE);
    }

    private boolean load(@Nullable Segments from, long position, OptionalInt chain, int wantedBytes) {
        return from != null
                && from.read(position, end, wantedBytes, block)
                && !block.isEmpty()
                && (chain.isEmpty() || block.chainAt(position) == chain.getAsInt());
    }
}
