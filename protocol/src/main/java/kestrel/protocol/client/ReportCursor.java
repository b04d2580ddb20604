package kestrel.protocol.client;

import java.util.Arrays;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import kestrel.protocol.MalformedException;

/**
 * How far a client has got in each shard's log: a position, and the log's running checksum there. It is valid on any
 * gateway of the venue. Mutable, as every frame of reports moves it.
 */
public final class ReportCursor {
    /** The position in a shard whose reports have not started. */
    public static final long UNSET = -1;

    private static final int MAX_SHARDS = 1024;

    private final long[] positions;
    private final int[] chains;

    public ReportCursor(int shards) {
        positions = new long[shards];
        chains = new int[shards];
        Arrays.fill(positions, UNSET);
    }

    public int shards() {
        return positions.length;
    }

    public long position(int shard) {
        return positions[shard];
    }

    public int chain(int shard) {
        return chains[shard];
    }

    /** Whether the events of the shard's entry that ends at this position lie before the cursor. */
    public boolean covers(int shard, long position) {
        return position <= positions[shard];
    }

    public ReportCursor copy() {
        ReportCursor copy = new ReportCursor(positions.length);
        Arrays.setAll(copy.positions, shard -> positions[shard]);
        Arrays.setAll(copy.chains, shard -> chains[shard]);
        return copy;
    }

    /** Never moves back. */
    public void advance(int shard, long position, int chain) {
        if (position > positions[shard]) {
            positions[shard] = position;
            chains[shard] = chain;
        }
    }

    public void write(Encoder out) {
        out.varint(positions.length);
        for (int shard = 0; shard < positions.length; shard++) {
            out.signed(positions[shard]).i32(chains[shard]);
        }
    }

    public static ReportCursor read(Decoder in) {
        int shards = in.count();
        if (shards > MAX_SHARDS) {
            throw new MalformedException("a cursor has too many shards");
        }
        ReportCursor cursor = new ReportCursor(shards);
        for (int shard = 0; shard < shards; shard++) {
            cursor.advance(shard, in.signed(), in.i32());
        }
        return cursor;
    }
}
