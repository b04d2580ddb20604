package kestrel.history;

import java.util.List;
import kestrel.log.Cursor;
import kestrel.log.Folder;
import kestrel.platform.DiskFile;
import kestrel.protocol.Bytes;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import org.jspecify.annotations.Nullable;

/**
 * A stretch of the ledger that one file of its index covers. Above level zero that is a {@link MergedFile}.
 *
 * <p>A leaf's file starts with these fields, and a directory of buckets follows them. A bucket holds
 * its tag, then sorted rows as differences, then sums, then a checksum. A row is a key's hash and the offset of an
 * entry that concerns the key. A sum is an account, an asset, and the net of the stretch's postings to them.
 *
 * @param lastEntry the position of the entry that ends at {@code to}, by which the file is known to fit the ledger
 * @param firstStamp the earliest time of any record, which for a long uncross is before its entry's stamp
 */
record Stretch(int level, long from, Cursor to, long lastEntry, long firstStamp, long lastStamp, int bucketBits) {
    static final int OFFSET_BITS = 25;
    static final int HASH_BITS = 30;
    static final int HEADER_BYTES = 64;
    /** Trades are indexed in runs of this many, since one is sought only in order to reverse it. */
    static final int TRADE_RUN = 4096;

    private static final int FORMAT_VERSION = 1;
    private static final int CHECKED_BYTES = HEADER_BYTES - Integer.BYTES;

    /** What a row or a sum is filed under. Only busy accounts have sums and rows of orders. */
    enum Key {
        ACCOUNT,
        SUMS,
        ORDER,
        TRADES,
        OPERATIONS,
        RETIRED_BATCH
    }

    /** It differs between stretches, so that no account shares a busy one's bucket in all of them. */
    static int hash(long from, Key key, long first, long second) {
        return (int) (mix(mix(mix(from + key.ordinal() + 1) + first) + second) >>> (Long.SIZE - HASH_BITS));
    }

    static String path(Folder folder, long from) {
        return folder.numbered(from, ".index");
    }

    /** The one that sums up consecutive others. */
    static Stretch over(List<Stretch> parts) {
        Stretch last = parts.getLast();
        long firstStamp = parts.stream().mapToLong(Stretch::firstStamp).min().orElseThrow();
        return new Stretch(
                last.level + 1, parts.getFirst().from, last.to, last.lastEntry, firstStamp, last.lastStamp, 0);
    }

    /** Null if the file is missing, damaged or of another format, since it can be made again. */
    static @Nullable Stretch read(Folder folder, int level, long from) {
        if (level == 0) {
            return readLeaf(folder, from);
        }
        try (MergedFile file = MergedFile.open(folder, folder.numbered(from, MergedFile.suffix(level)))) {
            return over(MergedStretch.read(file.head()).parts());
        } catch (MergedFile.Damaged _) {
            return null;
        }
    }

    private static @Nullable Stretch readLeaf(Folder folder, long from) {
        if (!folder.disk().exists(path(folder, from))) {
            return null;
        }
        byte[] bytes = new byte[HEADER_BYTES];
        try (DiskFile file = folder.disk().open(path(folder, from))) {
            file.read(0, bytes, 0, HEADER_BYTES);
        }
        Decoder in = Decoder.of(bytes);
        if (Bytes.getInt(bytes, CHECKED_BYTES) != Bytes.crc32c(bytes, 0, CHECKED_BYTES)
                || in.i32() != FORMAT_VERSION
                || in.i64() != folder.clusterId()
                || in.i64() != from) {
            return null;
        }
        return new Stretch(0, from, new Cursor(in.i64(), in.i32()), in.i64(), in.i64(), in.i64(), in.i32());
    }

    String path(Folder folder) {
        return level == 0 ? path(folder, from) : folder.numbered(from, MergedFile.suffix(level));
    }

    long leaves() {
        return Math.powExact((long) Span.FAN_OUT, level);
    }

    /** Into an empty encoder. */
    void write(Folder folder, Encoder out) {
        out.i32(FORMAT_VERSION)
                .i64(folder.clusterId())
                .i64(from)
                .i64(to.position())
                .i32(to.chain());
        out.i64(lastEntry).i64(firstStamp).i64(lastStamp).i32(bucketBits);
        out.i32(Bytes.crc32c(out.array(), 0, CHECKED_BYTES));
    }

    /** Starts a bucket, so that it cannot pass for another, or for one of a file that has been replaced. */
    int tag(int bucket) {
        return hash(to.position(), Key.ACCOUNT, to.chain(), (long) bucket << Byte.SIZE | bucketBits);
    }

    int bucketOf(long hash) {
        return (int) (hash >>> (HASH_BITS - bucketBits));
    }

    /** The least row that a bucket could hold. */
    long firstRow(int bucket) {
        return (long) bucket << (HASH_BITS - bucketBits + OFFSET_BITS);
    }

    static long mix(long value) {
        long mixed = (value ^ (value >>> 32)) * 0x9E37_79B9_7F4A_7C15L;
        return (mixed ^ (mixed >>> 29)) * 0xD6E8_FEB8_6659_FD93L;
    }
}
