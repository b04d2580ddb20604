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
final class ResultSearch {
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
    private long foundBytes;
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
    }

    Page run() {
        long position =
                search.position() == 0 && search.fromStamp() > 0 ? log.seek(0, search.fromStamp()) : search.position();
        long lookedUp = -1;
        boolean afterGap = false;
        for (long readBytes = 0;
                position < log.end() && (afterGap || (readBytes < MAX_READ_BYTES && foundBytes < fullBytes)); ) {
            if (!afterGap && position / index.segmentBytes() > lookedUp) {
                lookedUp = position / index.segmentBytes();
                position = skip(position);
                readBytes += LOOK_UP_BYTES;
                continue;
            }
            Entry entry;
            try {
                entry = log.at(position, Math.clamp(readBytes, LOOK_UP_BYTES, LogFiles.BULK_BYTES));
            } catch (LogFiles.Unreadable unreadable) {
                lacks.add(position, log);
                position = log.fileAfter(position).orElseThrow(() -> unreadable);
                afterGap = true;
                continue;
            }
            if (afterGap && entry.stamp() > search.fromStamp()) {
                found.add(new Page.Found(entry.stamp(), new Encoder(0)));
            }
            if (entry.stamp() >= search.toStamp()) {
                return new Page(found, Map.of(), true, position);
            }
            if (!afterGap) {
                take(entry);
                readBytes += entry.end() - position;
                position = entry.end();
            }
            afterGap = false;
        }
        if (afterGap) {
            found.add(new Page.Found(search.toStamp(), new Encoder(0)));
        }
        return new Page(found, Map.of(), position >= log.end(), position);
    }

    private long skip(long position) {
        long end = search.topic() == Search.Topic.ORDER
                ? index.skip(position, new long[] {search.owner()}, new long[] {search.id()})
                : search.hasManyAccounts()
                        ? position
                        : index.skip(
                                position,
                                search.accounts().slices().stream()
                                        .flatMapToLong(Accounts.Slice::members)
                                        .toArray(),
                                new long[] {OrderIndex.ANY_ORDER});
        return end <= log.end() ? end : position;
    }

    private void take(Entry entry) {
        isWanted = false;
        if (entry.stamp() >= search.fromStamp() && events.mayConcern(entry.payload(), accounts)) {
            events.of(entry.stamp(), entry.payload(), wanted);
        }
        if (isWanted) {
            foundBytes += entry.payload().remaining();
            found.add(new Page.Found(entry.stamp(), new Encoder(0).raw(entry.payload())));
        }
    }
}
