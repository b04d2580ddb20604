package kestrel.funds;

import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import kestrel.state.BookHolder;
import kestrel.state.BookPlaces;
import kestrel.state.BookUse;
import kestrel.state.Heaps;

/** Lets a shard use again the places for orders that it has, and make more only while each process that holds it has room. */
final class BookRoom {
    /** Of each process, this part is kept for its shards equally, so that a quiet one can always trade. */
    private static final int KEPT_PART = 16;

    /** One partition's part of a process. {@code taken} is its part of what all have there, since another partition may be using more than its own. */
    @SuppressWarnings("ArrayRecordComponent") // Parts are never compared.
    private record Part(long mostBytes, int[] shards, BookPlaces[] places, BookPlaces[] taken) {
        static Part of(BookHolder holder, int partitions) {
            long most = (long) Limits.room(holder.heapBytes()) / partitions;
            int[] shards = holder.places().keySet().stream()
                    .mapToInt(Integer::intValue)
                    .toArray();
            BookPlaces[] places = new BookPlaces[shards.length];
            BookPlaces[] taken = new BookPlaces[shards.length];
            for (int i = 0; i < shards.length; i++) {
                BookUse use = holder.places().getOrDefault(shards[i], BookUse.NONE);
                long kept = most / KEPT_PART / shards.length / bytes(1, 1);
                places[i] = use.made().dividedBy(partitions).max(new BookPlaces(kept, kept));
                taken[i] = partitions == 1 ? BookPlaces.NONE : use.taken().dividedBy(partitions);
            }
            return new Part(most, shards, places, taken);
        }

        long unusedBytes() {
            return mostBytes
                    - Arrays.stream(places)
                            .mapToLong(made -> bytes(made.orders(), made.notes()))
                            .sum();
        }

        long openBytes(FundsState state) {
            return Arrays.stream(shards)
                    .mapToLong(shard -> bytes(state.ordersOn(shard), state.notesOn(shard)))
                    .sum();
        }

        boolean allows(int shard, boolean noted, FundsState state) {
            long needed = 0;
            boolean grows = false;
            for (int i = 0; i < shards.length; i++) {
                boolean own = shards[i] == shard;
                long orders = Math.max(state.ordersOn(shards[i]), taken[i].orders()) + (own ? 1L : 0);
                long notes = Math.max(state.notesOn(shards[i]), taken[i].notes()) + (own && noted ? 1L : 0);
                grows |= own && (orders > places[i].orders() || (noted && notes > places[i].notes()));
                needed += bytes(Math.max(places[i].orders(), orders), Math.max(places[i].notes(), notes));
            }
            return !grows || needed <= mostBytes;
        }
    }

    private final List<Part> parts;
    private final long leastUnusedBytes;
    private final long leastBytes;

    BookRoom(Heaps heaps) {
        leastBytes = (long) Limits.room(heaps.matching()) / heaps.partitions();
        parts = heaps.bookHolders().stream()
                .map(holder -> Part.of(holder, heaps.partitions()))
                .toList();
        leastUnusedBytes = parts.stream().mapToLong(Part::unusedBytes).min().orElse(Long.MAX_VALUE);
    }

    /** Whether a process of the shard is so full that an order is charged to its key. */
    boolean isCounted(int shard, FundsState state) {
        return mayBeCounted(state)
                && holdersOf(shard).anyMatch(part -> OrderShares.isCounted(part.openBytes(state), part.mostBytes));
    }

    boolean allowsKey(int shard, long keyTag, FundsState state) {
        return !mayBeCounted(state)
                || holdersOf(shard)
                        .allMatch(part ->
                                state.shares.allowsBytes(keyTag, part.shards, part.openBytes(state), part.mostBytes));
    }

    /** Whether so many more orders would all be allowed on any shard, and none be charged to its key. */
    boolean isAmpleFor(int orders, FundsState state) {
        long bytes = bytes(state.places() + orders + 1L, state.notes.size() + orders + 1L);
        return bytes <= leastUnusedBytes && !OrderShares.isCounted(bytes, leastBytes);
    }

    private boolean mayBeCounted(FundsState state) {
        return OrderShares.isCounted(bytes(state.places(), state.notes.size()), leastBytes);
    }

    private Stream<Part> holdersOf(int shard) {
        return parts.stream().filter(part -> Arrays.stream(part.shards).anyMatch(held -> held == shard));
    }

    /** A {@code noted} order is tracked or expires. */
    boolean allowsOrder(int shard, boolean noted, FundsState state) {
        if (bytes(state.places() + 1L, state.notes.size() + 1L) > leastUnusedBytes) {
            for (Part part : parts) {
                if (!part.allows(shard, noted, state)) {
                    return false;
                }
            }
        }
        return true;
    }

    static long bytes(long orders, long notes) {
        return orders * Limits.RESTING_ORDER_BYTES + notes * Limits.NOTE_BYTES;
    }
}
