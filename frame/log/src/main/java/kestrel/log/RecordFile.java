package kestrel.log;

import kestrel.platform.Disk;
import kestrel.platform.DiskFile;
import kestrel.protocol.Bytes;
import kestrel.protocol.ChecksumException;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import kestrel.protocol.MalformedException;
import org.jspecify.annotations.Nullable;

/** A file written once: a preamble, then records of length, bytes and a checksum chained to the record before. */
public final class RecordFile implements AutoCloseable {
    private static final String PARTIAL = ".partial";

    private final DiskFile file;
    private Encoder buffer = new Encoder();
    private final DiskFile direct;
    private final Encoder unwritten;
    /** When it was opened. */
    private final long size;

    private long offset = Preamble.BYTES;
    private int chain;

    private RecordFile(DiskFile file, DiskFile direct, Encoder unwritten) {
        this.unwritten = unwritten;
        this.file = file;
        this.direct = direct;
        size = file.size();
    }

    static RecordFile create(Folder folder, String path) {
        return create(folder, path, new Encoder());
    }

    /** A writer of many large files brings its own buffer, since large garbage stays until the heap is full. */
    static RecordFile create(Folder folder, String path, Encoder buffer) {
        RecordFile created =
                new RecordFile(folder.disk().create(path), folder.disk().openForAppends(path), buffer.clear());
        created.offset = 0;
        created.unwritten.raw(Preamble.write(folder));
        return created;
    }

    /** Throws {@link MalformedException} here or from {@link #next} if the file is damaged. */
    static RecordFile open(Folder folder, String path) {
        DiskFile file = folder.disk().open(path);
        if (!Preamble.check(folder, path, file)) {
            file.close();
            throw new ChecksumException("its preamble is damaged");
        }
        return new RecordFile(file, file, new Encoder(0));
    }

    /** Durably and atomically replaces a file of one record. */
    public static void replace(Folder folder, String name, Encoder contents) {
        try (RecordFile file = create(folder, folder.file(name + PARTIAL))) {
            file.append(contents.array(), contents.size());
            file.sync();
        }
        folder.disk().rename(folder.file(name + PARTIAL), folder.file(name));
        folder.sync();
    }

    /** Durably overwrites a file of one record in place, with a single sync. A loss of power meanwhile may leave it damaged. */
    public static void overwrite(Folder folder, String name, Encoder contents) {
        DiskFile file = folder.disk().open(folder.file(name));
        try (RecordFile written = new RecordFile(file, file, Preamble.write(folder))) {
            written.offset = 0;
            written.append(contents.array(), contents.size());
            written.sync();
        }
    }

    /** The cluster that a file claims to be of, for a reader that knows of none. Only reading it shows damage. */
    public static long clusterId(Disk disk, String path) {
        try (DiskFile file = disk.open(path)) {
            return Preamble.clusterId(file);
        }
    }

    /** What {@link #replace} wrote, or null if it is missing or damaged. */
    public static @Nullable Decoder read(Folder folder, String name) {
        if (!folder.disk().exists(folder.file(name))) {
            return null;
        }
        try (RecordFile file = open(folder, folder.file(name))) {
            return file.next();
        } catch (MalformedException _) {
            return null;
        }
    }

    void append(byte[] bytes, int length) {
        makeRoom(length);
        buffer.clear().i32(chain).i32(length).raw(bytes, 0, length);
        chain = Bytes.crc32c(buffer.array(), 0, buffer.size());
        buffer.i32(chain);
        unwritten.raw(buffer.array(), Integer.BYTES, buffer.size() - Integer.BYTES);
        // Whole pieces need no padding, so the file's size stays exact.
        write(direct, unwritten.size() / DiskFile.PIECE_BYTES * DiskFile.PIECE_BYTES);
    }

    /** The next record, valid until the next call. */
    Decoder next() {
        buffer.clear().i32(chain);
        int length = Bytes.getInt(buffer.array(), take(Integer.BYTES));
        requireLeft(length);
        makeRoom(length);
        int start = take(length);
        chain = Bytes.crc32c(buffer.array(), 0, buffer.size());
        int stored = take(Integer.BYTES);
        if (Bytes.getInt(buffer.array(), stored) != chain) {
            throw new ChecksumException("a checksum is wrong before byte " + offset);
        }
        return new Decoder().wrap(buffer.array(), start, length);
    }

    /** Ends the writing. */
    void sync() {
        write(file, unwritten.size());
        file.sync();
    }

    @Override
    public void close() {
        try (file) {
            if (!direct.equals(file)) {
                direct.close();
            }
        }
    }

    private void write(DiskFile to, int length) {
        if (length > 0) {
            to.write(offset, unwritten.array(), 0, length);
            offset += length;
            System.arraycopy(unwritten.array(), length, unwritten.array(), 0, unwritten.size() - length);
            unwritten.rewind(unwritten.size() - length);
        }
    }

    /** Doubling would make an array so large that the JVM puts it where no routine collection frees it. */
    private void makeRoom(int length) {
        int needed = length + 3 * Integer.BYTES;
        if (needed > buffer.array().length) {
            buffer = new Encoder(needed).raw(buffer.array(), 0, Math.min(buffer.size(), 2 * Integer.BYTES));
        }
    }

    private void requireLeft(int length) {
        if (length < 0 || length > size - offset) {
            throw new MalformedException("it is cut short at byte " + offset);
        }
    }

    private int take(int length) {
        requireLeft(length);
        int start = buffer.reserve(length);
        offset += file.read(offset, buffer.array(), start, length);
        return start;
    }
}
