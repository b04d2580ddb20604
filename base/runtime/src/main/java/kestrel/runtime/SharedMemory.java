package kestrel.runtime;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Optional;

/**
 * A {@link Ring} each way, in memory that two processes map. It is in no folder, so it goes with them however they end, and only
 * one that may look into its maker can open it. Making and opening block, and give nothing where the system does not allow them.
 */
final class SharedMemory implements AutoCloseable {
    /** @param token random, since in another container the same numbers mean another file */
    record Handle(long process, int descriptor, long token) {
        private Path path() {
            return Path.of("/proc/" + process + "/fd/" + descriptor);
        }
    }

    final Handle handle;
    final Ring outgoing;
    final Ring incoming;

    private final Arena arena;
    private final boolean isMaker;

    @SuppressWarnings("MustBeClosedChecker") // Closing this closes the arena.
    private SharedMemory(Handle handle, boolean isMaker) throws IOException {
        this.handle = handle;
        this.isMaker = isMaker;
        try (FileChannel file = FileChannel.open(handle.path(), StandardOpenOption.READ, StandardOpenOption.WRITE)) {
            arena = Arena.ofShared();
            var mapped = file.map(FileChannel.MapMode.READ_WRITE, 0, 2L * Ring.BYTES, arena);
            mapped.load();
            ByteBuffer memory = mapped.asByteBuffer();
            outgoing = new Ring(memory.slice(isMaker ? 0 : Ring.BYTES, Ring.BYTES));
            incoming = new Ring(memory.slice(isMaker ? Ring.BYTES : 0, Ring.BYTES));
        }
    }

    static Optional<SharedMemory> create(long token) {
        int descriptor = Linux.newMemoryFile(nameOf(token));
        if (descriptor < 0) {
            return Optional.empty();
        }
        Optional<SharedMemory> made = map(new Handle(ProcessHandle.current().pid(), descriptor, token), true);
        if (made.isEmpty()) {
            Linux.closeFile(descriptor);
        }
        return made;
    }

    static Optional<SharedMemory> open(Handle handle) {
        return map(handle, false);
    }

    @Override
    public void close() {
        arena.close();
        if (isMaker) {
            Linux.closeFile(handle.descriptor);
        }
    }

    private static Optional<SharedMemory> map(Handle handle, boolean isMaker) {
        try {
            String target = Files.readSymbolicLink(handle.path()).toString();
            return target.equals("/memfd:" + nameOf(handle.token) + " (deleted)")
                    ? Optional.of(new SharedMemory(handle, isMaker))
                    : Optional.empty();
        } catch (IOException _) {
            return Optional.empty();
        }
    }

    private static String nameOf(long token) {
        return "kestrel-link-" + Long.toHexString(token);
    }
}
