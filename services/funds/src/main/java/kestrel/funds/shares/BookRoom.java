package kestrel.funds.shares;

import java.util.Arrays;
import java.util.List;
import java.util.function.IntToLongFunction;
import java.util.stream.Stream;
import kestrel.funds.FundsState;
import kestrel.funds.Limits;
import kestrel.state.BookHolder;
import kestrel.state.BookPlaces;
import kestrel.state.BookUse;
import kestrel.state.Heaps;

/**
 * Admission control for the matching processes' memory, so that no order that funds accepts can run a shard out of
 * heap. A shard may always reuse the places for orders that it already has, and may grow only while each process that
 * holds it has room. A key has a share of each process, and of what each shard can have there, which is less once other
 * books have grown.
 */
public final class BookRoom {
    /** Of each process, this part is kept for its shards equally, so that a quiet one can always trade. */
    private static final int KEPT_PART = 16;

    /** So many full backlogs fit beside a process's books, with as much again to divide among its other shards. */
    private static final int FULL_BACKLOGS = 4;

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
                    .mapToLong(shard -> bytes(state.orderCounts.placesOn(shard), state.orderCounts.notesOn(shard)))
                    .sum();
        }

        /** Negative if the process does not hold it. */
        int indexOf(int shard) {
            int index = shards.length - 1;
            while (index >= 0 && shards[index] != shard) {
                index--;
            }
            return index;
        }

        /** The places that the shard has free, and those that it could still make for orders of this kind. */
        BookPlaces free(int shard, boolean noted, FundsState state) {
            return free(indexOf(shard), noted, spareBytes(state), state);
        }

        /** What no shard has made places of. */
        private long spareBytes(FundsState state) {
            long spareBytes = mostBytes;
            for (int i = 0; i < shards.length; i++) {
                BookPlaces made = places[i].max(used(i, state));
                spareBytes -= bytes(made.orders(), made.notes());
            }
            return Math.max(0, spareBytes);
        }

        private BookPlaces free(int own, boolean noted, long spareBytes, FundsState state) {
            BookPlaces used = used(own, state);
            long orders = Math.max(0, places[own].orders() - used.orders());
            long notes = Math.max(0, places[own].notes() - used.notes());
            // Such an order may need a new place of each kind.
            long most = noted ? (spareBytes + bytes(orders, notes)) / bytes(1, 1) : Long.MAX_VALUE;
            return new BookPlaces(
                    Math.min(most, orders + spareBytes / bytes(1, 0)),
                    Math.min(most, notes + spareBytes / bytes(0, 1)));
        }

        private BookPlaces used(int index, FundsState state) {
            return new BookPlaces(state.orderCounts.placesOn(shards[index]), state.orderCounts.notesOn(shards[index]))
                    .max(taken[index]);
        }

        boolean isCounted(int shard, boolean noted, FundsState state) {
            BookPlaces free = free(shard, noted, state);
            long orders = state.orderCounts.placesOn(shard);
            long notes = state.orderCounts.notesOn(shard);
            return ShareRule.isCounted(openBytes(state), mostBytes)
                    || ShareRule.isCounted(orders, orders + free.orders())
                    || (noted && ShareRule.isCounted(notes, notes + free.notes()));
        }

        boolean allows(long keyTag, int shard, boolean noted, FundsState state) {
            BookPlaces free = free(shard, noted, state);
            long orders = state.orderCounts.placesOn(shard);
            long notes = state.orderCounts.notesOn(shard);
            return state.shares.allowsBytes(keyTag, shards, openBytes(state), mostBytes)
                    && state.shares.allowsOrderOn(shard, keyTag, orders, orders + free.orders())
                    && (!noted || state.shares.allowsNoteOn(shard, keyTag, notes, notes + free.notes()))
                    && !crowdsOthers(keyTag, indexOf(shard), noted, state);
        }

        /** A shard that grows takes room from all the others, so a key may not make it grow while it has its whole share of another. */
        private boolean crowdsOthers(long keyTag, int own, boolean noted, FundsState state) {
            BookPlaces used = used(own, state);
            if (used.orders() < places[own].orders() && (!noted || used.notes() < places[own].notes())) {
                return false;
            }
            long spareBytes = spareBytes(state);
            for (int other = 0; other < shards.length; other++) {
                if (other != own
                        && state.shares.hasWholeShareOn(shards[other], keyTag, free(other, false, spareBytes, state))) {
                    return true;
                }
            }
            return false;
        }
    }

    private final List<Part> parts;
    private final long leastUnusedBytes;
    private final int mostShards;

    public BookRoom(Heaps heaps) {
        parts = heaps.bookHolders().stream()
                .map(holder -> Part.of(holder, heaps.partitions()))
                .toList();
        leastUnusedBytes = parts.stream().mapToLong(Part::unusedBytes).min().orElse(Long.MAX_VALUE);
        mostShards = parts.stream().mapToInt(part -> part.shards.length).reduce(FULL_BACKLOGS, Math::max);
    }

    /** Of a backlog of {@code most}, what any shard may have whatever waits at the others. */
    long assuredBacklog(long most) {
        return FULL_BACKLOGS * most / mostShards;
    }

    /** Of a backlog of {@code most}, what the shard may have now, since what waits at those that share a process shares its heap. */
    public long allowedBacklog(int shard, long most, IntToLongFunction backlogs) {
        long own = backlogs.applyAsLong(shard);
        long assured = assuredBacklog(most);
        if (own < assured || assured == most) {
            return most;
        }
        long fullest = holdersOf(shard)
                .mapToLong(
                        part -> Arrays.stream(part.shards).mapToLong(backlogs).sum())
                .max()
                .orElse(own);
        return Math.clamp(FULL_BACKLOGS * most - (fullest - own), assured, most);
    }

    /** Whether the shard, or a process of it, is so full that an order is charged to its key. */
    public boolean isCounted(int shard, boolean noted, FundsState state) {
        return !isAmpleFor(0, state) && holdersOf(shard).anyMatch(part -> part.isCounted(shard, noted, state));
    }

    /** A {@code noted} order is tracked or expires. */
    public boolean allows(long keyTag, int shard, boolean noted, FundsState state) {
        return isAmpleFor(0, state) || holdersOf(shard).allMatch(part -> part.allows(keyTag, shard, noted, state));
    }

    /** Whether so many more orders would all be allowed on any shard, and none be charged to its key. */
    public boolean isAmpleFor(int orders, FundsState state) {
        return !ShareRule.isCounted(
                bytes(state.orderCounts.places() + orders + 1L, state.orderCounts.notes() + orders + 1L),
                leastUnusedBytes);
    }

    private Stream<Part> holdersOf(int shard) {
        return parts.stream().filter(part -> part.indexOf(shard) >= 0);
    }

    /** The least that any matching process has left once its books take all that they can. */
    public static long heapBesideBooks(Heaps heaps) {
        long least = heaps.matching();
        for (BookHolder holder : heaps.bookHolders()) {
            long books = holder.places().values().stream()
                    .mapToLong(use -> bytes(use.made().orders(), use.made().notes()))
                    .sum();
            least = Math.min(least, holder.heapBytes() - books);
        }
        return least;
    }

    public static long bytes(long orders, long notes) {
        return orders * Limits.RESTING_ORDER_BYTES + notes * Limits.NOTE_BYTES;
    }
}
