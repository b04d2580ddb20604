package kestrel.protocol.client;

import java.util.Arrays;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import kestrel.protocol.History;
import kestrel.protocol.MalformedException;

/**
 * How far a client has got in each shard's log: a position, the log's running checksum there, and a stamp, which finds
 * the place in the ledger once the log is trimmed. It is valid on any gateway, within one history. Mutable, as every frame of
 * reports moves it.
 *
 * <p>After the shards it has one more place, in the transfer lane's log, which brings {@link LaneEvent}s. Its index is
 * {@link #transferLane}.
 */
public final class ReportCursor {
    /** The position in a shard whose reports have not started. */
    public static final long UNSET = -1;

    private static final int MAX_SHARDS = 1024;
    private static final long MAX_STAMP = Long.MAX_VALUE >> 1;

    private final long[] positions;
    private final int[] chains;
    private final long[] stamps;
    private final boolean[] inGap;
    private long history = History.UNKNOWN;

    public ReportCursor(int shards) {
        positions = new long[shards + 1];
        chains = new int[shards + 1];
        stamps = new long[shards + 1];
        inGap = new boolean[shards + 1];
        Arrays.fill(positions, UNSET);
    }

    public int shards() {
        return positions.length - 1;
    }

    public int transferLane() {
        return shards();
    }

    /** The history that the positions belong to, or {@link History#UNKNOWN}. {@link #write} leaves it out. */
    public long history() {
        return history;
    }

    /** Returns this cursor. */
    public ReportCursor inHistory(long number) {
        history = number;
        return this;
    }

    public long position(int shard) {
        return positions[shard];
    }

    public int chain(int shard) {
        return chains[shard];
    }

    /** The shard's entries with a stamp up to this lie before the cursor, and no others. Zero if it is not known. */
    public long stamp(int shard) {
        return stamps[shard];
    }

    /** Whether the stamp has moved on without the position, from which the log must then not be read. */
    public boolean isInGap(int shard) {
        return inGap[shard];
    }

    /** Whether the events of the shard's entry that ends at this position lie before the cursor. */
    public boolean covers(int shard, long position) {
        return position <= positions[shard];
    }

    public ReportCursor copy() {
        ReportCursor copy = new ReportCursor(shards()).inHistory(history);
        for (int shard = 0; shard < positions.length; shard++) {
            copy.advance(shard, this);
        }
        return copy;
    }

    /** To a place whose stamp is not known. */
    public void advance(int shard, long position, int chain) {
        advance(shard, position, chain, 0);
    }

    public void advance(int shard, ReportCursor to) {
        advance(shard, to.positions[shard], to.chains[shard], to.stamps[shard]);
        inGap[shard] |= to.inGap[shard] && to.positions[shard] == positions[shard];
    }

    /** Never moves back. */
    public void advance(int shard, long position, int chain, long stamp) {
        if (position > positions[shard]) {
            positions[shard] = position;
            chains[shard] = chain;
            stamps[shard] = stamp;
            inGap[shard] = false;
        } else if (position == positions[shard]) {
            stamps[shard] = Math.max(stamps[shard], stamp);
        }
    }

    /** For a log in which it has no place: it starts inside a gap, just after the stamp. */
    public void startAt(int shard, long stamp) {
        advance(shard, 0, 0);
        passStamp(shard, stamp);
    }

    /** A cursor from a list of orders has no place in the transfer lane, nor a stamp to find one by. It starts where the other is. */
    public void startLaneIfUnset(ReportCursor other) {
        int lane = transferLane();
        if (positions[lane] != UNSET || earliestStamp() != 0) {
            return;
        }
        if (other.positions[lane] != UNSET) {
            advance(lane, other);
        } else if (other.earliestStamp() != 0) {
            startAt(lane, other.earliestStamp());
        }
    }

    /** Moves through a gap, where there are no positions. */
    public void passStamp(int shard, long stamp) {
        stamps[shard] = Math.max(stamps[shard], stamp);
        inGap[shard] = true;
    }

    /** What {@link #write} leaves out. Forms that have the stamps put them last. */
    public void writeStamps(Encoder out) {
        for (int shard = 0; shard < shards(); shard++) {
            out.signed((stamps[shard] - (shard == 0 ? 0 : stamps[shard - 1])) << 1 | (inGap[shard] ? 1 : 0));
        }
    }

    /** Takes the stamps, if anything is left to read. */
    public ReportCursor withStampsFrom(Decoder in) {
        for (int shard = 0, count = in.hasRemaining() ? shards() : 0; shard < count; shard++) {
            long step = in.signed();
            stamps[shard] = (step >> 1) + (shard == 0 ? 0 : stamps[shard - 1]);
            inGap[shard] = (step & 1) != 0;
            requirePossibleStamp(shard);
        }
        return this;
    }

    /** The place in the transfer lane, which {@link #write} and {@link #writeStamps} leave out. */
    public void writeLane(Encoder out) {
        int lane = transferLane();
        out.signed(positions[lane]).i32(chains[lane]).varint(stamps[lane]).flag(inGap[lane]);
    }

    /** Takes that place, if anything is left to read. */
    public ReportCursor withLaneFrom(Decoder in) {
        if (in.hasRemaining()) {
            int lane = transferLane();
            advance(lane, in.signed(), in.i32());
            stamps[lane] = in.varint();
            inGap[lane] = in.flag();
            requirePossibleStamp(lane);
        }
        return this;
    }

    /** The earliest that it knows for any shard, or zero. */
    public long earliestStamp() {
        long earliest = 0;
        for (int shard = 0; shard < shards(); shard++) {
            earliest = earliest == 0 || (stamps[shard] != 0 && stamps[shard] < earliest) ? stamps[shard] : earliest;
        }
        return earliest;
    }

    private void requirePossibleStamp(int shard) {
        if (stamps[shard] < 0 || stamps[shard] > MAX_STAMP || (inGap[shard] && positions[shard] == UNSET)) {
            throw new MalformedException("a cursor has an impossible stamp");
        }
    }

    public void write(Encoder out) {
        out.varint(shards());
        for (int shard = 0; shard < shards(); shard++) {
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
