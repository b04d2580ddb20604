package kestrel.gateway;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import kestrel.history.Page;
import kestrel.history.RequestSearch;
import kestrel.history.Search;
import kestrel.protocol.ClosedOrder;
import kestrel.protocol.Pair;
import kestrel.protocol.Reason;
import kestrel.protocol.Request;
import kestrel.protocol.Stamp;
import kestrel.protocol.funds.AccountCall;
import kestrel.protocol.funds.AccountReply;
import kestrel.protocol.funds.FillsMark;
import kestrel.protocol.funds.Reply;
import org.jspecify.annotations.Nullable;

/** Asks the shards for an account's closed orders, and makes one page of their answers. */
final class ClosedOrderMerge {
    /** Each twin is asked twice, since one may take a moment to reach the stamp. */
    private static final int TRIES = 4;

    private final Backend backend;
    private final AccountCall.ReadClosedOrders call;
    private final Search search;
    private final int[] shards;
    private final Consumer<@Nullable Reply> done;
    private final Map<Integer, Page> pages = new TreeMap<>();

    /** {@code done} gets null, perhaps more than once, if a shard cannot answer. */
    ClosedOrderMerge(
            Backend backend, AccountCall.ReadClosedOrders call, long throughStamp, Consumer<@Nullable Reply> done) {
        this.backend = backend;
        this.call = call;
        this.done = done;
        int count = Math.clamp(1L + call.limit() + call.from().skipped(), 0, 2 * AccountCall.ReadFills.MAX_ROWS);
        search = Search.closed(call.account(), call.pair(), count, call.from().stamp(), throughStamp + 1);
        shards = Objects.requireNonNull(backend.venue()).listing().pairs().stream()
                .filter(pair -> call.pair() == Request.ALL_PAIRS || call.pair() == pair.id())
                .mapToInt(Pair::shard)
                .distinct()
                .toArray();
    }

    void start() {
        for (int shard : shards) {
            ask(shard, 0);
        }
        if (shards.length == 0) {
            done.accept(
                    call.pair() == Request.ALL_PAIRS ? merge() : new Reply.Failed(call.callId(), Reason.UNKNOWN_PAIR));
        }
    }

    private void ask(int shard, int failures) {
        backend.searchShard(shard, search, failures, page -> {
            if (page != null) {
                pages.put(shard, page);
                if (pages.size() == shards.length) {
                    done.accept(merge());
                }
            } else if (failures + 1 < TRIES) {
                ask(shard, failures + 1);
            } else {
                done.accept(null);
            }
        });
    }

    /** Those of one stamp keep the order of their shards, so a count says how many of them a page has given. */
    private Reply merge() {
        long floor = pages.values().stream().mapToLong(Page::next).max().orElse(Page.END);
        Map<Boolean, List<Page.Found>> areGaps = pages.values().stream()
                .flatMap(page -> page.entries().stream())
                .filter(entry -> entry.stamp() >= floor)
                .sorted(Comparator.comparingLong(entry -> -entry.stamp()))
                .collect(Collectors.partitioningBy(RequestSearch::isGap));
        List<Page.Found> all = Objects.requireNonNull(areGaps.get(false));
        long gapEnd = Objects.requireNonNull(areGaps.get(true)).stream()
                .mapToLong(Page.Found::stamp)
                .max()
                .orElse(0);
        int first = Math.min(call.from().skipped(), all.size());
        int end = Math.min(first + call.limit(), all.size());
        FillsMark next = floor == Page.END ? null : new FillsMark(floor - 1, 0);
        if (end < all.size()) {
            long stamp = all.get(end).stamp();
            next = new FillsMark(stamp, (int) all.stream()
                    .limit(end)
                    .filter(entry -> entry.stamp() == stamp)
                    .count());
        }
        List<ClosedOrder> rows = all.subList(first, end).stream()
                .map(entry -> ClosedOrder.read(entry.read()))
                .toList();
        return new AccountReply.ClosedOrders(call.callId(), rows, Stamp.micros(gapEnd), next);
    }
}
