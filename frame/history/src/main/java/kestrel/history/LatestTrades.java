package kestrel.history;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import kestrel.log.Entry;
import kestrel.protocol.Encoder;
import kestrel.protocol.MalformedException;
import kestrel.protocol.ledger.LedgerReader;
import kestrel.protocol.ledger.LedgerRecord;
import kestrel.protocol.ledger.LedgerWriter;

/** Finds an account's latest trades, going back from the ledger's end through one stretch after another. */
final class LatestTrades {
    /** The most that is read for want of an index. */
    private static final long MAX_UNINDEXED_BYTES = 4L * Page.MAX_READ_BYTES;

    private final Search search;
    private final LogFiles ledger;
    private final LedgerIndex index;
    private final StretchReader lookUp;
    private final LedgerReader reader = new LedgerReader();
    private final LedgerWriter writer = new LedgerWriter();
    private final Longs positions = new Longs();
    private final List<Page.Found> found = new ArrayList<>();
    private long toSkip;

    LatestTrades(Search search, LogFiles ledger, LedgerIndex index, StretchReader lookUp) {
        this.search = search;
        this.ledger = ledger;
        this.index = index;
        this.lookUp = lookUp;
        toSkip = search.position();
    }

    Page run() {
        Stretch last = index.at(ledger.end() - 1);
        long from = last == null ? Math.min(index.end(), ledger.end()) : last.from();
        takeUnindexed(from, ledger.end());
        while (!isFull() && from > 0) {
            Stretch stretch = index.before(from);
            long indexedEnd = stretch == null ? 0 : stretch.to().position();
            if (stretch == null || indexedEnd < from) {
                takeUnindexed(indexedEnd, from);
                from = indexedEnd;
                continue;
            }
            if (stretch.firstStamp() <= search.fromStamp()) {
                lookUp(stretch, from);
                takeFromNewest();
            }
            from = stretch.from();
        }
        return new Page(found, Map.of(), true, 0);
    }

    private void takeUnindexed(long from, long end) {
        if (end - from > MAX_UNINDEXED_BYTES) {
            throw new MalformedException("the ledger is not indexed yet");
        }
        scan(from, end);
        takeFromNewest();
    }

    private boolean isFull() {
        return found.size() == search.id();
    }

    private void lookUp(Stretch stretch, long end) {
        positions.clear();
        try {
            if (end == stretch.to().position()) {
                lookUp.positions(stretch, Stretch.Key.ACCOUNT, search.owner(), 0, positions);
                return;
            }
        } catch (MalformedException _) {
            index.onDamaged(stretch);
        }
        scan(stretch.from(), end);
    }

    private void scan(long from, long end) {
        positions.clear();
        for (long position = from; position < end; ) {
            Entry entry = ledger.at(position, LogFiles.BULK_BYTES);
            reader.wrap(entry.payload());
            if (nextOwnTrade()) {
                positions.add(position);
            }
            position = entry.end();
        }
    }

    private void takeFromNewest() {
        for (int i = positions.size() - 1; i >= 0 && !isFull(); i--) {
            Entry entry = ledger.at(positions.get(i), LedgerSearch.PROBE_BYTES);
            if (entry.stamp() <= search.fromStamp()) {
                take(entry);
            }
        }
    }

    private void take(Entry entry) {
        List<Page.Found> trades = new ArrayList<>();
        reader.wrap(entry.payload());
        while (nextOwnTrade()) {
            Encoder alone = new Encoder(0);
            writer.wrap(alone, reader.lane()).trade(reader.trade);
            trades.add(new Page.Found(entry.stamp(), alone));
        }
        trades.reversed().stream()
                .skip(toSkip)
                .limit(search.id() - found.size())
                .forEach(found::add);
        toSkip = Math.max(0, toSkip - trades.size());
    }

    private boolean nextOwnTrade() {
        while (reader.hasNext()) {
            if (reader.next() == LedgerRecord.TRADE
                    && (reader.trade.makerAccount == search.owner() || reader.trade.takerAccount == search.owner())) {
                return true;
            }
        }
        return false;
    }
}
