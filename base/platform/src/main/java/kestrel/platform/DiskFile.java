package kestrel.platform;

import java.nio.ByteBuffer;
import java.util.List;

/** An open file. See {@link Disk} for what is durable when. */
public interface DiskFile extends AutoCloseable {
    /**
     * What background work moves in one trip to the device, for which a log's sync may have to wait. A trip costs about as much as
     * 200 KB do, so smaller pieces only keep the device busy for longer. See journal/sharing-a-disk.md.
     */
    int PIECE_BYTES = Integer.parseInt(System.getenv().getOrDefault("KP_PIECE", "256")) * 1024;

    long size();

    /** Returns the bytes read, which are fewer than {@code length} only at the end of the file. */
    int read(long position, byte[] into, int offset, int length);

    void write(long position, byte[] bytes, int offset, int length);

    /** Writes what remains of each of these heap buffers, end to end, in as few trips to the device as it can. */
    default void writeGathered(long position, List<ByteBuffer> parts) {
        long next = position;
        for (ByteBuffer part : parts) {
            write(next, part.array(), part.arrayOffset() + part.position(), part.remaining());
            next += part.remaining();
        }
    }

    /** Makes the contents and the size durable. */
    void sync();

    /**
     * Has later reads ask the device for all that is not waiting to be written. After a failed sync the system may keep
     * what the device lacks, and a later sync then succeeds without writing it.
     */
    default void forgetCached() {}

    @Override
    void close();
}
