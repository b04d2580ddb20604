package kestrel.log;

import java.util.List;

/**
 * Lets a worker read entries that were in a {@link Log}'s cache, and so spares the disk. The log does not keep them for it: the worker
 * checks what it has copied, and a block that has been reused meanwhile fails that check, as a recycled file does.
 */
public final class CachedEntries {
    public static final CachedEntries NONE = new CachedEntries(List.of());

    /** A block as it was. The entry at {@code start} has its chain at the beginning of the array. */
    @SuppressWarnings("ArrayRecordComponent") // a view of a block's bytes, never compared
    private record View(long start, long end, byte[] bytes) {}

    private final List<View> views;

    /** On the log's thread. */
    CachedEntries(List<Block> blocks) {
        views = blocks.stream()
                .map(block -> new View(block.start(), block.end(), block.array()))
                .toList();
    }

    /** As {@link Segments#readAfter}, up to the end of one cached block. */
    boolean readAfter(Cursor cursor, long limit, Block into) {
        long position = cursor.position();
        for (View view : views) {
            if (position >= view.start && position < view.end) {
                int length = (int) (Math.min(limit, view.end) - position);
                into.load(view.bytes, (int) (position - view.start) + Block.CHAIN_BYTES, position, length);
                return !into.isEmpty() && into.chainAt(position) == cursor.chain();
            }
        }
        return false;
    }
}
