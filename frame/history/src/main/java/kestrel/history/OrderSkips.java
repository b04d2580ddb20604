package kestrel.history;

import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.LongStream;
import kestrel.protocol.client.Accounts;

/**
 * Asks an {@link OrderIndex} which parts of a shard's log one search can pass over. The search reads all the rest, so whatever the index
 * lacks only makes it slower.
 */
final class OrderSkips {
    sealed interface Part {}

    /** So many segments, by their numbers, which have yet to be looked up. Their count is a power of the index's fan-out. */
    record Closed(long first, long count) implements Part {
        int level() {
            return Long.numberOfTrailingZeros(count) / Integer.numberOfTrailingZeros(Span.FAN_OUT);
        }

        List<Closed> parts() {
            long each = count / Span.FAN_OUT;
            return LongStream.range(0, Span.FAN_OUT)
                    .mapToObj(part -> new Closed(first + part * each, each))
                    .toList();
        }
    }

    /** It has nothing that is wanted. An empty one stands at the start of a segment that must be read. */
    record Skip(long from, long to) implements Part {}

    private final LogFiles log;
    private final OrderIndex index;
    private final Accounts accounts;
    private final boolean isBackwards;
    private final long newestStamp;
    private volatile long[] orders;

    /** No entry up to here is newer than is wanted. */
    private volatile long earlyEnd;

    private OrderSkips(
            LogFiles log, OrderIndex index, Accounts accounts, long order, boolean isBackwards, long newestStamp) {
        this.log = log;
        this.index = index;
        this.accounts = accounts;
        this.isBackwards = isBackwards;
        this.newestStamp = newestStamp;
        orders = new long[] {order};
        earlyEnd = newestStamp == Long.MAX_VALUE ? Long.MAX_VALUE : -1;
    }

    /** @param order or {@link OrderIndex#ANY_ORDER} */
    static OrderSkips forwards(LogFiles log, OrderIndex index, Accounts accounts, long order) {
        return new OrderSkips(log, index, accounts, order, false, Long.MAX_VALUE);
    }

    static OrderSkips backwards(LogFiles log, OrderIndex index, long account, long newestStamp) {
        return new OrderSkips(log, index, Accounts.range(account, account), OrderIndex.ANY_ORDER, true, newestStamp);
    }

    /** From now on only these orders are wanted. They must have been so far. */
    void narrowTo(LongStream wanted) {
        orders = wanted.toArray();
    }

    /** For the sealed segments that start at a position or later, in the search's order. */
    Frontier<Part> from(long position) {
        long segmentBytes = index.segmentBytes();
        long sealed = log.end() / segmentBytes;
        long first =
                position / segmentBytes < sealed ? log.fileFrom(position).orElse(log.end()) / segmentBytes : sealed;
        if (first < sealed && startOf(first).orElse(0) < position) {
            first++;
        }
        List<Part> parts = new ArrayList<>();
        for (long count; first < sealed; first += count) {
            count = 1;
            while (first % (count * Span.FAN_OUT) == 0 && first + count * Span.FAN_OUT <= sealed) {
                count *= Span.FAN_OUT;
            }
            parts.add(new Closed(first, count));
        }
        return new Frontier<>(
                index.folder().disk(),
                inOrder(parts).iterator(),
                Closed.class::isInstance,
                part -> inOrder(open((Closed) part)));
    }

    private List<Part> open(Closed part) {
        long start = startOf(part.first).orElse(log.end());
        if (start >= Math.min(log.end(), (part.first + part.count) * index.segmentBytes())) {
            return List.of();
        }
        if (isTooNew(start)) {
            return List.of(new Skip(start, log.end()));
        }
        if (part.count == 1) {
            long end = Search.areMany(accounts) ? start : index.skip(start, members(), orders);
            return List.of(new Skip(start, end <= log.end() ? end : start));
        }
        return index.merged().open(part, accounts, orders);
    }

    private boolean isTooNew(long start) {
        if (start <= earlyEnd) {
            return false;
        }
        OptionalLong stamp = log.stampAt(start);
        if (stamp.isPresent() && stamp.getAsLong() <= newestStamp) {
            earlyEnd = start;
        }
        return stamp.orElse(0) > newestStamp;
    }

    private long[] members() {
        return accounts.slices().stream().flatMapToLong(Accounts.Slice::members).toArray();
    }

    private OptionalLong startOf(long segment) {
        return log.fileFrom(segment * index.segmentBytes());
    }

    private List<Part> inOrder(List<Part> oldestFirst) {
        return isBackwards ? oldestFirst.reversed() : oldestFirst;
    }
}
