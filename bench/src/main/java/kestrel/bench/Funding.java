package kestrel.bench;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.UUID;
import kestrel.bench.load.Generators;
import kestrel.bench.workload.Population;
import kestrel.checker.History;
import kestrel.client.TransferBatch;
import kestrel.cluster.CommandException;
import kestrel.cluster.Progress;
import kestrel.protocol.Words;
import kestrel.protocol.funds.Balance;
import kestrel.protocol.funds.Call.Transfers.Row;

/** Gives each account what the traffic needs, unless it has that from an earlier run, and tells the checker of both. */
final class Funding {
    private static final int BATCH_ROWS = 500_000;

    private final Population population;
    private final History history;
    /** For each asset, the accounts that hold enough of it. */
    private final List<BitSet> provided = new ArrayList<>();

    Funding(Population population, History history) {
        this.population = population;
        this.history = history;
        population.listing().assets().forEach(_ -> provided.add(new BitSet()));
    }

    /** Call it when no order is open. */
    void fund(Generators load) {
        load.call(client -> client.listBalances(this::found));
        long accounts = population.accounts().last();
        Progress progress = new Progress("funding accounts", accounts);
        List<Row> rows = new ArrayList<>();
        for (long account = 1; account <= accounts; account++) {
            population.holdings(account, (holder, asset, units) -> {
                if (!provided.get(asset).get((int) holder)) {
                    rows.add(new Row(holder, asset, units));
                }
            });
            if (rows.size() >= BATCH_ROWS || (account == accounts && !rows.isEmpty())) {
                deposit(load, rows);
                rows.clear();
                progress.update(account);
            }
        }
    }

    private void found(Balance row) {
        if (row.total() > 0) {
            history.funded(row.account(), row.asset(), row.total());
        }
        if (population.accounts().contains(row.account())) {
            population.holdings(row.account(), (account, asset, units) -> {
                if (asset == row.asset() && row.total() > units / 2) {
                    provided.get(asset).set((int) account);
                }
            });
        }
    }

    private void deposit(Generators load, List<Row> rows) {
        TransferBatch batch = new TransferBatch("bench-" + UUID.randomUUID(), rows);
        TransferBatch.Result result = load.call(client -> client.transfer(batch, _ -> {}));
        if (!result.failures().isEmpty()) {
            var failure = result.failures().getFirst();
            throw new CommandException("cannot fund account %d: %s"
                    .formatted(rows.get((int) failure.row()).account(), Words.of(failure.reason())));
        }
        rows.forEach(row -> history.funded(row.account(), row.asset(), row.units()));
    }
}
