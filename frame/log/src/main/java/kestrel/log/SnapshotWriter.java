package kestrel.log;

import com.github.luben.zstd.ZstdCompressCtx;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Supplier;
import kestrel.platform.Worker;
import kestrel.protocol.Encoder;
import kestrel.state.Capture;
import kestrel.state.Invariant;
import kestrel.state.Memory;
import org.jspecify.annotations.Nullable;

/**
 * Writes a process's snapshots, one at a time, while its machines keep running. The process's thread only saves
 * the rows that it changes meanwhile; a worker copies, compresses and writes the pages.
 */
public final class SnapshotWriter {
    /** So that the worker has its next piece while the process's thread hears of the last. */
    private static final int MAX_QUEUED_PIECES = 2;

    private static final int CHUNKS_PER_PIECE = 2;
    private static final long SWAMPED_BYTES = 64 << 20;

    private final Worker worker;
    private final PageGroup group = new PageGroup();
    private final byte[] packed = new byte[PageGroup.MAX_BYTES + PageGroup.MAX_BYTES / 64 + 1024];
    private final Encoder unwritten = new Encoder();
    private @Nullable Job job;
    private int queuedPieces;
    private long writtenBytes;

    public SnapshotWriter(Worker worker) {
        this.worker = worker;
        // Starting the worker's thread takes time that the first snapshot should not have to spend.
        worker.submit(() -> {}, () -> {});
    }

    /**
     * Begins a snapshot that goes nowhere, of a state that is not yet in use. Code takes milliseconds the first time that
     * it runs, which a real snapshot would take from the service.
     */
    public static void rehearse(Folder folder, Restored<?> state) {
        SnapshotWriter writer = new SnapshotWriter(new Worker() {
            @Override
            public <T> void submit(Supplier<T> task, Consumer<T> done) {}

            @Override
            public void drain() {}
        });
        Job job = writer.start(folder, "", state, () -> {});
        writer.work();
        job.cancel();
    }

    public boolean isBusy() {
        return job != null;
    }

    /** Captures the state as of this call. {@code written} runs once the file is whole and synced. */
    public Job start(Folder folder, String path, Restored<?> state, Runnable written) {
        Invariant.check(job == null, "one snapshot at a time");
        job = new Job(folder, path, state, written);
        return job;
    }

    /** Returns true if it could do more at once. */
    public boolean work() {
        return job != null && job.queuePiece();
    }

    /** Whether the machine changes rows faster than the worker sweeps them, so that their copies pile up. */
    public boolean isSwamped() {
        return job != null && !job.swept && job.memory.savedBytes() >= SWAMPED_BYTES;
    }

    /** What has gone to disk since the last call. */
    public long takeWrittenBytes() {
        long bytes = writtenBytes;
        writtenBytes = 0;
        return bytes;
    }

    /** One snapshot on its way to disk. */
    public final class Job {
        private final Memory memory;
        private final Runnable written;
        private final Output output;
        private final Capture capture;
        private boolean swept;
        private boolean cancelled;

        private Job(Folder folder, String path, Restored<?> state, Runnable written) {
            this.memory = state.memory();
            this.written = written;
            Encoder header = new Encoder();
            state.header().write(header);
            Encoder small = new Encoder();
            capture = memory.startCapture(small);
            state.machine().save(small);
            output = new Output(folder, path, memory, capture);
            worker.submit(() -> output.begin(header, small), () -> {});
        }

        /** Leaves a partial file, and blocks until the worker has let go of it. */
        public void cancel() {
            cancelled = true;
            if (!swept) {
                capture.stop();
                finish();
            }
            worker.drain();
        }

        private boolean queuePiece() {
            if (swept || queuedPieces >= MAX_QUEUED_PIECES) {
                return false;
            }
            queuedPieces++;
            worker.submit(output::addPiece, piece -> {
                queuedPieces--;
                writtenBytes += piece.bytes();
                if (piece.isLast() && !swept) {
                    finish();
                }
            });
            return queuedPieces < MAX_QUEUED_PIECES;
        }

        private void finish() {
            swept = true;
            boolean whole = !cancelled;
            Invariant.check(whole != capture.isStopped(), "a whole snapshot has been swept to its end");
            worker.submit(() -> output.end(whole), () -> {
                job = null;
                if (!cancelled) {
                    written.run();
                }
            });
        }
    }

    private record Piece(int bytes, boolean isLast) {}

    /** The worker's side of a job. */
    private final class Output {
        private final Folder folder;
        private final String path;
        private final Memory memory;
        private final Capture capture;
        private int pieceBytes;
        /** Made by the worker, since the first one unpacks and loads a native library. */
        private @Nullable ZstdCompressCtx zstd;

        private @Nullable RecordFile file;

        Output(Folder folder, String path, Memory memory, Capture capture) {
            this.capture = capture;
            this.memory = memory;
            this.folder = folder;
            this.path = path;
        }

        void begin(Encoder header, Encoder small) {
            zstd = new ZstdCompressCtx().setLevel(-1);
            file = RecordFile.create(folder, path, unwritten);
            file.append(header.array(), header.size());
            file.append(small.array(), small.size());
        }

        Piece addPiece() {
            pieceBytes = 0; 
            boolean more = true;
            for (int i = 0; i < CHUNKS_PER_PIECE && more; i++) {
                more = capture.sweepChunk(this::addPage);
            }
            return new Piece(pieceBytes, !more);
        }

        void end(boolean whole) {
            writeGroup();
            Objects.requireNonNull(zstd).close();
            try (RecordFile open = Objects.requireNonNull(file)) {
                if (whole) {
                    open.append(packed, 0);
                    open.sync();
                }
            }
        }

        private void addPage(int array, int page, long[] words, int offset) {
            if (group.isFull()) {
                writeGroup();
            }
            group.add(array, page, memory.width(array), words, offset);
        }

        private void writeGroup() {
            packed[0] = PageGroup.FORMAT;
            int length = 1
                    + Objects.requireNonNull(zstd)
                            .compressByteArray(packed, 1, packed.length - 1, group.bytes, 0, group.size());
            group.clear();
            Objects.requireNonNull(file).append(packed, length);
            pieceBytes += length;
        }
    }
}
