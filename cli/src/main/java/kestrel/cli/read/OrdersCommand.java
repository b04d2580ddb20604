package kestrel.cli.read;

import java.time.Instant;
import java.time.temporal.ChronoUnit;
import kestrel.cli.options.Arguments;
import kestrel.cli.options.Clients;
import kestrel.cli.options.DirOption;
import kestrel.cli.options.KeyOption;
import kestrel.cli.output.Columns;
import kestrel.cli.output.CsvOutput;
import kestrel.client.BlockingClient;
import kestrel.cluster.ClusterFolder;
import kestrel.cluster.Progress;
import kestrel.protocol.ClosedOrder;
import kestrel.protocol.Listing;
import kestrel.protocol.Request;
import kestrel.protocol.Words;
import kestrel.protocol.funds.AccountCall;
import kestrel.protocol.funds.AccountReply;
import kestrel.protocol.funds.FillsMark;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "orders", description = "Prints the open orders, or an account's closed ones, as CSV.")
public final class OrdersCommand implements Runnable {
    private static final String HEADER = "account,client_order_id,pair,side,price,quantity";

    private static final String CLOSED_HEADER = HEADER + ",filled,reason,time_us,label,stop_price";

    static final class Closed {
        @Option(names = "--closed", required = true, description = "Those that have ended, the last first.")
        boolean wanted;

        @Option(names = "--account", required = true, paramLabel = "N", description = "Whose they are.")
        long account;

        @Option(names = "--pair", paramLabel = "NAME", description = "Only this pair's.")
        @Nullable
        String pair;
    }

    @ArgGroup(exclusive = false)
    @Nullable
    Closed closed;

    /**
     * Tells waiting stops from resting orders. It is off so that programs written for 0.5.0 get the columns that they know. Turn it
     * on for accounts that use stops (journal/commands.md).
     */
    @Option(names = "--stop-prices", description = "Add the column stop_price, which only a waiting stop fills.")
    boolean withStopPrices;

    @Mixin
    DirOption dir = new DirOption();

    @Mixin
    KeyOption keyFile = new KeyOption();

    @Override
    public void run() {
        ClusterFolder folder = dir.open();
        Clients.run(folder, keyFile.or(folder::traderOrOperator), client -> {
            if (closed == null) {
                print(client);
            } else {
                printClosed(client, closed);
            }
        });
    }

    private static void printClosed(BlockingClient client, Closed which) {
        Listing listing = client.markets().listing();
        int pair = which.pair == null
                ? Request.ALL_PAIRS
                : Arguments.pair(listing, which.pair).id();
        long missingBefore = 0;
        try (CsvOutput out = CsvOutput.toStandardOutput(CLOSED_HEADER).withProgress(new Progress("orders", 0))) {
            for (FillsMark from = FillsMark.NEWEST; from != null; ) {
                AccountReply.ClosedOrders page =
                        client.closedOrders(which.account, pair, AccountCall.ReadFills.MAX_ROWS, from);
                Columns columns = new Columns(client.markets().listing(), out);
                for (ClosedOrder order : page.rows()) {
                    out.number(which.account).number(order.clientOrderId());
                    columns.pair(order.pair()).text(Words.of(order.side()));
                    if (order.total() == 0 && order.filled() == 0) {
                        out.empty(3);
                    } else {
                        columns.priceAndQuantity(order.pair(), order.price(), order.total());
                        columns.quantity(order.pair(), order.filled());
                    }
                    out.text(Words.of(order.outcome())).number(order.timeMicros());
                    var _ = order.label().isEmpty() ? out.empty() : out.anyText(order.label());
                    columns.price(order.pair(), order.stopPrice()).endRow();
                }
                from = page.next();
                missingBefore = Math.max(missingBefore, page.missingBeforeMicros());
            }
        }
        if (missingBefore > 0) {
            Progress.say("the archive does not have all orders that closed before "
                    + Instant.EPOCH.plus(missingBefore, ChronoUnit.MICROS));
        }
    }

    private void print(BlockingClient client) {
        try (CsvOutput out = CsvOutput.toStandardOutput(withStopPrices ? HEADER + ",stop_price" : HEADER)
                .withProgress(new Progress("orders", 0))) {
            Columns columns = new Columns(client.markets().listing(), out);
            client.listOrders(order -> {
                out.number(order.account()).number(order.clientOrderId());
                columns.pair(order.pair()).text(Words.of(order.side()));
                columns.priceAndQuantity(order.pair(), order.price(), order.quantity());
                if (withStopPrices) {
                    columns.price(order.pair(), order.state().stopPrice());
                }
                out.endRow();
            });
        }
    }
}
