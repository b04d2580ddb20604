package kestrel.funds;

import java.util.Arrays;
import java.util.List;
import kestrel.state.BookHolder;
import kestrel.state.Heaps;

/** Lets a shard use again the places for orders that it has, and make more only while each process that holds it has room. */
final class BookRoom {
    /** Of each process, this part is kept for its shards equally, so that a quiet one can always trade. */
    private static final int KEPT_PART = 16;

    /** One partition's part of a process. */
    @SuppressWarnings("ArrayRecordComponent") // Parts are never compared.
    private record Part(long mostPlaces, int[] shards, long[] places) {
        static Part of(BookHolder holder, int partitions) {
            long most = Limits.restingOrders(holder.heapBytes()) / partitions;
            int[] shards = holder.places().keySet().stream()
                    .mapToInt(Integer::intValue)
                    .toArray();
            long[] places = new long[shards.length];
            for (int i = 0; i < shards.length; i++) {
                places[i] = Math.max(
                        holder.places().getOrDefault(shards[i], 0L) / partitions, most / KEPT_PART / shards.length);
            }
            return new Part(most, shards, places);
        }

        long unmade() {
            return mostPlaces - Arrays.stream(places).sum();
        }

        boolean allows(int shard, FundsState state) {
            long needed = 0;
            boolean grows = false;
            for (int i = 0; i < shards.length; i++) {
                int open = state.ordersOn(shards[i]);
                grows |= shards[i] == shard && open >= places[i];
                needed += Math.max(places[i], open);
            }
            return !grows || needed < mostPlaces;
        }
    }

    private final List<Part> parts;
    private final long leastUnmade;

    BookRoom(Heaps heaps) {
        parts = heaps.bookHolders().stream()
                .map(holder -> Part.of(holder, heaps.partitions()))
                .toList();
        leastUnmade = parts.stream().mapToLong(Part::unmade).min().orElse(Long.MAX_VALUE);
    }

    boolean allowsOrder(int shard, FundsState state) {
        if (state.orders.size() >= leastUnmade) {
            for (Part part : parts) {
                if (!part.allows(shard, state)) {
                    return false;
                }
            }
        }
        return true;
    }
}
