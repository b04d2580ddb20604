package kestrel.log;

import java.util.OptionalInt;
import kestrel.platform.DiskFile;
import kestrel.protocol.Bytes;
import kestrel.protocol.Encoder;

/** What every file starts with: {@code KSTR}, the format version, a history's tag, the cluster's id, and a checksum of those. */
final class Preamble {
    static final int BYTES = 20;
    static final int MOST_TAG = 0xFF_FFFF;
    private static final int MAGIC = 0x5254_534B;
    private static final int FORMAT_VERSION = 2;

    private Preamble() {}

    static Encoder write(Folder folder) {
        Encoder out = new Encoder()
                .i32(MAGIC)
                .i32(FORMAT_VERSION | (folder.historyTag() << Byte.SIZE))
                .i64(folder.clusterId());
        return out.i32(Bytes.crc32c(out.array(), 0, out.size()));
    }

    /** Anything, if the preamble is damaged. */
    static long clusterId(DiskFile file) {
        byte[] bytes = new byte[BYTES];
        file.read(0, bytes, 0, BYTES);
        return Bytes.getLong(bytes, 8);
    }

    /** Returns false if the preamble is damaged. */
    static boolean check(Folder folder, String path, DiskFile file) {
        return readTag(folder, path, file).isPresent();
    }

    /** Empty if the preamble is damaged. */
    static OptionalInt readTag(Folder folder, String path, DiskFile file) {
        byte[] bytes = new byte[BYTES];
        if (file.read(0, bytes, 0, BYTES) < BYTES
                || Bytes.getInt(bytes, 0) != MAGIC
                || Bytes.getInt(bytes, 16) != Bytes.crc32c(bytes, 0, 16)) {
            return OptionalInt.empty();
        }
        int version = Byte.toUnsignedInt(bytes[4]);
        if (version != FORMAT_VERSION) {
            throw new ForeignDataException(
                    path + " has format version " + version + ", and this release reads version " + FORMAT_VERSION);
        }
        if (Bytes.getLong(bytes, 8) != folder.clusterId()) {
            throw new ForeignDataException(
                    path + " belongs to another cluster; move the data folder away and start the process again");
        }
        return OptionalInt.of(Bytes.getInt(bytes, 4) >>> Byte.SIZE);
    }
}
