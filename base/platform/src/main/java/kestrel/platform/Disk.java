package kestrel.platform;

import java.util.List;

/**
 * A folder of files, named by relative paths with slashes. Calls block, may come from workers, and throw {@code
 * UncheckedIOException}. Power loss may undo any write not yet synced, and any create, rename or delete whose folder
 * is not yet synced.
 */
public interface Disk {
    /** Opens a file that exists. */
    DiskFile open(String path);

    /**
     * Opens a file that exists, for one thread that appends to it. A write may zero what follows it, up to the next multiple
     * of 4 KiB.
     */
    default DiskFile openForAppends(String path) {
        return open(path);
    }

    /** Creates a file, or empties one. Missing folders above it are created durably. */
    DiskFile create(String path);

    boolean exists(String path);

    /** The sorted names of the files and folders in a folder; none if it is missing. */
    List<String> list(String folder);

    /** Has this thread's next {@link #list} of a folder show what other processes have stored among its older files. */
    default void forgetListing(String folder) {}

    /**
     * As {@link #list}, with all that any host had stored there before this call, whatever a mount caches. It throws if it cannot
     * make sure of that.
     */
    default List<String> listAfresh(String folder) {
        forgetListing(folder);
        return list(folder);
    }

    /** As {@link #listAfresh}, for a folder of folders. Its cost does not grow with the files within those. */
    default List<String> listFoldersAfresh(String folder) {
        return listAfresh(folder);
    }

    /** Atomically replaces {@code to}, in the same folder. */
    void rename(String from, String to);

    /**
     * As {@link #rename}, unless {@code to} exists; returns whether it did it. A disk that several processes share must
     * decide that atomically. If it is interrupted, the file may be left with both names.
     */
    default boolean renameIfAbsent(String from, String to) {
        if (exists(to)) {
            return false;
        }
        rename(from, to);
        return true;
    }

    /** Deletes a file or an empty folder, if it exists. An open file stays readable. */
    void delete(String path);

    /** As {@link #delete}, for a large file that nobody needs to go on reading. Its space may be freed bit by bit. */
    default void discard(String path) {
        delete(path);
    }

    /** False where a file that has been renamed can no longer be written to or deleted, as in a bucket. */
    default boolean canChangeFiles() {
        return true;
    }

    /** How many reads are worth making together, since each mostly waits. */
    default int readsAtOnce() {
        return 1;
    }

    /**
     * Runs tasks that read from this disk, up to {@link #readsAtOnce} together and on other threads, and waits for all. What one throws
     * is lost, so the caller must then do that task itself.
     */
    default void tryAtOnce(List<Runnable> tasks) {}

    /** Whether storage is known to be mounted for it, so that it is not the bare mount point. */
    default boolean isMounted() {
        return false;
    }

    /** The empty string names the top folder. */
    void syncFolder(String folder);

    /** Space that the device has left. */
    long freeBytes();

    /** The size of the device, which other programs may share. */
    long capacityBytes();
}
