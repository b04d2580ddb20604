package kestrel.simulator;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import kestrel.client.Client;
import kestrel.client.ClientException;
import kestrel.client.TransferBatch;
import kestrel.protocol.Reason;
import kestrel.protocol.client.Accounts;
import kestrel.protocol.funds.Call.Transfers.Row;
import kestrel.simworld.Host;
import kestrel.simworld.World;

/**
 * A simulated custodian. It funds the accounts at the start of a run, and then sends deposits and withdrawals while
 * they trade. It keeps the totals that it was told of, to compare with the ledger's.
 */
final class Treasurer {
    private static final Duration BATCH_GAP = Duration.ofMillis(400);

    /** About what the largest order locks. */
    private static final long ORDER_UNITS = 2 * RequestMix.MIDDLE_TICKS * RequestMix.MOST_LOTS;

    private record Decided(TransferBatch batch, int rows, TransferBatch.Result result) {}

    private final List<Decided> decided = new ArrayList<>();
    private final World world;
    private final Host host;
    private final Client client;
    private final Evidence evidence;
    private final RandomGenerator random;
    private final int accounts;
    private final int assets;
    private final boolean expectsHalts;
    private final Map<Integer, Long> netDeposits = new TreeMap<>();
    private int batches;
    private int sending;
    private boolean stopped;

    Treasurer(World world, Scenario scenario, Blueprint blueprint, Evidence evidence, boolean expectsHalts) {
        this.world = world;
        this.expectsHalts = expectsHalts;
        this.evidence = evidence;
        host = world.host("treasurer");
        random = world.newRandom();
        accounts = scenario.accounts();
        assets = blueprint.listing().assets().size();
        client = host.start(
                platform -> new Client(platform, blueprint.clientOptions(0).accounts(Accounts.none()), _ -> {}));
    }

    Host host() {
        return host;
    }

    /** Gives each account enough for a few orders only, so that locks decide what is accepted. */
    void openAccounts(Runnable done) {
        List<Row> rows = new ArrayList<>();
        int mostOrders = Dice.pick(random, List.of(2, 6, 40));
        for (long account = 1; account <= accounts; account++) {
            for (int asset = 0; asset < assets; asset++) {
                rows.add(new Row(account, asset, random.nextLong(1, mostOrders * ORDER_UNITS)));
            }
        }
        send(rows, result -> {
            if (!result.failures().isEmpty()) {
                throw new Failure("the first deposits failed: " + result.failures());
            }
            evidence.funded(rows);
            transferLater();
            done.run();
        });
    }

    void stop() {
        stopped = true;
    }

    boolean isIdle() {
        return sending == 0;
    }

    /** Deposits less withdrawals, by asset, as this operator was told of them. */
    Map<Integer, Long> netDeposits() {
        return netDeposits;
    }

    <T> CompletableFuture<T> ask(Function<Client, CompletableFuture<T>> question) {
        host.post(() -> {});
        return question.apply(client);
    }

    static boolean timedOut(Throwable failure) {
        return failure.getCause() instanceof ClientException cause
                && cause.code().equals("timed_out");
    }

    private void transferLater() {
        world.after(Dice.gapNanos(random, BATCH_GAP), () -> {
            if (stopped) {
                return;
            }
            List<Row> rows = new ArrayList<>();
            for (int left = random.nextInt(1, 5); left > 0; left--) {
                long units = random.nextLong(1, 2 * ORDER_UNITS);
                rows.add(new Row(
                        1 + random.nextLong(accounts), random.nextInt(assets), random.nextBoolean() ? units : -units));
            }
            long token = evidence.transferring();
            send(rows, result -> {
                evidence.transferred(token, rows, result);
                transferLater();
            });
        });
    }

    private void send(List<Row> rows, Consumer<TransferBatch.Result> done) {
        TransferBatch batch = new TransferBatch("batch-" + ++batches, rows);
        sendUntilDecided(batch, result -> {
            rows.forEach(row -> netDeposits.merge(row.asset(), row.units(), Long::sum));
            for (var failure : result.failures()) {
                Row row = rows.get((int) failure.row());
                netDeposits.merge(row.asset(), -row.units(), Long::sum);
            }
            decided.add(new Decided(batch, rows.size(), result));
            if (random.nextInt(2) == 0) {
                sendAgain(Dice.pick(random, decided));
            }
            done.accept(result);
        });
    }

    /** Funds holds only a few batches, so an older one has to come back from the ledger. */
    private void sendAgain(Decided first) {
        sendUntilDecided(first.batch, again -> {
            if (again.repeated() != first.rows || !again.failures().equals(first.result.failures())) {
                throw new Failure("a batch ended as " + first.result + ", and when sent again as " + again);
            }
        });
    }

    /** Leaves the future's own stack before going on, since a future would swallow a {@link Failure}. */
    private void sendUntilDecided(TransferBatch batch, Consumer<TransferBatch.Result> done) {
        sending++;
        var _ = ask(operator -> operator.transfer(batch, _ -> {}))
                .whenComplete((result, failure) -> world.after(0, () -> {
                    sending--;
                    if (failure == null) {
                        done.accept(result);
                    } else if (timedOut(failure)
                            || (expectsHalts
                                    && failure.getCause() instanceof ClientException refusal
                                    && refusal.reason() == Reason.VENUE_HALTED)) {
                        sendUntilDecided(batch, done);
                    } else {
                        throw new Failure("a batch of transfers failed", failure);
                    }
                }));
    }
}
