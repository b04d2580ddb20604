package kestrel.bench;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;
import kestrel.bench.load.Guest;
import kestrel.bench.load.Load;
import kestrel.client.Client;
import kestrel.cluster.CommandException;
import kestrel.protocol.Pair;
import kestrel.protocol.Request;
import kestrel.protocol.Side;
import kestrel.protocol.client.Accounts;
import kestrel.protocol.funds.Call.Transfers.Row;
import kestrel.runtime.Futures;

/**
 * A pair and accounts apart from the benchmark's traffic, on which one long piece of work, such as an uncross or a
 * cascade of stops, is set off to measure how it delays the other pairs.
 */
final class SideWorkload implements AutoCloseable {
    /** Even ones buy, and odd ones sell. */
    private static final int ACCOUNTS = 200;

    /** Requests that the work held up may end after it. */
    private static final Duration AFTERMATH = Duration.ofSeconds(1);

    final Run run;
    final Pair pair;
    final Guest guest;
    private final List<Pair> pairs;
    private final long firstAccount;

    SideWorkload(Run run, Target target) {
        this.run = run;
        pairs = target.listing().pairs();
        pair = pairs.get(run.population().pairs());
        firstAccount = run.population().accounts().last() + 1;
        guest = run.newGuest(
                target.clientOptions().apply(0).accounts(Accounts.range(firstAccount, firstAccount + ACCOUNTS - 1)));
    }

    /** Of the order with this index. */
    long account(long index) {
        return firstAccount + index % ACCOUNTS;
    }

    static Side side(long index) {
        return index % 2 == 0 ? Side.BUY : Side.SELL;
    }

    void fund(long orders, long mostLots, long mostTicks) {
        long lots = Math.ceilDiv(orders, ACCOUNTS) * mostLots;
        List<Row> rows = new ArrayList<>();
        for (int i = 0; i < ACCOUNTS; i += 2) {
            rows.add(new Row(account(i), pair.quote(), lots * mostTicks * pair.tickLotUnits()));
            rows.add(new Row(account(i + 1L), pair.base(), lots * pair.lotUnits()));
        }
        await("deposits", guest.deposit(rows));
    }

    /** It is a violation unless the last result of each has this name. See {@link Guest#send}. */
    void send(long orders, long perSecond, String ending, LongFunction<Request> byIndex) {
        Map<String, Long> ended = await("orders", guest.send(orders, perSecond, byIndex));
        if (!ended.equals(Map.of(ending, orders))) {
            run.violation(orders + " orders on " + pair.name() + " ended as " + ended);
        }
    }

    /** Reports how long it takes, with all that it sets off, and the longest waits of the traffic meanwhile. */
    void time(String figure, Runnable work) {
        var others = run.load().followPairs(id -> pairs.get(id).shard() != pair.shard());
        var neighbours = run.load().followPairs(id -> pairs.get(id).shard() == pair.shard());
        long startNanos = System.nanoTime();
        work.run();
        await("reports", guest.call(Client::sync));
        run.figure(figure, millis(System.nanoTime() - startNanos));
        run.pass(AFTERMATH);
        run.figure("other_shards_wait_ms", millis(others.get().longestWaitNanos()));
        run.figure("same_shard_wait_ms", millis(neighbours.get().longestWaitNanos()));
    }

    <T> T await(String what, CompletableFuture<T> result) {
        for (long before = -1; !result.isDone(); run.await(Load.PATIENCE, result::isDone)) {
            if (guest.reports() == before) {
                throw new CommandException("waited in vain for " + what + " on " + pair.name());
            }
            before = guest.reports();
        }
        return Futures.join(result);
    }

    @Override
    public void close() {
        guest.close();
    }

    private static double millis(long nanos) {
        return Math.round(nanos / 1e5) / 10.0;
    }
}
