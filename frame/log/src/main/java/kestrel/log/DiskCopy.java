package kestrel.log;

import kestrel.platform.Disk;
import kestrel.platform.DiskFile;

/** Copies a file from one disk to another, durably. */
public final class DiskCopy {
    /** A log's sync can wait behind each piece. */
    private static final int PIECE_BYTES = 256 * 1024;

    private DiskCopy() {}

    public static void copy(Disk from, String path, Disk to, String newPath) {
        try (DiskFile file = from.open(path)) {
            copy(file, file.size(), to, newPath);
        }
    }

    public static void copy(DiskFile from, long bytes, Disk to, String newPath) {
        try (DiskFile copy = to.create(newPath)) {
            extend(from, bytes, copy);
        }
    }

    /** Adds what a copy lacks of a file's first bytes. */
    public static void extend(DiskFile from, long bytes, DiskFile copy) {
        byte[] piece = new byte[(int) Math.min(PIECE_BYTES, bytes)];
        for (long at = copy.size(); at < bytes; at += piece.length) {
            copy.write(at, piece, 0, from.read(at, piece, 0, (int) Math.min(piece.length, bytes - at)));
            copy.sync();
        }
    }
}
