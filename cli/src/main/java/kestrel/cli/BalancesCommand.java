package kestrel.cli;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import kestrel.client.BlockingClient;
import kestrel.client.Step;
import kestrel.cluster.ClusterFolder;
import kestrel.cluster.Progress;
import kestrel.protocol.Listing;
import kestrel.protocol.funds.Balance;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(name = "balances", description = "Prints every account's balances as CSV.")
final class BalancesCommand implements Runnable {
    private static final String HEADER = "account,asset,total,available,locked,unsettled";

    @Mixin
    DirOption dir = new DirOption();

    @Mixin
    KeyOption keyFile = new KeyOption();

    @Override
    public void run() {
        ClusterFolder folder = dir.open();
        Clients.run(folder, keyFile.or(folder::operator), BalancesCommand::print);
    }

    private static void print(BlockingClient client) {
        Listing listing = client.markets().listing();
        List<Step> units = Step.units(listing);
        // Each partition holds a part of the fee account, so its rows are summed and come last.
        Map<Integer, Balance> fees = new TreeMap<>();
        try (CsvOutput out = CsvOutput.toStandardOutput(HEADER).withProgress(new Progress("balances", 0))) {
            client.listBalances(balance -> {
                if (balance.account() == Listing.FEE_ACCOUNT) {
                    fees.merge(balance.asset(), balance, Balance::plus);
                } else {
                    write(balance, listing, units, out);
                }
            });
            fees.values().forEach(balance -> write(balance, listing, units, out));
        }
    }

    private static void write(Balance balance, Listing listing, List<Step> units, CsvOutput out) {
        Step unit = units.get(balance.asset());
        out.number(balance.account())
                .text(listing.assets().get(balance.asset()).name())
                .multiple(balance.total(), unit)
                .multiple(balance.available(), unit)
                .multiple(balance.locked(), unit)
                .multiple(balance.unsettled(), unit)
                .endRow();
    }
}
