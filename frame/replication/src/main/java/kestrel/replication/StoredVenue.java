package kestrel.replication;

import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import kestrel.log.Block;
import kestrel.log.Cursor;
import kestrel.log.Entry;
import kestrel.log.Folder;
import kestrel.log.Restored;
import kestrel.log.Segments;
import kestrel.log.Snapshots;
import kestrel.protocol.Venue;
import kestrel.state.Memory;
import kestrel.state.ReplicatedMachine;
import org.jspecify.annotations.Nullable;

/**
 * Reads the venue's configuration from a funds member's files, by loading the newest snapshot and replaying the log
 * after it. It never opens the log for writing.
 */
public final class StoredVenue {
    private static final int BLOCK_BYTES = 1 << 20;

    private StoredVenue() {}

    /** Null if they lead to none. This blocks, for as long as a start takes. */
    public static @Nullable Venue read(
            Folder snapshots, Folder log, Function<Memory, ReplicatedMachine> machines, Consumer<String> onDamage) {
        Restored<ReplicatedMachine> loaded = new Snapshots(snapshots, onDamage).loadNewest(machines, _ -> {});
        Memory memory = loaded == null ? new Memory() : loaded.memory();
        ReplicatedMachine machine = loaded == null ? machines.apply(memory) : loaded.machine();
        Applier applier = new Applier(
                machine,
                new FeedbackCursors(loaded == null ? List.of() : loaded.header().inputs()),
                memory.undoLog());
        Segments segments = new Segments(log);
        Block block = new Block(BLOCK_BYTES);
        Entry entry = new Entry();
        Cursor at = loaded == null ? Cursor.START : loaded.header().output();
        for (; segments.readAfter(at, Long.MAX_VALUE, BLOCK_BYTES, block); at = block.endCursor()) {
            for (long position = at.position(); position < block.end(); position = entry.end()) {
                applier.add(entry.read(block, position));
            }
            applier.run();
        }
        return machine.venue();
    }
}
