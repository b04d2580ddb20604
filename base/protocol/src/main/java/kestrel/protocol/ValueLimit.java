package kestrel.protocol;

/**
 * Tells a shard of an account's limit on the value that its quotes may fill across the pairs of a quote asset. Funds sends it to every
 * shard, and counts it as a request of that account.
 *
 * @param units zero for no limit
 */
public record ValueLimit(long account, int asset, Step step, long units, long windowMillis) {
    /** Ordinals are stored. */
    public enum Step {
        /** The limit starts afresh. */
        SET,
        /** It has been reached. */
        TRIP,
        /** It stays as it is, with its fills and any trip, and gets the {@link LaneRecord#NUMBERED_LIMIT number} that rules before 0.8 did not give it. */
        NUMBER
    }

    private static final Step[] STEPS = Step.values();

    public static ValueLimit set(long account, int asset, long units, long windowMillis) {
        return new ValueLimit(account, asset, Step.SET, units, windowMillis);
    }

    public static ValueLimit trip(long account, int asset) {
        return new ValueLimit(account, asset, Step.TRIP, 0, 0);
    }

    public boolean sets() {
        return step == Step.SET;
    }

    public boolean trips() {
        return step == Step.TRIP;
    }

    public void write(Encoder out) {
        out.varint(account).varint(asset).code(step).varint(units).varint(windowMillis);
    }

    static ValueLimit read(Decoder in) {
        return new ValueLimit(in.varint(), in.count(), in.code(STEPS), in.varint(), in.varint());
    }
}
