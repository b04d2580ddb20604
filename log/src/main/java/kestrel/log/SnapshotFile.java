package kestrel.log;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.LongBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import kestrel.protocol.MalformedException;
import kestrel.state.LongArray;
import kestrel.state.Memory;
import kestrel.state.StateMachine;

/**
 * Reads a snapshot, which is a {@link RecordFile}: the header, then the machine's small state, then groups of pages
 * compressed with zstd, then an empty record. A page is its array, its number, and its words as {@link RowDeltas}. Every call blocks, and
 * throws {@link MalformedException} if the file is damaged.
 */
public final class SnapshotFile {
    static final int PAGE_BYTES = 2 * Integer.BYTES + LongArray.PAGE_WORDS * Long.BYTES;
    /** Just over 64 KiB, so that the JVM puts these buffers where no collection copies them. */
    static final int GROUP_BYTES = 128 * PAGE_BYTES;

    private static final int SHARES = 8;
    private static final int SHARE_GROUPS = 48;

    private SnapshotFile() {}

    public static SnapshotHeader header(Folder folder, String path) {
        try (RecordFile file = RecordFile.open(folder, path)) {
            return SnapshotHeader.read(file.next());
        }
    }

    public static SnapshotHeader verify(Folder folder, String path) {
        try (RecordFile file = RecordFile.open(folder, path)) {
            SnapshotHeader header = SnapshotHeader.read(file.next());
            while (file.next().hasRemaining()) {
                // Reading a record checks it.
            }
            return header;
        }
    }

    public static <M extends StateMachine> Restored<M> load(Folder folder, String path, Function<Memory, M> factory) {
        try (RecordFile file = RecordFile.open(folder, path)) {
            SnapshotHeader header = SnapshotHeader.read(file.next());
            Decoder small = Decoder.of(new Encoder().raw(file.next()).toArray());
            Memory memory = new Memory();
            M machine = factory.apply(memory);
            loadPages(file, memory);
            small.skip(1);
            memory.finishLoad(small);
            machine.load(small);
            return new Restored<>(machine, memory, header);
        }
    }

    /** Decompressing and touching new memory take most of the time, so a large file's groups are loaded side by side. */
    private static void loadPages(RecordFile file, Memory memory) {
        List<Share> shares = new ArrayList<>();
        for (boolean ended = false; !ended; ) {
            int filled = 0;
            while (!ended && filled < SHARES) {
                if (filled == shares.size()) {
                    shares.add(new Share(memory));
                }
                ended = !shares.get(filled++).fill(file);
            }
            if (filled == 1) {
                shares.getFirst().load();
            } else {
                shares.subList(0, filled).parallelStream().forEach(Share::load);
            }
        }
    }

    /** Consecutive groups for one thread to load. */
    private static final class Share {
        private final Memory memory;
        private final Memory.Loader loader;
        private final Encoder packed = new Encoder();
        private final ByteBuffer group = ByteBuffer.allocate(GROUP_BYTES).order(ByteOrder.LITTLE_ENDIAN);

        Share(Memory memory) {
            this.memory = memory;
            loader = memory.new Loader();
        }

        /** Returns false at the end of the file. */
        boolean fill(RecordFile file) {
            packed.clear();
            for (int groups = 0; groups < SHARE_GROUPS; groups++) {
                Decoder next = file.next();
                if (!next.hasRemaining()) {
                    return false;
                }
                packed.varint(next.remaining()).raw(next);
            }
            return true;
        }

        void load() {
            LongBuffer words = group.asLongBuffer();
            Decoder groups = new Decoder().wrap(packed);
            while (groups.hasRemaining()) {
                int size = unpack(groups.blob(new Decoder()), group.array());
                for (int at = 0; at + PAGE_BYTES <= size; at += PAGE_BYTES) {
                    RowDeltas.decode(words, at / Long.BYTES + 1, memory.width(group.getInt(at)));
                    loader.loadPage(
                            group.getInt(at), group.getInt(at + Integer.BYTES), words.position(at / Long.BYTES + 1));
                }
            }
        }
    }

    private static int unpack(Decoder packed, byte[] into) {
        try {
            return (int)
                    Zstd.decompressByteArray(into, 0, into.length, packed.array(), packed.offset(), packed.remaining());
        } catch (ZstdException e) {
            throw new MalformedException("its pages do not decompress: " + e.getMessage());
        }
    }
}
