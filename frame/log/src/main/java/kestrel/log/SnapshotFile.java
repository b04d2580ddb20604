package kestrel.log;

import java.util.function.Function;
import java.util.function.LongConsumer;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import kestrel.protocol.MalformedException;
import kestrel.state.ChunkPool;
import kestrel.state.Memory;
import kestrel.state.StateMachine;

/**
 * Reads a snapshot, which is a {@link RecordFile}: the header, then the machine's small state, then each {@link
 * PageGroup} compressed with zstd, then an empty record. Every call blocks, and throws
 * {@link MalformedException} if the file is damaged.
 */
public final class SnapshotFile {
    private SnapshotFile() {}

    public static SnapshotHeader header(Folder folder, String path) {
        try (RecordFile file = RecordFile.open(folder, path)) {
            return SnapshotHeader.read(file.next());
        }
    }

    public static SnapshotHeader verify(Folder folder, String path) {
        try (RecordFile file = RecordFile.open(folder, path)) {
            SnapshotHeader header = SnapshotHeader.read(file.next());
            checkRest(file);
            return header;
        }
    }

    /** Whether it exists and every checksum holds, whatever the records say. */
    public static boolean isIntact(Folder folder, String path) {
        if (!folder.disk().exists(path)) {
            return false;
        }
        try (RecordFile file = RecordFile.open(folder, path)) {
            checkRest(file);
            return true;
        } catch (MalformedException _) {
            return false;
        }
    }

    private static void checkRest(RecordFile file) {
        while (file.next().hasRemaining()) {
            // Reading a record checks it.
        }
    }

    public static <M extends StateMachine> Restored<M> load(Folder folder, String path, Function<Memory, M> factory) {
        return load(folder, path, factory, _ -> {});
    }

    /** @param expecting is told about how many bytes of memory the state is going to take */
    static <M extends StateMachine> Restored<M> load(
            Folder folder, String path, Function<Memory, M> factory, LongConsumer expecting) {
        try (RecordFile file = RecordFile.open(folder, path)) {
            SnapshotHeader header = SnapshotHeader.read(file.next());
            byte[] small = new Encoder().raw(file.next()).toArray();
            Memory memory = new Memory();
            M machine = factory.apply(memory);
            long expectedBytes = memory.expectedBytes(Decoder.of(small));
            expecting.accept(expectedBytes);
            ChunkPool.expect(expectedBytes);
            new PageLoader(file, memory).load(expectedBytes);
            Decoder rest = Decoder.of(small);
            memory.finishLoad(rest);
            machine.load(rest);
            return new Restored<>(machine, memory, header);
        }
    }
}
