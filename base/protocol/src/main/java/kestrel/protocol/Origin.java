package kestrel.protocol;

/** Where this cluster's record of a funds log starts, for a partition that was added or restored. */
public record Origin(int partition, long position, int chain) {
    /** Of a partition that a release up to 0.3.0 added. It is not zero, since such a log cannot be replayed from nothing. */
    public static final long FORK_POSITION = 1;

    public void write(Encoder out) {
        out.varint(partition).varint(position).i32(chain);
    }

    public static Origin read(Decoder in) {
        return new Origin(in.count(), in.varint(), in.i32());
    }
}
