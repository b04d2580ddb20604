package kestrel.pipeline.stream;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import kestrel.log.Block;
import kestrel.log.Cursor;
import org.jspecify.annotations.Nullable;

/**
 * Reads a block from disk once for all the subscriptions that wait for it, which then move on together. Every lane reads
 * the whole funds log, so with a read each, a crowd that has fallen out of the cache could stay behind for ever.
 */
final class SharedReads {
    /** A block that each of its readers must release once. */
    final class SharedBlock {
        final Block block;
        private int readers;

        private SharedBlock(Block block, int readers) {
            this.block = block;
            this.readers = readers;
        }

        void release() {
            if (--readers == 0) {
                unused.push(block);
            }
        }
    }

    private record Place(Source source, Cursor cursor) {}

    private final ArrayDeque<Block> unused;
    private final Map<Place, List<Consumer<@Nullable SharedBlock>>> waiting = new HashMap<>();

    SharedReads(ArrayDeque<Block> unused) {
        this.unused = unused;
    }

    /** Gives the entries after a cursor, or null if they cannot be read. */
    void read(Source source, Cursor from, Consumer<@Nullable SharedBlock> done) {
        Place place = new Place(source, from);
        List<Consumer<@Nullable SharedBlock>> readers = waiting.computeIfAbsent(place, _ -> new ArrayList<>());
        readers.add(done);
        if (readers.size() > 1) {
            return;
        }
        Block block = unused.isEmpty() ? new Block(0) : unused.pop();
        source.store().read(from, source.visible(), block, found -> {
            waiting.remove(place);
            SharedBlock shared = found ? new SharedBlock(block, readers.size()) : null;
            if (!found) {
                unused.push(block);
            }
            readers.forEach(reader -> reader.accept(shared));
        });
    }
}
