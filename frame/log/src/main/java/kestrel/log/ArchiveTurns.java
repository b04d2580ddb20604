package kestrel.log;

import kestrel.platform.DiskFile;
import kestrel.protocol.Bytes;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import org.jspecify.annotations.Nullable;

/**
 * Lets the replicas of a busy log that share an {@link Archive} write each stretch once, and read it back once. In a small file, a replica
 * claims a stretch before it begins, and says when it has read it back. The others wait, and take its word. Otherwise three members would
 * move six times the log's bytes. See journal/fix-at-the-peak.md.
 *
 * <p>The file is only a hint. It is not synced, and a replica that finds it missing, torn or about other entries does the work itself.
 * Every call blocks, and only one thread may make them.
 */
public final class ArchiveTurns {
    private static final String NAME = "read-back";

    /** Of a note: where the stretch starts, the cursor at its end, and a checksum of those. A claim has no chain. */
    private static final int BYTES = 2 * Long.BYTES + 2 * Integer.BYTES;

    // Where in the file the two notes are.
    private static final int READ_BACK = 0;
    private static final int CLAIM = BYTES;

    /** A replica of an earlier release never says what it has read back, and one that keeps writing must not be waited for for ever. */
    private static final int MOST_WAITS = 4;

    /** A claim is waited for once more for each so many of its bytes. After that its replica counts as dead, or too slow. */
    private static final int CLAIMED_BYTES_PER_WAIT = 2 << 20;

    private static final int PROBE_BYTES = 4096;

    private final Archive archive;
    private final Folder folder;
    /** No note counts for entries before this. */
    private long distrustedEnd;

    private long seenEnd;
    private int waits;
    private @Nullable Stretch seenClaim;
    private long waitsLeftForClaim;

    private record Stretch(long start, Cursor end) {}

    public ArchiveTurns(Archive archive) {
        this.archive = archive;
        folder = archive.folder();
    }

    /** After a start or a doubt. All that the archive holds now may have been damaged since anybody read it back. */
    public void distrustStored() {
        distrustedEnd = Math.max(distrustedEnd, archive.relisted().fileEnd(Long.MAX_VALUE));
    }

    /** Whether the replica must read back the entries at this cursor itself, whatever the others do. */
    public boolean distrusts(Cursor from) {
        return from.position() < distrustedEnd;
    }

    /** For entries that this replica has read back from storage after a sync, or has {@linkplain #skipReadBack skipped}. */
    public void noteReadBack(long start, Cursor end) {
        write(READ_BACK, new Stretch(start, end));
    }

    /** Passes over what another replica has read back of the log's entries from this cursor on, up to an end in the same segment. */
    public Cursor skipReadBack(Segments log, Cursor from, long end, Block scratch) {
        Stretch known = read(READ_BACK);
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

    /** Claims the stretch. Returns false if another replica seems to be at work on it, so that this one should ask again shortly. */
    public boolean tryClaim(Cursor from, long end) {
        if (isClaimed(from) || isGrowing(from)) {
            return false;
        }
        seenClaim = new Stretch(from.position(), new Cursor(end, 0));
        waitsLeftForClaim = 0;
        write(CLAIM, seenClaim);
        return true;
    }

    private boolean isClaimed(Cursor at) {
        Stretch claim = read(CLAIM);
        if (claim == null || claim.start > at.position() || claim.end.position() <= at.position()) {
            return false;
        }
        if (!claim.equals(seenClaim)) {
            seenClaim = claim;
            waitsLeftForClaim = MOST_WAITS + (claim.end.position() - claim.start) / CLAIMED_BYTES_PER_WAIT;
        }
        return waitsLeftForClaim-- > 0;
    }

    private boolean isGrowing(Cursor at) {
        long storedEnd = archive.segments().fileEnd(Long.MAX_VALUE);
        boolean waitsNow = storedEnd > at.position() && storedEnd != seenEnd && waits < MOST_WAITS;
        seenEnd = storedEnd;
        waits = waitsNow ? waits + 1 : 0;
        return waitsNow;
    }

    private void write(int offset, Stretch stretch) {
        Encoder out = new Encoder(BYTES)
                .i64(stretch.start)
                .i64(stretch.end.position())
                .i32(stretch.end.chain());
        out.i32(Bytes.crc32c(out.array(), 0, out.size()));
        String path = folder.file(NAME);
        try (DiskFile file = folder.disk().exists(path)
                ? folder.disk().open(path)
                : folder.disk().create(path)) {
            file.write(offset, out.array(), 0, out.size());
        }
    }

    private @Nullable Stretch read(int offset) {
        String path = folder.file(NAME);
        if (!folder.disk().exists(path)) {
            return null;
        }
        byte[] bytes = new byte[BYTES];
        try (DiskFile file = folder.disk().open(path)) {
            file.read(offset, bytes, 0, BYTES);
        }
        Decoder in = Decoder.of(bytes);
        Stretch stretch = new Stretch(in.i64(), new Cursor(in.i64(), in.i32()));
        return in.i32() == Bytes.crc32c(bytes, 0, BYTES - Integer.BYTES) ? stretch : null;
    }
}
