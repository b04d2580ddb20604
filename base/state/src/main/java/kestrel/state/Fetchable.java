package kestrel.state;

/** What a {@link Lookahead} needs of a table. */
public abstract class Fetchable {
    public abstract int slotLimit();

    abstract boolean isGivenOut(int slot);

    abstract long homeOf(long keyA, long keyB);

    abstract int bucketHolding(int slot);

    abstract int likelySlot(long home);

    abstract long touchBuckets(long[] homes, int count);

    abstract long touchRecords(int[] slots, int count);
}
