package kestrel.log;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The end of a log in memory: every entry not yet in a file, and as many before them as fit. */
final class BlockCache {
    private final LogOptions options;
    private final List<Block> blocks = new ArrayList<>();
    private final ArrayDeque<Block> unused = new ArrayDeque<>();
    private long capacity;

    private BlockCache(LogOptions options) {
        this.options = options;
    }

    /** Reads the valid entries after a cursor. It keeps the last of them, which a restart is about to replay. */
    static BlockCache load(LogOptions options, Segments segments, Cursor from) {
        BlockCache cache = new BlockCache(options);
        Cursor end = from;
        Block block = cache.newBlock(0);
        while (segments.readAfter(end, Long.MAX_VALUE, options.blockBytes(), block)) {
            end = block.endCursor();
            cache.add(block);
            cache.evict(end.position());
            block = cache.newBlock(0);
        }
        if (block.capacity() == options.blockBytes()) {
            cache.unused.push(block);
        }
        cache.blocks.add(new Block(0).reset(end.position(), end.chain()));
        return cache;
    }

    Block last() {
        return blocks.getLast();
    }

    /** The block in which an entry at this position starts, or would start; null if that has left memory. */
    @Nullable
    Block find(long position) {
        if (position >= last().start()) {
            return last();
        }
        int low = -1;
        int high = blocks.size() - 1;
        while (high - low > 1) {
            int middle = (low + high) >>> 1;
            if (blocks.get(middle).start() <= position) {
                low = middle;
            } else {
                high = middle;
            }
        }
        return low < 0 ? null : blocks.get(low);
    }

    /** Starts a block with room for {@code bytes}, and lets go of old ones that end at or before {@code stored}. */
    Block extend(int bytes, long stored) {
        long end = last().end();
        int chain = last().chainAt(end);
        evict(stored);
        return add(newBlock(bytes).reset(end, chain));
    }

    void cut(Cursor end) {
        while (!blocks.isEmpty() && last().start() >= end.position()) {
            release(blocks.removeLast());
        }
        if (blocks.isEmpty()) {
            blocks.add(new Block(0).reset(end.position(), end.chain()));
        } else {
            last().cut(end.position());
        }
    }

    private void evict(long stored) {
        while (capacity > options.cacheBytes()
                && !blocks.isEmpty()
                && blocks.getFirst().end() <= stored) {
            release(blocks.removeFirst());
        }
    }

    private Block newBlock(int bytes) {
        Block block = bytes <= options.blockBytes() ? unused.poll() : null;
        return block != null ? block : new Block(Math.max(bytes, options.blockBytes()));
    }

    private Block add(Block block) {
        capacity += block.capacity();
        blocks.add(block);
        return block;
    }

    private void release(Block block) {
        capacity -= block.capacity();
        if (block.capacity() == options.blockBytes()) {
            unused.push(block);
        }
    }
}
