package kestrel.funds.orders;

import kestrel.state.LongArray;
import kestrel.state.Memory;

/** What the open orders take of the venue's capacity, in all and by shard. Those in flight are included. No snapshot holds it. */
public final class OrderCounts {
    private static final int PLACES = 0;
    private static final int NOTES = 1;

    private final LongArray byShard;
    private int shardLimit;

    // Their sums.
    private int places;
    private int notes;

    public OrderCounts(Memory memory) {
        byShard = memory.newDerivedArray(NOTES + 1);
        memory.afterUndo(this::sumShards);
    }

    /** See {@link Orders#places}. */
    public int places() {
        return places;
    }

    /** How many open orders are tracked or expire. */
    public int notes() {
        return notes;
    }

    public int placesOn(int shard) {
        return (int) byShard.get(shard, PLACES);
    }

    public int notesOn(int shard) {
        return (int) byShard.get(shard, NOTES);
    }

    public void setShardCount(int shards) {
        shardLimit = shards;
    }

    public void addPlaces(int shard, int count) {
        byShard.add(shard, PLACES, count);
        places += count;
    }

    public void addNotes(int shard, int count) {
        byShard.add(shard, NOTES, count);
        notes += count;
    }

    private void sumShards() {
        places = 0;
        notes = 0;
        for (int shard = 0; shard < shardLimit; shard++) {
            places += placesOn(shard);
            notes += notesOn(shard);
        }
    }
}
