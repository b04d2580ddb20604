package kestrel.log;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.LongBuffer;
import java.util.function.Function;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import kestrel.protocol.MalformedException;
import kestrel.state.LongArray;
import kestrel.state.Memory;
import kestrel.state.StateMachine;

/**
 * Reads a snapshot, which is a {@link RecordFile}: the header, then the machine's small state, then groups of pages
 * compressed with zstd, then an empty record. A page is its array, its number, and its words. Every call blocks, and
 * throws {@link MalformedException} if the file is damaged.
 */
public final class SnapshotFile {
    static final int PAGE_BYTES = 2 * Integer.BYTES + LongArray.PAGE_WORDS * Long.BYTES;
    /** Just over 64 KiB, so that the JVM puts these buffers where no collection copies them. */
    static final int GROUP_BYTES = 128 * PAGE_BYTES;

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
            ByteBuffer group = ByteBuffer.allocate(GROUP_BYTES).order(ByteOrder.LITTLE_ENDIAN);
            LongBuffer words = group.asLongBuffer();
            for (Decoder packed = file.next(); packed.hasRemaining(); packed = file.next()) {
                int size = unpack(packed, group.array());
                for (int at = 0; at + PAGE_BYTES <= size; at += PAGE_BYTES) {
                    memory.loadPage(
                            group.getInt(at), group.getInt(at + Integer.BYTES), words.position(at / Long.BYTES + 1));
                }
            }
            small.skip(1);
            memory.loadCounters(small);
            machine.load(small);
            return new Restored<>(machine, memory, header);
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
