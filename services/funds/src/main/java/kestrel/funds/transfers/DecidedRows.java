package kestrel.funds.transfers;

import static kestrel.state.RecordTable.NONE;

import java.util.List;
import java.util.stream.LongStream;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import kestrel.protocol.Listing;
import kestrel.protocol.Rulebook;
import kestrel.protocol.funds.Call;
import kestrel.protocol.operate.RetireBatch.Digest;
import kestrel.state.Memory;
import kestrel.state.RecordTable;
import org.jspecify.annotations.Nullable;

/**
 * What funds itself knows of the rows of a batch of transfers, whatever their sender claims: a digest of each <em>block</em>,
 * and from which row on it has passed over those of other partitions. Releases before 0.5.0 kept neither.
 */
public final class DecidedRows {
    /** So that the usual chunk is one block. */
    public static final int BLOCK_ROWS = Call.Transfers.MAX_ROWS;
    /** As the sender of a block that several keys had a part in. */
    private static final long SEVERAL = 0;

    // A block's record has its number as the second key.
    private static final int HIGH = 0;
    private static final int LOW = 1;
    private static final int SENDER = 2;
    private static final int FIELDS = 3;
    /** In a record whose second key is the complement of the number of splits that there had been. */
    private static final int FIRST_PASSED = 0;

    /** Keeps a retirement well within one message. */
    private static final int MAX_RETIRED_BLOCKS = 8192;

    private final RecordTable records;

    DecidedRows(Memory memory) {
        records = memory.addedIn(Rulebook.V0_5).newTable(FIELDS);
    }

    int size() {
        return records.size();
    }

    /** Of those of the block's rows that have been decided. */
    public @Nullable Digest digest(int batch, long block) {
        int slot = records.find(batch, block);
        return slot == NONE ? null : new Digest(records.get(slot, HIGH), records.get(slot, LOW));
    }

    public boolean isAllFrom(int batch, long block, long keyTag) {
        return keyTag != SEVERAL && records.get(records.find(batch, block), SENDER) == keyTag;
    }

    public void setDigest(int batch, long block, long high, long low, long keyTag) {
        boolean alone = records.find(batch, block) == NONE || isAllFrom(batch, block, keyTag);
        int slot = records.findOrInsert(batch, block);
        records.set(slot, HIGH, high);
        records.set(slot, LOW, low);
        records.set(slot, SENDER, alone ? keyTag : SEVERAL);
    }

    /** Whether the row's account was another partition's when its turn came. A partition never gains an account. */
    public boolean wasPassed(int batch, long row, long account, int partition, Listing listing) {
        for (int splits = 0; splits <= listing.splits().size(); splits++) {
            int slot = records.find(batch, ~splits);
            if (slot != NONE
                    && records.get(slot, FIRST_PASSED) <= row
                    && listing.partitionOf(account, splits)
                            != listing.ancestor(partition, listing.firstPartitions() + splits)) {
                return true;
            }
        }
        return false;
    }

    void notePassed(int batch, long row, int splits) {
        if (records.find(batch, ~splits) == NONE) {
            records.set(records.insert(batch, ~splits), FIRST_PASSED, row);
        }
    }

    /** Adds entries of this many words, each behind a negative name. */
    void export(int batch, long rows, int partitions, int entryWords, List<Long> words) {
        keys(batch, Math.min(rows, (long) MAX_RETIRED_BLOCKS * BLOCK_ROWS), partitions)
                .forEach(key -> {
                    words.add(~Encoder.zigzag(key));
                    for (int field = 0; field < entryWords; field++) {
                        words.add(field < FIELDS ? records.get(records.find(batch, key), field) : 0);
                    }
                });
    }

    /** Takes one entry from {@link #export}, name first. */
    void recall(int batch, List<Long> entry) {
        int slot = records.insert(batch, Decoder.unzigzag(~entry.getFirst()));
        for (int field = 0; field < FIELDS; field++) {
            records.set(slot, field, entry.get(1 + field));
        }
    }

    void remove(int batch, long rows, int partitions) {
        keys(batch, rows, partitions).forEach(key -> records.remove(records.find(batch, key)));
    }

    private LongStream keys(int batch, long rows, int partitions) {
        return LongStream.range(-partitions, Math.ceilDiv(rows, BLOCK_ROWS))
                .filter(key -> records.find(batch, key) != NONE);
    }
}
