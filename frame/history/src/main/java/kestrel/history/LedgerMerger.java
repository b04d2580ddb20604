package kestrel.history;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import kestrel.log.Entry;
import kestrel.protocol.Encoder;
import kestrel.protocol.ledger.LedgerReader;
import kestrel.protocol.ledger.LedgerRecord;
import kestrel.protocol.ledger.LedgerTrade;
import kestrel.protocol.ledger.PostingSink;
import kestrel.protocol.operate.RetireBatch;
import kestrel.protocol.operate.ReverseTrade;

/**
 * Sums up each {@link Span#FAN_OUT} stretches of the {@link LedgerIndex} in a {@link MergedFile}, and as many of those in another, on one
 * worker. The smaller files stay, since a search goes down through them, and release 0.7.0 reads only the leaves.
 */
final class LedgerMerger {
    private final Drafts drafts;
    private final LedgerIndex index;
    private final Merger merger;

    /** Where no replica can read the ledger. */
    private final Set<Long> lost = new HashSet<>();

    private volatile long stuckAt = LedgerIndex.NOWHERE;

    /** The index's count of changes when there was last nothing to merge. */
    private volatile long idleAt;

    LedgerMerger(Drafts drafts, LedgerIndex index) {
        // The index's own worker has a draft too.
        this.drafts = new Drafts(drafts.folder(), drafts.process() + ".merging", drafts.isRoomy());
        this.index = index;
        merger = new Merger(index.stretchBytes() / 2);
    }

    boolean hasWork() {
        return idleAt != index.changes();
    }

    /** See {@link LedgerIndex#stuckAt}. */
    long stuckAt() {
        return stuckAt;
    }

    /**
     * Writes at most one file, or takes the twin's.
     *
     * @param isLost whether no replica has the entries at {@link #stuckAt}
     */
    void work(LogFiles ledger, boolean isLost) {
        if (isLost) {
            lost.add(stuckAt);
        }
        stuckAt = LedgerIndex.NOWHERE;
        long changes = index.changes();
        List<Stretch> parts = firstUnmerged();
        if (parts.isEmpty()) {
            idleAt = changes;
            return;
        }
        Stretch whole = Stretch.over(parts);
        try {
            if (!index.isStored(whole)) {
                write(whole, parts, ledger);
            }
            index.onMerged(whole, parts);
        } catch (MergedFile.Damaged damaged) {
            parts.stream()
                    .filter(part -> part.path(drafts.folder()).equals(damaged.path))
                    .forEach(index::onDamaged);
            throw damaged;
        }
    }

    /** A file begins a whole number of its own kind after the ledger's start or a gap's end, so that every process makes the same. */
    private List<Stretch> firstUnmerged() {
        List<Stretch> parts = new ArrayList<>();
        long end = 0;
        long leaves = 0;
        for (Stretch next : index.from(0)) {
            if (next.from() != end) {
                leaves = 0;
            }
            if (leaves % (next.leaves() * Span.FAN_OUT) == 0) {
                parts.clear();
                parts.add(next);
            } else if (!parts.isEmpty() && parts.getLast().level() == next.level()) {
                parts.add(next);
            } else {
                parts.clear();
            }
            if (parts.size() == Span.FAN_OUT) {
                return parts;
            }
            end = next.to().position();
            leaves += next.leaves();
        }
        return List.of();
    }

    private void write(Stretch whole, List<Stretch> parts, LogFiles ledger) {
        String path = whole.path(drafts.folder());
        if (whole.level() == 1) {
            // A leaf has only hashes of its keys, which differ from one leaf to the next.
            merger.mergeRows(drafts, path, sink -> read(parts, ledger, sink));
            return;
        }
        Map<Integer, String> paths = new HashMap<>();
        int unknown = 0;
        for (int part = 0; part < parts.size(); part++) {
            paths.put(part, parts.get(part).path(drafts.folder()));
            unknown |= index.lookUp(parts.get(part), (head, _) -> head.unknown()) == 0 ? 0 : 1 << part;
        }
        Merger.mergeFiles(drafts, path, paths, new MergedStretch(parts, unknown).write());
    }

    private Encoder read(List<Stretch> parts, LogFiles ledger, Consumer<Row> sink) {
        int unknown = 0;
        for (int part = 0; part < parts.size(); part++) {
            Filer filer = new Filer(1 << part, sink);
            try {
                for (long position = parts.get(part).from();
                        position < parts.get(part).to().position(); ) {
                    Entry entry = ledger.at(position, LogFiles.BULK_BYTES);
                    filer.file(entry);
                    position = entry.end();
                }
            } catch (LogFiles.Unreadable gap) {
                if (!lost.contains(gap.position)) {
                    stuckAt = gap.position;
                    throw gap;
                }
                unknown |= 1 << part;
            }
        }
        return new MergedStretch(parts, unknown).write();
    }

    /** Makes the rows of one part's entries. */
    private static final class Filer implements PostingSink {
        private final int part;
        private final Consumer<Row> sink;
        private final LedgerReader reader = new LedgerReader();
        private final Row row = new Row();

        Filer(int part, Consumer<Row> sink) {
            this.part = part;
            this.sink = sink;
        }

        void file(Entry entry) {
            for (reader.wrap(entry.payload()); reader.hasNext(); reader.postings(this)) {
                LedgerRecord kind = reader.next();
                if (kind == LedgerRecord.TRADE) {
                    LedgerTrade trade = reader.trade;
                    file(row.key(Row.Kind.TRADES, trade.pair, 0).withId(trade.tradeSeq));
                    file(row.key(Row.Kind.ACCOUNT, trade.makerAccount, 0).withId(trade.makerOrder));
                    file(row.key(Row.Kind.ACCOUNT, trade.takerAccount, 0).withId(trade.takerOrder));
                } else if (kind == LedgerRecord.OPERATION
                        && reader.operated().operation() instanceof RetireBatch move) {
                    file(row.key(
                            Row.Kind.RETIRED_BATCH, move.id().high(), move.id().low()));
                } else if (kind == LedgerRecord.OPERATION) {
                    file(row.key(Row.Kind.OPERATIONS, 0, 0));
                    ReverseTrade reversal = reader.reversal();
                    if (reversal != null) {
                        file(row.key(Row.Kind.REVERSED, reversal.pair(), reversal.tradeSeq()));
                    }
                }
            }
        }

        @Override
        public void post(long account, int asset, long units) {
            if (account != OUTSIDE_WORLD) {
                file(row.key(Row.Kind.ACCOUNT, account, 0));
                file(row.key(Row.Kind.SUM, account, asset).withSum(units));
            }
        }

        private void file(Row made) {
            made.parts = part;
            sink.accept(made);
        }
    }
}
