package kestrel.checker.spread;

import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.EOFException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * The sealed chunks of one stream of a {@link Recording}, oldest first. A backlog moves to a temporary file, so a checker that is
 * slower than the traffic only ends later. The file's places are reused, so it is as large as the largest backlog. The packing
 * thread never waits for it. A chunk's bytes end at its position.
 */
final class ChunkQueue implements AutoCloseable {
    static final int CHUNK_BYTES = 1 << 17;

    private record Stored(long position, int length) {}

    private final Path folder;
    private final long keptChunks;
    private final long maxChunks;
    private final Queue<ByteBuffer> inMemory = new ConcurrentLinkedQueue<>();
    private final AtomicInteger inMemoryCount = new AtomicInteger();
    /** A permit for each chunk, in memory or in the file. */
    private final Semaphore waiting = new Semaphore(0);
    /** Chunks are reused, since allocating large arrays stalled every sender for a tenth of a second. */
    private final Queue<byte[]> free = new ConcurrentLinkedQueue<>();

    // Guarded by this object. All that is in the file is older than all that is in memory.
    private final ArrayDeque<Stored> inFile = new ArrayDeque<>();
    private final ArrayDeque<Long> freePositions = new ArrayDeque<>();
    private @Nullable FileChannel file;
    private long fileBytes;
    private boolean closed;

    /** @param maxBytes in memory. {@link #spill} leaves a sixteenth of that */
    ChunkQueue(Path folder, long maxBytes) {
        this.folder = folder;
        maxChunks = maxBytes / CHUNK_BYTES;
        keptChunks = maxChunks / 16;
    }

    byte[] emptyChunk() {
        byte[] chunk = free.poll();
        return chunk == null ? new byte[CHUNK_BYTES] : chunk;
    }

    @SuppressWarnings("ByteBufferBackingArray") // every chunk has an array of its own
    void recycle(ByteBuffer chunk) {
        free.add(chunk.array());
    }

    void add(ByteBuffer chunk) {
        if (inMemoryCount.incrementAndGet() > maxChunks) {
            throw new IllegalStateException(
                    "neither the checker nor the disk of " + folder + " keeps up with the record");
        }
        inMemory.add(chunk);
        waiting.release();
    }

    boolean isEmpty() {
        return waiting.availablePermits() == 0;
    }

    /** Waits for a chunk, or returns null once the queue is closed. */
    @Nullable
    ByteBuffer take() {
        waiting.acquireUninterruptibly();
        return poll();
    }

    private synchronized @Nullable ByteBuffer poll() {
        if (closed) {
            return null;
        }
        if (file == null || inFile.isEmpty()) {
            return pollMemory();
        }
        Stored stored = inFile.remove();
        ByteBuffer chunk = ByteBuffer.wrap(emptyChunk()).limit(stored.length);
        try {
            while (chunk.hasRemaining()) {
                if (file.read(chunk, stored.position + chunk.position()) < 0) {
                    throw new EOFException();
                }
            }
        } catch (IOException e) {
            throw new UncheckedIOException("cannot read the record back from " + folder + ": " + e, e);
        }
        freePositions.add(stored.position);
        return chunk;
    }

    /** Moves one chunk to the file if too many wait, and returns whether it did. It blocks. */
    synchronized boolean spill() {
        ByteBuffer chunk = !closed && inMemoryCount.get() > keptChunks ? inMemory.peek() : null;
        if (chunk == null) {
            return false;
        }
        if (freePositions.isEmpty()) {
            freePositions.add(fileBytes);
            fileBytes += CHUNK_BYTES;
        }
        long position = freePositions.remove();
        try {
            if (file == null) {
                file = FileChannel.open(
                        Files.createTempFile(folder, "kestrel-record-", ""), READ, WRITE, DELETE_ON_CLOSE);
            }
            for (ByteBuffer bytes = chunk.slice(0, chunk.position()); bytes.hasRemaining(); ) {
                file.write(bytes, position + bytes.position());
            }
        } catch (IOException e) {
            throw new UncheckedIOException("cannot keep the record in " + folder + ": " + e, e);
        }
        inFile.add(new Stored(position, chunk.position()));
        pollMemory();
        recycle(chunk);
        return true;
    }

    @Override
    public synchronized void close() {
        closed = true;
        waiting.release();
        try {
            if (file != null) {
                file.close();
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private @Nullable ByteBuffer pollMemory() {
        ByteBuffer chunk = inMemory.poll();
        if (chunk != null) {
            inMemoryCount.decrementAndGet();
        }
        return chunk;
    }
}
