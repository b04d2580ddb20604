package kestrel.bench;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import kestrel.bench.load.Generators;
import kestrel.bench.workload.Population;
import kestrel.bench.workload.Workload;
import kestrel.checker.History;
import kestrel.client.TransferBatch;
import kestrel.cluster.CommandException;
import kestrel.cluster.Progress;
import kestrel.protocol.Words;
import kestrel.protocol.funds.Balance;
import kestrel.protocol.funds.Call.Transfers.Row;
import kestrel.runtime.Futures;

/**
 * Deposits, before a benchmark starts, what each account needs for the traffic, unless it has that from an earlier run.
 * The checker is told of every opening balance.
 */
final class Funding {
    private static final int BATCH_ROWS = 500_000;

    private final Population population;
    private final Workload workload;
    private final History history;
    /** For each asset, the accounts that hold enough of it. */
    private final List<BitSet> provided = new ArrayList<>();

    Funding(Population population, Workload workload, History history) {
        this.workload = workload;
        this.population = population;
        this.history = history;
        population.listing().assets().forEach(_ -> provided.add(new BitSet()));
    }

    /** Call it while nobody trades. */
    void fund(Generators load) {
        load.call(client -> client.listBalances(this::found));
        long accounts = population.accounts().last();
        Progress progress = new Progress("funding accounts", accounts);
        // Each batch is made, and told to the checker, while funds takes the one before.
        CompletableFuture<Void> deposited = CompletableFuture.completedFuture(null);
        for (long account = 1; account <= accounts; ) {
            List<Row> rows = new ArrayList<>();
            while (account <= accounts && rows.size() < BATCH_ROWS) {
                addMissing(account++, rows);
            }
            if (!rows.isEmpty()) {
                TransferBatch batch = new TransferBatch("bench-" + UUID.randomUUID(), rows);
                Futures.join(deposited);
                deposited = CompletableFuture.runAsync(() -> deposit(load, batch, rows));
                rows.forEach(row -> history.funded(row.account(), row.asset(), row.units()));
                progress.update(account - 1);
            }
        }
        Futures.join(deposited);
    }

    private void addMissing(long account, List<Row> rows) {
        population.holdings(account, workload, (holder, asset, units) -> {
            if (!provided.get(asset).get((int) holder)) {
                rows.add(new Row(holder, asset, units));
            }
        });
    }

    private void found(Balance row) {
        if (row.total() > 0) {
            history.funded(row.account(), row.asset(), row.total());
        }
        if (population.accounts().contains(row.account())) {
            population.holdings(row.account(), workload, (account, asset, units) -> {
                if (asset == row.asset() && row.total() > units / 2) {
                    provided.get(asset).set((int) account);
                }
            });
        }
    }

    private static void deposit(Generators load, TransferBatch batch, List<Row> rows) {
        TransferBatch.Result result = load.call(client -> client.transfer(batch, _ -> {}));
        if (!result.failures().isEmpty()) {
            var failure = result.failures().getFirst();
            throw new CommandException("cannot fund account %d: %s"
                    .formatted(rows.get((int) failure.row()).account(), Words.of(failure.reason())));
        }
    }
}
