package kestrel.funds.quotes;

import static kestrel.state.RecordTable.NONE;

import kestrel.funds.results.Lanes;
import kestrel.protocol.Rulebook;
import kestrel.protocol.ValueLimit;
import kestrel.state.FillLimits;
import kestrel.state.Memory;
import kestrel.state.RecordTable;

/** Makers' limits across the pairs of a quote asset. Each shard holds its own fills to them, and funds the sum of all. */
public final class ValueLimits {
    /** In units, by asset. */
    public final FillLimits sums;

    private final Lanes lanes;
    /** By account, and by asset and shard: how many settings that shard has yet to answer. */
    private final RecordTable inFlight;
    /** By account and asset, the key whose share a limit takes. */
    private final RecordTable owners;
    /** By key, how many those are. */
    private final RecordTable charges;

    public ValueLimits(Memory memory, Lanes lanes) {
        this.lanes = lanes;
        sums = new FillLimits(memory);
        inFlight = memory.newTable(1);
        owners = memory.addedIn(Rulebook.V0_6_0).newTable(1);
        charges = memory.addedIn(Rulebook.V0_6_0).newTable(1);
    }

    public void onSent(ValueLimit limit, int shards) {
        if (limit.trips()) {
            sums.trip(limit.account(), limit.asset());
        } else if (limit.sets()) {
            sums.set(limit.account(), limit.asset(), limit.units(), limit.windowMillis());
            if (limit.units() == 0) {
                discharge(owners.find(limit.account(), limit.asset()));
            }
        }
        for (int shard = 0; shard < shards; shard++) {
            lanes.send(shard);
            if (limit.sets()) {
                inFlight.add(inFlight.findOrInsert(limit.account(), key(limit.asset(), shard)), 0, 1);
            }
        }
    }

    public long chargedTo(long keyTag) {
        return charges.get(charges.find(keyTag, 0), 0);
    }

    public void charge(long account, int asset, long keyTag) {
        owners.set(owners.insert(account, asset), 0, keyTag);
        charges.add(charges.findOrInsert(keyTag, 0), 0, 1);
    }

    public void onSettingAnswered(long account, int asset, int shard) {
        int row = inFlight.find(account, key(asset, shard));
        if (inFlight.add(row, 0, -1) == 0) {
            inFlight.remove(row);
        }
    }

    /** Whether what the shard reports now can trip the limit. What it did before it heard of the last setting cannot. */
    public boolean watches(long account, int asset, int shard) {
        return sums.isCounting(account, asset) && !awaitsSetting(account, asset, shard);
    }

    public boolean awaitsSetting(long account, int asset, int shard) {
        return inFlight.find(account, key(asset, shard)) != NONE;
    }

    private void discharge(int owner) {
        if (owner != NONE) {
            int key = charges.find(owners.get(owner, 0), 0);
            owners.remove(owner);
            if (charges.add(key, 0, -1) == 0) {
                charges.remove(key);
            }
        }
    }

    private static long key(int asset, int shard) {
        return (long) asset << Integer.SIZE | shard;
    }
}
