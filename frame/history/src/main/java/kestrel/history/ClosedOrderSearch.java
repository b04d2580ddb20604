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
final class ClosedOrderSearch implements PageSearch {
    /** After so much, an order is listed without the terms that have not been found. */
    private static final long MAX_BYTES_FOR_TERMS = 512 << 20;

    private static final ThreadLocal<Longs> POSITIONS = ThreadLocal.withInitial(Longs::new);

    /** @param replace one that ended the order by moving it, as into a self-trade */
    private record Closed(
            long stamp, OrderEvent done, @Nullable Request replace) {}

    private final Search search;
    private final LogFiles log;
    private final OrderIndex index;
    private final SkippedRanges lacks;
    private final OrderEvents events = new OrderEvents();
    private final OrderSkips wanted;
    private final Frontier<OrderSkips.Part> skips;
    /** Of the log's first file. */
    private final long first;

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

    /** It has gone through all from here on. */
    private long position;

    ClosedOrderSearch(Search search, LogFiles log, OrderIndex index, SkippedRanges lacks) {
        this.search = search;
        this.log = log;
        this.index = index;
        this.lacks = lacks;
        position = log.end();
        first = log.fileFrom(0).orElse(position);
        wanted = OrderSkips.backwards(
                log,
                index,
                search.owner(),
                search.fromStamp() >= search.toStamp() ? Long.MAX_VALUE : search.fromStamp());
        skips = wanted.from(first);
    }

    @Override
    public boolean advance(boolean isDue) {
        if (isFull && (withoutTerms.isEmpty() || readBytes > MAX_BYTES_FOR_TERMS)) {
            return false;
        }
        if (position <= first) {
            if (first > 0) {
                passOver(0, log.end());
            }
            return false;
        }
        OrderSkips.Part next = skips.first();
        if (next instanceof OrderSkips.Skip skip && position <= skip.to()) {
            position = Math.min(position, skip.from());
            skips.dropFirst();
        } else if (isFull || !(isDue || readBytes >= Page.MAX_READ_BYTES) || !endPageHere()) {
            goBack(next);
        }
        if (isFull) {
            wanted.narrowTo(withoutTerms.keySet().stream().mapToLong(Long::longValue));
        }
        return true;
    }

    private void goBack(OrderSkips.@Nullable Part next) {
        long start = Math.max(first, log.fileBefore(position).orElse(first));
        if (next instanceof OrderSkips.Closed closed
                && start < (closed.first() + closed.count()) * index.segmentBytes()) {
            skips.openSeveral();
            readBytes += ResultSearch.LOOK_UP_BYTES;
            return;
        }
        start = next instanceof OrderSkips.Skip skip ? Math.max(start, skip.to()) : start;
        searchBack(start, position);
        position = start;
    }

    /** Not before it has got past the stamp that it began at, or the next page would begin there again. */
    private boolean endPageHere() {
        OptionalLong stamp = position < log.end() ? log.stampAt(position) : OptionalLong.empty();
        stamp.ifPresent(reached -> endPageAt(reached, reached <= search.fromStamp()));
        return isFull;
    }

    private long passOver(long from, long end) {
        lacks.add(from, log);
        long next = log.fileAfter(from).orElse(end);
        gaps.add(from);
        if (!isFull) {
            gapEnd = Math.max(gapEnd, log.stampAt(next).orElse(search.toStamp()));
        }
        return next;
    }

    @Override
    public Page page() {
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
        Longs positions = findEntries(start, end);
        for (int i = positions.size() - 1; i >= 0 && !(isFull && withoutTerms.isEmpty()); i--) {
            long at = positions.get(i);
            crossGapsAfter(at);
            if (!log.hasInMemory(at)) {
                // One read then brings the entries before it too.
                long from = positions.get(positions.countWhile(any -> any < at - LogFiles.BULK_BYTES / 2));
                log.at(from, (int) (at - from) + LedgerSearch.PROBE_BYTES);
            }
            Entry entry = log.at(at, LedgerSearch.PROBE_BYTES);
            events.of(
                            entry.stamp(),
                            entry.payload(),
                            (account, order) ->
                                    account == search.owner() && (!isFull || withoutTerms.containsKey(order)))
                    .reversed()
                    .forEach(event -> take(entry.stamp(), event));
            endPageAt(entry.stamp(), found.size() >= search.id());
        }
    }

    /** In what is missing, an order may have been replaced, or its id used again. So earlier events do not give its terms. */
    private void crossGapsAfter(long entry) {
        if (gaps.higher(entry) != null) {
            gaps.tailSet(entry).clear();
            withoutTerms.clear();
        }
    }

    private void endPageAt(long stamp, boolean isEnough) {
        if (isEnough && !isFull) {
            floor = stamp;
            isFull = true;
        }
    }

    private Longs findEntries(long from, long end) {
        Longs positions = POSITIONS.get();
        positions.clear();
        LongPredicate isOwner = account -> account == search.owner();
        for (long at = from; at < end; ) {
            try {
                Entry entry = log.at(at, at == from ? LedgerSearch.PROBE_BYTES : LogFiles.BULK_BYTES);
                if (entry.stamp() > search.fromStamp() || entry.stamp() >= search.toStamp()) {
                    break;
                }
                if (events.mayConcern(entry.payload(), isOwner)) {
                    positions.add(at);
                }
                readBytes += entry.end() - at;
                at = entry.end();
            } catch (LogFiles.Unreadable _) {
                at = passOver(at, end);
            }
        }
        return positions;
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
