package kestrel.protocol.operate;

import java.util.List;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import kestrel.protocol.Key;
import kestrel.protocol.Listing;
import kestrel.protocol.Venue;

/**
 * Moves what a funds partition knows of a batch of transfers from its memory to the ledger, or back. Any partition does
 * this by itself, under no key. It moves no money, and is not listed among operators' actions.
 *
 * @param partitions how many there were, which says which of today's were then part of this one
 * @param failures for each group of rows that has one, its number and then its words. Entries of the same length with a negative number hold what else funds knows of the rows
 */
public record RetireBatch(
        boolean recalled, Digest id, Digest contents, int partition, int partitions, long nextRow, List<Long> failures)
        implements Operation {
    /** Text of any length as 128 bits of its SHA-256. */
    public record Digest(long high, long low) {
        public static Digest of(String text) {
            String hex = Key.hash(text);
            return new Digest(Long.parseUnsignedLong(hex, 0, 16, 16), Long.parseUnsignedLong(hex, 16, 32, 16));
        }

        private static Digest read(Decoder in) {
            return new Digest(in.i64(), in.i64());
        }
    }

    static RetireBatch read(Decoder in) {
        return new RetireBatch(
                in.flag(),
                Digest.read(in),
                Digest.read(in),
                in.count(),
                in.count(),
                in.varint(),
                in.list(Decoder::varint));
    }

    public RetireBatch recall() {
        return new RetireBatch(true, id, contents, partition, partitions, nextRow, failures);
    }

    /** Whether the partition retired it, or was split later from the one that did. */
    public boolean isOf(int asking, Listing listing) {
        return listing.ancestor(asking, partitions) == partition;
    }

    @Override
    public Kind kind() {
        return Kind.RETIRE_BATCH;
    }

    @Override
    public void writeFields(Encoder out) {
        out.flag(recalled).i64(id.high).i64(id.low).i64(contents.high).i64(contents.low);
        out.varint(partition).varint(partitions).varint(nextRow).list(failures, (word, to) -> to.varint(word));
    }

    @Override
    public Venue applyTo(Venue venue) {
        throw new Declined("only funds retires a batch");
    }

    @Override
    public boolean isAllowed(Key key) {
        return false;
    }

    @Override
    public boolean isHousekeeping() {
        return true;
    }

    @Override
    public String describe(Listing listing) {
        return (recalled ? "recall" : "retire") + " a batch of transfers in partition " + partition;
    }
}
