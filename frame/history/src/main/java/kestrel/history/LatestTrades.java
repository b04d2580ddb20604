package kestrel.history;

import java.util.ArrayList;
import java.util.Deque;
import java.util.Iterator;
import java.util.LinkedList;
import java.util.List;
import java.util.Map;
import java.util.function.LongFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import kestrel.log.Entry;
import kestrel.protocol.Encoder;
import kestrel.protocol.MalformedException;
import kestrel.protocol.ledger.LedgerReader;
import kestrel.protocol.ledger.LedgerRecord;
import kestrel.protocol.ledger.LedgerWriter;

/** Finds an account's latest trades, going back from the ledger's end. */
final class LatestTrades implements PageSearch {
    /** The most that is read for want of an index. */
    private static final long MAX_UNINDEXED_BYTES = 4L * Page.MAX_READ_BYTES;

    private sealed interface Part {}

    /** A stretch up to a position, which has yet to be looked up. */
    private record Indexed(Stretch stretch, long to) implements Part {}

    /** Every entry must be read. */
    private record Whole(long from, long to) implements Part {}

    /** Entries that lie close enough for one read, oldest first. */
    private record Entries(List<Long> positions) implements Part {}

    /** Newest first. */
    private record Trades(Iterable<Page.Found> trades) implements Part {}

    private final Search search;
    private final LogFiles ledger;
    private final LedgerIndex index;
    private final Frontier<Part> ahead;
    private final List<Page.Found> found = new ArrayList<>();

    /** Of the part that is being read whole: how far, and the latest entries with the account's trades. */
    private long scannedTo = -1;

    private final Longs scanned = new Longs();
    private long toSkip;
    private boolean hasOpened;
    private boolean isCutShort;

    /** No trade that has yet to be found has a later stamp. */
    private long newestLeft = Long.MAX_VALUE;

    LatestTrades(Search search, LogFiles ledger, LedgerIndex index) {
        this.search = search;
        this.ledger = ledger;
        this.index = index;
        toSkip = search.position();
        // The index changes between steps, so each part must end where the one that was really searched began.
        Iterator<Part> all = Stream.iterate(
                        endingAt(ledger.end()), part -> endOf(part) > 0, part -> endingAt(startOf(part)))
                .iterator();
        ahead = new Frontier<>(
                index.disk(), all, part -> part instanceof Indexed || part instanceof Entries, this::open);
    }

    @Override
    public boolean advance(boolean isDue) {
        Part part = found.size() >= search.id() ? null : ahead.first();
        if (part instanceof Indexed indexed) {
            newestLeft = Math.min(newestLeft, indexed.stretch.lastStamp());
        }
        // A gateway of 0.7.0 names no key, and would take a short page for the account's last.
        isCutShort = part != null
                && !(part instanceof Trades)
                && isDue
                && !search.keyId().isEmpty()
                && (newestLeft < search.fromStamp() || !found.isEmpty());
        if (part == null || isCutShort) {
            return false;
        }
        switch (part) {
            case Whole whole -> scan(whole);
            case Trades trades -> take(trades);
            case Entries _
            when !hasOpened -> {
                // A busy account needs no more than this.
                hasOpened = true;
                ahead.openFirst();
            }
            case Entries _, Indexed _ -> ahead.openSeveral();
        }
        return true;
    }

    @Override
    public Page page() {
        return new Page(found, Map.of(), !isCutShort, isCutShort ? newestLeft : 0);
    }

    private Part endingAt(long end) {
        Stretch stretch = index.before(end);
        long indexedEnd = stretch == null ? 0 : stretch.to().position();
        return stretch == null || indexedEnd < end ? new Whole(indexedEnd, end) : new Indexed(stretch, end);
    }

    private static long startOf(Part part) {
        return part instanceof Indexed indexed ? indexed.stretch.from() : ((Whole) part).from;
    }

    private static long endOf(Part part) {
        return part instanceof Indexed indexed ? indexed.to : ((Whole) part).to;
    }

    private void take(Trades part) {
        for (Page.Found trade : part.trades) {
            if (toSkip > 0) {
                toSkip--;
            } else if (found.size() < search.id()) {
                found.add(trade);
                newestLeft = trade.stamp();
            }
        }
        ahead.dropFirst();
    }

    private void scan(Whole part) {
        if (part.to - part.from > MAX_UNINDEXED_BYTES) {
            throw new MalformedException("the ledger is not indexed yet");
        }
        LedgerReader reader = new LedgerReader();
        scannedTo = Math.max(scannedTo, part.from);
        for (boolean goesOn = scannedTo < part.to;
                goesOn;
                goesOn = scannedTo < part.to && ledger.hasInMemory(scannedTo)) {
            Entry entry = ledger.at(scannedTo, LogFiles.BULK_BYTES);
            boolean isTooLate = entry.stamp() > search.fromStamp();
            if (!isTooLate && nextOwnTrade(reader.wrap(entry.payload()))) {
                scanned.add(scannedTo);
                if (scanned.size() == 2 * search.id()) {
                    scanned.keepLast((int) search.id());
                }
            }
            scannedTo = isTooLate ? part.to : entry.end();
        }
        if (scannedTo >= part.to) {
            ahead.replaceFirst(latestOf(scanned, scanned.size(), before -> new Whole(part.from, before)));
            scanned.clear();
            scannedTo = -1;
        }
    }

    private List<Part> open(Part part) {
        if (part instanceof Indexed indexed) {
            Stretch stretch = indexed.stretch;
            try {
                return stretch.firstStamp() > search.fromStamp()
                        ? List.of()
                        : stretch.level() == 0 ? openLeaf(stretch, indexed.to) : openMerged(stretch, indexed.to);
            } catch (MalformedException | MergedFile.Damaged _) {
                index.onDamaged(stretch);
                return List.of(new Whole(stretch.from(), indexed.to));
            }
        }
        return List.of(read(((Entries) part).positions));
    }

    private List<Part> openMerged(Stretch stretch, long to) {
        return index
                .lookUp(
                        stretch,
                        (head, file) ->
                                head.partsAmong(file.partsWith(Row.Kind.ACCOUNT, search.owner(), 0, Row::hasIds)))
                .reversed()
                .stream()
                .filter(part -> part.from() < to && part.firstStamp() <= search.fromStamp())
                .<Part>map(part -> new Indexed(part, Math.min(to, part.to().position())))
                .toList();
    }

    private List<Part> openLeaf(Stretch stretch, long to) {
        Longs all =
                index.reader().positions(stretch, Stretch.hash(stretch.from(), Stretch.Key.ACCOUNT, search.owner(), 0));
        int last = all.countWhile(position -> position < to
                && (stretch.lastStamp() <= search.fromStamp()
                        || ledger.at(position, LedgerSearch.PROBE_BYTES).stamp() <= search.fromStamp()));
        return latestOf(all, last, before -> new Indexed(stretch, before));
    }

    /** Enough of the first so many entries to fill the page, and then what comes before those. */
    private List<Part> latestOf(Longs positions, int count, LongFunction<Part> earlier) {
        int first = (int) Math.max(0, count - search.id());
        List<Part> parts =
                inReads(IntStream.range(first, count).mapToObj(positions::get).toList());
        if (count >= search.id()) {
            parts.add(earlier.apply(positions.get(first)));
        }
        return parts;
    }

    /** Newest first, from positions that are oldest first. */
    private static List<Part> inReads(List<Long> positions) {
        List<Part> reads = new ArrayList<>();
        for (int end = positions.size(), start = end - 1; end > 0; start--) {
            if (start == 0 || positions.get(end - 1) - positions.get(start - 1) > LogFiles.BULK_BYTES / 4) {
                reads.add(new Entries(positions.subList(start, end)));
                end = start;
            }
        }
        return reads;
    }

    // An array would outgrow the young generation's limit for one object.
    @SuppressWarnings("JdkObsolete")
    private Trades read(List<Long> positions) {
        LedgerReader reader = new LedgerReader();
        LedgerWriter writer = new LedgerWriter();
        Deque<Page.Found> trades = new LinkedList<>();
        for (long position : positions) {
            Entry entry = ledger.at(position, (int) (positions.getLast() - position) + LedgerSearch.PROBE_BYTES);
            for (reader.wrap(entry.payload()); nextOwnTrade(reader); ) {
                Encoder alone = new Encoder(0);
                writer.wrap(alone, reader.lane()).trade(reader.trade);
                trades.addFirst(new Page.Found(entry.stamp(), alone));
                if (trades.size() > search.position() + search.id()) {
                    trades.removeLast();
                }
            }
        }
        return new Trades(trades);
    }

    private boolean nextOwnTrade(LedgerReader reader) {
        while (reader.hasNext()) {
            if (reader.next() == LedgerRecord.TRADE
                    && (reader.trade.makerAccount == search.owner() || reader.trade.takerAccount == search.owner())) {
                return true;
            }
        }
        return false;
    }
}
