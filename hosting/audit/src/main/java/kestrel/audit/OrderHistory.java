package kestrel.audit;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import kestrel.history.Page;
import kestrel.history.Search;
import kestrel.protocol.LaneRecord;
import kestrel.protocol.Pair;
import kestrel.protocol.ResultReader;
import kestrel.protocol.ledger.LedgerReader;
import kestrel.protocol.ledger.LedgerRecord;
import kestrel.protocol.ledger.LedgerTrade;
import kestrel.protocol.ledger.TradeId;
import kestrel.protocol.operate.ReverseTrade;
import kestrel.runtime.Futures;
import org.jspecify.annotations.Nullable;

/** What the ledger and the shards' logs hold about one order. */
public final class OrderHistory {
    /** Hears the history in order. What it is given is valid only during the call. */
    public interface Listener {
        /** A request for the order, or one of its events. */
        void onResult(long stamp, LaneRecord kind, ResultReader result);

        /** A trade that only the ledger still knows of. Its record follows. */
        void onOldTrade(long stamp, LedgerTrade trade);

        /** One of the order's trades, or the reversal of one. */
        void onSettled(long stamp, LedgerRecord kind, LedgerReader record);
    }

    private record Piece(Page.Found entry, int lane, boolean fromLedger) {}

    private record EntryId(long stamp, int lane) {}

    private final long account;
    private final long order;
    private final @Nullable Pair pair;
    private final List<Piece> pieces = new ArrayList<>();
    private final Set<TradeId> trades = new HashSet<>();
    private final Set<TradeId> reversed = new HashSet<>();

    private OrderHistory(long account, long order, @Nullable Pair pair) {
        this.account = account;
        this.order = order;
        this.pair = pair;
    }

    /** Without a pair, it looks in every shard, since the id may have been used again on any. */
    public static OrderHistory find(History.Moment now, long account, long order, @Nullable Pair pair) {
        OrderHistory history = new OrderHistory(account, order, pair);
        Search search = Search.of(Search.Topic.ORDER, account, order);
        now.readLedger(search, history::addTrades);
        Set<Integer> shards = new TreeSet<>();
        if (pair != null) {
            shards.add(pair.shard());
        } else {
            now.listing().pairs().forEach(any -> shards.add(any.shard()));
        }
        try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
            var searches = shards.stream()
                    .map(shard -> CompletableFuture.supplyAsync(() -> results(now, shard, search), threads))
                    .toList();
            if (!history.trades.isEmpty()) {
                now.readLedger(Search.of(Search.Topic.OPERATIONS, 0, 0), history::addLedgerPage);
            }
            searches.forEach(found -> history.pieces.addAll(Futures.join(found)));
        }
        history.pieces.sort(
                Comparator.comparingLong((Piece piece) -> piece.entry.stamp()).thenComparing(Piece::fromLedger));
        return history;
    }

    /** Those of its trades. */
    public Set<TradeId> reversed() {
        return reversed;
    }

    public boolean isEmpty() {
        return trades.isEmpty() && pieces.stream().allMatch(piece -> piece.fromLedger || !tellResults(piece, null));
    }

    public void tell(Listener listener) {
        Set<EntryId> inLogs = new HashSet<>();
        LedgerReader reader = new LedgerReader();
        for (Piece piece : pieces) {
            EntryId id = new EntryId(piece.entry.stamp(), piece.lane);
            if (!piece.fromLedger) {
                inLogs.add(id);
                tellResults(piece, listener);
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
                shard, search, page -> page.entries().forEach(entry -> found.add(new Piece(entry, shard, false))));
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
                        new Piece(entry, new LedgerReader().wrap(entry.read()).lane(), true)));
    }

    /** Returns whether there were any. */
    private boolean tellResults(Piece piece, @Nullable Listener listener) {
        ResultReader results = new ResultReader().wrap(piece.entry.read());
        boolean any = false;
        while (results.hasNext()) {
            LaneRecord kind = results.next();
            if (isWanted(results.request.pair) && results.concerns(kind, account, order)) {
                any = true;
                if (listener != null) {
                    listener.onResult(piece.entry.stamp(), kind, results);
                }
            }
        }
        return any;
    }

    private boolean isOurs(LedgerRecord kind, LedgerReader record) {
        return kind == LedgerRecord.TRADE
                ? isWanted(record.trade.pair)
                : record.operated().operation() instanceof ReverseTrade reversal && trades.contains(reversal.trade());
    }

    private boolean isWanted(int id) {
        return pair == null || pair.id() == id;
    }
}
