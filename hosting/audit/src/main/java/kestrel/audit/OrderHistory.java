package kestrel.audit;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import kestrel.history.Page;
import kestrel.history.RequestSearch;
import kestrel.history.Search;
import kestrel.protocol.Action;
import kestrel.protocol.Encoder;
import kestrel.protocol.LaneRecord;
import kestrel.protocol.Pair;
import kestrel.protocol.Request;
import kestrel.protocol.ResultReader;
import kestrel.protocol.SliceReader;
import kestrel.protocol.Stamp;
import kestrel.protocol.Subject;
import kestrel.protocol.ledger.LedgerReader;
import kestrel.protocol.ledger.LedgerRecord;
import kestrel.protocol.ledger.LedgerTrade;
import kestrel.protocol.ledger.TradeId;
import kestrel.protocol.operate.ReverseTrade;
import kestrel.runtime.Futures;
import org.jspecify.annotations.Nullable;

/**
 * What the ledger, the shards' logs and the funds logs hold about one order. A shard's archived log has its requests and their results.
 * Where that has a gap, the funds log has the requests, from which a replay makes the results again.
 */
public final class OrderHistory {
    /** Hears the history in order. What it is given is valid only during the call. */
    public interface Listener {
        /** A request for the order, or one of its events. */
        void onResult(long stamp, LaneRecord kind, ResultReader result);

        /** A request whose results have left the shard's log, and cannot be made again. */
        void onOldRequest(long stamp, Request request);

        /** A trade that only the ledger still knows of. Its record follows. */
        void onOldTrade(long stamp, LedgerTrade trade);

        /** One of the order's trades, or the reversal of one. */
        void onSettled(long stamp, LedgerRecord kind, LedgerReader record);
    }

    /** In the order in which those of one stamp are told. */
    private enum Source {
        FUNDS,
        SHARD,
        LEDGER
    }

    private record Piece(Page.Found entry, int lane, Source source) {}

    /** A shard that has put work off logs a request under a later stamp than funds did, so stamps cannot match them. */
    private record RequestId(int pair, Action action, long clientOrderId, int session, long number) {
        RequestId(Request request) {
            this(request.pair, request.action, request.clientOrderId, request.session, request.number);
        }
    }

    private record EntryId(long stamp, int lane) {}

    /** How far back to look for what a shard has put off, and how far before an order is denied. */
    private static final long PUT_OFF_MICROS = 5_000_000;

    private static final long LONGEST_PUT_OFF_MICROS = 60_000_000;

    private final long account;
    private final long order;
    /** Empty for all pairs. A pair has an id for each of its listings. */
    private final Set<Integer> pairIds = new HashSet<>();

    private final List<Piece> pieces = new ArrayList<>();
    private final Set<TradeId> trades = new HashSet<>();

    private final Set<TradeId> reversed = new HashSet<>();
    private final Set<RequestId> inShardLogs = new HashSet<>();
    /** By shard, the first stamp after all that its log lacks. */
    private final Map<Integer, Long> gapEnds = new TreeMap<>();

    private final Search search;
    private long unknownBefore;
    private boolean hasRows;

    private boolean lacksResults;
    private boolean lacksEarlierTrades;

    private OrderHistory(long account, long order) {
        this.account = account;
        this.order = order;
        search = Search.of(Search.Topic.ORDER, account, order);
    }

    /**
     * Without a pair, it looks in every shard, since the id may have been used again on any.
     *
     * @param period narrows the search of the archived requests
     */
    public static OrderHistory find(
            History.Moment now, long account, long order, @Nullable Pair pair, UnaryOperator<Search> period) {
        OrderHistory history = new OrderHistory(account, order);
        if (pair != null) {
            now.listing().listingsOf(pair).forEach(listed -> history.pairIds.add(listed.id()));
        }
        Search search = history.search;
        history.findTrades(now, period.apply(search).fromStamp());
        Set<Integer> shards = new TreeSet<>();
        if (pair != null) {
            shards.add(pair.shard());
        } else {
            now.listing().pairs().forEach(any -> shards.add(any.shard()));
        }
        try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
            var searches = shards.stream()
                    .map(shard ->
                            CompletableFuture.supplyAsync(() -> results(now, shard, period.apply(search)), threads))
                    .toList();
            history.findReversals(now);
            searches.forEach(found -> Futures.join(found).forEach(history::addResults));
        }
        history.addOldRequests(now, period.apply(search));
        history.addWaitingRequests(now, period.apply(search));
        history.pieces.sort(
                Comparator.comparingLong((Piece piece) -> piece.entry.stamp()).thenComparing(Piece::source));
        return history;
    }

    /** Those from before the stamp are wanted too, but a gap in the ledger there does not stop the search. */
    private void findTrades(History.Moment now, long fromStamp) {
        now.readLedger(search.between(fromStamp, Long.MAX_VALUE), this::addTrades);
        if (fromStamp > 0) {
            now.tryLedger(search.between(0, fromStamp))
                    .ifPresentOrElse(pages -> pages.forEach(this::addTrades), () -> lacksEarlierTrades = true);
        }
    }

    /** A reversal follows its trade. At this point the pieces are the order's trades. */
    private void findReversals(History.Moment now) {
        if (!reversed.isEmpty()) {
            long oldest = pieces.stream()
                    .mapToLong(piece -> piece.entry.stamp())
                    .min()
                    .orElseThrow();
            now.readLedger(
                    Search.of(Search.Topic.OPERATIONS, 0, 0).between(oldest, Long.MAX_VALUE), this::addLedgerPage);
        }
    }

    private void addResults(Piece piece) {
        if (piece.entry.isGap()) {
            gapEnds.put(piece.lane, piece.entry.stamp());
        } else {
            pieces.add(piece);
            noteResults(piece);
        }
    }

    /** Whatever a shard has put off, or keeps while it is set aside, is so far only in the funds log. */
    private void addWaitingRequests(History.Moment now, Search wanted) {
        long from = IntStream.range(0, now.listing().shards())
                .mapToLong(now.wiring().venue().placement()::asideFrom)
                .filter(stamp -> stamp > 0)
                .min()
                .orElse(Stamp.at(Stamp.micros(now.stamp()) - (hasRows ? PUT_OFF_MICROS : LONGEST_PUT_OFF_MICROS)));
        Search latest = wanted.between(Math.max(Math.max(from, gapsEnd()), wanted.fromStamp()), wanted.toStamp());
        for (Page.Found slice : ArchivedRequests.find(now, latest).slices()) {
            pieces.add(new Piece(slice, 0, Source.FUNDS));
            forEachOldRequest(slice, _ -> hasRows = true);
        }
    }

    private long gapsEnd() {
        return gapEnds.values().stream().max(Long::compare).orElse(0L);
    }

    private void addOldRequests(History.Moment now, Search wanted) {
        ArchivedRequests archived =
                ArchivedRequests.find(now, wanted.between(wanted.fromStamp(), Math.min(wanted.toStamp(), gapsEnd())));
        unknownBefore = archived.unknownBefore();
        Map<Integer, Map<RequestId, Long>> stampsByShard = new TreeMap<>();
        for (Page.Found slice : archived.slices()) {
            pieces.add(new Piece(slice, 0, Source.FUNDS));
            forEachOldRequest(
                    slice,
                    request -> stampsByShard
                            .computeIfAbsent(
                                    now.listing().pairs().get(request.pair).shard(), _ -> new LinkedHashMap<>())
                            .put(new RequestId(request), slice.stamp()));
        }
        hasRows |= !stampsByShard.isEmpty();
        stampsByShard.forEach((shard, stamps) -> stamps.forEach((request, stamp) -> {
            // Each use of the id has a replay of its own, since weeks may lie between them.
            try {
                if (!inShardLogs.contains(request)
                        || (request.action == Action.NEW && stamp < gapEnds.getOrDefault(shard, 0L))) {
                    replay(
                            new ShardReplay(
                                    now, shard, stamp, Math.min(wanted.toStamp(), gapEnds.getOrDefault(shard, 0L))),
                            shard,
                            request);
                }
                lacksResults |= !inShardLogs.contains(request);
            } catch (ShardReplay.Missing _) {
                lacksResults = true;
            }
        }));
    }

    /** Goes on until the shard has taken the request, and the order has ended. */
    private void replay(ShardReplay replay, int shard, RequestId request) throws ShardReplay.Missing {
        Set<Long> known = pieces.stream()
                .filter(piece -> piece.source == Source.SHARD && piece.lane == shard)
                .map(piece -> piece.entry.stamp())
                .collect(Collectors.toSet());
        ResultReader results = new ResultReader();
        boolean isOpen = replay.machine().order(account, order) != null;
        for (Page.Found entry = replay.next(); entry != null; entry = replay.next()) {
            boolean isMentioned = false;
            for (results.wrap(entry.read()); results.hasNext(); ) {
                LaneRecord kind = results.next();
                if (isAbout(kind, results)) {
                    isMentioned = true;
                    isOpen |= kind == LaneRecord.REQUEST && results.request.action == Action.NEW;
                    isOpen &= !(kind == LaneRecord.DONE && results.endsOrder());
                }
            }
            if (isMentioned && !known.contains(entry.stamp())) {
                Page.Found copy = new Page.Found(entry.stamp(), new Encoder(0).raw(entry.payload()));
                pieces.add(new Piece(copy, shard, Source.SHARD));
                noteResults(pieces.getLast());
            }
            if (!isOpen && !results.leavesWork() && inShardLogs.contains(request)) {
                return;
            }
        }
    }

    private void noteResults(Piece piece) {
        forEachResult(piece, (kind, result) -> {
            hasRows = true;

            if (result.request.account == account) {
                inShardLogs.add(new RequestId(result.request));
            }
        });
    }

    /** The stamp before which the archive lacks requests that were searched for, or zero. */
    public long unknownBefore() {
        return unknownBefore;
    }

    /** Whether a replay met a gap in the archive. */
    public boolean lacksResults() {
        return lacksResults;
    }

    /** Whether the ledger could not be searched before the period. */
    public boolean lacksEarlierTrades() {
        return lacksEarlierTrades;
    }

    /** Those of its trades. */
    public Set<TradeId> reversed() {
        return reversed;
    }

    public boolean isEmpty() {
        return trades.isEmpty() && !hasRows;
    }

    public void tell(Listener listener) {
        Set<EntryId> inLogs = new HashSet<>();
        LedgerReader reader = new LedgerReader();
        for (Piece piece : pieces) {
            EntryId id = new EntryId(piece.entry.stamp(), piece.lane);
            if (piece.source == Source.FUNDS) {
                forEachOldRequest(piece.entry, request -> listener.onOldRequest(id.stamp, request));
                continue;
            }
            if (piece.source == Source.SHARD) {
                inLogs.add(id);
                forEachResult(piece, (kind, result) -> listener.onResult(id.stamp, kind, result));
                continue;
            }
            reader.wrap(piece.entry.read()).visit(id.stamp, (stamp, kind, record) -> {
                if (isOurs(kind, record)) {
                    if (kind == LedgerRecord.TRADE && !inLogs.contains(id)) {
                        listener.onOldTrade(stamp, record.trade);
                    }
                    listener.onSettled(stamp, kind, record);
                }
            });
        }
    }

    private static List<Piece> results(History.Moment now, int shard, Search search) {
        List<Piece> found = new ArrayList<>();
        now.readShard(
                shard,
                search,
                page -> page.entries().forEach(entry -> found.add(new Piece(entry, shard, Source.SHARD))));
        return found;
    }

    private void addTrades(Page page) {
        reversed.addAll(page.reversed());
        addLedgerPage(page);
        page.forEachRecord((_, _, record) -> {
            if (isWanted(record.trade.pair)) {
                trades.add(TradeId.of(record.trade));
            }
        });
    }

    private void addLedgerPage(Page page) {
        page.entries()
                .forEach(entry -> pieces.add(
                        new Piece(entry, new LedgerReader().wrap(entry.read()).lane(), Source.LEDGER)));
    }

    private void forEachResult(Piece piece, BiConsumer<LaneRecord, ResultReader> action) {
        ResultReader results = new ResultReader().wrap(piece.entry.read());
        while (results.hasNext()) {
            LaneRecord kind = results.next();
            if (isAbout(kind, results)) {
                action.accept(kind, results);
            }
        }
    }

    private boolean isAbout(LaneRecord kind, ResultReader results) {
        Request request = results.request;
        // A cancel, a replace or a mass cancel may be asked for by its own id.
        boolean isOwn = !results.isUnrequested()
                && request.account == account
                && request.clientOrderId == order
                && request.order() != order
                && (kind == LaneRecord.REQUEST || (kind == LaneRecord.DONE && results.subject == Subject.TARGET));
        return isWanted(request.pair) && (isOwn || results.concerns(kind, account, order));
    }

    private void forEachOldRequest(Page.Found slice, Consumer<Request> action) {
        RequestSearch.forEachRequest(new SliceReader().wrap(slice.read()), search, request -> {
            if (isWanted(request.pair) && !inShardLogs.contains(new RequestId(request))) {
                action.accept(request);
            }
        });
    }

    private boolean isOurs(LedgerRecord kind, LedgerReader record) {
        return kind == LedgerRecord.TRADE
                ? isWanted(record.trade.pair)
                : record.operated().operation() instanceof ReverseTrade reversal && trades.contains(reversal.trade());
    }

    private boolean isWanted(int id) {
        return pairIds.isEmpty() || pairIds.contains(id);
    }
}
