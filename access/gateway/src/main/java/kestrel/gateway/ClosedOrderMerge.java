package kestrel.gateway;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import kestrel.history.Page;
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

    /** A search of one shard, for all pairs or for one listing of the wanted pair. */
    private record Part(int shard, Search search) {}

    private final Backend backend;
    private final AccountCall.ReadClosedOrders call;
    private final List<Part> parts;
    private final Consumer<@Nullable Reply> done;
    private final Map<Integer, Page> pages = new TreeMap<>();

    /** {@code done} gets null, perhaps more than once, if a shard cannot answer. */
    ClosedOrderMerge(
            Backend backend,
            String keyId,
            AccountCall.ReadClosedOrders call,
            long throughStamp,
            Consumer<@Nullable Reply> done) {
        this.backend = backend;
        this.call = call;
        this.done = done;
        int count = Math.clamp(1L + call.limit() + call.from().skipped(), 0, 2 * AccountCall.ReadFills.MAX_ROWS);
        List<Pair> pairs = Objects.requireNonNull(backend.venue()).listing().pairs();
        boolean ofAll = call.pair() == Request.ALL_PAIRS;
        int origin = call.pair() >= 0 && call.pair() < pairs.size()
                ? pairs.get(call.pair()).origin()
                : call.pair();
        parts = pairs.stream()
                .filter(pair -> ofAll || pair.origin() == origin)
                .map(pair -> Map.entry(pair.shard(), ofAll ? Request.ALL_PAIRS : pair.id()))
                .distinct()
                .sorted(Map.Entry.comparingByKey())
                .map(each -> new Part(
                        each.getKey(),
                        Search.closed(
                                        call.account(),
                                        each.getValue(),
                                        count,
                                        call.from().stamp(),
                                        throughStamp + 1)
                                .forKey(keyId)))
                .toList();
    }

    void start() {
        for (int part = 0; part < parts.size(); part++) {
            ask(part, 0);
        }
        if (parts.isEmpty()) {
            done.accept(
                    call.pair() == Request.ALL_PAIRS ? merge() : new Reply.Failed(call.callId(), Reason.UNKNOWN_PAIR));
        }
    }

    private void ask(int part, int failures) {
        backend.searchShard(parts.get(part).shard, parts.get(part).search, failures, page -> {
            if (page != null) {
                pages.put(part, page);
                if (pages.size() == parts.size()) {
                    done.accept(merge());
                }
            } else if (failures + 1 < TRIES) {
                ask(part, failures + 1);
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
                .collect(Collectors.partitioningBy(Page.Found::isGap));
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
                .map(entry -> ClosedOrder.readAlone(entry.read()))
                .toList();
        return new AccountReply.ClosedOrders(call.callId(), rows, Stamp.micros(gapEnd), next);
    }
}
