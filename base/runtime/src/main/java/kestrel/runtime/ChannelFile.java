package kestrel.runtime;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import kestrel.platform.DiskFile;

/** An open file. Several threads may use it at once. */
final class ChannelFile implements DiskFile {
    private static final int PIECE_BYTES = 512 * 1024;
    private static final int PAGE_BYTES = 4096;

    /** Given a heap buffer, the JDK would keep a direct one as large as the largest call, for each thread. */
    private static final ThreadLocal<ByteBuffer> PIECE =
            ThreadLocal.withInitial(() -> ByteBuffer.allocateDirect(PIECE_BYTES));

    private final Path path;
    private final FileChannel channel;
    private final FileDevice device;
    private final boolean syncs;
    private final boolean zeroesUnreadable;

    ChannelFile(Path path, FileChannel channel, boolean syncs, boolean zeroesUnreadable) {
        this.zeroesUnreadable = zeroesUnreadable;
        this.syncs = syncs;
        this.path = path;
        device = new FileDevice(path);
        this.channel = channel;
    }

    @Override
    public long size() {
        try {
            return channel.size();
        } catch (IOException e) {
            throw FolderDisk.failed("measure", path, e);
        }
    }

    @Override
    public int read(long position, byte[] into, int offset, int length) {
        ByteBuffer piece = PIECE.get();
        int done = 0;
        try {
            while (done < length) {
                int count = readPiece(piece, position + done, length - done);
                if (count < 0) {
                    break;
                }
                piece.get(0, into, offset + done, count);
                done += count;
            }
        } catch (IOException e) {
            throw FolderDisk.failed("read", path, e);
        }
        return done;
    }

    private int readPiece(ByteBuffer piece, long position, int wanted) throws IOException {
        PacedIo gentle = PacedIo.ofThisThread();
        if (!isGentle(gentle, wanted)) {
            long t = System.nanoTime();
            int n = read(piece.clear().limit(Math.min(wanted, PIECE_BYTES)), position);
            Probe.record('R', path, t, Math.max(0, n));
            return n;
        }
        int length = Math.min(wanted, PacedIo.PIECE_BYTES);
        int count = device.inTurn(length, () -> {
            long t = System.nanoTime();
            PageCache.fetch(path, position, length);
            int n = read(piece.clear().limit(length), position);
            Probe.record('r', path, t, Math.max(0, n));
            return n;
        });
        gentle.onDone(System.nanoTime());
        return count;
    }

    /** Beside a busy funds log, even a thread with a backlog keeps to pieces. */
    private boolean isGentle(PacedIo gentle, int bytes) {
        return syncs && (gentle.applies(System.nanoTime()) || device.isContended(bytes));
    }

    private int read(ByteBuffer piece, long position) throws IOException {
        try {
            return channel.read(piece, position);
        } catch (IOException e) {
            if (!zeroesUnreadable || !channel.isOpen()) {
                throw e;
            }
            int count = Math.min(piece.limit(), (int) (PAGE_BYTES - position % PAGE_BYTES));
            try {
                return channel.read(piece.clear().limit(count), position);
            } catch (IOException _) {
                piece.put(0, new byte[count]);
                return count;
            }
        }
    }

    @Override
    public void write(long position, byte[] bytes, int offset, int length) {
        try {
            writeAll(position, bytes, offset, length);
        } catch (IOException e) {
            if (!zeroesUnreadable || !channel.isOpen() || !rewritePages(position, bytes, offset, length)) {
                throw FolderDisk.failed("write", path, e);
            }
        }
    }

    private void writeAll(long position, byte[] bytes, int offset, int length) throws IOException {
        ByteBuffer piece = PIECE.get();
        PacedIo gentle = PacedIo.ofThisThread();
        for (int done = 0; done < length; ) {
            boolean gently = length > PAGE_BYTES && isGentle(gentle, length);
            piece.clear()
                    .put(bytes, offset + done, Math.min(length - done, gently ? PacedIo.PIECE_BYTES : PIECE_BYTES))
                    .flip();
            int count = channel.write(piece, position + done);
            if (gently) {
                long start = position + done;
                device.inTurn(count, () -> writeBack(start, count));
                gentle.onDone(System.nanoTime());
            }
            done += count;
        }
    }

    private int writeBack(long position, int count) {
        long t = System.nanoTime();
        if (!PageCache.writeBack(path, position, count)) {
            sync();
        }
        Probe.record('w', path, t, count);
        return count;
    }

    /** To change a part of a page the kernel first reads it, so only a write of the whole page reaches a bad sector. */
    private boolean rewritePages(long position, byte[] bytes, int offset, int length) {
        int before = (int) (position % PAGE_BYTES);
        long start = position - before;
        byte[] pages = new byte[Math.ceilDiv(before + length, PAGE_BYTES) * PAGE_BYTES];
        long size = Math.max(size(), position + length);
        read(start, pages, 0, pages.length);
        System.arraycopy(bytes, offset, pages, before, length);
        try {
            writeAll(start, pages, 0, pages.length);
            // Another process may have appended meanwhile.
            if (size < start + pages.length && channel.size() == start + pages.length) {
                channel.truncate(size);
            }
            return true;
        } catch (IOException _) {
            return false;
        }
    }

    /** This is fdatasync, which covers whatever reading the data needs, the size included, and skips timestamps. */
    @Override
    public void sync() {
        try {
            if (syncs) {
                long t = System.nanoTime();
                channel.force(false);
                Probe.record('s', path, t, 0);
            }
        } catch (IOException e) {
            forgetCached();
            throw FolderDisk.failed("sync", path, e);
        }
    }

    @Override
    public void forgetCached() {
        if (syncs) {
            PageCache.drop(path);
        }
    }

    @Override
    public void close() {
        try {
            channel.close();
        } catch (IOException e) {
            throw FolderDisk.failed("close", path, e);
        }
    }
}
