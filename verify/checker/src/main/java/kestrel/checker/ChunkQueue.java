package kestrel.checker;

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
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * The sealed chunks of a {@link Recording}, oldest first. A backlog moves to a temporary file, so a checker that is slower than the
 * traffic only ends later. The recording thread never waits for that file. A chunk's bytes end at its position.
 */
final class ChunkQueue implements AutoCloseable {
    private final Path folder;
    private final long keptChunks;
    private final long maxChunks;
    private final Queue<ByteBuffer> inMemory = new ConcurrentLinkedQueue<>();
    private final AtomicInteger inMemoryCount = new AtomicInteger();
    /** Chunks are reused, since allocating large arrays stalled every sender for a tenth of a second. */
    private final Queue<ByteBuffer> free = new ConcurrentLinkedQueue<>();

    // Guarded by this object. All that is in the file is older than all that is in memory.
    private final ArrayDeque<Integer> lengthsInFile = new ArrayDeque<>();
    private @Nullable FileChannel file;
    private long readPosition;
    private long writePosition;

    /** @param maxChunks in memory. {@link #spill} leaves a sixteenth of that */
    ChunkQueue(Path folder, long maxChunks) {
        this.folder = folder;
        this.maxChunks = maxChunks;
        keptChunks = maxChunks / 16;
    }

    ByteBuffer emptyChunk() {
        ByteBuffer chunk = free.poll();
        return chunk == null ? ByteBuffer.allocate(Recording.CHUNK_BYTES) : chunk.clear();
    }

    void recycle(ByteBuffer chunk) {
        free.add(chunk);
    }

    void add(ByteBuffer chunk) {
        if (inMemoryCount.incrementAndGet() > maxChunks) {
            throw new IllegalStateException(
                    "neither the checker nor the disk of " + folder + " keeps up with the record");
        }
        inMemory.add(chunk);
    }

    synchronized @Nullable ByteBuffer poll() {
        if (file == null || lengthsInFile.isEmpty()) {
            return pollMemory();
        }
        ByteBuffer chunk = emptyChunk().limit(lengthsInFile.remove());
        try {
            while (chunk.hasRemaining()) {
                if (file.read(chunk, readPosition + chunk.position()) < 0) {
                    throw new EOFException();
                }
            }
            readPosition += chunk.position();
            if (lengthsInFile.isEmpty()) {
                file.truncate(0);
                readPosition = 0;
                writePosition = 0;
            }
        } catch (IOException e) {
            throw new UncheckedIOException("cannot read the record back from " + folder + ": " + e, e);
        }
        return chunk;
    }

    /** Moves one chunk to the file if too many wait, and returns whether it did. It blocks. */
    synchronized boolean spill() {
        ByteBuffer chunk = inMemoryCount.get() > keptChunks ? inMemory.peek() : null;
        if (chunk == null) {
            return false;
        }
        try {
            if (file == null) {
                file = FileChannel.open(
                        Files.createTempFile(folder, "kestrel-record-", ""), READ, WRITE, DELETE_ON_CLOSE);
            }
            for (ByteBuffer bytes = chunk.slice(0, chunk.position()); bytes.hasRemaining(); ) {
                file.write(bytes, writePosition + bytes.position());
            }
        } catch (IOException e) {
            throw new UncheckedIOException("cannot keep the record in " + folder + ": " + e, e);
        }
        writePosition += chunk.position();
        lengthsInFile.add(chunk.position());
        pollMemory();
        recycle(chunk);
        return true;
    }

    @Override
    public synchronized void close() {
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
