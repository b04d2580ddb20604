package kestrel.gateway;

import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import kestrel.protocol.Listing;
import kestrel.protocol.client.Accounts;
import kestrel.protocol.client.GatewayMessage.Dedicated;

/**
 * The funds partitions whose accounts have subscribers here, so that shards need not send the others' results. It
 * widens at once. It narrows at leisure, since each change costs every stream a round trip.
 */
final class SubscribedPartitions {
    private static final long NARROWING_NANOS = 5_000_000_000L;

    private final Backend backend;
    private final Tail tail;
    /** For each partition that is wanted, the first of the tail's entries from which none has left it out. */
    private final long[] firstEntries = new long[Long.SIZE];

    private final Map<Accounts, Integer> subscribed = new HashMap<>();
    private Listing listing;
    private int[] subscribers;
    private long wanted;
    private long reviewNanos;

    SubscribedPartitions(Backend backend, Tail tail) {
        this.tail = tail;
        this.backend = backend;
        listing = Objects.requireNonNull(backend.venue()).listing();
        subscribers = new int[listing.partitions()];
        wanted = -1L >>> -subscribers.length;
    }

    /** Call it before the subscription is given any entry. Returns the first of the tail's entries that can serve these accounts. */
    long add(Accounts accounts) {
        subscribed.merge(accounts, 1, Integer::sum);
        long partitions = count(accounts, 1);
        want(wanted | partitions);
        long firstEntry = 0;
        for (long left = partitions; left != 0; left &= left - 1) {
            firstEntry = Math.max(firstEntry, firstEntries[Long.numberOfTrailingZeros(left)]);
        }
        return firstEntry;
    }

    void remove(Accounts accounts) {
        subscribed.computeIfPresent(accounts, (_, count) -> count == 1 ? null : count - 1);
        count(accounts, -1);
    }

    /** Accounts move when a partition is added. */
    void onListing(Listing next) {
        if (next.partitions() != listing.partitions()) {
            listing = next;
            subscribers = new int[next.partitions()];
            subscribed.forEach(this::count);
            want(-1L >>> -subscribers.length);
            tail.forgetAll();
        }
    }

    void review(long nowNanos) {
        if (nowNanos >= reviewNanos && subscribers.length > 1) {
            reviewNanos = nowNanos + NARROWING_NANOS;
            // Its own even while it has no client, so that the tail is ready for those of a neighbour that fails.
            int own = backend.dedicatedPartition(subscribers.length);
            long needed = own == Dedicated.NONE ? 0 : 1L << own;
            for (int partition = 0; partition < subscribers.length; partition++) {
                needed |= subscribers[partition] > 0 ? 1L << partition : 0;
            }
            want(needed);
        }
    }

    /** A bit for each partition that holds any of the accounts. */
    static long partitionsOf(Accounts accounts, Listing listing) {
        long partitions = 0;
        long period = listing.period();
        for (Accounts.Slice slice : accounts.slices()) {
            long span = slice.last() - slice.first();
            long offset = Math.floorMod(slice.residue() - slice.first(), slice.modulus());

            for (int i = 0; i < period && offset <= span; i++, offset += slice.modulus()) {
                partitions |= 1L << listing.partitionOf(slice.first() + offset);
            }
        }
        return partitions;
    }

    private long count(Accounts accounts, int change) {
        long partitions = partitionsOf(accounts, listing);
        for (long left = partitions; left != 0; left &= left - 1) {
            subscribers[Long.numberOfTrailingZeros(left)] += change;
        }
        return partitions;
    }

    private void want(long partitions) {
        for (long added = partitions & ~wanted; added != 0; added &= added - 1) {
            firstEntries[Long.numberOfTrailingZeros(added)] = tail.nextEntry();
        }
        if (partitions != wanted) {
            wanted = partitions;
            backend.wantPartitions(partitions);
        }
    }
}
