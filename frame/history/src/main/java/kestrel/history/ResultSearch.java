package kestrel.history;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.LongPredicate;
import kestrel.log.Entry;
import kestrel.protocol.Encoder;
import kestrel.protocol.client.Accounts;

/**
 * Finds the entries of a shard's log, archive included, that have events of an order or of some accounts. It passes over what has expired
 * or is missing, and says so as a {@link RequestSearch} does.
 */
final class ResultSearch implements PageSearch {
    /** What a look-up in the index counts as. */
    static final int LOOK_UP_BYTES = 16 * 1024;
    /** Less than for the ledger, since a process may be asked about dozens of shards at once. */
    static final int MAX_READ_BYTES = 16 << 20;

    private final Search search;
    private final LogFiles log;
    private final OrderIndex index;
    private final SkippedRanges lacks;
    private final OrderEvents events = new OrderEvents();
    private final List<Page.Found> found = new ArrayList<>();
    private final LongPredicate accounts;
    private final OrderEvents.Filter wanted;
    private final long fullBytes;
    private final Frontier<OrderSkips.Part> skips;
    private long position;
    private long foundBytes;
    private long readBytes;
    private boolean afterGap;
    private boolean ended;
    private boolean isWanted;

    ResultSearch(Search search, LogFiles log, OrderIndex index, SkippedRanges lacks) {
        this.search = search;
        this.log = log;
        this.index = index;
        this.lacks = lacks;
        boolean isOfOrder = search.topic() == Search.Topic.ORDER;
        accounts = isOfOrder ? account -> account == search.owner() : search.accounts()::contains;
        fullBytes = isOfOrder ? Page.FULL_BYTES : search.id();
        wanted = (account, order) -> {
            isWanted = isWanted || (accounts.test(account) && (!isOfOrder || order == search.id()));
            return false;
        };
        position =
                search.position() == 0 && search.fromStamp() > 0 ? log.seek(0, search.fromStamp()) : search.position();
        skips = (isOfOrder
                        ? OrderSkips.forwards(log, index, Accounts.range(search.owner(), search.owner()), search.id())
                        : OrderSkips.forwards(log, index, search.accounts(), OrderIndex.ANY_ORDER))
                .from(position);
    }

    @Override
    public boolean advance(boolean isDue) {
        if (ended || position >= log.end() || (!afterGap && (isFull() || (isDue && position > search.position())))) {
            if (afterGap) {
                found.add(new Page.Found(search.toStamp(), new Encoder(0)));
            }
            return false;
        }
        OrderSkips.Part next = skips.first();
        long unskipped = switch (next) {
            case null -> log.end();
            case OrderSkips.Closed closed -> closed.first() * index.segmentBytes();
            case OrderSkips.Skip skip -> skip.from();
        };
        if (afterGap || position < unskipped) {
            do {
                readNext();
            } while (!ended && !isFull() && position < unskipped && log.hasInMemory(position));
        } else if (next instanceof OrderSkips.Skip skip) {
            position = Math.max(position, skip.to());
            skips.dropFirst();
        } else {
            skips.openSeveral();
            readBytes += LOOK_UP_BYTES;
        }
        return true;
    }

    @Override
    public Page page() {
        return new Page(found, Map.of(), ended || position >= log.end(), position);
    }

    private boolean isFull() {
        return (readBytes >= MAX_READ_BYTES && position > search.position())
                || foundBytes >= fullBytes
                || found.size() >= Page.MAX_ENTRIES;
    }

    private void readNext() {
        Entry entry;
        try {
            entry = log.at(position, Math.clamp(readBytes, LOOK_UP_BYTES, LogFiles.BULK_BYTES));
        } catch (LogFiles.Unreadable unreadable) {
            lacks.add(position, log);
            position = log.fileAfter(position).orElseThrow(() -> unreadable);
            afterGap = true;
            return;
        }
        if (afterGap && entry.stamp() > search.fromStamp()) {
            found.add(new Page.Found(entry.stamp(), new Encoder(0)));
        }
        ended = entry.stamp() >= search.toStamp();
        if (!ended && !afterGap) {
            take(entry);
            readBytes += entry.end() - position;
            position = entry.end();
        }
        afterGap = false;
    }

    private void take(Entry entry) {
        isWanted = false;
        if (entry.stamp() >= search.fromStamp() && events.mayConcern(entry.payload(), accounts)) {
            events.of(entry.stamp(), entry.payload(), wanted);
        }
        if (isWanted) {
            foundBytes += entry.payload().remaining();
            found.add(new Page.Found(entry.stamp(), LargeBuffers.copyOf(entry.payload())));
        }
    }
}
