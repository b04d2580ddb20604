package kestrel.gateway;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.BitSet;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;
import kestrel.protocol.Decoder;
import kestrel.protocol.client.Accounts;
import kestrel.protocol.client.ReportCursor;
import org.jspecify.annotations.Nullable;

/**
 * The last seconds of every log that the live feeds have read, indexed by account. With it, what a client that resumes costs the gateway
 * depends on what that client has missed, and not on everybody's traffic.
 *
 * <p>All logs share one ring of longs. An entry is named by its index there, and is followed by a <em>mention</em> of each account that
 * it concerns. The mentions of a bucket of accounts form a chain, from the newest back. Mentions are linked
 * a group at a time: each link reads a random place of a large table, and in a group those misses of the cache overlap.
 *
 * <pre>
 * entry:   log, payload's length | checksums before, after | position before | stamp before | position after | stamp | payload...
 * mention: distance to the bucket's last mention (28 bits) | distance to the entry (24) | the account's bits above its bucket (12)
 * </pre>
 */
final class Tail {
    static final long NONE = -1;

    private static final int LOG_AND_LENGTH = 0;
    private static final int CHAINS = 1;
    private static final int POSITION_BEFORE = 2;
    private static final int STAMP_BEFORE = 3;
    private static final int POSITION = 4;
    private static final int STAMP = 5;
    private static final int PAYLOAD = 6;

    private static final int CHECK_BITS = 12;
    private static final long CHECK_MASK = (1 << CHECK_BITS) - 1;
    private static final int ENTRY_BITS = 24;
    private static final long ENTRY_MASK = (1 << ENTRY_BITS) - 1;
    private static final int LINK_SHIFT = ENTRY_BITS + CHECK_BITS;
    private static final long FARTHEST = (1L << (Long.SIZE - LINK_SHIFT)) - 1;

    /** A longer entry is not kept. Its mentions stay within reach of it, since none stands for less than a byte of it. */
    private static final int MOST_ENTRY_BYTES = 8 << 20;
    /** Large enough to be made in the old generation, so that no young collection copies a page. */
    private static final int PAGE_LONGS = 16_384;

    private static final int DIRECTORY_PAGE_LONGS = 512;
    private static final int BYTES_PER_BUCKET = 512;
    private static final int MOST_BUCKETS = 1 << 19;
    private static final int MOST_UNLINKED = 256;
    private static final long TRIM_NANOS = 100_000_000;

    private record Mark(long nanos, long end) {}

    private final long capacityLongs;
    private final long keepNanos;
    private final LongRing ring = new LongRing(PAGE_LONGS);
    /** For each log, the position before each of its entries and that entry. The entries are consecutive, and end at the live feed. */
    private final LongRing[] directories;
    /** Each bucket's newest mention. One more is for what concerns every account. */
    private final long[] heads;

    private final long[] unlinked = new long[MOST_UNLINKED];
    private final int[] unlinkedBuckets = new int[MOST_UNLINKED];
    private final long[] links = new long[MOST_UNLINKED];
    private int unlinkedCount;

    // Of the search that is under way: its logs, and by log the position that it looks for.
    private final int[] searched;
    private final long[] sought;

    private final int bucketBits;
    private final ArrayDeque<Mark> marks = new ArrayDeque<>();
    private final Decoder payload = new Decoder();
    private byte[] payloadBytes = {};
    private long newestEntry = NONE;
    private long trimNanos;

    Tail(int logs, long capacityBytes, long keepNanos) {
        this.keepNanos = keepNanos;
        capacityLongs = Math.min(capacityBytes / Long.BYTES, FARTHEST / 2);
        int buckets = Integer.highestOneBit(Math.clamp(capacityBytes / BYTES_PER_BUCKET, 1, MOST_BUCKETS));
        bucketBits = Integer.numberOfTrailingZeros(buckets);
        heads = new long[buckets + 1];
        searched = new int[logs];
        sought = new long[logs];
        directories = new LongRing[logs];
        Arrays.setAll(directories, _ -> new LongRing(DIRECTORY_PAGE_LONGS));
        // Zero is then no entry's index, and ends a chain.
        ring.add(0);
    }

    /** Keeps the entry that a live feed has just given. The accounts that are mentioned from now on are that entry's. */
    void keep(Feed live, Decoder entry) {
        int length = entry.remaining();
        if (length > MOST_ENTRY_BYTES) {
            newestEntry = NONE;
            forget(live.shard);
            return;
        }
        ring.dropBefore(ring.end() - capacityLongs);
        newestEntry = ring.end();
        directories[live.shard].add(live.positionBefore);
        directories[live.shard].add(newestEntry);
        ring.add(pack(live.shard, length));
        ring.add(pack(live.chainBefore, live.stream.chain()));
        ring.add(live.positionBefore);
        ring.add(live.stampBefore);
        ring.add(live.stream.position());
        ring.add(live.stream.stamp());
        ring.addBytes(entry.array(), entry.offset(), length);
    }

    void mention(long account) {
        mention(bucketOf(account), checkOf(account));
    }

    void mentionEveryone() {
        mention(heads.length - 1, 0);
    }

    /** For when the next entries do not continue those that are kept, or will have events of a kind that those lack. */
    void forget(int log) {
        directories[log].dropBefore(directories[log].end());
    }

    void forgetAll() {
        IntStream.range(0, directories.length).forEach(this::forget);
    }

    void trim(long nowNanos) {
        if (nowNanos < trimNanos) {
            return;
        }
        trimNanos = nowNanos + TRIM_NANOS;
        marks.add(new Mark(nowNanos, ring.end()));
        while (!marks.isEmpty() && nowNanos - marks.getFirst().nanos >= keepNanos) {
            ring.dropBefore(marks.removeFirst().end);
        }
        for (LongRing directory : directories) {
            directory.dropBefore(search(directory, 1, ring.first()));
        }
    }

    /** A quick test, which errs only towards true. */
    boolean mayHold(int log, ReportCursor cursor) {
        LongRing directory = directories[log];
        return directory.first() < directory.end()
                && directory.get(directory.first()) <= cursor.position(log)
                && !cursor.isInGap(log);
    }

    /** No entry that is kept from now on has a lower name. */
    long nextEntry() {
        return ring.end();
    }

    /** The entry that follows its cursor, or {@link #NONE} if that is not kept for its accounts, or the cursor is false. */
    long entryAfter(int log, Subscription reader) {
        return entryAt(log, reader, search(directories[log], 0, reader.cursor.position(log)));
    }

    /**
     * Fills in {@link #entryAfter} for each of the logs. Nearly every step of a search misses the cache, so the searches take their
     * steps together, and the misses overlap.
     */
    void entriesAfter(BitSet logs, Subscription reader, long[] entries) {
        long most = 0;
        int count = 0;
        for (int log = logs.nextSetBit(0); log >= 0; log = logs.nextSetBit(log + 1)) {
            searched[count++] = log;
            sought[log] = reader.cursor.position(log);
            entries[log] = directories[log].first();
            most = Math.max(most, directories[log].end() - directories[log].first());
        }
        // Each ends at its last row that is not beyond the cursor.
        for (long step = Long.highestOneBit(most); step > 1; step >>= 1) {
            narrow(count, step, entries);
        }
        for (int i = 0; i < count; i++) {
            entries[searched[i]] = entryAt(searched[i], reader, entries[searched[i]]);
        }
    }

    /** A method of its own is called often enough to be optimised before a crowd comes, or in its first milliseconds. */
    private void narrow(int count, long step, long[] rows) {
        for (int i = 0; i < count; i++) {
            int log = searched[i];
            LongRing directory = directories[log];
            long row = rows[log] + step;
            if (row < directory.end()) {
                rows[log] += step & ~((sought[log] - directory.get(row)) >> (Long.SIZE - 1));
            }
        }
    }

    private long entryAt(int log, Subscription reader, long row) {
        ReportCursor cursor = reader.cursor;
        LongRing directory = directories[log];
        if (cursor.isInGap(log) || row == directory.end() || directory.get(row) != cursor.position(log)) {
            return NONE;
        }
        long entry = directory.get(row + 1);
        return entry >= Math.max(ring.first(), reader.firstTailEntry)
                        && high(ring.get(entry + CHAINS)) == cursor.chain(log)
                ? entry
                : NONE;
    }

    int logOf(long entry) {
        return high(ring.get(entry + LOG_AND_LENGTH));
    }

    int lengthOf(long entry) {
        return (int) ring.get(entry + LOG_AND_LENGTH);
    }

    /**
     * Gives {@code found} every entry from {@code oldest} on that concerns the accounts, in no order, perhaps several times, and
     * perhaps with a few others.
     *
     * @return the buckets and mentions that it visited. If that is above {@code limit}, it has given up
     */
    long findEntries(Accounts accounts, long oldest, long limit, LongConsumer found) {
        link();
        long work = walk(heads.length - 1, 0, oldest, limit, found);
        for (Accounts.Slice slice : accounts.slices()) {
            long offset = Math.floorMod(slice.residue() - slice.first(), slice.modulus());
            long later = Math.floorDiv(slice.last() - slice.first() - offset, slice.modulus());
            if (later > limit - work) {
                return limit + 1;
            }
            for (long i = 0; i <= later && work <= limit; i++) {
                long account = slice.first() + offset + i * slice.modulus();
                work += 1 + walk(bucketOf(account), checkOf(account), oldest, limit - work, found);
            }
        }
        return work;
    }

    /** Reads the entry's log from just before it. */
    Reading readFrom(long entry) {
        return new Reading(entry, search(directories[logOf(entry)], 1, entry));
    }

    /** Gives that entry and no other, which saves finding its place among them. */
    Reading readOnly(long entry) {
        return new Reading(entry, NONE);
    }

    private void mention(int bucket, long check) {
        if (newestEntry != NONE) {
            long index = ring.end();
            ring.add((index - newestEntry) << CHECK_BITS | check);
            unlinked[unlinkedCount] = index;
            unlinkedBuckets[unlinkedCount++] = bucket;
            if (unlinkedCount == MOST_UNLINKED) {
                link();
            }
        }
    }

    /** As many misses overlap as the processor's window holds turns of the first loop, so that does little else. */
    private void link() {
        long[] newest = heads;
        long[] indexes = unlinked;
        int[] buckets = unlinkedBuckets;
        long[] before = links;
        for (int i = 0, count = unlinkedCount; i < count; i++) {
            before[i] = newest[buckets[i]];
            newest[buckets[i]] = indexes[i];
        }
        for (int i = 0; i < unlinkedCount; i++) {
            if (indexes[i] >= ring.first()) {
                ring.setBits(indexes[i], Math.min(indexes[i] - before[i], FARTHEST) << LINK_SHIFT);
            }
        }
        unlinkedCount = 0;
    }

    private long walk(int bucket, long check, long oldest, long limit, LongConsumer found) {
        long steps = 0;
        for (long index = heads[bucket]; index > oldest && steps <= limit; steps++) {
            long mention = ring.get(index);
            if ((mention & CHECK_MASK) == check) {
                found.accept(index - (mention >>> CHECK_BITS & ENTRY_MASK));
            }
            index -= mention >>> LINK_SHIFT;
        }
        return steps;
    }

    /** Neighbouring accounts have neighbouring buckets, so a range of them is read in a few cache lines. */
    private int bucketOf(long account) {
        return (int) account & (heads.length - 2);
    }

    private long checkOf(long account) {
        return account >>> bucketBits & CHECK_MASK;
    }

    /** The first row whose column is at least the value, or the directory's end. */
    private static long search(LongRing directory, int column, long value) {
        long low = directory.first() / 2;
        long high = directory.end() / 2;
        while (low < high) {
            long middle = (low + high) >>> 1;
            if (directory.get(2 * middle + column) < value) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return 2 * low;
    }

    private static long pack(int high, int low) {
        return (long) high << Integer.SIZE | Integer.toUnsignedLong(low);
    }

    private static int high(long packed) {
        return (int) (packed >> Integer.SIZE);
    }

    /** One log's entries from memory. A payload is valid until any reading gives the next. */
    final class Reading implements Backend.ShardStream {
        private final LongRing directory;
        private final long firstEntry;
        /** Of the next entry, unless only the first is wanted. */
        private long row;

        private long position;
        private int chain;
        private long stamp;

        private Reading(long entry, long row) {
            this.row = row;
            firstEntry = entry;
            directory = directories[logOf(entry)];
            position = ring.get(entry + POSITION_BEFORE);
            chain = high(ring.get(entry + CHAINS));
            stamp = ring.get(entry + STAMP_BEFORE);
        }

        /** Whether the tail has dropped what comes next. */
        boolean isOutrun() {
            return row < directory.first()
                    || (row < directory.end()
                            && (directory.get(row) != position || directory.get(row + 1) < ring.first()));
        }

        @Override
        public @Nullable Decoder next() {
            if (row == NONE) {
                return position == ring.get(firstEntry + POSITION_BEFORE) ? read(firstEntry) : null;
            }
            if (row == directory.end() || isOutrun()) {
                return null;
            }
            row += 2;
            return read(directory.get(row - 1));
        }

        private Decoder read(long entry) {
            position = ring.get(entry + POSITION);
            chain = (int) ring.get(entry + CHAINS);
            stamp = ring.get(entry + STAMP);
            int length = lengthOf(entry);
            if (payloadBytes.length < length + Long.BYTES) {
                payloadBytes = new byte[2 * length + Long.BYTES];
            }
            ring.copyBytes(entry + PAYLOAD, length, payloadBytes);
            return payload.wrap(payloadBytes, 0, length);
        }

        @Override
        public boolean isOpen() {
            return true;
        }

        @Override
        public boolean isReachable() {
            return true;
        }

        @Override
        public boolean isExpired() {
            return false;
        }

        @Override
        public long waitingBytes() {
            return 0;
        }

        @Override
        public long position() {
            return position;
        }

        @Override
        public int chain() {
            return chain;
        }

        @Override
        public long stamp() {
            return stamp;
        }

        /** A sync waits until its subscription is on the live feed. */
        @Override
        public long watermark() {
            return 0;
        }

        @Override
        public void close() {}
    }
}
