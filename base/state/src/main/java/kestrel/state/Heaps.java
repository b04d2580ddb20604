package kestrel.state;

import java.util.List;

/**
 * The smallest heaps, in bytes, that must hold what one funds partition admits.
 *
 * @param funds among its members
 * @param matching among the processes that have a shard, since any of them may come to hold every order
 * @param settlement among the processes that have settlement
 * @param partitions how many share the last two
 */
public record Heaps(long funds, long matching, long settlement, int partitions, List<BookHolder> bookHolders) {
    public static final Heaps UNKNOWN = new Heaps(Long.MAX_VALUE, Long.MAX_VALUE, Long.MAX_VALUE, 1);

    public Heaps(long funds, long matching, long settlement, int partitions) {
        this(funds, matching, settlement, partitions, List.of());
    }
}
