package kestrel.bench;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import kestrel.bench.load.Guest;
import kestrel.bench.load.Load;
import kestrel.client.Client;
import kestrel.cluster.CommandException;
import kestrel.protocol.Pair;
import kestrel.protocol.PairState;
import kestrel.protocol.Request;
import kestrel.protocol.Side;
import kestrel.protocol.TimeInForce;
import kestrel.protocol.client.Accounts;
import kestrel.protocol.funds.Call.Transfers.Row;
import kestrel.protocol.operate.SetPairState;
import kestrel.protocol.operate.WithReference;
import kestrel.runtime.Futures;

/** Holds one auction on a pair of its own, and reports what its uncross does to the traffic on the other pairs. */
final class Auctioneer implements AutoCloseable {
    private static final long MOST_ORDERS = 1_000_000;
    /** Even ones buy, and odd ones sell. */
    private static final int ACCOUNTS = 200;

    private static final long MIDDLE_TICKS = 10_000;
    private static final int LEVELS = 500;
    private static final int MOST_LOTS = 9;

    /** Requests that the uncross held up may end after it. */
    private static final Duration AFTERMATH = Duration.ofSeconds(1);

    private final Run run;
    private final List<Pair> pairs;
    private final Pair pair;
    private final long firstAccount;
    private final long seed;
    private final Guest guest;

    Auctioneer(Run run, Target target, long seed) {
        this.run = run;
        this.seed = seed;
        pairs = target.listing().pairs();
        pair = pairs.get(run.population().pairs());
        firstAccount = run.population().accounts().last() + 1;
        guest = run.newGuest(
                target.clientOptions().apply(0).accounts(Accounts.range(firstAccount, firstAccount + ACCOUNTS - 1)));
    }

    /** Collects for a third of the time, at no more than the run's rate, and then opens the pair. */
    void hold(Duration time) {
        double seconds = time.toMillis() / 3000.0;
        long orders = Math.clamp((long) (run.rate() * seconds), 2, MOST_ORDERS);
        await("the auction's deposits", guest.deposit(funds(orders)));
        await("the auction to begin", guest.operate(new SetPairState(pair.id(), PairState.AUCTION)));
        Map<String, Long> ended =
                await("the auction's orders", guest.send(orders, (long) (orders / seconds), this::order));
        if (!ended.equals(Map.of("resting", orders))) {
            run.violation("the auction's " + orders + " orders ended as " + ended);
        }
        run.figure("auction_orders", orders);
        uncross();
    }

    @Override
    public void close() {
        guest.close();
    }

    private void uncross() {
        var others = run.load().followPairs(id -> pairs.get(id).shard() != pair.shard());
        var neighbours = run.load().followPairs(id -> pairs.get(id).shard() == pair.shard());
        long startNanos = System.nanoTime();
        // With a reference, the price does not depend on what an earlier run left.
        await(
                "the pair to open",
                guest.operate(new WithReference(new SetPairState(pair.id(), PairState.OPEN), MIDDLE_TICKS)));
        await("the uncross's reports", guest.call(Client::sync));
        run.figure("uncross_ms", millis(System.nanoTime() - startNanos));
        run.figure("uncross_trades", guest.fills() / 2);
        run.pass(AFTERMATH);
        run.figure("other_shards_wait_ms", millis(others.get().longestWaitNanos()));
        run.figure("same_shard_wait_ms", millis(neighbours.get().longestWaitNanos()));
    }

    private List<Row> funds(long orders) {
        long lots = Math.ceilDiv(orders, ACCOUNTS) * MOST_LOTS;
        List<Row> rows = new ArrayList<>();
        for (int i = 0; i < ACCOUNTS; i += 2) {
            rows.add(new Row(firstAccount + i, pair.quote(), lots * (MIDDLE_TICKS + LEVELS) * pair.tickLotUnits()));
            rows.add(new Row(firstAccount + i + 1, pair.base(), lots * pair.lotUnits()));
        }
        return rows;
    }

    /** Every bid crosses every offer. */
    private Request order(long index) {
        SplittableRandom random = new SplittableRandom(seed + index);
        boolean buys = index % 2 == 0;
        long ticks = MIDDLE_TICKS + (buys ? 1 : -1) * random.nextLong(LEVELS);
        return new Request()
                .limit(
                        firstAccount + index % ACCOUNTS,
                        0,
                        pair.id(),
                        buys ? Side.BUY : Side.SELL,
                        TimeInForce.GTC,
                        ticks,
                        1 + random.nextInt(MOST_LOTS));
    }

    private <T> T await(String what, CompletableFuture<T> result) {
        for (long before = -1; !result.isDone(); run.await(Load.PATIENCE, result::isDone)) {
            if (guest.reports() == before) {
                throw new CommandException("waited in vain for " + what);
            }
            before = guest.reports();
        }
        return Futures.join(result);
    }

    private static double millis(long nanos) {
        return Math.round(nanos / 1e5) / 10.0;
    }
}
