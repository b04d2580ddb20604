package kestrel.replication;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import kestrel.log.Cursor;
import kestrel.protocol.Venue;
import org.jspecify.annotations.Nullable;

/** How far a funds partition has taken each shard's log and then the ledger, or how far the order log has taken each partition's. */
public final class FeedbackCursors {
    private long[] positions = new long[0];
    private int[] chains = new int[0];

    public FeedbackCursors(List<Cursor> cursors) {
        for (int source = 0; source < cursors.size(); source++) {
            advance(source, cursors.get(source).position(), cursors.get(source).chain());
        }
    }

    public long position(int source) {
        return source < positions.length ? positions[source] : 0;
    }

    public Cursor cursor(int source) {
        return source < positions.length ? new Cursor(positions[source], chains[source]) : Cursor.START;
    }

    public List<Cursor> toList() {
        return IntStream.range(0, positions.length).mapToObj(this::cursor).toList();
    }

    /** See {@link BatchWriter#handOver}. */
    @Nullable
    Cursor handover(@Nullable Venue venue) {
        return venue == null || position(venue.listing().lanes()) == 0
                ? null
                : cursor(venue.listing().lanes());
    }

    void advance(int source, long bytes, int chain) {
        if (source >= positions.length) {
            positions = Arrays.copyOf(positions, source + 1);
            chains = Arrays.copyOf(chains, source + 1);
        }
        positions[source] += bytes;
        chains[source] = chain;
    }
}
