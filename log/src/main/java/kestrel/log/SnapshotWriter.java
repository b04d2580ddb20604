package kestrel.log;

import com.github.luben.zstd.ZstdCompressCtx;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.LongBuffer;
import java.util.ArrayDeque;
import java.util.Objects;
import kestrel.platform.Worker;
import kestrel.protocol.Encoder;
import kestrel.state.Invariant;
import kestrel.state.LongArray;
import kestrel.state.Memory;
import org.jspecify.annotations.Nullable;

/**
 * Writes a process's snapshots, one at a time, while its machines keep running. The process's thread only copies
 * pages, a few each turn; a worker compresses and writes them.
 */
public final class SnapshotWriter {
    private static final int PAGES_PER_TURN = 240;
    private static final int MAX_QUEUED_GROUPS = 16;

    private final Worker worker;
    private final ArrayDeque<Group> unused = new ArrayDeque<>();
    private final byte[] packed = new byte[SnapshotFile.GROUP_BYTES + SnapshotFile.GROUP_BYTES / 64 + 1024];
    private final Encoder unwritten = new Encoder();
    private @Nullable Job job;
    private int queuedGroups;

    public SnapshotWriter(Worker worker) {
        this.worker = worker;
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
        return job != null && job.sweep();
    }

    private static final class Group {
        final ByteBuffer bytes = ByteBuffer.allocate(SnapshotFile.GROUP_BYTES).order(ByteOrder.LITTLE_ENDIAN);
        final LongBuffer words = bytes.asLongBuffer();
        int size;
    }

    /** One snapshot on its way to disk. */
    public final class Job {
        private final Memory memory;
        private final Runnable written;
        private final Output output;
        private Group filling = newGroup();
        private boolean swept;
        private boolean cancelled;

        private Job(Folder folder, String path, Restored<?> state, Runnable written) {
            this.memory = state.memory();
            this.written = written;
            Encoder header = new Encoder();
            state.header().write(header);
            // The leading byte keeps this record from being empty, which would end the file.
            Encoder small = new Encoder().u8(0);
            memory.startCapture(small, this::addPage);
            state.machine().save(small);
            output = new Output(folder, path);
            worker.submit(() -> output.begin(header, small), () -> {});
        }

        /** Leaves a partial file, and blocks until the worker has let go of it. */
        public void cancel() {
            cancelled = true;
            if (!swept) {
                memory.stopCapture();
                finish();
            }
            worker.drain();
        }

        private boolean sweep() {
            if (swept || queuedGroups >= MAX_QUEUED_GROUPS) {
                return false;
            }
            if (memory.sweep(PAGES_PER_TURN)) {
                finish();
            }
            return !swept;
        }

        private void finish() {
            swept = true;
            submit(filling);
            boolean whole = !cancelled;
            worker.submit(() -> output.end(whole), () -> {
                job = null;
                if (!cancelled) {
                    written.run();
                }
            });
        }

        private void addPage(int array, int page, long[] words, int offset) {
            if (filling.size == SnapshotFile.GROUP_BYTES) {
                submit(filling);
                filling = newGroup();
            }
            filling.bytes.putInt(filling.size, array).putInt(filling.size + Integer.BYTES, page);
            filling.words.put(filling.size / Long.BYTES + 1, words, offset, LongArray.PAGE_WORDS);
            filling.size += SnapshotFile.PAGE_BYTES;
        }

        private void submit(Group group) {
            queuedGroups++;
            worker.submit(() -> output.add(group), () -> {
                queuedGroups--;
                group.size = 0;
                unused.push(group);
            });
        }

        private Group newGroup() {
            return unused.isEmpty() ? new Group() : unused.pop();
        }
    }

    /** The worker's side of a job. */
    private final class Output {
        private final Folder folder;
        private final String path;
        /** Made by the worker, since the first one unpacks and loads a native library. */
        private @Nullable ZstdCompressCtx zstd;

        private @Nullable RecordFile file;

        Output(Folder folder, String path) {
            this.folder = folder;
            this.path = path;
        }

        void begin(Encoder header, Encoder small) {
            zstd = new ZstdCompressCtx().setLevel(1);
            file = RecordFile.create(folder, path, unwritten);
            file.append(header.array(), header.size());
            file.append(small.array(), small.size());
        }

        void add(Group group) {
            RecordFile open = Objects.requireNonNull(file);
            open.append(
                    packed,
                    Objects.requireNonNull(zstd)
                            .compressByteArray(packed, 0, packed.length, group.bytes.array(), 0, group.size));
        }

        void end(boolean whole) {
            Objects.requireNonNull(zstd).close();
            try (RecordFile open = Objects.requireNonNull(file)) {
                if (whole) {
                    open.append(packed, 0);
                    open.sync();
                }
            }
        }
    }
}
