package kestrel.log;

import java.util.function.LongPredicate;
import kestrel.platform.DiskFile;
import kestrel.protocol.Bytes;

/**
 * What a log's files hold beyond the last entry that can be read in sequence. It tells a log that simply ends there
 * from one whose later entries are cut off by damage. Each kind is stronger evidence of damage than the one before.
 */
public enum Remainder {
    NOTHING,
    /** Bytes that hold no entry. Repairing leaves them, where the damage was longer than the log. */
    GARBAGE,
    /** The log went on, and a gap cuts that off. */
    ENTRIES;

    private static final int WINDOW_BYTES = 1 << 20;
    private static final int MAX_LENGTH_BYTES = 5;

    /**
     * Tries each position for an entry, which carries the chain before it and so can be checked by itself. It blocks.
     *
     * @param isPossible says which stamps can follow, so that few positions need a checksum
     */
    public static Remainder after(Segments files, long end, LongPredicate isPossible) {
        // A file is named by where the log had come to.
        if (files.starts().higher(end) != null) {
            return ENTRIES;
        }
        Long start = files.starts().floor(end);
        long fileEnd = files.fileEnd(end);
        if (start == null || fileEnd <= end) {
            return NOTHING;
        }
        byte[] window = new byte[WINDOW_BYTES + MAX_LENGTH_BYTES + Long.BYTES];
        Block block = new Block(0);
        try (DiskFile file = files.folder().disk().open(files.path(start))) {
            for (long from = end; from < fileEnd; from += WINDOW_BYTES) {
                long offset = Segments.HEADER_BYTES + from - start;
                int count = Math.min(WINDOW_BYTES, file.read(offset, window, 0, window.length));
                for (int i = 0; i < count; i++) {
                    if (isPossible.test(claimedStamp(window, i))
                            && block.load(file, offset + i, from + i, Block.MAX_OVERHEAD, fileEnd - from - i)
                            && !block.isEmpty()) {
                        return ENTRIES;
                    }
                }
            }
        }
        return GARBAGE;
    }

    private static long claimedStamp(byte[] bytes, int entry) {
        int last = entry;
        while (last < entry + MAX_LENGTH_BYTES - 1 && bytes[last] < 0) {
            last++;
        }
        return Bytes.getLong(bytes, last + 1);
    }
}
