package kestrel.log;

import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A log's entries, away from the service's disk. Several replicas of the log may share one, and write at once: they write the same
 * bytes at the same positions, and each skips what it finds there. Every call blocks, and throws {@code UncheckedIOException}
 * while the archive cannot be reached.
 */
public final class Archive {
    /** The folder of the backups, beside those of the logs. */
    public static final String BACKUPS = "backups";

    /** The ending of the mark that {@link #dropBefore} leaves. */
    public static final String DROPPED = ".dropped";

    private static final Pattern DROP_MARK = Pattern.compile("(00[0-9]{18})\\.([0-9a-f]{8})" + Pattern.quote(DROPPED));

    /** A listing is used once more for each so many files, which keeps its cost to a millisecond or two a use. */
    private static final int FILES_PER_USE = 1000;

    private static final int LEAST_FOLLOWED = 4;

    private final Folder folder;
    private final String processName;
    private final boolean takesOpenSegments;
    // Several workers use these, and none should wait for another's listing.
    private volatile @Nullable Segments listed;
    private volatile int thousands;
    private final AtomicInteger usesLeft = new AtomicInteger();

    /** For sealed segments, each of which appears whole. */
    public Archive(Folder folder, String processName) {
        this(folder, processName, false);
    }

    private Archive(Folder folder, String processName, boolean takesOpenSegments) {
        this.folder = folder;
        this.processName = processName;
        this.takesOpenSegments = takesOpenSegments;
    }

    /** For an archive that keeps close behind its log, and so takes the segment that is still being written. */
    public static Archive ofTail(Folder folder, String processName) {
        return new Archive(folder, processName, true);
    }

    Folder folder() {
        return folder;
    }

    /** The same, for another log in the same place. */
    public Archive beside(String service) {
        return ofTail(new Folder(folder.disk(), service, folder.clusterId(), folder.historyTag()), processName);
    }

    /** As {@link Segments#readAfter}. */
    public boolean readAfter(Cursor cursor, long limit, int wantedBytes, Block into) {
        return segments().readAfter(cursor, limit, wantedBytes, into);
    }

    /** Whether its folder is there. A bucket has no folders, and fails while it is away. */
    public boolean exists() {
        return !folder.disk().canChangeFiles() || folder.disk().exists(folder.path());
    }

    /** Whether its files grow and can be deleted. If not, each call of {@link #extend} makes a new one, for good. */
    public boolean changesFiles() {
        return takesOpenSegments && folder.disk().canChangeFiles();
    }

    public boolean holdsBackups() {
        return !folder.disk().list(BACKUPS).isEmpty();
    }

    public long freeBytes() {
        return folder.disk().freeBytes();
    }

    /**
     * The files as they are now. A long archive is listed only now and then, and in between its end is followed, so a file that
     * has come or gone elsewhere may show late.
     */
    public Segments segments() {
        Segments known = listed;
        if (known == null || usesLeft.getAndDecrement() <= 0) {
            return list();
        }
        return followed(known);
    }

    /** The same for a reader that must not wait for a long archive's listing. It asks for {@link #segments} when a read fails. */
    public Segments recentSegments() {
        Segments known = listed;
        if (known == null || thousands == 0) {
            return list();
        }
        return followed(known);
    }

    /** The same, from a full listing, which is slow. Nothing counts as missing until this lacks it too. */
    public Segments relisted() {
        folder.disk().forgetListing(folder.path());
        return list();
    }

    /** Each new file takes a bucket two requests to find, as many as a listing takes for thousands. */
    private Segments followed(Segments known) {
        return known.followEnd(LEAST_FOLLOWED + thousands) ? known : list();
    }

    private Segments list() {
        Segments found = new Segments(folder);
        listed = found;
        thousands = found.starts().size() / FILES_PER_USE;
        usesLeft.set(thousands);
        return found;
    }

    /** Copies the segment that starts at {@code start}. Returns true once it has been read back whole. */
    public boolean store(Segments log, long start, long end, Block scratch) {
        Cursor first = log.startCursor(start);
        return first != null && extend(log, first, end, scratch) != null;
    }

    /** Makes the archive hold a stretch of one segment, durably. Returns its end, or null if it does not read back. */
    public @Nullable Cursor extend(Segments log, Cursor from, long end, Block scratch) {
        return extend(log, CachedEntries.NONE, from, end, scratch);
    }

    /** The same, and reads the log's files only for what is no longer cached. */
    public @Nullable Cursor extend(Segments log, CachedEntries cached, Cursor from, long end, Block scratch) {
        if (from.position() >= end) {
            return from;
        }
        Segments stored = segments();
        Cursor missing = stored.scan(from, end, scratch);
        while (true) {
            boolean isDurable = copy(log, cached, stored, missing, end, scratch);
            Segments now = segments();
            Cursor reached = now.scan(from, end, scratch);
            if (reached.position() <= missing.position() && reached.position() < end) {
                now = relisted();
                reached = now.scan(from, end, scratch);
            }
            if (isDurable && reached.position() == end) {
                return reached;
            }
            // A file that another replica has begun meanwhile takes the place of ours, or hides its end.
            if (reached.position() <= missing.position() && now.starts().equals(stored.starts())) {
                return null;
            }
            stored = now;
            missing = reached;
        }
    }

    private boolean copy(Segments log, CachedEntries cached, Segments stored, Cursor from, long end, Block scratch) {
        if (from.position() == end) {
            // The replica that wrote it may have died before its sync, or just after that failed.
            if (changesFiles()) {
                ArchiveWriter.sync(stored, stored.starts().floor(end - 1));
            }
            folder.sync();
            return true;
        }
        Long segment = log.starts().floor(from.position());
        ArchiveWriter writer = writer(stored, from, segment == null ? from.position() : segment, ".partial");
        for (Cursor at = from; at.position() < end && !writer.isFull(); at = scratch.endCursor()) {
            if (!cached.readAfter(at, end, scratch) && !log.readAfter(at, end, scratch.capacity(), scratch)) {
                return false;
            }
            writer.add(scratch);
        }
        boolean mayGrow = takesOpenSegments && !log.starts().contains(end);
        return !(mayGrow && writer.wouldShorten()) && writer.keep();
    }

    /** Starts to put entries from another replica where they cannot be read. */
    public ArchiveWriter patch(Cursor first, long segmentBytes) {
        return writer(segments(), first, first.position() / segmentBytes * segmentBytes, ".patch");
    }

    /** Files end where the log's segments do, so that all replicas agree on the file that an entry belongs in. */
    private ArchiveWriter writer(Segments stored, Cursor first, long segment, String suffix) {
        long position = first.position();
        Long file = stored.starts().floor(position);
        if (changesFiles() && file != null) {
            Block before = new Block(0);
            boolean leadsThere = (file >= segment || stored.fileEnd(position) > position)
                    && stored.read(position, position, 0, before)
                    && before.chainAt(position) == first.chain();
            // A second file would hide what other replicas add to this one.
            if (file == position || leadsThere) {
                return ArchiveWriter.inPlace(stored, file, first);
            }
        }
        return ArchiveWriter.ofNewFile(stored, folder.file(processName + suffix), first, changesFiles());
    }

    /** Deletes the files before this one, where files can be deleted. A mark first says that they are not lost. */
    public void dropBefore(Segments stored, long start) {
        Cursor kept = changesFiles() ? stored.startCursor(start) : null;
        if (kept == null) {
            return;
        }
        // It is empty, for a full disk. It is not renamed, since other replicas may be moving it too.
        folder.disk().create(dropMark(kept)).close();
        folder.sync();
        List.copyOf(stored.starts().headSet(start, false)).forEach(file -> stored.remove(file, null));
        dropMarks().filter(old -> old.position() < start).map(this::dropMark).forEach(folder.disk()::delete);
    }

    /** What it lacks before this was deleted on purpose. */
    public Cursor droppedBefore() {
        return dropMarks().max(Comparator.comparingLong(Cursor::position)).orElse(Cursor.START);
    }

    private Stream<Cursor> dropMarks() {
        return folder.disk().list(folder.path()).stream()
                .map(DROP_MARK::matcher)
                .filter(Matcher::matches)
                .map(name -> new Cursor(Long.parseLong(name.group(1)), HexFormat.fromHexDigits(name.group(2))));
    }

    private String dropMark(Cursor kept) {
        return folder.numbered(kept.position(), "." + HexFormat.of().toHexDigits(kept.chain()) + DROPPED);
    }
}
