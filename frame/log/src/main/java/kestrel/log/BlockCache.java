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

    /** The entries from a segment's start up to a position, or none if any is damaged. It blocks. */
    static List<Block> read(LogOptions options, Segments segments, long segment, long end) {
        List<Block> read = new ArrayList<>();
        for (Cursor at = segments.startCursor(segment);
                at != null;
                at = read.getLast().endCursor()) {
            if (at.position() == end) {
                return read;
            }
            read.add(new Block(options.blockBytes()));
            if (!segments.readAfter(at, end, options.blockBytes(), read.getLast())) {
                break;
            }
        }
        return List.of();
    }

    long start() {
        return blocks.getFirst().start();
    }

    boolean hasRoomFor(long bytes) {
        return capacity + bytes <= options.cacheBytes();
    }

    /** Returns false, and changes nothing, unless they end where the cache starts. */
    boolean prepend(List<Block> earlier) {
        if (earlier.isEmpty()
                || !earlier.getLast()
                        .endCursor()
                        .equals(new Cursor(start(), blocks.getFirst().chainAt(start())))) {
            return false;
        }
        blocks.addAll(0, earlier);
        earlier.forEach(block -> capacity += block.capacity());
        return true;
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

    /** Those that have entries between two positions. */
    List<Block> between(long from, long to) {
        int first = blocks.size();
        while (first > 0 && blocks.get(first - 1).end() > from) {
            first--;
        }
        return blocks.subList(first, blocks.size()).stream()
                .takeWhile(block -> block.start() < to)
                .toList();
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
