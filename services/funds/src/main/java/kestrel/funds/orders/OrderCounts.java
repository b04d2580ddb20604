package kestrel.funds.orders;

/**
 * What the open orders take of the venue's capacity, in all and by shard. Those in flight are included. It is in no snapshot and no undo
 * log: a load or an undo counts the orders that it brings or takes.
 */
public final class OrderCounts {
    private int[] placesByShard = {};
    private int[] notesByShard = {};
    private int places;
    private int notes;

    /** See {@link Orders#places}. */
    public int places() {
        return places;
    }

    /** How many open orders are tracked or expire. */
    public int notes() {
        return notes;
    }

    public int placesOn(int shard) {
        return placesByShard[shard];
    }

    public int notesOn(int shard) {
        return notesByShard[shard];
    }

    /** Goes before the first order. */
    public void setShardCount(int shards) {
        placesByShard = new int[shards];
        notesByShard = new int[shards];
    }

    public void add(int shard, int morePlaces, int moreNotes) {
        placesByShard[shard] += morePlaces;
        places += morePlaces;
        if (moreNotes != 0) {
            notesByShard[shard] += moreNotes;
            notes += moreNotes;
        }
    }
}
