package kestrel.audit;

import java.util.List;
import kestrel.log.Cursor;
import kestrel.protocol.Action;
import kestrel.protocol.Decoder;
import kestrel.protocol.LaneRecord;
import kestrel.protocol.Pair;
import kestrel.protocol.ResultReader;
import kestrel.state.LongArray;
import kestrel.state.Memory;

/**
 * A stretch of a shard's log, in which each pair's requests must be numbered with no gap or repeat. Settlement sees only
 * the trades, so it would not miss an entry that has none.
 */
final class SequencedEntries implements Entries {
    private final Entries entries;
    private final boolean fromStart;
    private final List<Pair> pairs;
    private final ResultReader results = new ResultReader();
    /** By a pair's origin. Zero until the stretch has had one of its requests. */
    private final LongArray lastPairSeqs = new Memory().newArray();

    SequencedEntries(Entries entries, Cursor from, List<Pair> pairs) {
        this.pairs = pairs;
        this.entries = entries;
        fromStart = from.position() == 0;
    }

    @Override
    public boolean next() {
        if (!entries.next()) {
            return false;
        }
        for (results.wrap(entries.payload()); results.hasNext(); ) {
            LaneRecord kind = results.next();
            // A removal whose order had gone takes no number.
            if (kind == LaneRecord.REQUEST && (results.request.action != Action.REMOVE || results.pairSeq != 0)) {
                check(results.request.pair, results.pairSeq);
            } else if (kind == LaneRecord.PHASE) {
                check(results.phase().pair(), results.phase().pairSeq());
            } else if (kind == LaneRecord.LADDER && results.isUnrequested()) {
                check(results.ladder.pair, results.ladder.pairSeq);
            }
        }
        return true;
    }

    @Override
    public long stamp() {
        return entries.stamp();
    }

    @Override
    public Decoder payload() {
        return entries.payload();
    }

    @Override
    public Cursor cursor() {
        return entries.cursor();
    }

    @Override
    public void close() {
        entries.close();
    }

    private void check(int pair, long pairSeq) {
        if (pair >= pairs.size()) {
            throw new Overtaken("a pair has been listed");
        }
        int origin = pairs.get(pair).origin();
        long last = lastPairSeqs.get(origin);
        if (pairSeq != last + 1 && (fromStart || last != 0)) {
            throw new Violation("pair %d has pair_seq %d where %d is next".formatted(pair, pairSeq, last + 1));
        }
        lastPairSeqs.set(origin, pairSeq);
    }
}
