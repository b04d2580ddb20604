package kestrel.cluster.ailment;

import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import kestrel.platform.Disk;
import kestrel.platform.DiskFile;

/** A disk whose writes and syncs queue, or that says that it is all but full. No write fails. */
final class AilingDisk implements Disk {
    private static final long LAST_FREE_BYTES = 1 << 20;

    private final Disk disk;
    private final Supplier<Ailment> ailment;
    private final Bottleneck bytes = new Bottleneck();
    private final Bottleneck calls = new Bottleneck();

    AilingDisk(Disk disk, Supplier<Ailment> ailment) {
        this.disk = disk;
        this.ailment = ailment;
    }

    @Override
    public DiskFile open(String path) {
        return new AilingFile(disk.open(path));
    }

    @Override
    public DiskFile openForAppends(String path) {
        return new AilingFile(disk.openForAppends(path));
    }

    @Override
    public DiskFile create(String path) {
        return new AilingFile(disk.create(path));
    }

    @Override
    public boolean exists(String path) {
        return disk.exists(path);
    }

    @Override
    public List<String> list(String folder) {
        return disk.list(folder);
    }

    @Override
    public List<String> listAfresh(String folder) {
        return disk.listAfresh(folder);
    }

    @Override
    public void rename(String from, String to) {
        disk.rename(from, to);
    }

    @Override
    public void delete(String path) {
        disk.delete(path);
    }

    @Override
    public void discard(String path) {
        disk.discard(path);
    }

    @Override
    public void syncFolder(String folder) {
        queue(0);
        disk.syncFolder(folder);
    }

    @Override
    public long freeBytes() {
        return ailment.get().diskFull() ? LAST_FREE_BYTES : disk.freeBytes();
    }

    @Override
    public long capacityBytes() {
        return disk.capacityBytes();
    }

    private void queue(int length) {
        Ailment now = ailment.get();
        long doneNanos = Math.max(
                bytes.pass(length, now.diskBytesPerSecond(), System.nanoTime()),
                calls.pass(1, now.diskCallsPerSecond(), System.nanoTime()));
        while (System.nanoTime() < doneNanos) {
            LockSupport.parkNanos(doneNanos - System.nanoTime());
        }
    }

    private final class AilingFile implements DiskFile {
        private final DiskFile file;

        AilingFile(DiskFile file) {
            this.file = file;
        }

        @Override
        public long size() {
            return file.size();
        }

        @Override
        public int read(long position, byte[] into, int offset, int length) {
            return file.read(position, into, offset, length);
        }

        @Override
        public void write(long position, byte[] from, int offset, int length) {
            queue(length);
            file.write(position, from, offset, length);
        }

        @Override
        public void sync() {
            queue(0);
            file.sync();
        }

        @Override
        public void forgetCached() {
            file.forgetCached();
        }

        @Override
        public void close() {
            file.close();
        }
    }
}
