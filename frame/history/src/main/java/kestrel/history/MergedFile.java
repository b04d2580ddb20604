package kestrel.history;

import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.Comparator;
import java.util.function.Consumer;
import java.util.function.Predicate;
import kestrel.log.Folder;
import kestrel.platform.DiskFile;
import kestrel.protocol.Bytes;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import kestrel.protocol.MalformedException;
import kestrel.protocol.client.Accounts;

/**
 * Reads a file that sums up {@link Span#FAN_OUT} parts of a log, and says for each key which of them have it. Each part has a smaller such
 * file, or is a leaf of the log's index. A key takes two reads to find.
 *
 * <pre>
 * blocks     each: its rows' length, sorted {@link Row}s, a checksum
 * head       its length, and what the index says of the parts
 * directory  of evenly spaced blocks, the first row and the offset
 * end        where the blocks end, a checksum from there on
 * </pre>
 */
final class MergedFile implements AutoCloseable {
    /** The file is missing, damaged or of another format. It can be made again. */
    static final class Damaged extends RuntimeException {
        final String path;

        Damaged(String path) {
            super("a file of the index is being made again", null, false, false);
            this.path = path;
        }
    }

    static final int ALL_PARTS = (1 << Span.FAN_OUT) - 1;
    static final int BLOCK_BYTES = 16 * 1024;
    static final int MAX_TAIL_BYTES = 60 * 1024;

    private static final int FORMAT_VERSION = 1;
    private static final int END_BYTES = Long.BYTES + Integer.BYTES;

    /** After so many rows of other accounts it is quicker to ask the parts. */
    private static final int MAX_PASSED_ROWS = 1 << 16;

    private static final ThreadLocal<Encoder> TAIL = ThreadLocal.withInitial(Encoder::new);

    /** The one that {@link #next} has read. */
    final Row row = new Row();

    private final String path;
    private final DiskFile file;
    private final byte[] tail;
    private final long blocksEnd;
    private final int salt;
    private final Encoder block = new Encoder(0);
    private final Decoder rows = new Decoder();
    private long nextBlock;

    private MergedFile(Folder folder, String path, DiskFile file) {
        this.path = path;
        this.file = file;
        int length = (int) Math.min(file.size(), MAX_TAIL_BYTES);
        require(length >= END_BYTES);
        byte[] bytes = read(file.size() - length, length, TAIL.get());
        blocksEnd = Bytes.getLong(bytes, length - END_BYTES);
        require(blocksEnd >= file.size() - length && blocksEnd <= file.size() - END_BYTES);
        tail = Arrays.copyOfRange(bytes, length - (int) (file.size() - blocksEnd), length);
        requireChecksum(tail, tail.length - Integer.BYTES, saltOf(folder, path, new Decoder()));
        salt = saltOf(folder, path, head());
    }

    static MergedFile open(Folder folder, String path) {
        DiskFile file;
        try {
            file = folder.disk().open(path);
        } catch (UncheckedIOException e) {
            // Storage that fails is no reason to make a large file again.
            throw folder.disk().exists(path) ? e : new Damaged(path);
        }
        try {
            return new MergedFile(folder, path, file);
        } catch (Damaged | MalformedException | UncheckedIOException e) {
            file.close();
            throw e;
        }
    }

    static String suffix(int level) {
        return ".merged" + level;
    }

    /** Goes into checksums, so that nothing passes for a part of another file, or of one that has replaced it. */
    static int saltOf(Folder folder, String path, Decoder head) {
        long name = Stretch.mix(folder.clusterId() + FORMAT_VERSION) + path.hashCode();
        return Long.hashCode(Stretch.mix(name)) ^ Bytes.crc32c(head.array(), head.offset(), head.remaining());
    }

    Decoder head() {
        return Decoder.of(tail).blob(new Decoder());
    }

    /** Those that have a key whose row passes a test. */
    int partsWith(Row.Kind kind, long first, long second, Predicate<Row> test) {
        Row key = new Row().key(kind, first, second);
        return seek(key) && row.compareKeys(key) == 0 && test.test(row) ? row.parts : 0;
    }

    /** At least those that have any of the accounts with a row that passes a test. */
    int partsWith(Accounts accounts, Predicate<Row> test) {
        int parts = 0;
        int passed = 0;
        for (Accounts.Slice slice : accounts.slices().stream()
                .sorted(Comparator.comparingLong(Accounts.Slice::first))
                .toList()) {
            for (boolean found = seek(new Row().key(Row.Kind.ACCOUNT, slice.first(), 0));
                    found && row.kind == Row.Kind.ACCOUNT && row.first <= slice.last();
                    found = row.first < slice.last() && next()) {
                parts |= slice.contains(row.first) && test.test(row) ? row.parts : 0;
                if (parts == ALL_PARTS || ++passed > MAX_PASSED_ROWS) {
                    return ALL_PARTS;
                }
            }
        }
        return parts;
    }

    /** The rows of a kind whose first number is in a range. */
    void forEach(Row.Kind kind, long least, long most, Consumer<Row> action) {
        for (boolean found = seek(new Row().key(kind, least, Long.MIN_VALUE));
                found && row.kind == kind && row.first <= most;
                found = next()) {
            action.accept(row);
        }
    }

    /** Goes on to the next row, at first the file's first. Returns false if there is none. */
    boolean next() {
        if (!rows.hasRemaining()) {
            if (nextBlock >= blocksEnd) {
                return false;
            }
            readBlock();
        }
        row.readNext(rows);
        return true;
    }

    @Override
    public void close() {
        file.close();
    }

    /** Goes to the first row whose key is not below another's. Returns false if there is none. */
    private boolean seek(Row key) {
        Decoder directory = new Decoder().wrap(tail, 0, tail.length - END_BYTES);
        directory.skip(directory.count());
        nextBlock = 0;
        for (row.clear(); directory.hasRemaining(); nextBlock = directory.varint()) {
            row.readNext(directory);
            if (row.compareKeys(key) > 0) {
                break;
            }
        }
        rows.skip(rows.remaining());
        while (next()) {
            if (row.compareKeys(key) >= 0) {
                return true;
            }
        }
        return false;
    }

    private void readBlock() {
        int most = (int) Math.min(BLOCK_BYTES, blocksEnd - nextBlock);
        require(most > 2 * Integer.BYTES);
        byte[] bytes = read(nextBlock, most, block);
        int length = Bytes.getInt(bytes, 0);
        require(length > 0 && length <= most - 2 * Integer.BYTES);
        requireChecksum(bytes, Integer.BYTES + length, salt ^ Long.hashCode(nextBlock));
        rows.wrap(bytes, Integer.BYTES, length);
        row.clear();
        nextBlock += length + 2 * Integer.BYTES;
    }

    private byte[] read(long position, int length, Encoder into) {
        into.clear().reserve(length);
        require(file.read(position, into.array(), 0, length) == length);
        return into.array();
    }

    private void requireChecksum(byte[] bytes, int length, int expectedSalt) {
        require(Bytes.getInt(bytes, length) == (Bytes.crc32c(bytes, 0, length) ^ expectedSalt));
    }

    private void require(boolean isIntact) {
        if (!isIntact) {
            throw new Damaged(path);
        }
    }
}
