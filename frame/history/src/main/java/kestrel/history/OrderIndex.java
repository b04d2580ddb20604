package kestrel.history;

import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableSet;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import kestrel.log.Entry;
import kestrel.log.Folder;
import kestrel.platform.DiskFile;
import kestrel.protocol.Bytes;
import kestrel.protocol.Encoder;
import kestrel.protocol.MalformedException;

/**
 * For each segment of a shard's log, a Bloom filter of the accounts and orders that it has events of. A file is a row of blocks: the
 * first says where its segment ends and how many follow, and a key sets seven bits in one of the others. Each block ends with a check,
 * so a look-up reads two. A file that is missing or damaged only makes a search read the segment. {@link MergedOrders} say which files are worth a look. Every call blocks.
 */
record OrderIndex(Drafts drafts, long segmentBytes, MergedOrders merged) {
    /** In place of an id, since none is negative. */
    static final long ANY_ORDER = -1;

    private static final String SUFFIX = ".index";
    private static final long FORMAT_VERSION = 1;
    private static final int WORDS = 7;
    private static final int BLOCK_BYTES = (WORDS + 1) * Long.BYTES;
    /** That is about 17 requests, and one segment in a few thousand is then read in vain. */
    private static final int LOG_BYTES_PER_BLOCK = 512;

    private static final int BITS_OF_SHIFT = 6;

    OrderIndex(Drafts drafts, long segmentBytes) {
        this(drafts, segmentBytes, new MergedOrders(drafts.folder(), segmentBytes));
    }

    Folder folder() {
        return drafts.folder();
    }

    /** Where the segment that starts at a position ends, if it surely has none of those keys, and otherwise that position. */
    long skip(long position, long[] accounts, long[] orders) {
        String path = folder().numbered(position, SUFFIX);
        byte[] block = new byte[BLOCK_BYTES];
        try (DiskFile file = folder().disk().open(path)) {
            read(file, position, 0, block);
            long end = Bytes.getLong(block, 0);
            long blocks = Bytes.getLong(block, Long.BYTES);
            long[] hashes = LongStream.of(accounts)
                    .flatMap(account -> LongStream.of(orders).map(order -> hash(position, account, order)))
                    .boxed()
                    // In the file's order, which lets storage read ahead.
                    .sorted(Comparator.comparingLong(hash -> blockOf(hash, blocks)))
                    .mapToLong(Long::longValue)
                    .toArray();
            for (long hash : hashes) {
                read(file, position, blockOf(hash, blocks), block);
                if (IntStream.range(0, WORDS)
                        .allMatch(word -> (Bytes.getLong(block, word * Long.BYTES) & bit(hash, word)) != 0)) {
                    return position;
                }
            }
            return end;
        } catch (MalformedException _) {
            folder().disk().delete(path);
            return position;
        } catch (UncheckedIOException _) {
            return position;
        }
    }

    /** Drops the files of what has expired, and returns the starts of the sealed segments that have none, the latest first. */
    List<Long> unindexed(LogFiles log) {
        NavigableSet<Long> starts = log.stretches(segmentBytes);
        long first = starts.isEmpty() ? 0 : starts.first();
        for (long indexed : folder().numbers(SUFFIX)) {
            starts.remove(indexed);
            if (indexed < first) {
                folder().disk().delete(folder().numbered(indexed, SUFFIX));
            }
        }
        return List.copyOf(
                starts.headSet(log.end() / segmentBytes * segmentBytes, false).reversed());
    }

    /** Indexes a segment unless the twin has, as far as it can be read. It fills {@code out}, since garbage would pause the shards. */
    void write(LogFiles log, long start, Encoder out) {
        if (folder().disk().exists(folder().numbered(start, SUFFIX))) {
            return;
        }
        int blocks = (int) Math.max(1, segmentBytes / LOG_BYTES_PER_BLOCK);
        out.clear().reserve((blocks + 1) * BLOCK_BYTES);
        byte[] bytes = out.array();
        Arrays.fill(bytes, 0, out.size(), (byte) 0);
        OrderEvents events = new OrderEvents();
        Filling filling = new Filling(start, blocks, bytes);
        long end = start;
        try {
            while (end / segmentBytes == start / segmentBytes) {
                Entry entry = log.at(end, LogFiles.BULK_BYTES);
                events.of(entry.stamp(), entry.payload(), filling);
                end = entry.end();
            }
        } catch (LogFiles.Unreadable _) {
            // A search reads on from there.
        }
        filling.flush();
        if (end > start) {
            Bytes.putLong(bytes, 0, end);
            Bytes.putLong(bytes, Long.BYTES, blocks);
            store(start, out);
        }
    }

    /** With no sync, which a log's could wait behind. What a crash leaves fails its checks. */
    private void store(long start, Encoder out) {
        for (int at = 0; at < out.size(); at += BLOCK_BYTES) {
            Bytes.putLong(out.array(), at + WORDS * Long.BYTES, check(start, at / BLOCK_BYTES, out.array(), at));
        }
        drafts.store(folder().numbered(start, SUFFIX), draft -> draft.append(out));
    }

    private void read(DiskFile file, long start, long number, byte[] block) {
        if (file.read(number * BLOCK_BYTES, block, 0, BLOCK_BYTES) < BLOCK_BYTES
                || Bytes.getLong(block, WORDS * Long.BYTES) != check(start, number, block, 0)) {
            throw new MalformedException("an index file is damaged");
        }
    }

    private long check(long start, long number, byte[] bytes, int at) {
        return hash(start, folder().clusterId() + FORMAT_VERSION, number) + Bytes.crc32c(bytes, at, WORDS * Long.BYTES);
    }

    /** It differs between segments, so that no key is mistaken in all of them. */
    private static long hash(long start, long account, long order) {
        return Stretch.mix(Stretch.mix(account * 0x9E37_79B9_7F4A_7C15L + start) + order);
    }

    private static long blockOf(long hash, long blocks) {
        return 1 + Math.unsignedMultiplyHigh(Stretch.mix(hash), blocks);
    }

    /** From the hash's high end, which is the better mixed. */
    private static long bit(long hash, int word) {
        return 1L << (hash >>> (Long.SIZE - BITS_OF_SHIFT * (word + 1)));
    }

    /** Sets the keys' bits in groups. A filter is larger than a core's cache, and a group's misses then overlap. */
    private static final class Filling implements OrderEvents.Filter {
        private static final int GROUP = 256;
        private static final int RECENT_ACCOUNTS = 1024;

        private final long start;
        private final int blocks;
        private final byte[] bytes;
        private final long[] hashes = new long[GROUP];
        private final int[] offsets = new int[GROUP];
        private final int[] fetched = new int[GROUP];
        private final long[] recentAccounts = new long[RECENT_ACCOUNTS];
        private int count;

        Filling(long start, int blocks, byte[] bytes) {
            this.start = start;
            this.blocks = blocks;
            this.bytes = bytes;
            // No slot starts with an account that belongs there.
            Arrays.setAll(recentAccounts, slot -> slot + 1);
        }

        @Override
        public boolean wants(long account, long order) {
            add(hash(start, account, order));
            int slot = (int) account & (RECENT_ACCOUNTS - 1);
            if (recentAccounts[slot] != account) {
                recentAccounts[slot] = account;
                add(hash(start, account, ANY_ORDER));
            }
            return false;
        }

        void flush() {
            // Only the fetch matters here. A block may lie across two cache lines.
            for (int i = 0; i < count; i++) {
                fetched[i] = bytes[offsets[i]] + bytes[offsets[i] + BLOCK_BYTES - 1];
            }
            for (int i = 0; i < count; i++) {
                for (int word = 0, at = offsets[i]; word < WORDS; word++, at += Long.BYTES) {
                    Bytes.putLong(bytes, at, Bytes.getLong(bytes, at) | bit(hashes[i], word));
                }
            }
            count = 0;
        }

        private void add(long hash) {
            hashes[count] = hash;
            offsets[count] = (int) blockOf(hash, blocks) * BLOCK_BYTES;
            if (++count == GROUP) {
                flush();
            }
        }
    }
}
