package kestrel.cli.read;

import kestrel.cli.options.Clients;
import kestrel.cli.options.DirOption;
import kestrel.cli.options.KeyOption;
import kestrel.cli.output.Columns;
import kestrel.cli.output.CsvOutput;
import kestrel.client.BlockingClient;
import kestrel.cluster.ClusterFolder;
import kestrel.cluster.Progress;
import kestrel.protocol.Words;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(name = "orders", description = "Prints the open orders as CSV.")
public final class OrdersCommand implements Runnable {
    private static final String HEADER = "account,client_order_id,pair,side,price,quantity";

    @Mixin
    DirOption dir = new DirOption();

    @Mixin
    KeyOption keyFile = new KeyOption();

    @Override
    public void run() {
        ClusterFolder folder = dir.open();
        Clients.run(folder, keyFile.or(folder::traderOrOperator), OrdersCommand::print);
    }

    private static void print(BlockingClient client) {
        try (CsvOutput out = CsvOutput.toStandardOutput(HEADER).withProgress(new Progress("orders", 0))) {
            Columns columns = new Columns(client.markets().listing(), out);
            client.listOrders(order -> {
                out.number(order.account()).number(order.clientOrderId());
                columns.pair(order.pair()).text(Words.of(order.side()));
                columns.priceAndQuantity(order.pair(), order.price(), order.quantity())
                        .endRow();
            });
        }
    }
}
