package kestrel.runtime;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayDeque;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * Deletes large files at once, but gives their space back in pieces. A file system that tells its device of freed blocks
 * holds up every sync meanwhile, for a time that grows with their size. If the process dies, the kernel frees the rest.
 */
final class PacedDeleter {
    static final long LEAST_PIECE_BYTES = 1 << 20;
    /** All that waits would be gone after this long at the present pace, so any backlog shrinks within seconds. */
    private static final long BACKLOG_NANOS = 6_400_000_000L;

    private static final int MAX_FILES = 128;
    private static final long LONGEST_GAP_NANOS = 200_000_000;
    private static final long SHORTEST_GAP_NANOS = 20_000_000;

    /** The next piece, and the mean wait before it. */
    record Step(long bytes, long gapNanos) {
        /** A backlog first brings the pieces closer together, and makes them larger only when that is not enough. */
        static Step forBacklog(long waitingBytes) {
            long leastPieces = Math.max(1, waitingBytes / LEAST_PIECE_BYTES);
            return new Step(
                    Math.max(LEAST_PIECE_BYTES, waitingBytes / (BACKLOG_NANOS / SHORTEST_GAP_NANOS)),
                    Math.clamp(BACKLOG_NANOS / leastPieces, SHORTEST_GAP_NANOS, LONGEST_GAP_NANOS));
        }
    }

    private final ArrayDeque<FileChannel> waiting = new ArrayDeque<>();
    private long waitingBytes;

    void delete(Path file) throws IOException {
        FileChannel held = hold(file);
        try {
            Files.deleteIfExists(file);
            if (held != null && take(held)) {
                held = null;
            }
        } finally {
            if (held != null) {
                held.close();
            }
        }
    }

    /** Null if the file is small, or if its contents have another name and so must stay. */
    private static @Nullable FileChannel hold(Path file) {
        try {
            boolean alone = Files.getAttribute(file, "unix:nlink", LinkOption.NOFOLLOW_LINKS)
                    .equals(1);
            return alone && Files.size(file) > LEAST_PIECE_BYTES
                    ? FileChannel.open(file, StandardOpenOption.WRITE, LinkOption.NOFOLLOW_LINKS)
                    : null;
        } catch (IOException | UnsupportedOperationException _) {
            return null;
        }
    }

    private synchronized boolean take(FileChannel file) throws IOException {
        if (waiting.size() >= MAX_FILES) {
            return false;
        }
        waitingBytes += file.size();
        waiting.add(file);
        if (waiting.size() == 1) {
            Thread.ofPlatform().name("shredder").daemon().start(() -> run(file));
        }
        return true;
    }

    private void run(FileChannel first) {
        for (FileChannel file = first; file != null; file = next()) {
            try (FileChannel closing = file) {
                shred(closing);
            } catch (IOException _) {
                // Closing it has freed the rest.
            }
        }
    }

    private void shred(FileChannel file) throws IOException {
        long size = file.size();
        try {
            while (size > 0) {
                Step step = nextStep();
                // Processes that share a device often delete at the same moment.
                LockSupport.parkNanos(ThreadLocalRandom.current().nextLong(2 * step.gapNanos));
                long piece = Math.min(size, step.bytes);
                size -= piece;
                freed(piece);
                // Without the sync, the journal would gather many pieces and free them together.
                long t = Probe.enter(Path.of("x"));
                file.truncate(size).force(true);
                Probe.leave('d', Path.of("x"), t, piece);
            }
        } finally {
            freed(size);
        }
    }

    private synchronized Step nextStep() {
        return Step.forBacklog(waitingBytes);
    }

    private synchronized void freed(long bytes) {
        waitingBytes -= bytes;
    }

    private synchronized @Nullable FileChannel next() {
        waiting.remove();
        return waiting.peek();
    }
}
