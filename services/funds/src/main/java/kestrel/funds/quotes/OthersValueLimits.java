package kestrel.funds.quotes;

import kestrel.protocol.Rulebook;
import kestrel.protocol.ValueLimit;
import kestrel.state.FillLimits;
import kestrel.state.LongArray;
import kestrel.state.Memory;
import kestrel.state.RecordTable;

/**
 * The limits by value of all partitions' accounts, as the shards' answers tell them. A partition adds up the fills of the others'
 * makers too, so that a limit trips while its own partition is away. It keeps its own accounts' settings here as well, since a split may
 * move them.
 */
public final class OthersValueLimits {
    /** In units, by asset. */
    public final FillLimits sums;

    /** By account and asset. See {@link kestrel.protocol.LaneRecord#NUMBERED_LIMIT}. */
    private final RecordTable numbers;

    /** The highest number that any shard has answered. */
    private final LongArray highest;

    /** By shard, the last that it has answered. */
    private final LongArray answered;

    OthersValueLimits(Memory memory) {
        Memory added = memory.addedIn(Rulebook.V0_8);
        sums = new FillLimits(added, added);
        numbers = added.newTable(1);
        highest = added.newArray();
        answered = added.newArray();
    }

    /** Whether no shard has answered this setting before. */
    public boolean isNew(long number) {
        return number > highest.get(0);
    }

    public void set(long number, ValueLimit limit) {
        highest.set(0, number);
        sums.set(limit.account(), limit.asset(), limit.units(), limit.windowMillis());
        int row = numbers.findOrInsert(limit.account(), limit.asset());
        numbers.set(row, 0, number);
        if (limit.units() == 0) {
            numbers.remove(row);
        }
    }

    public void onAnswered(int shard, long number) {
        answered.set(shard, number);
    }

    public long numberOf(long account, int asset) {
        return numbers.get(numbers.find(account, asset), 0);
    }

    /** As {@link ValueLimits#watches}. */
    public boolean watches(long account, int asset, int shard) {
        return sums.isCounting(account, asset) && answered.get(shard) >= numberOf(account, asset);
    }
}
