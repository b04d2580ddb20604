package kestrel.protocol;

/**
 * Tells a shard of an account's limit on the value that its quotes may fill across the pairs of a quote asset. Funds sends it to every
 * shard, and counts it as a request of that account.
 *
 * @param trips whether the limit has been reached. Otherwise it is being set afresh
 * @param units zero for no limit
 */
public record ValueLimit(long account, int asset, boolean trips, long units, long windowMillis) {
    public static ValueLimit trip(long account, int asset) {
        return new ValueLimit(account, asset, true, 0, 0);
    }

    public void write(Encoder out) {
        out.varint(account).varint(asset).flag(trips).varint(units).varint(windowMillis);
    }

    static ValueLimit read(Decoder in) {
        return new ValueLimit(in.varint(), in.count(), in.flag(), in.varint(), in.varint());
    }
}
