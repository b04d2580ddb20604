package kestrel.history;

import java.util.Arrays;
import kestrel.log.Cursor;
import kestrel.log.Entry;
import kestrel.log.Folder;
import kestrel.protocol.Bytes;
import kestrel.protocol.Encoder;
import kestrel.protocol.ledger.LedgerReader;
import kestrel.protocol.ledger.LedgerRecord;
import kestrel.protocol.ledger.LedgerTrade;
import kestrel.protocol.ledger.PostingSink;
import kestrel.protocol.operate.RetireBatch;
import kestrel.state.Memory;
import kestrel.state.RecordTable;

/** Makes the index file of one stretch. It reuses its memory, since garbage would pause settlement's own thread. */
final class StretchWriter {
    /** An account with this many postings in a stretch gets sums, and rows for its orders. */
    static final int BUSY_POSTINGS = 32;

    private static final int ROWS_PER_BUCKET = 256;
    private static final int COUNTERS = 1 << 22;

    private final Folder folder;
    private final Drafts drafts;
    private final LedgerReader reader = new LedgerReader();
    /** By an account's hash. Accounts that share one only pass for busy sooner. */
    private final byte[] postings;

    private final RecordTable sums = new Memory().newTable(1);
    /** Keeps most repeated rows out of the sort. */
    private final long[] recent = new long[4096];

    private final Longs rows = new Longs();
    private final Longs sumSlots = new Longs();
    private final Encoder out = new Encoder();
    private final PostingSink count = (account, _, _) -> count(account);
    private final PostingSink post = this::post;
    private long from;
    private long offset;
    private long firstStamp;

    StretchWriter(Drafts drafts, int stretchBytes) {
        this.drafts = drafts;
        folder = drafts.folder();
        postings = new byte[Math.min(COUNTERS, Integer.highestOneBit(stretchBytes))];
    }

    /** Indexes the entries that start within {@code bytes} of {@code start}, all of which the files must have. */
    Stretch write(LogFiles ledger, long start, int bytes) {
        from = start;
        countPostings(ledger, bytes);
        rows.clear();
        Arrays.fill(recent, -1);
        for (int slot = 1; slot < sums.slotLimit(); slot++) {
            if (sums.inUse(slot)) {
                sums.remove(slot);
            }
        }
        Entry entry = ledger.at(from, LogFiles.BULK_BYTES);
        firstStamp = entry.stamp();
        for (offset = 0; ; entry = ledger.at(from + offset, LogFiles.BULK_BYTES)) {
            index(entry);
            if (entry.end() >= from + bytes) {
                break;
            }
            offset = entry.end() - from;
        }
        int bucketBits = Integer.SIZE - Integer.numberOfLeadingZeros(rows.size() / ROWS_PER_BUCKET);
        Stretch stretch = new Stretch(
                0, from, new Cursor(entry.end(), entry.chain()), from + offset, firstStamp, entry.stamp(), bucketBits);
        encode(stretch);
        drafts.store(stretch.path(folder), draft -> {
            draft.append(out);
            draft.sync();
        });
        return stretch;
    }

    private void countPostings(LogFiles ledger, int bytes) {
        Arrays.fill(postings, (byte) 0);
        for (long position = from; position < from + bytes; ) {
            Entry entry = ledger.at(position, LogFiles.BULK_BYTES);
            reader.wrap(entry.payload());
            while (reader.hasNext()) {
                reader.next();
                reader.postings(count);
            }
            position = entry.end();
        }
    }

    private void index(Entry entry) {
        reader.wrap(entry.payload());
        while (reader.hasNext()) {
            LedgerRecord kind = reader.next();
            firstStamp = Math.min(firstStamp, reader.timeStamp(entry.stamp()));
            if (kind == LedgerRecord.TRADE) {
                LedgerTrade trade = reader.trade;
                fileOrder(trade.makerAccount, trade.makerOrder);
                fileOrder(trade.takerAccount, trade.takerOrder);
                file(Stretch.Key.TRADES, trade.pair, trade.tradeSeq / Stretch.TRADE_RUN, 0);
            } else if (kind == LedgerRecord.OPERATION && reader.operated().operation() instanceof RetireBatch move) {
                file(Stretch.Key.RETIRED_BATCH, move.id().high(), move.id().low(), offset);
            } else if (kind == LedgerRecord.OPERATION) {
                file(Stretch.Key.OPERATIONS, 0, 0, offset);
            }
            reader.postings(post);
        }
    }

    private void fileOrder(long account, long order) {
        if (isBusy(account)) {
            file(Stretch.Key.ORDER, account, order, offset);
        }
    }

    private void post(long account, int asset, long units) {
        if (account == PostingSink.OUTSIDE_WORLD) {
            return;
        }
        file(Stretch.Key.ACCOUNT, account, 0, offset);
        if (isBusy(account)) {
            sums.add(sums.findOrInsert(account, asset), 0, units);
        }
    }

    private void count(long account) {
        int counter = counter(account);
        postings[counter] = (byte) Math.min(BUSY_POSTINGS, postings[counter] + 1);
    }

    private boolean isBusy(long account) {
        return postings[counter(account)] == BUSY_POSTINGS;
    }

    private int counter(long account) {
        return Stretch.hash(from, Stretch.Key.ACCOUNT, account, 0) & (postings.length - 1);
    }

    private void file(Stretch.Key key, long first, long second, long entryOffset) {
        int hash = Stretch.hash(from, key, first, second);
        long row = (long) hash << Stretch.OFFSET_BITS | entryOffset;
        int place = hash & (recent.length - 1);
        if (recent[place] != row) {
            recent[place] = row;
            rows.add(row);
        }
    }

    private void encode(Stretch stretch) {
        rows.sort();
        sumSlots.clear();
        for (int slot = 1; slot < sums.slotLimit(); slot++) {
            if (sums.inUse(slot)) {
                long bucket = stretch.bucketOf(Stretch.hash(from, Stretch.Key.SUMS, sums.keyA(slot), 0));
                sumSlots.add(bucket << Integer.SIZE | slot);
            }
        }
        sumSlots.sort();
        int buckets = 1 << stretch.bucketBits();
        stretch.write(folder, out.clear());
        int directory = out.reserve((buckets + 1) * Integer.BYTES);
        for (int bucket = 0, row = 0, sum = 0; bucket < buckets; bucket++) {
            int start = out.size();
            Bytes.putInt(out.array(), directory + bucket * Integer.BYTES, start);
            out.i32(stretch.tag(bucket));
            // From one less, so that every difference is positive and zero can end them.
            for (long last = stretch.firstRow(bucket) - 1;
                    row < rows.size() && rows.get(row) < stretch.firstRow(bucket + 1);
                    row++) {
                if (rows.get(row) != last) {
                    out.varint(rows.get(row) - last);
                    last = rows.get(row);
                }
            }
            out.varint(0);
            for (; sum < sumSlots.size() && sumSlots.get(sum) >>> Integer.SIZE == bucket; sum++) {
                int slot = (int) sumSlots.get(sum);
                out.varint(sums.keyA(slot)).varint(sums.keyB(slot)).signed(sums.get(slot, 0));
            }
            out.i32(Bytes.crc32c(out.array(), start, out.size() - start));
        }
        Bytes.putInt(out.array(), directory + buckets * Integer.BYTES, out.size());
    }
}
