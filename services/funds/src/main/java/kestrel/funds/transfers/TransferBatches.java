package kestrel.funds.transfers;

import static kestrel.state.RecordTable.NONE;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import kestrel.funds.sessions.Sessions;
import kestrel.protocol.Reason;
import kestrel.protocol.Rulebook;
import kestrel.protocol.operate.RetireBatch;
import kestrel.protocol.operate.RetireBatch.Digest;
import kestrel.state.LongArray;
import kestrel.state.Memory;
import kestrel.state.RecordTable;
import kestrel.state.Rules;
import org.jspecify.annotations.Nullable;

/** How far each batch of transfers has come, and which of its rows failed. Rows are decided in order. */
public final class TransferBatches {
    /** The next row of a batch whose results were too many to keep. None of its rows may be decided again. */
    public static final long FORGOTTEN = Long.MAX_VALUE;

    private static final int HASH_HIGH = 0;
    private static final int HASH_LOW = 1;
    private static final int NEXT_ROW = 2;
    private static final int FAILED_ROWS = 3;
    /** A record of failures has a byte for each of this many rows. */
    private static final int GROUP_ROWS = 64;

    private static final int GROUP_WORDS = GROUP_ROWS / Long.BYTES;
    private static final int MAX_GROUPS = 1 << 18;
    /** A retirement is one record of the funds log, so a batch with more is retired without its results. */
    private static final int MAX_RETIRED_GROUPS = 1024;

    /** Of the larger kind of record. */
    public static final int BYTES = RecordTable.bytesPerRecord(GROUP_WORDS);

    public final DecidedRows rows;
    private final Rules rules;
    /** By batch, the failed rows since it came into memory, without any that a release before 0.5.0 counted. */
    private final LongArray trueFailures;

    private final RecordTable batches;
    private final RecordTable failures;
    private final RetiredIds retired;

    public TransferBatches(Memory memory, Rules rules) {
        this.rules = rules;
        rows = new DecidedRows(memory);
        trueFailures = memory.addedIn(Rulebook.V0_5).newArray();
        batches = memory.newTable(FAILED_ROWS + 1);
        failures = memory.newTable(GROUP_WORDS);
        retired = new RetiredIds(memory);
    }

    public int records() {
        return batches.size() + failures.size() + rows.size();
    }

    public int slotLimit() {
        return batches.slotLimit();
    }

    public int find(Digest id) {
        return batches.find(id.high(), id.low());
    }

    /** False if the id has certainly never gone to the ledger. */
    public boolean mayBeRetired(Digest id) {
        return retired.mayHold(id);
    }

    /** All that is known of the batch in a slot. Null if there is none. */
    public @Nullable RetireBatch retirement(int slot, int partition, int partitions) {
        if (!batches.inUse(slot)) {
            return null;
        }
        Digest id = id(slot);
        List<Long> words = new ArrayList<>();
        for (long group = 0; group < groupsToSearch(slot); group++) {
            int found = failures.find(slot, group);
            if (found != NONE) {
                if (words.size() == MAX_RETIRED_GROUPS * (1 + GROUP_WORDS)) {
                    return new RetireBatch(false, id, contents(slot), partition, partitions, FORGOTTEN, List.of());
                }
                words.add(group);
                IntStream.range(0, GROUP_WORDS).forEach(word -> words.add(failures.get(found, word)));
            }
        }
        rows.export(slot, rowsKept(slot), partitions, GROUP_WORDS, words);
        return new RetireBatch(false, id, contents(slot), partition, partitions, nextRow(slot), words);
    }

    /**
     * The groups of a batch that may have too many to retire only because an earlier release counted other partitions' rows
     * as failed. Zero for any other.
     */
    public int groupsOfPassedRows(int slot) {
        return batches.get(slot, FAILED_ROWS) - trueFailures.get(slot) <= MAX_RETIRED_GROUPS
                ? 0
                : (int) LongStream.range(0, groupsToSearch(slot))
                        .filter(group -> failures.find(slot, group) != NONE)
                        .count();
    }

    public void recall(RetireBatch move) {
        int slot = open(move.id(), move.contents());
        List<Long> words = move.failures();
        int groups = 0;
        for (int at = 0; at < words.size(); at += 1 + GROUP_WORDS) {
            if (words.get(at) < 0) {
                rows.recall(slot, words.subList(at, at + 1 + GROUP_WORDS));
                continue;
            }
            groups++;
            int group = failures.insert(slot, words.get(at));
            for (int word = 0; word < GROUP_WORDS; word++) {
                failures.set(group, word, words.get(at + 1 + word));
            }
        }
        batches.set(slot, NEXT_ROW, move.nextRow());
        // From here the count is a lower bound, which is all that its uses need.
        batches.set(slot, FAILED_ROWS, groups);
    }

    public void retire(RetireBatch move) {
        int slot = find(move.id());
        for (long group = 0; group < groupsToSearch(slot); group++) {
            int found = failures.find(slot, group);
            if (found != NONE) {
                failures.remove(found);
            }
        }
        rows.remove(slot, rowsKept(slot), move.partitions());
        if (rules.passOthersRows()) {
            trueFailures.set(slot, 0);
        }
        batches.remove(slot);
        retired.add(move.id());
    }

    public int open(String batchId, String contentHash) {
        return open(Digest.of(batchId), Digest.of(contentHash));
    }

    private int open(Digest id, Digest hash) {
        int slot = batches.findOrInsert(id.high(), id.low());
        batches.set(slot, HASH_HIGH, hash.high());
        batches.set(slot, HASH_LOW, hash.low());
        return slot;
    }

    public boolean matches(int slot, String contentHash) {
        return Digest.of(contentHash).equals(contents(slot));
    }

    public Digest id(int slot) {
        return new Digest(batches.keyA(slot), batches.keyB(slot));
    }

    public Digest contents(int slot) {
        return new Digest(batches.get(slot, HASH_HIGH), batches.get(slot, HASH_LOW));
    }

    public long nextRow(int slot) {
        return slot == NONE ? 0 : batches.get(slot, NEXT_ROW);
    }

    /** A batch stays in memory while it is being sent, so its failures need a bound of their own. */
    public boolean hasTooManyFailures(int slot) {
        return slot != NONE && Math.min(trueFailures.get(slot), groupsToSearch(slot)) > MAX_GROUPS;
    }

    public void countRow(int slot) {
        batches.add(slot, NEXT_ROW, 1);
    }

    /** For a row of another partition's account, after so many splits. */
    public void passRow(int slot, int splits) {
        rows.notePassed(slot, nextRow(slot), splits);
        countRow(slot);
    }

    public void failRow(int slot, Reason reason) {
        long row = nextRow(slot);
        int group = failures.findOrInsert(slot, row / GROUP_ROWS);
        failures.add(group, field(row), Sessions.denied(reason) << shift(row));
        batches.add(slot, FAILED_ROWS, 1);
        if (rules.passOthersRows()) {
            trueFailures.add(slot, 1);
        }
        countRow(slot);
    }

    public @Nullable Reason failure(int slot, long row) {
        int group = batches.get(slot, FAILED_ROWS) == 0 ? NONE : failures.find(slot, row / GROUP_ROWS);
        long code = group == NONE ? 0 : (failures.get(group, field(row)) >>> shift(row)) & 0xFF;
        return code == 0 ? null : Sessions.reasonOf(code);
    }

    private long rowsKept(int slot) {
        return nextRow(slot) == FORGOTTEN ? 0 : nextRow(slot);
    }

    private long groupsToSearch(int slot) {
        return batches.get(slot, FAILED_ROWS) == 0 ? 0 : Math.ceilDiv(nextRow(slot), GROUP_ROWS);
    }

    private static int field(long row) {
        return (int) (row % GROUP_ROWS) / Long.BYTES;
    }

    private static int shift(long row) {
        return (int) (row % Long.BYTES) * Byte.SIZE;
    }
}
