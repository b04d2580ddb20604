package kestrel.log;

import com.github.luben.zstd.ZstdDecompressCtx;
import com.github.luben.zstd.ZstdException;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import kestrel.protocol.MalformedException;
import kestrel.state.LoaderThreads;
import kestrel.state.Memory;
import org.jspecify.annotations.Nullable;

/** Loads a snapshot's pages. For a large state several threads take turns at the file, and unpack side by side. */
final class PageLoader {
    /** Threads that meet in one chunk of an array may each allocate it, so a turn covers many chunks. */
    private static final int GROUPS_PER_TURN = 32;

    private static final int BYTES_PER_TURN = 256 * 1024;

    private final RecordFile file;
    private final Memory memory;
    private boolean ended;
    private @Nullable RuntimeException failure;

    PageLoader(RecordFile file, Memory memory) {
        this.file = file;
        this.memory = memory;
    }

    /** Returns or throws only once every thread has let go of the file. */
    void load(long expectedBytes) {
        new LoaderThreads(expectedBytes).runOnEach(this::takeTurns);
        if (failure != null) {
            throw failure;
        }
    }

    private void takeTurns() {
        Memory.Loader loader = memory.new Loader();
        PageGroup group = new PageGroup();
        Encoder packed = new Encoder();
        Decoder record = new Decoder();
        try (ZstdDecompressCtx zstd = new ZstdDecompressCtx()) {
            while (read(packed)) {
                for (Decoder groups = new Decoder().wrap(packed); groups.hasRemaining(); ) {
                    load(groups.blob(record), zstd, group, loader);
                }
            }
        } catch (ZstdException e) {
            fail(new MalformedException("its pages do not decompress: " + e.getMessage()));
        } catch (RuntimeException e) {
            fail(e);
        }
    }

    private void load(Decoder record, ZstdDecompressCtx zstd, PageGroup group, Memory.Loader loader) {
        boolean current = record.array()[record.offset()] == PageGroup.FORMAT;
        record.skip(current ? 1 : 0);
        int size = zstd.decompressByteArray(
                group.bytes, 0, group.bytes.length, record.array(), record.offset(), record.remaining());
        if (current) {
            group.load(size, memory, loader);
        } else {
            group.loadUnpacked(size, memory, loader);
        }
    }

    private synchronized boolean read(Encoder packed) {
        packed.clear();
        for (int groups = 0; !ended && groups < GROUPS_PER_TURN && packed.size() < BYTES_PER_TURN; groups++) {
            // It stays so if the read fails.
            ended = true;
            Decoder next = file.next();
            if (next.hasRemaining()) {
                ended = false;
                packed.varint(next.remaining()).raw(next);
            }
        }
        return !packed.isEmpty();
    }

    private synchronized void fail(RuntimeException cause) {
        ended = true;
        failure = failure == null ? cause : failure;
    }
}
