package kestrel.platform;

/** An open file. See {@link Disk} for what is durable when. */
public interface DiskFile extends AutoCloseable {
    long size();

    /** Returns the bytes read, which are fewer than {@code length} only at the end of the file. */
    int read(long position, byte[] into, int offset, int length);

    void write(long position, byte[] bytes, int offset, int length);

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
