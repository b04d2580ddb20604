package kestrel.runtime;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.List;
import kestrel.platform.DiskFile;

/**
 * A file being appended to past the page cache, so that its bytes reach the device as they are written and never in a
 * burst. Direct writes cover whole blocks, so the last block is kept here and written again with what follows it.
 */
final class DirectFile implements DiskFile {
    private static final int BLOCK_BYTES = 4096;
    private static final int BUFFER_BYTES = 512 * 1024;
    private static final byte[] ZEROS = new byte[BLOCK_BYTES];

    private static final ThreadLocal<ByteBuffer> BUFFER = bufferOf(BUFFER_BYTES);
    /** Only a thread whose log has fallen behind comes to have one. */
    private static final ThreadLocal<ByteBuffer> LARGE_BUFFER = bufferOf(8 * BUFFER_BYTES);

    private final Path path;
    private final FileChannel channel;
    private final DiskFile buffered;
    private final byte[] lastBlock = new byte[BLOCK_BYTES];
    private final FileDevice device;
    private long end = -1;
    private boolean isSynced = true;
    private long writtenSinceNanos;

    private DirectFile(Path path, FileChannel channel, DiskFile buffered) {
        this.path = path;
        device = new FileDevice(path);
        this.channel = channel;
        this.buffered = buffered;
    }

    /** Whether direct writes of this class's blocks would be aligned on the file's device. */
    static boolean fits(Path path) {
        try {
            return BLOCK_BYTES % Files.getFileStore(path).getBlockSize() == 0;
        } catch (IOException | UnsupportedOperationException _) {
            return false;
        }
    }

    /** Returns {@code buffered} itself where the file system has no direct I/O. */
    static DiskFile over(Path path, DiskFile buffered) {
        try {

            FileChannel channel = FileChannel.open(path, StandardOpenOption.WRITE, direct());
            return new DirectFile(path, channel, buffered);
        } catch (IOException | ReflectiveOperationException | UnsupportedOperationException _) {
            return buffered;
        }
    }

    /** The JDK exports this option from jdk.unsupported, but naming it draws a warning that cannot be suppressed. */
    private static OpenOption direct() throws ReflectiveOperationException {
        return (OpenOption) Class.forName("com.sun.nio.file.ExtendedOpenOption")
                .getField("DIRECT")
                .get(null);
    }

    @Override
    public long size() {
        return buffered.size();
    }

    @Override
    public int read(long position, byte[] into, int offset, int length) {
        return buffered.read(position, into, offset, length);
    }

    @Override
    public void write(long position, byte[] bytes, int offset, int length) {
        write(position, List.of(ByteBuffer.wrap(bytes, offset, length)), BUFFER.get());
    }

    @Override
    public void writeGathered(long position, List<ByteBuffer> parts) {
        long bytes = 0;
        for (ByteBuffer part : parts) {
            bytes += part.remaining();
        }
        write(position, parts, bytes > BUFFER_BYTES - BLOCK_BYTES ? LARGE_BUFFER.get() : BUFFER.get());
    }

    private void write(long position, List<ByteBuffer> parts, ByteBuffer buffer) {
        if (isSynced) {
            isSynced = false;
            writtenSinceNanos = System.nanoTime();
        }
        int before = (int) (position % BLOCK_BYTES);
        if (position != end) {
            Arrays.fill(lastBlock, buffered.read(position - before, lastBlock, 0, before), before, (byte) 0);
        }
        // If this fails, the next write reads its first block afresh.
        end = -1;
        long start = position - before;
        buffer.clear().put(lastBlock, 0, before);
        for (ByteBuffer part : parts) {
            for (int next = part.position(); next < part.limit(); ) {
                if (!buffer.hasRemaining()) {
                    writeFully(buffer.flip(), start);
                    start += buffer.capacity();
                    buffer.clear();
                }
                int count = Math.min(part.limit() - next, buffer.remaining());
                buffer.put(part.array(), part.arrayOffset() + next, count);
                next += count;
            }
        }
        int filled = buffer.position();
        int after = filled % BLOCK_BYTES;
        buffer.get(filled - after, lastBlock, 0, after);
        if (start + filled > position) {
            writeFully(
                    buffer.put(ZEROS, 0, after == 0 ? 0 : BLOCK_BYTES - after).flip(), start);
        }
        end = start + filled;
    }

    private static ThreadLocal<ByteBuffer> bufferOf(int bytes) {
        return ThreadLocal.withInitial(
                () -> ByteBuffer.allocateDirect(bytes + BLOCK_BYTES).alignedSlice(BLOCK_BYTES));
    }

    /** Syncing any descriptor of a file syncs the file. */
    @Override
    public void sync() {
        buffered.sync();
        if (!isSynced) {
            isSynced = true;
            device.onSynced(writtenSinceNanos);
        }
    }

    @Override
    public void forgetCached() {
        buffered.forgetCached();
    }

    @Override
    public void close() {
        try (buffered) {
            channel.close();
        } catch (IOException e) {
            throw FolderDisk.failed("close", path, e);
        }
    }

    private void writeFully(ByteBuffer buffer, long position) {
        try {
            while (buffer.hasRemaining()) {
                device.inTurn(buffer.remaining(), () -> { long t = System.nanoTime(); int n = channel.write(buffer, position + buffer.position()); Probe.record('w', path, t, n); return n; });
            }
        } catch (IOException e) {
            throw FolderDisk.failed("write", path, e);
        }
    }
}
