package kestrel.history;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.LongStream;
import kestrel.log.Entry;
import kestrel.protocol.Encoder;
import kestrel.protocol.MalformedException;
import kestrel.protocol.ledger.LedgerReader;
import kestrel.protocol.ledger.LedgerRecord;
import kestrel.protocol.ledger.LedgerTrade;
import kestrel.protocol.ledger.LedgerWriter;
import kestrel.protocol.ledger.PostingSink;
import kestrel.protocol.operate.RetireBatch;

/** Finds one page in the ledger: by the index as far as that goes, and by reading every entry where it does not. */
final class LedgerSearch {
    static final int PROBE_BYTES = 2048;
    private static final int DENSE_ENTRIES = 16;

    private final Search search;
    private final LogFiles ledger;
    private final LedgerIndex index;
    private final StretchReader lookUp;
    private final LedgerReader reader = new LedgerReader();
    private final LedgerWriter writer = new LedgerWriter();
    private final Longs positions = new Longs();
    private final Encoder kept = new Encoder();
    private final List<Page.Found> found = new ArrayList<>();
    private final Map<Integer, Long> opening = new TreeMap<>();
    private final PostingSink open = this::open;
    private final PostingSink notice = this::notice;
    private final int fullBytes;
    private long position;
    private long foundBytes;
    private long readBytes;
    private boolean posted;
    private boolean ended;

    LedgerSearch(Search search, LogFiles ledger, LedgerIndex index, StretchReader lookUp) {
        this.search = search;
        this.ledger = ledger;
        this.index = index;
        this.lookUp = lookUp;
        position = search.position();
        fullBytes = search.topic() == Search.Topic.GAP ? Page.SMALL_BYTES : Page.FULL_BYTES;
    }

    Page run() {
        while (goesOn() && position < ledger.end()) {
            try {
                searchNext();
            } catch (LogFiles.Unreadable gap) {
                passOver(gap);
            }
        }
        return new Page(found, opening, ended || position >= ledger.end(), position);
    }

    private void searchNext() {
        Stretch stretch = index.at(position);
        if (stretch == null || stretch.to().position() > ledger.end()) {
            scan(Math.min(ledger.end(), index.startAfter(position)));
            return;
        }
        try {
            search(stretch);
        } catch (MalformedException _) {
            index.onDamaged(stretch);
            scan(stretch.to().position());
        }
    }

    /** Only where what follows a gap shows that nothing in it is wanted, or the page can mark it. A statement's opening balances need all of it. */
    private void passOver(LogFiles.Unreadable gap) {
        if (search.topic() == Search.Topic.TRADE) {
            findTradeAfter(gap);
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

    /** In one page, since a later one would not know of the gap, and could deny a trade that lay in it. */
    private void findTradeAfter(LogFiles.Unreadable gap) {
        position = ledger.after(gap);
        for (long next = position; found.isEmpty() && next != Page.END; ) {
            Page page = new LedgerSearch(search.from(next), ledger, index, lookUp).run();
            found.addAll(page.entries());
            next = page.next();
        }
        if (found.isEmpty()) {
            throw gap;
        }
        ended = true;
    }

    private boolean goesOn() {
        return !ended && foundBytes < fullBytes && readBytes < Page.MAX_READ_BYTES;
    }

    private void search(Stretch stretch) {
        long end = stretch.to().position();
        if (stretch.firstStamp() >= search.toStamp() && stretch.lastStamp() < search.endStamp()) {
            position = end;
            return;
        }
        if (stretch.firstStamp() >= search.endStamp()) {
            ended = true;
            return;
        }
        if (stretch.lastStamp() < search.fromStamp()
                && (search.topic() != Search.Topic.STATEMENT
                        || (position == stretch.from() && lookUp.sums(stretch, search.owner(), open)))) {
            position = end;
            return;
        }
        if (search.hasManyAccounts()) {
            scan(end);
            return;
        }
        findPositions(stretch);
        if (search.topic() == Search.Topic.TRADE && positions.size() > 0) {
            scan(end);
            return;
        }
        for (int i = 0; i < positions.size() && goesOn(); i++) {
            if (positions.get(i) >= position) {
                boolean dense = i + DENSE_ENTRIES < positions.size()
                        && positions.get(i + DENSE_ENTRIES) - positions.get(i) < LogFiles.BULK_BYTES / 2;
                take(positions.get(i), dense ? LogFiles.BULK_BYTES : PROBE_BYTES);
            }
        }
        if (goesOn()) {
            position = end;
        }
    }

    private void findPositions(Stretch stretch) {
        long owner = search.owner();
        positions.clear();
        if (search.topic().hasAccounts()) {
            // A pair changes only by an operation in the same entry.
            lookUp.positions(stretch, Stretch.Key.OPERATIONS, 0, 0, positions);
            search.accounts().slices().stream()
                    .flatMapToLong(slice -> LongStream.rangeClosed(slice.first(), slice.last()))
                    .forEach(account -> lookUp.positions(stretch, Stretch.Key.ACCOUNT, account, 0, positions));
            positions.sort();
        } else if (search.topic() == Search.Topic.OPERATIONS) {
            lookUp.positions(stretch, Stretch.Key.OPERATIONS, 0, 0, positions);
        } else if (search.topic() == Search.Topic.RETIRED_BATCH) {
            lookUp.positions(stretch, Stretch.Key.RETIRED_BATCH, owner, search.id(), positions);
        } else if (search.topic() == Search.Topic.TRADE) {
            lookUp.positions(stretch, Stretch.Key.TRADES, owner, search.id() / Stretch.TRADE_RUN, positions);
        } else if (search.topic() == Search.Topic.ORDER && lookUp.sums(stretch, owner, (_, _, _) -> {})) {
            lookUp.positions(stretch, Stretch.Key.ORDER, owner, search.id(), positions);
        } else {
            lookUp.positions(stretch, Stretch.Key.ACCOUNT, owner, 0, positions);
        }
    }

    private void scan(long end) {
        while (goesOn() && position < end) {
            take(position, LogFiles.BULK_BYTES);
        }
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
            found.add(new Page.Found(entry.stamp(), new Encoder(0).raw(kept)));
            foundBytes += kept.size();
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
            case SLICES, CHECKPOINT, EVENTS, CLOSED -> false;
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
