package kestrel.log;

import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;

/**
 * A second copy of a quiet log's last entries. Its snapshots all lie past them, and upstream trims their input, so a tail
 * that is torn on every copy could not be had again otherwise. Every call but {@link #diskBytes} blocks, and one thread
 * makes them at a time.
 */
public final class TailCopy {
    public static final String NAME = "tail";
    private static final int MOST_BYTES = 256 * 1024;

    private final Folder folder;
    private final LogOptions options;
    private volatile long diskBytes;

    public TailCopy(Folder folder, LogOptions options) {
        this.folder = folder;
        this.options = options;
    }

    /** How much of the log's end it covers, at least. */
    public int bytes() {
        return Math.min(MOST_BYTES, options.segmentBytes());
    }

    public long diskBytes() {
        return diskBytes;
    }

    /** Copies the entries before {@code end}. Returns false, and keeps what it had, if they do not verify. */
    public boolean save(Segments log, long start, long end) {
        Block block = new Block(options.blockBytes());
        boolean hasOld = load(block);
        if (end <= start || (hasOld && block.end() == end)) {
            return true;
        }
        long wanted = Math.max(start, end - bytes());
        Long segment = log.starts().floor(wanted);
        if (segment == null) {
            return false;
        }
        Cursor known = hasOld && block.start() >= segment && block.start() <= wanted
                ? new Cursor(block.start(), block.chainAt(block.start()))
                : log.startCursor(segment);
        if (known == null) {
            return false;
        }
        Cursor at = log.scan(known, wanted, block);
        Encoder out = new Encoder().varint(at.position()).i32(at.chain());
        for (; at.position() < end; at = block.endCursor()) {
            if (!log.readAfter(at, end, options.blockBytes(), block)) {
                return false;
            }
            out.raw(block.array(), Block.CHAIN_BYTES, (int) (block.end() - block.start()));
        }
        RecordFile.replace(folder, NAME, out);
        diskBytes = out.size();
        return true;
    }

    /** Fills a block with the entries from a position on, if the copy has them. */
    public boolean read(long position, Block into) {
        return load(into) && into.narrow(position, options);
    }

    public void delete() {
        folder.disk().delete(folder.file(NAME));
    }

    private boolean load(Block into) {
        Decoder saved = RecordFile.read(folder, NAME);
        if (saved != null) {
            diskBytes = saved.remaining();
            into.read(saved);
        }
        return saved != null;
    }
}
