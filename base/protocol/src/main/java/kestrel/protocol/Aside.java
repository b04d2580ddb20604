package kestrel.protocol;

/**
 * Records in the venue's configuration that an operator has set a shard aside, because it fails on some batch: from
 * that stamp on it stores its input without matching it. These records are never dropped, since a replay must do the
 * same.
 *
 * @param ended whether the shard has been told to go on
 */
public record Aside(int shard, long fromStamp, boolean ended) {
    public void write(Encoder out) {
        out.varint(shard).i64(fromStamp).flag(ended);
    }

    public static Aside read(Decoder in) {
        return new Aside(in.count(), in.i64(), in.flag());
    }
}
