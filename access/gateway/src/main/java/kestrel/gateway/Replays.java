package kestrel.gateway;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.BitSet;
import java.util.function.LongConsumer;
import kestrel.platform.Platform;
import kestrel.platform.RarePath;

/**
 * Catches up subscriptions that are a little behind, as after a reconnect, by giving each only its own entries from the
 * in-memory {@link Tail}. One that has missed much is left to a catch-up feed, which it can share with others like it.
 * But such a feed reads everybody's entries, and must outrun the live one. So a few long replays a second are made too,
 * for the busy clients that send most of a crowd's requests.
 *
 * <p>Work is counted in bytes of entries to decode, and other steps by what they cost beside that.
 */
final class Replays {
    private static final long WORK_PER_SUBSCRIPTION = 2048;
    /** Of one subscription's search. */
    private static final long MOST_STEPS = 32_768;

    /** A replay is short if it has no more entries than this, and in no log more bytes than that. */
    private static final int SHORT_ENTRIES = 512;

    private static final long SHORT_BYTES = 16 << 10;
    /** Of a long one. */
    private static final int MOST_ENTRIES = 8192;

    private static final long MOST_BYTES = 1 << 20;
    /** Long replays earn a byte in this time, and can save up a second's worth. */
    private static final long NANOS_PER_LONG_BYTE = 60;

    private static final long SAVING_NANOS = 1_000_000_000;

    private final Platform platform;
    private final Tail tail;
    private final ShardFeeds[] shards;
    private final SubscriptionIndex index;
    private final ArrayDeque<Subscription> queue = new ArrayDeque<>();

    // Of the subscription that is being served.
    /** For each log, the first entry that it has not had. */
    private final long[] firstEntries;

    private final long[] missedBytes;
    private final long[] missed = new long[MOST_ENTRIES];
    private final LongConsumer onFound = this::onFound;
    private long oldestEntry;
    private int missedCount;

    private long longSpentUntilNanos = Long.MIN_VALUE;

    Replays(Platform platform, Tail tail, ShardFeeds[] shards, SubscriptionIndex index) {
        this.platform = platform;
        this.tail = tail;
        this.shards = shards;
        this.index = index;
        firstEntries = new long[shards.length];
        missedBytes = new long[shards.length];
    }

    void add(Subscription subscription, int shard) {
        if (subscription.awaitsReplayIn.isEmpty()) {
            queue.add(subscription);
        }
        subscription.awaitsReplayIn.set(shard);
    }

    boolean isEmpty() {
        return queue.isEmpty();
    }

    /** Returns the work done, which is above the allowance by one subscription's at most. */
    long serve(long allowance) {
        long work = 0;
        while (work < allowance && !queue.isEmpty()) {
            Subscription next = queue.removeFirst();
            BitSet logs = (BitSet) next.awaitsReplayIn.clone();
            next.awaitsReplayIn.clear();
            long t0=System.nanoTime(); work += next.closed ? 0 : WORK_PER_SUBSCRIPTION + serve(next, logs);kestrel.platform.Tr.at("gReplay",System.nanoTime()-t0);
        }
        return work;
    }

    private long serve(Subscription subscription, BitSet logs) {
        locate(subscription, logs);
        missedCount = 0;
        long work = tail.findEntries(subscription.accounts, oldestEntry, MOST_STEPS, onFound);
        if (work > MOST_STEPS || missedCount > MOST_ENTRIES || subscription.sink.isCongested()) {
            logs.stream().forEach(log -> shards[log].catchUp(subscription));
            return work;
        }
        sortMissed();
        boolean takesAll = isShort() || affordsLong(Arrays.stream(missedBytes).sum());
        if (!takesAll && missedCount > SHORT_ENTRIES) {
            logs.stream().forEach(log -> shards[log].catchUp(subscription));
            return work;
        }
        SubscriptionIndex own = missedCount == 0 ? index : index.of(subscription);
        for (int i = 0; i < missedCount && !subscription.closed; i++) {
            int log = tail.logOf(missed[i]);
            if (!logs.get(log)) {
                continue;
            }
            Feed feed = new Feed(log, tail.readOnly(missed[i]));
            feed.advance(subscription.cursor);
            if (!takesAll && missedBytes[log] > SHORT_BYTES) {
                logs.clear(log);
                shards[log].catchUp(subscription);
            } else {
                platform.reached(RarePath.REPLAYED_FROM_TAIL);
                work += tail.lengthOf(missed[i]);
                logs.set(log, shards[log].replay(feed, subscription, own));
            }
        }
        for (int log = logs.nextSetBit(0); log >= 0 && !subscription.closed; log = logs.nextSetBit(log + 1)) {
            shards[log].place(subscription.cursor);
            shards[log].add(subscription);
        }
        return work;
    }

    private boolean isShort() {
        for (long bytes : missedBytes) {
            if (bytes > SHORT_BYTES) {
                return false;
            }
        }
        return missedCount <= SHORT_ENTRIES;
    }

    private boolean affordsLong(long bytes) {
        long nowNanos = platform.nanos();
        long untilNanos = Math.max(longSpentUntilNanos, nowNanos - SAVING_NANOS) + bytes * NANOS_PER_LONG_BYTE;
        if (bytes > MOST_BYTES || untilNanos > nowNanos) {
            return false;
        }
        longSpentUntilNanos = untilNanos;
        return true;
    }

    /** Leaves only those logs in which the tail has the subscription's place. */
    private void locate(Subscription subscription, BitSet logs) {
        Arrays.fill(firstEntries, Long.MAX_VALUE);
        oldestEntry = Long.MAX_VALUE;
        tail.entriesAfter(logs, subscription, firstEntries);
        for (int log = logs.nextSetBit(0); log >= 0; log = logs.nextSetBit(log + 1)) {
            if (firstEntries[log] == Tail.NONE) {
                firstEntries[log] = Long.MAX_VALUE;
                logs.clear(log);
                shards[log].catchUp(subscription);
            }
            oldestEntry = Math.min(oldestEntry, firstEntries[log]);
        }
    }

    private void onFound(long entry) {
        if (entry >= oldestEntry && missedCount <= MOST_ENTRIES && entry >= firstEntries[tail.logOf(entry)]) {
            if (missedCount < MOST_ENTRIES) {
                missed[missedCount] = entry;
            }
            missedCount++;
        }
    }

    /** Leaves each entry once, oldest first. */
    private void sortMissed() {
        Arrays.sort(missed, 0, missedCount);
        Arrays.fill(missedBytes, 0);
        int kept = 0;
        for (int i = 0; i < missedCount; i++) {
            if (kept == 0 || missed[kept - 1] != missed[i]) {
                missed[kept++] = missed[i];
                missedBytes[tail.logOf(missed[i])] += tail.lengthOf(missed[i]);
            }
        }
        missedCount = kept;
    }
}
