package kestrel.cli.warm.driver;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import kestrel.client.Client;
import kestrel.client.TransferBatch;
import kestrel.protocol.Ladder;
import kestrel.protocol.Listing;
import kestrel.protocol.Pair;
import kestrel.protocol.PairState;
import kestrel.protocol.Request;
import kestrel.protocol.Side;
import kestrel.protocol.TimeInForce;
import kestrel.protocol.funds.Call.Transfers.Row;
import kestrel.protocol.operate.SetPairState;

/**
 * Takes a pair of each shard through an auction, a long sweep and a cascade of stops, in turn. A venue's first real one comes at its busiest
 * moment, and would otherwise run in the interpreter. Nothing here depends on what becomes of a request.
 */
final class RareTraffic {
    /** More than one piece of an uncross holds. */
    private static final int TRADES = 300;

    /** More than one piece of a sweep holds. Every other lap has them, since more would crowd out the ordinary traffic. */
    private static final int DEEP_TRADES = 4500;

    private static final int STOPS = 30;
    private static final int LEVELS = 100;
    private static final long MIDDLE_TICKS = 10_000;
    private static final long FUNDED_LOTS = 1_000_000;
    private static final long REST_NANOS = 100_000_000;

    private final List<Pair> pairs;
    private final List<Client> clients;
    private Pair pair;
    private int rounds;
    private CompletableFuture<?> round = CompletableFuture.completedFuture(null);
    private long dueNanos;
    private int turn;
    private long lastId = 1L << 40;

    /** Each client has the accounts that leave its index when divided by their number. */
    RareTraffic(Listing listing, List<Client> clients) {
        pairs = listing.pairs().subList(firstPair(listing), listing.pairs().size());
        pair = pairs.getFirst();
        this.clients = clients;
    }

    /** The pairs from this one on are its own. Pairs go to the shards in turn, so every matching process has some of them. */
    static int firstPair(Listing listing) {
        return listing.pairs().size() - listing.shards();
    }

    TransferBatch deposits() {
        List<Row> rows = new ArrayList<>();
        for (long account = clients.size(); account < 3L * clients.size(); account++) {
            for (Pair each : pairs) {
                rows.add(new Row(account, each.base(), each.baseUnits(FUNDED_LOTS)));
                rows.add(new Row(account, each.quote(), each.cost(MIDDLE_TICKS, FUNDED_LOTS)));
            }
        }
        return new TransferBatch("upheavals", rows);
    }

    void step(long nowNanos) {
        if (!round.isDone()) {
            dueNanos = nowNanos + REST_NANOS;
        } else if (nowNanos >= dueNanos) {
            turn = (turn + 1) % clients.size();
            pair = pairs.get(rounds % pairs.size());
            int swept = rounds++ / pairs.size() % 2 == 0 ? TRADES : DEEP_TRADES;
            round = setState(PairState.AUCTION)
                    .thenCompose(_ -> collect())
                    .thenCompose(_ -> setState(PairState.OPEN))
                    .thenCompose(_ -> crash(swept));
        }
    }

    private CompletableFuture<?> setState(PairState state) {
        return clients.get(turn).operate(new SetPairState(pair.id(), state));
    }

    private CompletableFuture<Void> collect() {
        for (int i = 0; i < TRADES; i++) {
            // Most trades fill one of their orders only in part.
            offer(limit(Side.BUY, MIDDLE_TICKS + i % LEVELS, 1 + i % 3));
            offer(limit(Side.SELL, MIDDLE_TICKS - i % LEVELS, 2));
        }
        return clients.get(turn).sync();
    }

    private CompletableFuture<Void> crash(int swept) {
        for (int i = 0; i < swept + STOPS; i++) {
            offer(limit(Side.BUY, MIDDLE_TICKS - i % LEVELS, 1));
        }
        for (int i = 1; i <= STOPS; i++) {
            offer(sell(1).withStop(MIDDLE_TICKS - i));
            Ladder ladder = Ladder.builder()
                    .bid(MIDDLE_TICKS - 2 * LEVELS - i, 1)
                    .ask(MIDDLE_TICKS + 2 * LEVELS + i / 2, 1)
                    .build();
            offer(new Request().quote(account(Side.BUY), ++lastId, pair.id(), ladder));
        }
        offer(sell(swept));
        return clients.get(turn).sync();
    }

    private Request limit(Side side, long ticks, long lots) {
        return new Request().limit(account(side), ++lastId, pair.id(), side, TimeInForce.GTC, ticks, lots);
    }

    private Request sell(long lots) {
        return new Request().market(account(Side.SELL), ++lastId, pair.id(), Side.SELL, lots, 0);
    }

    private long account(Side side) {
        return turn + clients.size() * (1L + side.ordinal());
    }

    private void offer(Request request) {
        var _ = clients.get(turn).offer(request, 0);
    }
}
