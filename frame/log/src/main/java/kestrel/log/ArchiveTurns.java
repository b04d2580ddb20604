package kestrel.log;

import kestrel.platform.DiskFile;
import kestrel.protocol.Bytes;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import org.jspecify.annotations.Nullable;

/**
 * Lets the replicas of a busy log that share an {@link Archive} write each stretch once, and read it back once. A replica that has read a
 * stretch back says so in a small file, and the others take its word. Otherwise three members would move six times the log's bytes.
 * See journal/fix-at-the-peak.md.
 *
 * <p>The file is only a hint. It is not synced, and a replica that finds it missing, torn or about other entries does the work itself.
 * Every call blocks, and only one thread may make them.
 */
public final class ArchiveTurns {
    private static final String NAME = "read-back";

    /** Where the stretch starts, the cursor at its end, and a checksum of those. */
    private static final int BYTES = 2 * Long.BYTES + 2 * Integer.BYTES;

    /** A replica of an earlier release never says what it has read back, and one that keeps writing must not be waited for for ever. */
    private static final int MOST_WAITS = 4;

    private static final int PROBE_BYTES = 4096;

    private final Archive archive;
    private final Folder folder;
    private long seenEnd;
    private int waits;

    private record Stretch(long start, Cursor end) {}

    public ArchiveTurns(Archive archive) {
        this.archive = archive;
        folder = archive.folder();
    }

    /** For entries that this replica has read back from storage after a sync, or has {@linkplain #skipReadBack skipped}. */
    public void noteReadBack(long start, Cursor end) {
        Encoder out = new Encoder(BYTES).i64(start).i64(end.position()).i32(end.chain());
        out.i32(Bytes.crc32c(out.array(), 0, out.size()));
        String path = folder.file(NAME);
        try (DiskFile file = folder.disk().exists(path)
                ? folder.disk().open(path)
                : folder.disk().create(path)) {
            file.write(0, out.array(), 0, out.size());
        }
    }

    /** Passes over what another replica has read back of the log's entries from this cursor on, up to an end in the same segment. */
    public Cursor skipReadBack(Segments log, Cursor from, long end, Block scratch) {
        Stretch known = read();
        // The entry after the stretch is chained to its end, so the two replicas have the same bytes up to there.
        if (known == null
                || known.start > from.position()
                || known.end.position() <= from.position()
                || !log.readAfter(known.end, Long.MAX_VALUE, PROBE_BYTES, scratch)) {
            return from;
        }
        Cursor reached =
                known.end.position() <= end ? known.end : log.starts().contains(end) ? log.startCursor(end) : null;
        Segments stored = archive.segments();
        boolean isThere = reached != null
                && stored.readAfter(from, Long.MAX_VALUE, PROBE_BYTES, scratch)
                && stored.fileEnd(from.position()) >= reached.position();
        if (reached == null || !isThere) {
            return from;
        }
        waits = 0;
        return reached;
    }

    /** Whether another replica seems to be at work beyond this place, so that this one should ask again shortly. */
    public boolean shouldWait(Cursor at) {
        long storedEnd = archive.segments().fileEnd(Long.MAX_VALUE);
        boolean waitsNow = storedEnd > at.position() && storedEnd != seenEnd && waits < MOST_WAITS;
        seenEnd = storedEnd;
        waits = waitsNow ? waits + 1 : 0;
        return waitsNow;
    }

    private @Nullable Stretch read() {
        String path = folder.file(NAME);
        if (!folder.disk().exists(path)) {
            return null;
        }
        byte[] bytes = new byte[BYTES];
        try (DiskFile file = folder.disk().open(path)) {
            file.read(0, bytes, 0, BYTES);
        }
        Decoder in = Decoder.of(bytes);
        Stretch stretch = new Stretch(in.i64(), new Cursor(in.i64(), in.i32()));
        return in.i32() == Bytes.crc32c(bytes, 0, BYTES - Integer.BYTES) ? stretch : null;
    }
}
