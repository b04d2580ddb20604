package kestrel.history;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.TreeSet;
import java.util.function.LongPredicate;
import kestrel.log.Entry;
import kestrel.protocol.ClosedOrder;
import kestrel.protocol.Encoder;
import kestrel.protocol.OrderState;
import kestrel.protocol.Outcome;
import kestrel.protocol.Request;
import org.jspecify.annotations.Nullable;

/**
 * Finds an account's latest closed orders, going back through a shard's log. The end of a plain order does not repeat its terms, so the
 * search goes on to the order's event before.
 */
final class ClosedOrderSearch {
    /** After so much, an order is listed without the terms that have not been found. */
    private static final long MAX_BYTES_FOR_TERMS = 512 << 20;

    /** @param replace one that ended the order by moving it, as into a self-trade */
    private record Closed(
            long stamp, OrderEvent done, @Nullable Request replace) {}

    private final Search search;
    private final LogFiles log;
    private final OrderIndex index;
    private final SkippedRanges lacks;
    private final OrderEvents events = new OrderEvents();
    private final Longs positions = new Longs();
    private final List<Closed> found = new ArrayList<>();
    private final Map<Long, OrderEvent> withoutTerms = new HashMap<>();
    /** Every order that closed from this stamp on has been found. */
    private long floor = Long.MAX_VALUE;

    private @Nullable OrderEvent laterReplace;
    private boolean isFull;
    /** Where the log lacks entries that the search has yet to go back past. */
    private final NavigableSet<Long> gaps = new TreeSet<>();

    /** The first stamp after what this page has passed over, or zero. */
    private long gapEnd;

    private long readBytes;

    ClosedOrderSearch(Search search, LogFiles log, OrderIndex index, SkippedRanges lacks) {
        this.search = search;
        this.log = log;
        this.index = index;
        this.lacks = lacks;
    }

    Page run() {
        NavigableSet<Long> starts = log.stretches(index.segmentBytes());
        long newest = search.fromStamp() >= search.toStamp() ? log.end() : log.seek(0, search.fromStamp());
        // A file that cannot be read leads the seeking to stop early.
        for (long later : starts.tailSet(newest, false)) {
            if (stampAt(later).orElse(0) > search.fromStamp()) {
                break;
            }
            newest = later;
        }
        for (long start : starts.headSet(newest, true).descendingSet()) {
            if (isFull && (withoutTerms.isEmpty() || readBytes > MAX_BYTES_FOR_TERMS)) {
                return page();
            }
            searchBack(start, Objects.requireNonNullElse(starts.higher(start), log.end()));
        }
        if ((!isFull || !withoutTerms.isEmpty()) && log.end() > 0 && !starts.contains(0L)) {
            passOver(0, log.end());
        }
        return page();
    }

    private long passOver(long position, long end) {
        lacks.add(position, log);
        long next = log.fileAfter(position).orElse(end);
        gaps.add(position);
        if (!isFull) {
            gapEnd = Math.max(gapEnd, stampAt(next).orElse(search.toStamp()));
        }
        return next;
    }

    private OptionalLong stampAt(long position) {
        try {
            return OptionalLong.of(log.at(position, LedgerSearch.PROBE_BYTES).stamp());
        } catch (LogFiles.Unreadable _) {
            return OptionalLong.empty();
        }
    }

    private Page page() {
        List<Page.Found> entries = new ArrayList<>();
        for (Closed closed : found) {
            OrderEvent done = closed.done;
            OrderState order = Objects.requireNonNullElse(done.order, OrderState.NONE);
            Encoder out = new Encoder(0);
            new ClosedOrder(
                            done.timeMicros,
                            done.clientOrderId,
                            done.pair,
                            Objects.requireNonNull(done.side),
                            closed.replace == null || order.total() == 0 ? order.price() : closed.replace.price,
                            closed.replace == null || order.total() == 0 ? order.total() : closed.replace.quantity,
                            order.filled(),
                            Objects.requireNonNull(done.outcome),
                            order.label(),
                            order.conditions(),
                            done.maxSpend)
                    .writeAlone(out);
            entries.add(new Page.Found(closed.stamp, out));
        }
        if (gapEnd > 0) {
            entries.add(new Page.Found(gapEnd, new Encoder(0)));
        }
        return new Page(entries, Map.of(), !isFull, isFull ? floor : 0);
    }

    private void searchBack(long start, long end) {
        long[] orders = isFull
                ? withoutTerms.keySet().stream().mapToLong(Long::longValue).toArray()
                : new long[] {OrderIndex.ANY_ORDER};
        readBytes += ResultSearch.LOOK_UP_BYTES;
        findEntries(index.skip(start, new long[] {search.owner()}, orders), end);
        for (int i = positions.size() - 1; i >= 0 && !(isFull && withoutTerms.isEmpty()); i--) {
            crossGapsAfter(positions.get(i));
            Entry entry = log.at(positions.get(i), LedgerSearch.PROBE_BYTES);
            events.of(
                            entry.stamp(),
                            entry.payload(),
                            (account, order) ->
                                    account == search.owner() && (!isFull || withoutTerms.containsKey(order)))
                    .reversed()
                    .forEach(event -> take(entry.stamp(), event));
            endPageAt(entry.stamp(), found.size() >= search.id());
        }
        if (readBytes >= Page.MAX_READ_BYTES && lacks.isEmpty()) {
            endPageAt(log.at(start, LedgerSearch.PROBE_BYTES).stamp(), true);
        }
    }

    /** In what is missing, an order may have been replaced, or its id used again. So earlier events do not give its terms. */
    private void crossGapsAfter(long position) {
        if (gaps.higher(position) != null) {
            gaps.tailSet(position).clear();
            withoutTerms.clear();
        }
    }

    private void endPageAt(long stamp, boolean isEnough) {
        if (isEnough && !isFull) {
            floor = stamp;
            isFull = true;
        }
    }

    private void findEntries(long from, long end) {
        positions.clear();
        LongPredicate isOwner = account -> account == search.owner();
        for (long position = from; position < end; ) {
            try {
                Entry entry = log.at(position, LogFiles.BULK_BYTES);
                if (entry.stamp() > search.fromStamp() || entry.stamp() >= search.toStamp()) {
                    return;
                }
                if (events.mayConcern(entry.payload(), isOwner)) {
                    positions.add(position);
                }
                readBytes += entry.end() - position;
                position = entry.end();
            } catch (LogFiles.Unreadable _) {
                position = passOver(position, end);
            }
        }
    }

    private void take(long stamp, OrderEvent event) {
        if (event.kind == OrderEvent.Kind.DONE && event.request != null) {
            laterReplace = event;
        }
        if (!event.isOfOrder || !search.wants(event.pair)) {
            return;
        }
        OrderEvent done = event.levelPrice > 0 ? null : withoutTerms.remove(event.clientOrderId);
        if (event.kind != OrderEvent.Kind.DONE) {
            if (done != null) {
                done.order = event.order;
            }
        } else if (!isFull) {
            OrderEvent cause = laterReplace;
            boolean isCause = cause != null && cause.pair == event.pair && cause.pairSeq == event.pairSeq;
            Request replace = cause != null && isCause && event.outcome != Outcome.CANCELLED ? cause.request : null;
            found.add(new Closed(
                    stamp, event, replace != null && replace.target == event.clientOrderId ? replace : null));
            if (event.order == null) {
                withoutTerms.put(event.clientOrderId, event);
            }
        }
    }
}
