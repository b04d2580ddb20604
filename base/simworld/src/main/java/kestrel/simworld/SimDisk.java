package kestrel.simworld;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.NoSuchFileException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.random.RandomGenerator;
import kestrel.platform.Disk;
import kestrel.platform.DiskFile;
import org.jspecify.annotations.Nullable;

/** A disk in memory that knows what has been synced, and fails in the ways that real ones do. */
public final class SimDisk implements Disk {
    /** A disk's files at one moment. */
    public static final class Image {
        private final SimFolder top;

        private Image(SimFolder top) {
            this.top = top;
        }
    }

    private final RandomGenerator random;
    private SimFolder top = new SimFolder();
    private long capacityBytes = 1L << 40;
    private long foreignBytes;
    private long writeNanos;
    private long listNanos;
    private long mostSyncNanos = 400_000;
    private long busyNanos;
    private boolean failNextSync;
    private boolean killsAtFailedSync;
    private boolean mounted;
    private int readsUntilFailure = -1;
    private double readFailureChance;
    private @Nullable Halt halt;
    private int changesUntilHalt;

    public SimDisk(RandomGenerator random) {
        this.random = random;
    }

    @Override
    public DiskFile open(String path) {
        return new OpenFile(path, file(path));
    }

    @Override
    public DiskFile create(String path) {
        beforeChange();
        SimFolder folder = makeFolder(folderOf(path));
        if (folder.get(nameOf(path)) == null) {
            folder.change(new SimFile(), null, nameOf(path));
        } else {
            file(path).empty();
        }
        return open(path);
    }

    @Override
    public boolean exists(String path) {
        return find(path) != null;
    }

    @Override
    public List<String> list(String folder) {
        busyNanos += listNanos;
        return find(folder) instanceof SimFolder found ? found.names() : List.of();
    }

    @Override
    public void rename(String from, String to) {
        if (!folderOf(from).equals(folderOf(to))) {
            throw new IllegalArgumentException(from + " and " + to + " are in different folders");
        }
        beforeChange();
        Inode inode = find(from);
        if (inode == null) {
            throw missing(from);
        }
        folder(folderOf(from)).change(inode, nameOf(from), nameOf(to));
    }

    @Override
    public void delete(String path) {
        beforeChange();
        Inode inode = find(path);
        if (inode instanceof SimFolder folder && !folder.names().isEmpty()) {
            throw new UncheckedIOException(new IOException(path + " is not empty"));
        }
        if (inode != null) {
            folder(folderOf(path)).change(inode, nameOf(path), null);
        }
    }

    @Override
    public void syncFolder(String folder) {
        beforeSync();
        folder(folder).sync();
    }

    @Override
    public long freeBytes() {
        return Math.max(0, capacityBytes - foreignBytes - usedBytes());
    }

    @Override
    public long capacityBytes() {
        return capacityBytes;
    }

    /** Another program takes all of the device but this much. {@link Long#MAX_VALUE} has it give everything back. */
    public void leaveFree(long bytes) {
        foreignBytes = Math.max(0, capacityBytes - usedBytes() - bytes);
    }

    @Override
    public boolean isMounted() {
        return mounted;
    }

    public void setMounted(boolean value) {
        mounted = value;
    }

    /** After so many more reads one fails, and gives zeros, as it does on a data disk. */
    public void failReadAfter(int reads) {
        readsUntilFailure = reads;
    }

    /** Each read fails with this chance, from some byte on, until it is set to zero. */
    public void failReads(double chance) {
        readFailureChance = chance;
    }

    public boolean isFailingReads() {
        return readFailureChance > 0;
    }

    public long usedBytes() {
        return top.usedBytes();
    }

    /** Writes that would grow the files beyond this throw a {@link DiskFault}. */
    public void capacity(long bytes) {
        capacityBytes = bytes;
    }

    public void writeTakes(Duration time) {
        writeNanos = time.toNanos();
    }

    /** As on storage that is far away, or hangs. */
    public void listingTakes(Duration time) {
        listNanos = time.toNanos();
    }

    public void syncTakesUpTo(Duration most) {
        mostSyncNanos = most.toNanos();
    }

    /** The next sync of a file throws a {@link DiskFault}, and that file's unsynced writes are lost. */
    public void failNextSync() {
        failNextSync = true;
        killsAtFailedSync = false;
    }

    /** The next sync of a file fails, and the process is killed before it can have the system forget the lost writes. */
    public void killAtFailedSync() {
        failNextSync = true;
        killsAtFailedSync = true;
    }

    /** Lets this many more changes or syncs through, then ends the process in the middle of whatever it is doing. */
    public void haltAfter(int changes, boolean powerLost) {
        changesUntilHalt = changes;
        halt = new Halt(powerLost);
    }

    /** Withdraws any failure that has yet to strike. */
    public void disarm() {
        halt = null;
        failNextSync = false;
    }

    /** Drops, reorders or tears unsynced writes, and undoes some unsynced creates, renames and deletes. */
    public void losePower() {
        processEnded();
        top.losePower(random);
    }

    /** The paths of all files under a folder, sorted. */
    public List<String> files(String folder) {
        List<String> paths = new ArrayList<>();
        for (String name : list(folder)) {
            String path = folder.isEmpty() ? name : folder + "/" + name;
            paths.addAll(find(path) instanceof SimFolder ? files(path) : List.of(path));
        }
        return paths;
    }

    public byte[] readAll(String path) {
        Contents contents = file(path).visible();
        byte[] bytes = new byte[contents.size()];
        contents.read(0, bytes, 0, bytes.length);
        return bytes;
    }

    public void flipBit(String path, int position, int bit) {
        overwrite(path, position, new byte[] {(byte) (readAll(path)[position] ^ (1 << bit))});
    }

    public void zero(String path, int position, int length) {
        overwrite(path, position, new byte[length]);
    }

    public void overwrite(String path, int position, byte[] bytes) {
        file(path).damage(contents -> contents.write(position, bytes, 0, bytes.length));
    }

    public void cut(String path, int size) {
        file(path).damage(contents -> contents.resize(size));
    }

    /** As another program would, for good. */
    public void deleteFromOutside(String path) {
        SimFolder folder = folder(folderOf(path));
        folder.change(file(path), nameOf(path), null);
        folder.sync();
    }

    public Image image() {
        return new Image(top.copy());
    }

    /** Puts back an image, of this disk or another. No process may be using the disk. */
    public void restore(Image image) {
        top = image.top.copy();
    }

    /** No process may be using the disk. */
    public void wipe() {
        top = new SimFolder();
    }

    /** The longest that a write and its sync now take. */
    long slownessNanos() {
        return writeNanos + mostSyncNanos;
    }

    long takeBusyNanos() {
        long nanos = busyNanos;
        busyNanos = 0;
        return nanos;
    }

    void processEnded() {
        if (changesUntilHalt < 0) {
            changesUntilHalt = 0;
            halt = null;
        }
    }

    /** Once it has struck, a halt strikes every call, so that a {@code finally} block can't write from the grave. */
    private void beforeChange() {
        if (halt != null && --changesUntilHalt < 0) {
            throw halt;
        }
    }

    private void beforeSync() {
        beforeChange();
        busyNanos += random.nextLong(mostSyncNanos / 4, mostSyncNanos + 1);
    }

    private @Nullable Inode find(String path) {
        if (path.isEmpty()) {
            return top;
        }
        return find(folderOf(path)) instanceof SimFolder folder ? folder.get(nameOf(path)) : null;
    }

    private SimFile file(String path) {
        if (find(path) instanceof SimFile file) {
            return file;
        }
        throw missing(path);
    }

    private SimFolder folder(String path) {
        if (find(path) instanceof SimFolder folder) {
            return folder;
        }
        throw missing(path);
    }

    private SimFolder makeFolder(String path) {
        if (find(path) == null) {
            SimFolder parent = makeFolder(folderOf(path));
            parent.sync();
            parent.addDurably(nameOf(path), new SimFolder());
        }
        return folder(path);
    }

    private static String folderOf(String path) {
        return path.substring(0, Math.max(0, path.lastIndexOf('/')));
    }

    private static String nameOf(String path) {
        return path.substring(path.lastIndexOf('/') + 1);
    }

    private static UncheckedIOException missing(String path) {
        return new UncheckedIOException(new NoSuchFileException(path));
    }

    private final class OpenFile implements DiskFile {
        private final String path;
        private final SimFile file;
        private boolean closed;

        OpenFile(String path, SimFile file) {
            this.path = path;
            this.file = file;
        }

        @Override
        public long size() {
            requireOpen();
            return file.visible().size();
        }

        @Override
        public int read(long position, byte[] into, int offset, int length) {
            requireOpen();
            Objects.checkFromIndexSize(offset, length, into.length);
            int count = file.visible().read(position, into, offset, length);
            if (readsUntilFailure >= 0 && readsUntilFailure-- == 0) {
                Arrays.fill(into, offset, offset + count, (byte) 0);
            } else if (isFailingReads() && count > 0 && random.nextDouble() < readFailureChance) {
                Arrays.fill(
                        into, offset + (random.nextBoolean() ? 0 : random.nextInt(count)), offset + count, (byte) 0);
            }
            return count;
        }

        @Override
        public void write(long position, byte[] bytes, int offset, int length) {
            beforeChange();
            long growth = position + length - size();
            busyNanos += writeNanos;
            if (growth > 0 && growth > freeBytes()) {
                throw new DiskFault(path + ": no space left on the device");
            }
            file.write(Math.toIntExact(position), bytes, offset, length);
        }

        @Override
        public void sync() {
            requireOpen();
            beforeSync();
            if (failNextSync) {
                failNextSync = false;
                file.failSync();
                if (killsAtFailedSync) {
                    haltAfter(0, false);
                    beforeChange();
                }
                file.forgetCached();
                throw new DiskFault(path + ": the sync failed");
            }
            file.sync();
        }

        @Override
        public void forgetCached() {
            file.forgetCached();
        }

        @Override
        public void close() {
            closed = true;
        }

        private void requireOpen() {
            if (closed) {
                throw new UncheckedIOException(new IOException(path + " is closed"));
            }
        }
    }
}
