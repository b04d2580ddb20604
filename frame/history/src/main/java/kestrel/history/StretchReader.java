package kestrel.history;

import java.io.UncheckedIOException;
import java.util.function.ObjIntConsumer;
import java.util.stream.IntStream;
import kestrel.log.Folder;
import kestrel.platform.DiskFile;
import kestrel.protocol.Bytes;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import kestrel.protocol.MalformedException;
import kestrel.protocol.ledger.PostingSink;

/** Looks keys up in index files. Throws {@link MalformedException} if what it reads is damaged. Safe from any thread. */
final class StretchReader {
    private static final ThreadLocal<Encoder> BYTES = ThreadLocal.withInitial(Encoder::new);
    private static final ThreadLocal<Longs> POSITIONS = ThreadLocal.withInitial(Longs::new);

    private final Folder folder;

    StretchReader(Folder folder) {
        this.folder = folder;
    }

    /** The positions of the keys' entries in order, with perhaps a few of other keys. Valid until the thread's next call. */
    Longs positions(Stretch stretch, int... hashes) {
        Longs found = POSITIONS.get();
        found.clear();
        load(stretch, IntStream.of(hashes).sorted().distinct().toArray(), (in, hash) -> {
            long row = stretch.firstRow(stretch.bucketOf(hash)) - 1;
            for (long step = in.varint(); step != 0; step = in.varint()) {
                row += step;
                if (row >>> Stretch.OFFSET_BITS == hash) {
                    found.add(stretch.from() + (row & ((1 << Stretch.OFFSET_BITS) - 1)));
                }
            }
        });
        found.sortDistinct();
        return found;
    }

    /** Gives the account's net postings, and returns true, if it was busy in the stretch. */
    boolean sums(Stretch stretch, long account, PostingSink sink) {
        boolean[] found = {false};
        load(stretch, new int[] {Stretch.hash(stretch.from(), Stretch.Key.SUMS, account, 0)}, (in, _) -> {
            while (in.varint() != 0) {
                // The sums follow the rows.
            }
            while (in.hasRemaining()) {
                boolean wanted = in.varint() == account;
                int asset = in.count();
                long units = in.signed();
                found[0] |= wanted;
                if (wanted && units != 0) {
                    sink.post(account, asset, units);
                }
            }
        });
        return found[0];
    }

    /** Hands over the bucket of each hash. It goes through the directory and then the buckets in order, which lets storage read ahead. */
    private void load(Stretch stretch, int[] sortedHashes, ObjIntConsumer<Decoder> reader) {
        try (DiskFile file = folder.disk().open(Stretch.path(folder, stretch.from()))) {
            int[] bounds = new int[2 * sortedHashes.length];
            for (int i = 0; i < sortedHashes.length; i++) {
                long place = Stretch.HEADER_BYTES + (long) stretch.bucketOf(sortedHashes[i]) * Integer.BYTES;
                byte[] both = read(file, place, 2 * Integer.BYTES);
                bounds[2 * i] = Bytes.getInt(both, 0);
                bounds[2 * i + 1] = Bytes.getInt(both, Integer.BYTES);
            }
            for (int i = 0; i < sortedHashes.length; i++) {
                long start = bounds[2 * i];
                long end = bounds[2 * i + 1];
                require(start > 0 && end > start + Integer.BYTES && end <= file.size());
                byte[] bucket = read(file, start, (int) (end - start));
                int size = (int) (end - start) - Integer.BYTES;
                require(Bytes.getInt(bucket, size) == Bytes.crc32c(bucket, 0, size));
                Decoder in = new Decoder().wrap(bucket, 0, size);
                require(in.i32() == stretch.tag(stretch.bucketOf(sortedHashes[i])));
                reader.accept(in, sortedHashes[i]);
            }
        } catch (UncheckedIOException e) {
            throw new MalformedException(String.valueOf(e.getMessage()));
        }
    }

    private static byte[] read(DiskFile file, long position, int length) {
        Encoder bytes = BYTES.get();
        bytes.clear().reserve(length);
        require(file.read(position, bytes.array(), 0, length) == length);
        return bytes.array();
    }

    private static void require(boolean intact) {
        if (!intact) {
            throw new MalformedException("an index file is damaged");
        }
    }
}
