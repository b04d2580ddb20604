package kestrel.cluster.injection;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import kestrel.platform.Disk;
import kestrel.platform.DiskFile;

/** A disk whose writes and syncs queue, or that says that it is all but full. No write fails. */
final class FaultyDisk implements Disk {
    private static final long LAST_FREE_BYTES = 1 << 20;

    private final Disk disk;
    private final Supplier<InjectedFault> injectedFault;
    private final Bottleneck bytes = new Bottleneck();
    private final Bottleneck calls = new Bottleneck();

    FaultyDisk(Disk disk, Supplier<InjectedFault> injectedFault) {
        this.disk = disk;
        this.injectedFault = injectedFault;
    }

    @Override
    public DiskFile open(String path) {
        return new FaultyFile(disk.open(path));
    }

    @Override
    public DiskFile openForAppends(String path) {
        return new FaultyFile(disk.openForAppends(path));
    }

    @Override
    public DiskFile create(String path) {
        return new FaultyFile(disk.create(path));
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
        return injectedFault.get().diskFull() ? LAST_FREE_BYTES : disk.freeBytes();
    }

    @Override
    public long capacityBytes() {
        return disk.capacityBytes();
    }

    private void queue(int length) {
        InjectedFault now = injectedFault.get();
        long doneNanos = Math.max(
                bytes.pass(length, now.diskBytesPerSecond(), System.nanoTime()),
                calls.pass(1, now.diskCallsPerSecond(), System.nanoTime()));
        while (System.nanoTime() < doneNanos) {
            LockSupport.parkNanos(doneNanos - System.nanoTime());
        }
    }

    private final class FaultyFile implements DiskFile {
        private final DiskFile file;

        FaultyFile(DiskFile file) {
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
        public void writeGathered(long position, List<ByteBuffer> parts) {
            queue(parts.stream().mapToInt(ByteBuffer::remaining).sum());
            file.writeGathered(position, parts);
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
