package kestrel.cli;

import java.util.List;
import kestrel.client.BlockingClient;
import kestrel.client.Step;
import kestrel.cluster.ClusterFolder;
import kestrel.cluster.Progress;
import kestrel.protocol.Listing;
import kestrel.protocol.Words;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(name = "orders", description = "Prints the open orders as CSV.")
final class OrdersCommand implements Runnable {
    private static final String HEADER = "account,client_order_id,pair,side,price,quantity";

    @Mixin
    DirOption dir = new DirOption();

    @Mixin
    KeyOption keyFile = new KeyOption();

    @Override
    public void run() {
        ClusterFolder folder = dir.open();
        Clients.run(folder, keyFile.or(folder::trader), OrdersCommand::print);
    }

    private static void print(BlockingClient client) {
        Listing listing = client.markets().listing();
        List<Step> ticks = Step.ticks(listing);
        List<Step> lots = Step.lots(listing);
        try (CsvOutput out = CsvOutput.toStandardOutput(HEADER).withProgress(new Progress("orders", 0))) {
            client.listOrders(order -> out.number(order.account())
                    .number(order.clientOrderId())
                    .text(listing.pairs().get(order.pair()).name())
                    .text(Words.of(order.side()))
                    .multiple(order.price(), ticks.get(order.pair()))
                    .multiple(order.quantity(), lots.get(order.pair()))
                    .endRow());
        }
    }
}
