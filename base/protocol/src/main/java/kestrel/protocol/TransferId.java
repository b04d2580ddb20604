package kestrel.protocol;

/**
 * Names a transfer for good, since no two restores or forced promotions begin the same history.
 *
 * @param count how many transfers the partition had made, this one included. It goes on through restores and splits
 */
public record TransferId(long history, int partition, long count) {
    public TransferId next() {
        return new TransferId(history, partition, count + 1);
    }

    public void write(Encoder out) {
        out.varint(history).varint(partition).varint(count);
    }

    public static TransferId read(Decoder in) {
        return new TransferId(in.varint(), in.count(), in.varint());
    }

    /** As custody sees it. */
    @Override
    public String toString() {
        return "transfer-" + history + "-" + partition + "-" + count;
    }
}
