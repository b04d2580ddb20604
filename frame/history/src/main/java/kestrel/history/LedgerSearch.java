package kestrel.history;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import kestrel.log.Entry;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import kestrel.protocol.ledger.LedgerReader;
import kestrel.protocol.ledger.LedgerRecord;
import kestrel.protocol.ledger.LedgerTrade;
import kestrel.protocol.ledger.LedgerWriter;
import kestrel.protocol.ledger.PostingSink;
import kestrel.protocol.ledger.TradeId;
import kestrel.protocol.operate.RetireBatch;
import org.jspecify.annotations.Nullable;

/** Finds one page in the ledger: by the index as far as that goes, and by reading every entry where it does not. */
final class LedgerSearch implements PageSearch {
    static final int PROBE_BYTES = 2048;
    private static final int DENSE_ENTRIES = 16;
    private static final ThreadLocal<Encoder> KEPT = ThreadLocal.withInitial(Encoder::new);

    private final Search search;
    private final LogFiles ledger;
    private final LedgerIndex index;
    private final LedgerReader reader = new LedgerReader();
    private final LedgerWriter writer = new LedgerWriter();
    private final List<Page.Found> found = new ArrayList<>();
    private final Map<Integer, Long> opening = new TreeMap<>();
    private final Set<TradeId> reversed = new HashSet<>();
    private final PostingSink open = this::open;
    private final PostingSink notice = this::notice;
    private final int fullBytes;
    private Frontier<LedgerPart> ahead;
    private long position;
    private long foundBytes;
    private long readBytes;
    private boolean posted;
    private boolean ended;
    private boolean hasSought;

    /** One that a trade may lie in. The page then goes on until it has the trade, since a later page would not know of the gap. */
    private LogFiles.@Nullable Unreadable passedGap;

    LedgerSearch(Search search, LogFiles ledger, LedgerIndex index) {
        this.search = search;
        this.ledger = ledger;
        this.index = index;
        fullBytes = search.topic() == Search.Topic.GAP ? Page.SMALL_BYTES : Page.FULL_BYTES;
        position = search.position();
        ahead = LedgerPart.from(position, search, ledger.end(), index);
    }

    @Override
    public boolean advance(boolean isDue) {
        LedgerPart part = ended ? null : ahead.first();
        if (!ended) {
            position = Math.max(position, part == null ? ledger.end() : part.from());
        }
        if (part == null && passedGap != null && found.isEmpty()) {
            throw passedGap;
        }
        if (part == null || (passedGap == null && (isFull() || (isDue && position > search.position())))) {
            return false;
        }
        try {
            goThrough(part);
        } catch (LogFiles.Unreadable gap) {
            passOver(gap);
            ahead = LedgerPart.from(position, search, ledger.end(), index);
        }
        return true;
    }

    @Override
    public Page page() {
        return new Page(found, opening, ended || position >= ledger.end() ? Page.END : position, position, reversed);
    }

    private void goThrough(LedgerPart part) {
        switch (part) {
            case LedgerPart.Indexed leaf
            when leaf.stretch().level() == 0 && position == search.position() -> ahead.openFirst();
            case LedgerPart.Indexed _ -> ahead.openSeveral();
            case LedgerPart.Whole whole -> scan(whole.to());
            case LedgerPart.Entries entries -> takeNext(entries.positions());
            case LedgerPart.Summed summed -> {
                summed.opening().forEach((asset, units) -> open(search.owner(), asset, units));
                position = summed.to();
                ahead.dropFirst();
            }
            case LedgerPart.Reversals reversals -> {
                reversed.addAll(reversals.trades());
                position = reversals.to();
                ahead.dropFirst();
            }
            case LedgerPart.TooLate _ -> ended = true;
        }
    }

    /** Only where what follows a gap shows that nothing in it is wanted, or the page can mark it. A statement's opening balances need all of it. */
    private void passOver(LogFiles.Unreadable gap) {
        if (search.topic() == Search.Topic.TRADE) {
            position = ledger.after(gap);
            passedGap = gap;
            return;
        }
        if (search.marksGaps()) {
            position = ledger.after(gap);
            found.add(new Page.Found(ledger.at(position, PROBE_BYTES).stamp(), new Encoder(0)));
            return;
        }
        if (search.fromStamp() <= 0 || search.topic() == Search.Topic.STATEMENT) {
            throw gap;
        }
        long next = ledger.after(gap);
        if (ledger.at(next, PROBE_BYTES).stamp() >= search.fromStamp()) {
            throw gap;
        }
        position = ledger.seek(next, search.fromStamp() - 1);
    }

    private boolean isFull() {
        return foundBytes >= fullBytes || found.size() >= Page.MAX_ENTRIES || readBytes >= Page.MAX_READ_BYTES;
    }

    private void takeNext(long[] positions) {
        int at = Arrays.binarySearch(positions, position);
        int next = at < 0 ? -at - 1 : at;
        if (next == positions.length) {
            ahead.dropFirst();
            return;
        }
        boolean dense = next + DENSE_ENTRIES < positions.length
                && positions[next + DENSE_ENTRIES] - positions[next] < LogFiles.BULK_BYTES / 2;
        do {
            take(positions[next++], dense ? LogFiles.BULK_BYTES : PROBE_BYTES);
        } while (next < positions.length && goesOnWith(positions[next]));
    }

    private void scan(long end) {
        if (position >= end) {
            ahead.dropFirst();
        } else if (!seekPeriod(end)) {
            do {
                take(position, LogFiles.BULK_BYTES);
            } while (position < end && goesOnWith(position));
        }
    }

    private boolean goesOnWith(long entry) {
        return !ended && !isFull() && ledger.hasInMemory(entry);
    }

    /** While the index is far behind, the files' stamps show where the period begins. Returns whether that is further on. */
    private boolean seekPeriod(long unindexedEnd) {
        if (hasSought
                || unindexedEnd - position <= 2L * index.stretchBytes()
                || search.topic() == Search.Topic.STATEMENT
                || ledger.at(position, PROBE_BYTES).stamp() >= search.fromStamp()) {
            return false;
        }
        hasSought = true;
        position = ledger.seek(position, search.fromStamp() - 1);
        ahead = LedgerPart.from(position, search, ledger.end(), index);
        return true;
    }

    private void take(long at, int wantedBytes) {
        Entry entry = ledger.at(at, wantedBytes);
        readBytes += entry.end() - at;
        ended = entry.stamp() >= search.endStamp();
        position = ended ? at : entry.end();
        boolean sumsEarlier = search.topic() == Search.Topic.STATEMENT;
        if (ended || (entry.stamp() < search.fromStamp() && !sumsEarlier)) {
            return;
        }
        Encoder kept = KEPT.get();
        writer.wrap(kept.clear(), reader.wrap(entry.payload()).lane());
        while (reader.hasNext()) {
            LedgerRecord kind = reader.next();
            long time = search.topic() == Search.Topic.GAP ? entry.stamp() : reader.timeStamp(entry.stamp());
            if (time < search.fromStamp()) {
                if (sumsEarlier) {
                    reader.postings(open);
                }
            } else if (time < search.toStamp() && isWanted(kind)) {
                keep(kind);
            }
        }
        if (!kept.isEmpty()) {
            found.add(new Page.Found(entry.stamp(), LargeBuffers.copyOf(new Decoder().wrap(kept))));
            foundBytes += kept.size();
            ended = search.topic() == Search.Topic.TRADE;
        }
    }

    private boolean isWanted(LedgerRecord kind) {
        LedgerTrade trade = reader.trade;
        long owner = search.owner();
        if (kind == LedgerRecord.OPERATION && reader.operated().operation().isHousekeeping()) {
            return search.topic() == Search.Topic.RETIRED_BATCH
                    && reader.operated().operation() instanceof RetireBatch move
                    && !move.recalled()
                    && move.id().equals(new RetireBatch.Digest(owner, search.id()));
        }
        return switch (search.topic()) {
            case ACCOUNT, STATEMENT -> {
                posted = false;
                reader.postings(notice);
                yield posted;
            }
            case SLICES, CHECKPOINT, EVENTS, CLOSED, PLACE -> false;
            case ORDER -> kind == LedgerRecord.TRADE && trade.sideOf(owner, search.id()) != null;
            case TRADE -> kind == LedgerRecord.TRADE && trade.pair == owner && trade.tradeSeq == search.id();
            case FEED, GAP ->
                switch (kind) {
                    case TRADE ->
                        search.accounts().contains(trade.takerAccount)
                                || search.accounts().contains(trade.makerAccount);
                    case TRANSFER -> search.accounts().contains(reader.transfer.account);
                    case PAIR, OPERATION -> true;
                };
            case LATEST -> throw new IllegalArgumentException("that search runs backwards");
            case OPERATIONS -> kind == LedgerRecord.OPERATION;
            case RETIRED_BATCH -> false;
        };
    }

    private void keep(LedgerRecord kind) {
        switch (kind) {
            case TRADE -> writer.trade(reader.trade);
            case TRANSFER -> writer.transfer(reader.transfer);
            case PAIR -> writer.pair(reader.pair());
            case OPERATION -> writer.operation(reader.operated());
        }
    }

    private void notice(long account, int asset, long units) {
        posted |= account == search.owner();
    }

    private void open(long account, int asset, long units) {
        if (account == search.owner()) {
            opening.merge(asset, units, Math::addExact);
        }
    }
}
