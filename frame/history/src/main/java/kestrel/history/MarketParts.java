package kestrel.history;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import kestrel.protocol.MalformedException;
import kestrel.protocol.Stamp;
import kestrel.protocol.ledger.TradeId;
import org.jspecify.annotations.Nullable;

/**
 * One worker's view of all market history, for answering queries: the index's files, the trades at the ledger's end
 * that have no file yet, and the trades that have been reversed. It caches what it has read.
 */
final class MarketParts {
    /** The most that is read for want of an index, which is three stretches. */
    private static final long MAX_UNINDEXED_BYTES = 3L << Stretch.OFFSET_BITS;

    /** A directory takes about 60 bytes for each listing. */
    private static final int KEPT_FILES = 256;

    private static final int KEPT_CORRECTIONS = 256;

    /** The reversals of a part only ever grow in number. */
    private record Corrected(MarketPart part, int pair, Series series, int reversals) {}

    private final MarketIndex index;
    private final LinkedHashMap<Span.Name, MarketFile> files = new LinkedHashMap<>(16, 0.75f, true);
    private final LinkedHashMap<Corrected, List<Candle>> corrections = new LinkedHashMap<>(16, 0.75f, true);
    private final Map<Integer, NavigableSet<Long>> reversed = new HashMap<>();
    private final List<MarketPart> roots = new ArrayList<>();

    private MarketIndex.@Nullable View view;
    private ScannedTrades tail = new ScannedTrades(0);
    private int tailReversals;
    private long missingBeforeMicros;

    MarketParts(MarketIndex index) {
        this.index = index;
    }

    /** Reads what the ledger has gained since the last call. */
    void catchUp(MarketIndex.View now, LogFiles ledger) {
        if (ledger.end() - now.end() > MAX_UNINDEXED_BYTES) {
            throw new MalformedException("the ledger is not indexed yet");
        }
        if (view == null || view.end() != now.end() || view.from() != now.from()) {
            follow(now, ledger);
        }
        tail.extendTo(ledger.end(), ledger);
        for (; tailReversals < tail.reversals().size(); tailReversals++) {
            noteReversal(tail.reversals().get(tailReversals));
        }
    }

    /** Oldest first. */
    List<MarketPart> roots() {
        return roots;
    }

    long missingBeforeMicros() {
        return missingBeforeMicros;
    }

    MarketPart part(Span span) {
        return files.computeIfAbsent(span.name(), _ -> index.open(span));
    }

    /** The numbers of a listing's reversed trades. */
    NavigableSet<Long> reversed(int pair) {
        return reversed.getOrDefault(pair, Collections.emptyNavigableSet());
    }

    /** As {@link MarketPart#candles}. A page may need those of dozens of files, which a bucket would take seconds to give again. */
    @Nullable
    List<Candle> candles(MarketPart part, int pair, Series series) {
        return index.isRemote() && !part.equals(tail)
                ? corrections.computeIfAbsent(new Corrected(part, pair, series, 0), _ -> part.candles(pair, series))
                : part.candles(pair, series);
    }

    /** For a part with no children. A busy pair's trades take milliseconds to go through, and a reversal stays for good. */
    List<Candle> candlesWithout(MarketPart leaf, int pair, Series series, Set<Long> reversals) {
        return reversals.isEmpty() || leaf.equals(tail)
                ? leaf.candlesOfTrades(pair, series, reversals)
                : corrections.computeIfAbsent(
                        new Corrected(leaf, pair, series, reversals.size()),
                        _ -> leaf.candlesOfTrades(pair, series, reversals));
    }

    /** Has everything read afresh, after a failure. */
    void forget() {
        rest();
        files.clear();
        view = null;
    }

    /** After each search. */
    void rest() {
        files.values().forEach(MarketFile::close);
        roots.stream().filter(MarketFile.class::isInstance).forEach(root -> ((MarketFile) root).close());
        while (files.size() > KEPT_FILES) {
            files.pollFirstEntry();
        }
        while (corrections.size() > KEPT_CORRECTIONS) {
            corrections.pollFirstEntry();
        }
    }

    private void follow(MarketIndex.View now, LogFiles ledger) {
        view = null;
        missingBeforeMicros = now.from() == 0
                ? 0
                : Stamp.micros(ledger.at(now.from(), LedgerSearch.PROBE_BYTES).stamp());
        roots.clear();
        reversed.clear();
        now.roots().forEach(root -> roots.add(part(root)));
        roots.forEach(root -> root.reversals().forEach(this::noteReversal));
        tail = new ScannedTrades(now.end());
        tailReversals = 0;
        roots.add(tail);
        view = now;
    }

    private void noteReversal(TradeId trade) {
        reversed.computeIfAbsent(trade.pair(), _ -> new TreeSet<>()).add(trade.tradeSeq());
    }
}
