package kestrel.replication.watch;

import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import java.util.stream.IntStream;
import kestrel.pipeline.health.MemoryUse;
import kestrel.state.BookHolder;
import kestrel.state.BookPlaces;
import kestrel.state.BookUse;
import kestrel.state.Heaps;

/**
 * How much memory each process has, and each service needs. Both are kept while a process is away, since it must catch up
 * when it returns. A placement's twins are given as lists of processes: the lanes, then settlement. The
 * machine's thread may ask for a {@link #shortfall}.
 */
public final class ClusterMemory {
    private static final long MIB = 1 << 20;

    /** Funds counts every order as having a price level of its own, and as opening a balance. */
    private static final int ROOM_PER_STATE_BYTE = 2;

    private static final long PROCESS_BYTES = 128 * MIB;

    private final Map<String, Long> heapBytes = new HashMap<>();
    /** Tables keep their largest size, and a twin that is replaying has yet to reach it. */
    private final Map<Integer, Long> stateBytes = new HashMap<>();

    private final Map<Integer, BookPlaces> places = new HashMap<>();
    private final Map<String, Map<Integer, BookPlaces>> latest = new HashMap<>();

    synchronized long heapOf(String process) {
        return heapBytes.getOrDefault(process, 0L);
    }

    synchronized void onReport(String process, MemoryUse use) {
        heapBytes.put(process, use.heapBytes());
        use.twins().forEach(twin -> stateBytes.merge(twin.service(), twin.bytes(), Math::max));
        use.twins().forEach(twin -> places.merge(twin.service(), twin.places().made(), BookPlaces::max));
        Map<Integer, BookPlaces> taken = new HashMap<>();
        use.twins().forEach(twin -> taken.put(twin.service(), twin.places().taken()));
        latest.put(process, taken);
    }

    /** @param isLive whether a process is heard from, and has caught up on a service */
    Heaps smallest(
            List<String> members, List<List<String>> twins, int partitions, BiPredicate<String, Integer> isLive) {
        Set<String> matching = matching(twins);
        return new Heaps(
                smallest(members, List.of()),
                smallest(matching, twins.getLast()),
                smallest(twins.getLast(), matching),
                partitions,
                bookHolders(twins, isLive));
    }

    /**
     * Why a process cannot take a twin, if so. Funds admits only what the smallest process of a kind could hold alone, so
     * one that could just hold this twin would still stop all new orders.
     */
    public synchronized Optional<String> shortfall(List<List<String>> twins, int service, String process) {
        int settlement = twins.size() - 1;
        Set<String> matching = matching(twins);
        boolean books = service < settlement - 1 || matching.contains(process);
        boolean ledger = service == settlement || twins.getLast().contains(process);
        long needed = 0;
        // What does for the present holders does for this one.
        if (books) {
            needed = Math.min(roomFor(0, settlement - 1), smallest(matching, twins.getLast()));
            // It must also hold the memory that each shard keeps from its largest book.
            long kept = IntStream.range(0, settlement - 1)
                    .filter(shard -> shard == service || twins.get(shard).contains(process))
                    .mapToLong(shard -> stateBytes.getOrDefault(shard, 0L))
                    .sum();
            needed = Math.max(needed, Math.min(PROCESS_BYTES + kept, 2 * kept));
        }
        if (ledger) {
            long forLedger = Math.min(roomFor(settlement, settlement + 1), smallest(twins.getLast(), matching));
            needed = books ? 2 * Math.max(needed, forLedger) : forLedger;
        }
        long held = heapBytes.getOrDefault(process, Long.MAX_VALUE);
        return held >= needed
                ? Optional.empty()
                : Optional.of(process + " has " + held / MIB + " MiB of heap, and would need "
                        + Math.ceilDiv(needed, MIB) + "; give it more memory, or choose another process");
    }

    /**
     * For a standby: which of its heaps the venue is outgrowing, if any. The live site admits what its own heaps can hold, so only
     * a smaller one can be.
     *
     * @param members those of every funds partition, each of which is taken to hold as much as the caller's
     */
    public synchronized Optional<String> outgrown(
            Heaps own, List<String> members, Heaps live, long fundsBytes, int settlement) {
        long fundsHeap = Math.min(own.funds(), smallest(members, List.of()));
        return outgrown("funds", fundsHeap, live.funds(), PROCESS_BYTES + ROOM_PER_STATE_BYTE * fundsBytes)
                .or(() -> outgrown("matching", own.matching(), live.matching(), roomFor(0, settlement - 1)))
                .or(() -> outgrown(
                        "settlement", own.settlement(), live.settlement(), roomFor(settlement, settlement + 1)));
    }

    private static Optional<String> outgrown(String kind, long own, long live, long room) {
        long needed = Math.min(live, room);
        return own >= needed || live == Long.MAX_VALUE
                ? Optional.empty()
                : Optional.of("a " + kind + " process has " + own / MIB
                        + " MiB of heap, less than at the live site, and needs " + Math.ceilDiv(needed, MIB)
                        + "; give it more memory");
    }

    /** In one pass over the shards, since a member's loop calls it whenever any of a thousand processes has news. */
    private List<BookHolder> bookHolders(List<List<String>> twins, BiPredicate<String, Integer> isLive) {
        Map<String, Map<Integer, BookUse>> held = new TreeMap<>();
        for (int shard = 0; shard < twins.size() - 2; shard++) {
            for (String process : twins.get(shard)) {
                BookPlaces taken = taken(witness(process, shard, twins.get(shard), isLive), shard);
                held.computeIfAbsent(process, _ -> new TreeMap<>())
                        .put(shard, new BookUse(places.getOrDefault(shard, BookPlaces.NONE), taken));
            }
        }
        return held.entrySet().stream()
                .map(holder -> new BookHolder(smallest(List.of(holder.getKey()), twins.getLast()), holder.getValue()))
                .toList();
    }

    /** A twin that is away or behind will come to hold what a live one does, whatever it last said. */
    private static String witness(
            String process, int shard, List<String> holders, BiPredicate<String, Integer> isLive) {
        return isLive.test(process, shard)
                ? process
                : holders.stream()
                        .filter(holder -> isLive.test(holder, shard))
                        .findFirst()
                        .orElse(process);
    }

    private BookPlaces taken(String process, int shard) {
        return latest.getOrDefault(process, Map.of()).getOrDefault(shard, BookPlaces.NONE);
    }

    private long roomFor(int fromService, int toService) {
        long bytes = 0;
        for (int service = fromService; service < toService; service++) {
            bytes += stateBytes.getOrDefault(service, 0L);
        }
        return PROCESS_BYTES + ROOM_PER_STATE_BYTE * bytes;
    }

    /** The last lane, for transfers, has no state to speak of. */
    private static Set<String> matching(List<List<String>> twins) {
        Set<String> matching = new HashSet<>();
        twins.subList(0, twins.size() - 2).forEach(matching::addAll);
        return matching;
    }

    /** Those that are also among {@code sharing} have half of theirs to give. */
    private long smallest(Collection<String> processes, Collection<String> sharing) {
        long least = Long.MAX_VALUE;
        for (String process : processes) {
            least = Math.min(
                    least, heapBytes.getOrDefault(process, Long.MAX_VALUE) / (sharing.contains(process) ? 2 : 1));
        }
        return least;
    }
}
