package kestrel.log;

import kestrel.platform.DiskFile;
import kestrel.protocol.Bytes;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import kestrel.protocol.MalformedException;

/**
 * Whole, consecutive entries of a log in memory, after the four bytes of chain that precede them. Logs have this
 * layout on disk and on the wire too.
 *
 * <pre>
 * entry: varint length | 8 bytes of stamp | payload | 4 bytes of chain
 * </pre>
 *
 * The length counts the stamp and the payload. The chain is the CRC32C of the chain before, the length, the stamp and
 * the payload, so bytes left by an earlier use of a file cannot pass as the next entry.
 */
public final class Block {
    public static final int CHAIN_BYTES = Integer.BYTES;
    static final int MAX_OVERHEAD = 5 + Long.BYTES + CHAIN_BYTES;

    private final Encoder bytes;
    private long start;

    public Block(int capacity) {
        bytes = new Encoder(capacity + CHAIN_BYTES);
        reset(0, 0);
    }

    public long start() {
        return start;
    }

    public long end() {
        return start + bytes.size() - CHAIN_BYTES;
    }

    public boolean isEmpty() {
        return bytes.size() == CHAIN_BYTES;
    }

    /** Whether an entry can start at this position within the block. */
    public boolean holds(long position) {
        return position >= start && position < end();
    }

    /** Meaningful only between entries, from {@link #start} to {@link #end}. */
    public int chainAt(long position) {
        return Bytes.getInt(bytes.array(), offsetOf(position) - CHAIN_BYTES);
    }

    /** Whether a position that came from outside lies between two entries. This walks the block. */
    public boolean isBoundary(long position) {
        return boundaryFrom(start, position - start) == position;
    }

    /** The first place between two entries that is at least so many bytes after a known one, or else the block's end. */
    public long boundaryFrom(long boundary, long leastBytes) {
        long at = boundary;
        while (at - boundary < leastBytes && at < end()) {
            at += entryBytes(offsetOf(at));
        }
        return at;
    }

    /** Whether the cursor lies between two of this block's entries, and has the chain there. */
    public boolean isPlace(Cursor cursor) {
        return isBoundary(cursor.position()) && chainAt(cursor.position()) == cursor.chain();
    }

    public Cursor endCursor() {
        return new Cursor(end(), chainAt(end()));
    }

    /** Writes the entries between two positions for {@link #read}. */
    public void write(long from, long to, Encoder out) {
        out.varint(from).raw(bytes.array(), offsetOf(from) - CHAIN_BYTES, (int) (to - from) + CHAIN_BYTES);
    }

    /** Takes the rest of a message, and checks every entry in it. */
    public Block read(Decoder in) {
        start = in.varint();
        if (start < 0 || start > Long.MAX_VALUE - in.remaining()) {
            throw new MalformedException("a block's position is out of range");
        }
        if (in.remaining() < CHAIN_BYTES) {
            throw new MalformedException("a block has no chain");
        }
        int size = bytes.clear().raw(in).size();
        keepValidEntries();
        if (bytes.size() != size) {
            throw new MalformedException("a block holds a damaged entry");
        }
        return this;
    }

    public void clear() {
        reset(0, 0);
    }

    public Block reset(long position, int chain) {
        start = position;
        bytes.clear().i32(chain);
        return this;
    }

    /** Appends what remains in {@code payload}, without consuming it. */
    public void append(long stamp, Decoder payload) {
        append(stamp, payload.array(), payload.offset(), payload.remaining());
    }

    /** Drops the entries before a position, which lies between two. */
    public void dropBefore(long position) {
        int from = offsetOf(position) - CHAIN_BYTES;
        System.arraycopy(bytes.array(), from, bytes.array(), 0, bytes.size() - from);
        bytes.rewind(bytes.size() - from);
        start = position;
    }

    /** Keeps only the entries from a position to the end of its segment. Returns false if none starts there. */
    public boolean narrow(long position, LogOptions options) {
        if (!holds(position) || !isBoundary(position)) {
            return false;
        }
        dropBefore(position);
        long to = position;
        while (to < end() && !options.startsSegment(position, to)) {
            to += entryBytes(offsetOf(to));
        }
        cut(to);
        return true;
    }

    /** Becomes a copy of another. */
    public Block copy(Block other) {
        start = other.start;
        bytes.clear().raw(other.bytes);
        return this;
    }

    void append(long stamp, byte[] payload, int offset, int length) {
        int from = bytes.size() - CHAIN_BYTES;
        bytes.varint((long) Long.BYTES + length).i64(stamp).raw(payload, offset, length);
        bytes.i32(Bytes.crc32c(bytes.array(), from, bytes.size() - from));
    }

    /** Room that can be filled without moving the bytes, which a worker may be writing to disk. */
    int room() {
        return bytes.array().length - bytes.size();
    }

    int capacity() {
        return bytes.array().length - CHAIN_BYTES;
    }

    void cut(long position) {
        bytes.rewind(offsetOf(position));
    }

    byte[] array() {
        return bytes.array();
    }

    int offsetOf(long position) {
        return (int) (position - start) + CHAIN_BYTES;
    }

    /**
     * Reads the valid entries at a file offset: about {@code wanted} bytes, or one entry if that is longer, and never
     * more than {@code available}. Returns false if the file lacks even the chain before them.
     */
    boolean load(DiskFile file, long offset, long position, int wanted, long available) {
        boolean read = loadUnchecked(file, offset, position, wanted, available);
        keepValidEntries();
        return read;
    }

    /** The same from an array, which another thread may be changing. */
    void load(byte[] array, int offset, long position, int length) {
        start = position;
        bytes.clear().raw(array, offset - CHAIN_BYTES, length + CHAIN_BYTES);
        keepValidEntries();
    }

    /** As {@link #load}, with the cursor's chain in place of the one in the file. */
    void loadAfter(DiskFile file, long offset, Cursor from, int wanted, long available) {
        loadUnchecked(file, offset, from.position(), wanted, available);
        Bytes.putInt(bytes.array(), 0, from.chain());
        keepValidEntries();
    }

    private boolean loadUnchecked(DiskFile file, long offset, long position, int wanted, long available) {
        start = position;
        long inFile = Math.min(available, file.size() - offset);
        if (inFile < 0) {
            reset(position, 0);
            return false;
        }
        fill(file, offset, (int) Math.min(wanted, inFile));
        long first = entryBytes(CHAIN_BYTES);
        if (first > wanted && first <= inFile) {
            fill(file, offset, (int) first);
        }
        return true;
    }

    private void fill(DiskFile file, long offset, int length) {
        bytes.clear().reserve(length + CHAIN_BYTES);
        file.read(offset - CHAIN_BYTES, bytes.array(), 0, length + CHAIN_BYTES);
    }

    private void keepValidEntries() {
        byte[] array = bytes.array();
        int at = CHAIN_BYTES;
        for (long size = entryBytes(at); size > 0 && size <= bytes.size() - at; size = entryBytes(at)) {
            int next = at + (int) size;
            if (Bytes.crc32c(array, at - CHAIN_BYTES, (int) size) != Bytes.getInt(array, next - CHAIN_BYTES)) {
                break;
            }
            at = next;
        }
        bytes.rewind(at);
    }

    /** The whole size that the entry at an offset claims, or 0 if it claims none that is possible. */
    private long entryBytes(int offset) {
        long length = 0;
        for (int i = 0; i < 5 && offset + i < bytes.size(); i++) {
            byte next = bytes.array()[offset + i];
            length |= (next & 0x7FL) << (7 * i);
            if (next >= 0) {
                return length < Long.BYTES || length > Log.MAX_ENTRY_BYTES ? 0 : i + 1 + length + CHAIN_BYTES;
            }
        }
        return 0;
    }
}
