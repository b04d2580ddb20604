package kestrel.bench.chaos;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;
import java.util.stream.LongStream;
import kestrel.bench.load.Guest;
import kestrel.client.ClientOptions;
import kestrel.cluster.CommandException;
import kestrel.cluster.Credential;
import kestrel.cluster.Progress;
import kestrel.protocol.Allowance;
import kestrel.protocol.Key;
import kestrel.protocol.Pair;
import kestrel.protocol.Request;
import kestrel.protocol.Side;
import kestrel.protocol.TimeInForce;
import kestrel.protocol.client.Accounts;
import kestrel.protocol.funds.Call.Transfers.Row;
import kestrel.protocol.operate.IssueKey;
import kestrel.runtime.Futures;

/**
 * A noisy neighbour for chaos scenarios: one key that floods the venue, on accounts and a pair of its own, while a
 * {@link Bystander} measures what that does to other clients.
 */
final class Hog implements AutoCloseable {
    static final int ACCOUNTS = 100;
    /** Its own, and the bystander's on another shard. */
    static final int PAIRS = 2;

    private static final long UNITS = 1_000_000_000_000_000L;

    final Stage stage;
    final Pair pair;
    final Guest guest;

    private final Allowance allowance;
    private final long firstAccount;
    private final Guest watcher;
    private final Bystander bystander;

    Hog(Stage stage, Allowance allowance) {
        this.stage = stage;
        this.allowance = allowance;
        List<Pair> pairs = stage.target.listing().pairs();
        pair = pairs.get(stage.run.population().pairs());
        Pair other = pairs.get(pair.id() + 1);
        firstAccount = stage.run.population().accounts().last() + 1;
        long watched = firstAccount + ACCOUNTS;
        watcher = stage.run.newGuest(
                stage.target.clientOptions().apply(1).accounts(Accounts.range(watched, watched + 1)));
        List<Row> rows = new ArrayList<>(List.of(new Row(watched, other.quote(), UNITS)));
        LongStream.rangeClosed(firstAccount, watched + 1)
                .forEach(account -> rows.addAll(
                        List.of(new Row(account, pair.base(), UNITS), new Row(account, pair.quote(), UNITS))));
        await("the deposits", watcher.deposit(rows));
        guest = stage.run.newGuest(options(issue("hog")));
        bystander = new Bystander(watcher, watched, pair, other);
    }

    /** Another key with the same accounts and limits. */
    Credential issue(String id) {
        Credential credential = new Credential(id, UUID.randomUUID().toString());
        Key key = new Key(
                id,
                Key.hash(credential.secret()),
                Key.Access.TRADE,
                account(0),
                account(ACCOUNTS - 1),
                allowance,
                false);
        stage.run.load().call(client -> client.operate(new IssueKey(key)));
        return credential;
    }

    ClientOptions options(Credential key) {
        return stage.target.folder().clientOptions(key, 0);
    }

    long account(long index) {
        return firstAccount + index;
    }

    Request bid(long accountIndex, long price) {
        return new Request().limit(account(accountIndex), 0, pair.id(), Side.BUY, TimeInForce.GTC, price, 1);
    }

    Request sell(long accountIndex, TimeInForce tif, long price, long lots) {
        return new Request().limit(account(accountIndex), 0, pair.id(), Side.SELL, tif, price, lots);
    }

    /** Sends them at the key's rate, and returns how many rest. Those beyond its rate or its share of a table do not. */
    long rest(long count, LongFunction<Request> orders) {
        long perSecond = allowance.requestsPerSecond() == 0 ? 200_000 : allowance.requestsPerSecond();
        stage.injected("one key rests " + count + " orders");
        Map<String, Long> ended = await("the orders to rest", guest.send(count, perSecond, orders));
        Progress.say("its orders ended as " + ended);
        long rested = ended.getOrDefault("resting", 0L);
        if (rested == 0) {
            throw new CommandException("none of the key's orders came to rest");
        }
        stage.run.figure("resting_orders", rested);
        return rested;
    }

    /** Sends them all at once. Each must end in one of these ways. */
    Map<String, Long> burst(String what, long count, LongFunction<Request> requests, String... endings) {
        stage.injected("one key sends " + what);
        Map<String, Long> ended = await(what, guest.send(count, 0, requests));
        if (!Set.of(endings).containsAll(ended.keySet())) {
            throw new CommandException(what + " ended as " + ended);
        }
        return ended;
    }

    void cancelAll(long accounts) {
        burst(
                "a mass cancel for each account",
                accounts,
                i -> new Request().massCancel(account(i), 0, pair.id()),
                "applied");
    }

    <T> T await(String what, CompletableFuture<T> result) {
        stage.expect(what, Stage.LONGEST_SNAPSHOT_CYCLE, result::isDone);
        return Futures.join(result);
    }

    void finish() {
        bystander.stop(stage);
    }

    @Override
    public void close() {
        try (watcher) {
            guest.close();
        }
    }
}
