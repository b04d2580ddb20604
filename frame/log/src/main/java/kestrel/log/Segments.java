package kestrel.log;

import java.io.UncheckedIOException;
import java.util.Collections;
import java.util.List;
import java.util.NavigableSet;
import java.util.OptionalInt;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentSkipListSet;
import kestrel.platform.DiskFile;
import kestrel.protocol.Bytes;
import kestrel.protocol.Encoder;
import org.jspecify.annotations.Nullable;

/**
 * The files of one log. Each is named by the position of its first entry, and ends where the next one starts. Every
 * call blocks. One thread may change the files while others read.
 *
 * <p>A file starts with a header of {@link #HEADER_BYTES}: the preamble, the start cursor, their checksum, zeros, and
 * in its last four bytes the chain again, so that every entry has its chain just before it.
 */
public final class Segments {
    public static final int HEADER_BYTES = 64;
    static final String SUFFIX = ".segment";
    private static final int CURSOR_END = Preamble.BYTES + Long.BYTES + Integer.BYTES;

    private final Folder folder;
    private final NavigableSet<Long> starts = new ConcurrentSkipListSet<>();

    public Segments(Folder folder) {
        this.folder = folder;
        starts.addAll(folder.numbers(SUFFIX));
    }

    /** The segments' first positions, as a live view. */
    public NavigableSet<Long> starts() {
        return Collections.unmodifiableNavigableSet(starts);
    }

    /** Learns of the files that another has begun, each where the last ended. Returns false if there are more than so many. */
    boolean followEnd(int most) {
        int found = 0;
        for (long end = fileEnd(Long.MAX_VALUE);
                !starts.contains(end) && folder.disk().exists(path(end));
                end = fileEnd(Long.MAX_VALUE)) {
            if (found++ == most) {
                return false;
            }
            starts.add(end);
        }
        return true;
    }

    public String path(long start) {
        return folder.numbered(start, SUFFIX);
    }

    /** The cursor in a segment's header, or null if the header is damaged or the segment is gone. */
    public @Nullable Cursor startCursor(long start) {
        try (DiskFile file = openIfPresent(start)) {
            return file == null ? null : readHeader(file, start);
        }
    }

    /**
     * Fills a block with the valid entries from a position, up to {@code limit} and about {@code wantedBytes}. Returns
     * false if not even the chain before that position can be read. The caller checks that chain.
     */
    public boolean read(long position, long limit, int wantedBytes, Block into) {
        into.reset(position, 0);
        Long start = starts.floor(position);
        if (start == null) {
            return false;
        }
        Long next = starts.higher(start);
        long available = Math.min(limit, next == null ? Long.MAX_VALUE : next) - position;
        try (DiskFile file = openIfPresent(start)) {
            boolean readable = file != null
                    && (position > start || readHeader(file, start) != null)
                    && into.load(file, HEADER_BYTES + position - start, position, wantedBytes, available);
            // A file that was recycled during the read may have given another position's entries.
            if (readable && starts.contains(start)) {
                return true;
            }
        }
        into.reset(position, 0);
        return false;
    }

    /** As {@link #read}, and true only if it gave entries that follow on from the cursor. */
    public boolean readAfter(Cursor cursor, long limit, int wantedBytes, Block into) {
        return read(cursor.position(), limit, wantedBytes, into)
                && !into.isEmpty()
                && into.chainAt(cursor.position()) == cursor.chain();
    }

    /**
     * Walks from the start of the cursor's segment, since the bytes at a position prove nothing: a payload can hold what
     * reads as an entry, with a valid checksum.
     */
    public Proof prove(Cursor cursor, long limit, int wantedBytes, Block scratch) {
        Long start = starts.floor(cursor.position());
        Cursor at = start == null ? null : startCursor(start);
        while (at != null && readAfter(at, limit, wantedBytes, scratch)) {
            if (cursor.position() <= scratch.end()) {
                return scratch.isPlace(cursor) ? Proof.GENUINE : Proof.FALSE;
            }
            at = scratch.endCursor();
        }
        return Proof.UNREADABLE;
    }

    /** Where the valid entries after a cursor end. */
    public Cursor scan(Cursor from, long limit, Block scratch) {
        Cursor end = from;
        while (end.position() < limit && readAfter(end, limit, scratch.capacity(), scratch)) {
            end = scratch.endCursor();
        }
        return end;
    }

    /** Where the file that should hold a position ends, judged by its size, or zero if there is none. */
    public long fileEnd(long position) {
        Long start = starts.floor(position);
        if (start == null) {
            return 0;
        }
        try (DiskFile file = openIfPresent(start)) {
            return start + (file == null ? 0 : Math.max(0, file.size() - HEADER_BYTES));
        }
    }

    /** Call it before vouching for what another process wrote. See {@link DiskFile#forgetCached}. */
    public void forgetCached() {
        for (long start : starts) {
            try (DiskFile file = openIfPresent(start)) {
                if (file != null) {
                    file.forgetCached();
                }
            }
        }
    }

    /** The start of the last segment whose file has been deleted by someone else, or -1. */
    public long lastDeleted() {
        NavigableSet<Long> gone = new TreeSet<>(starts);
        folder.numbers(SUFFIX).forEach(gone::remove);
        gone.removeIf(start -> !starts.contains(start) || folder.disk().exists(path(start)));
        return gone.isEmpty() ? -1 : gone.last();
    }

    OptionalInt readTag(long start) {
        try (DiskFile file = openIfPresent(start)) {
            return file == null ? OptionalInt.empty() : Preamble.readTag(folder, path(start), file);
        }
    }

    Folder folder() {
        return folder;
    }

    /** Starts a segment, in a pre-written file if one is given. The caller syncs the file and then the folder. */
    DiskFile begin(Cursor start, @Nullable String spare) {
        String path = path(start.position());
        if (spare != null) {
            folder.disk().rename(spare, path);
        }
        DiskFile file = spare != null ? folder.disk().open(path) : folder.disk().create(path);
        writeHeader(file, start);
        starts.add(start.position());
        return file;
    }

    void beginDurably(Cursor start) {
        try (DiskFile file = begin(start, null)) {
            file.sync();
        }
        folder.sync();
    }

    /** An empty file stands for a segment that is lost, and reads as damage until it is repaired. */
    void markLost(long start) {
        folder.disk().create(path(start)).close();
        folder.sync();
        starts.add(start);
    }

    void writeHeader(DiskFile file, Cursor start) {
        writeHeader(folder, file, start);
    }

    static void writeHeader(Folder folder, DiskFile file, Cursor start) {
        Encoder header = Preamble.write(folder).i64(start.position()).i32(start.chain());
        header.i32(Bytes.crc32c(header.array(), 0, CURSOR_END));
        header.reserve(HEADER_BYTES - Block.CHAIN_BYTES - header.size());
        file.write(0, header.i32(start.chain()).array(), 0, HEADER_BYTES);
    }

    /** Deletes a segment, or keeps its file as {@code spare}. */
    void remove(long start, @Nullable String spare) {
        starts.remove(start);
        if (spare == null) {
            folder.disk().discard(path(start));
        } else {
            folder.disk().rename(path(start), spare);
        }
    }

    /** Durably deletes the segments that start after a position. */
    void removeAfter(long position) {
        List<Long> later = List.copyOf(starts.tailSet(position, false).descendingSet());
        later.forEach(start -> remove(start, null));
        if (!later.isEmpty()) {
            folder.sync();
        }
    }

    private @Nullable DiskFile openIfPresent(long start) {
        try {
            return folder.disk().open(path(start));
        } catch (UncheckedIOException _) {
            // A worker may have made it since. Any other trouble shows again.
            return folder.disk().exists(path(start)) ? folder.disk().open(path(start)) : null;
        }
    }

    /** What a header's two copies of the chain say, whether or not it is intact. */
    static List<Cursor> claimedStarts(DiskFile file, long start) {
        byte[] header = new byte[HEADER_BYTES];
        file.read(0, header, 0, HEADER_BYTES);
        return List.of(
                new Cursor(start, Bytes.getInt(header, CURSOR_END - Block.CHAIN_BYTES)),
                new Cursor(start, Bytes.getInt(header, HEADER_BYTES - Block.CHAIN_BYTES)));
    }

    @Nullable
    Cursor readHeader(DiskFile file, long start) {
        byte[] header = new byte[HEADER_BYTES];
        if (!Preamble.check(folder, path(start), file) || file.read(0, header, 0, HEADER_BYTES) < HEADER_BYTES) {
            return null;
        }
        int chain = Bytes.getInt(header, Preamble.BYTES + Long.BYTES);
        boolean intact = Bytes.getInt(header, CURSOR_END) == Bytes.crc32c(header, 0, CURSOR_END)
                && Bytes.getLong(header, Preamble.BYTES) == start;
        return intact ? new Cursor(start, chain) : null;
    }
}
