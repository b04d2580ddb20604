package kestrel.cli.read;

import kestrel.cli.options.Clients;
import kestrel.cli.options.DirOption;
import kestrel.cli.options.KeyOption;
import kestrel.cli.output.Columns;
import kestrel.cli.output.CsvOutput;
import kestrel.client.BlockingClient;
import kestrel.client.WholeBalances;
import kestrel.cluster.ClusterFolder;
import kestrel.cluster.CommandException;
import kestrel.cluster.Progress;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "balances", description = "Prints every account's balances as CSV.")
public final class BalancesCommand implements Runnable {
    private static final String HEADER = "account,asset,total,available,locked,unsettled";

    @Option(names = "--account", paramLabel = "N", description = "Only this account's.")
    @Nullable
    Long account;

    @Mixin
    DirOption dir = new DirOption();

    @Mixin
    KeyOption keyFile = new KeyOption();

    @Override
    public void run() {
        if (account != null && account < 1) {
            throw new CommandException("--account must be at least 1; account 0 is in the whole listing");
        }
        ClusterFolder folder = dir.open();
        Clients.run(folder, keyFile.or(folder::operator), this::print);
    }

    private void print(BlockingClient client) {
        try (CsvOutput out = CsvOutput.toStandardOutput(HEADER).withProgress(new Progress("balances", 0))) {
            Columns columns = new Columns(client.markets().listing(), out);
            WholeBalances whole = new WholeBalances(balance -> {
                out.number(balance.account());
                columns.assetAndAmount(balance.asset(), balance.total());
                columns.amount(balance.asset(), balance.available());
                columns.amount(balance.asset(), balance.locked());
                columns.amount(balance.asset(), balance.unsettled()).endRow();
            });
            if (account == null) {
                AllPartitions.print(client, out::flush, partitions -> client.listBalances(partitions, whole));
            } else {
                client.balances(account).forEach(whole);
            }
            whole.finish();
        }
    }
}
