package kestrel.cli.read;

import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Objects;
import kestrel.cli.options.Arguments;
import kestrel.cli.options.Clients;
import kestrel.cli.options.DirOption;
import kestrel.cli.options.KeyOption;
import kestrel.cli.output.Columns;
import kestrel.cli.output.CsvOutput;
import kestrel.client.BlockingClient;
import kestrel.cluster.ClusterFolder;
import kestrel.cluster.CommandException;
import kestrel.cluster.Progress;
import kestrel.protocol.ClosedOrder;
import kestrel.protocol.Request;
import kestrel.protocol.Words;
import kestrel.protocol.funds.AccountCall;
import kestrel.protocol.funds.AccountReply;
import kestrel.protocol.funds.FillsMark;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "orders", description = "Prints the open orders, or an account's closed ones, as CSV.")
public final class OrdersCommand implements Runnable {
    private static final String CLOSED_HEADER =
            OpenOrderRows.HEADER + ",filled,reason,time_us,label," + Columns.CONDITIONS;

    @Option(names = "--closed", description = "Those that have ended, the last first. Needs --account.")
    boolean closed;

    @Option(names = "--account", paramLabel = "N", description = "Only this account's.")
    @Nullable
    Long account;

    @Option(names = "--pair", paramLabel = "NAME", description = "Only this pair's. Needs --account.")
    @Nullable
    String pairName;

    /** For a program that wants the same columns every time. It is off since scripts compare a list of plain orders whole (journal/commands.md). */
    @Option(
            names = "--stop-prices",
            description = "Print the columns of stops, ocos and icebergs even if the list has none.")
    boolean withStopPrices;

    @Mixin
    DirOption dir = new DirOption();

    @Mixin
    KeyOption keyFile = new KeyOption();

    @Override
    public void run() {
        if (account == null ? closed || pairName != null : account < 0) {
            throw new CommandException(
                    account == null ? "--closed and --pair need --account" : "--account cannot be negative");
        }
        ClusterFolder folder = dir.open();
        Clients.run(folder, keyFile.or(folder::traderOrOperator), client -> {
            if (closed) {
                printClosed(client, Objects.requireNonNull(account));
            } else {
                print(client);
            }
        });
    }

    private int pair(BlockingClient client) {
        return pairName == null
                ? Request.ALL_PAIRS
                : Arguments.pair(client.markets().listing(), pairName).id();
    }

    private void printClosed(BlockingClient client, long owner) {
        int pair = pair(client);
        long missingBefore = 0;
        try (CsvOutput out = CsvOutput.toStandardOutput(CLOSED_HEADER).withProgress(new Progress("orders", 0))) {
            for (FillsMark from = FillsMark.NEWEST; from != null; ) {
                AccountReply.ClosedOrders page = client.closedOrders(owner, pair, AccountCall.ReadFills.MAX_ROWS, from);
                Columns columns = new Columns(client.markets().listing(), out);
                for (ClosedOrder order : page.rows()) {
                    out.number(owner).number(order.clientOrderId());
                    columns.pair(order.pair()).text(Words.of(order.side()));
                    if (!order.hasTerms()) {
                        out.empty(3);
                    } else {
                        columns.priceAndQuantity(order.pair(), order.price(), order.total());
                        columns.quantity(order.pair(), order.filled());
                    }
                    out.text(Words.of(order.outcome())).number(order.timeMicros());
                    var _ = order.label().isEmpty() ? out.empty() : out.anyText(order.label());
                    columns.conditions(order.pair(), order.state()).endRow();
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
        int pair = pair(client);
        try (OpenOrderRows rows = new OpenOrderRows(client.markets().listing(), CsvOutput::toStandardOutput)) {
            if (withStopPrices) {
                rows.widen();
            }
            if (account == null) {
                // The orders of a partition that is away may need the columns.
                AllPartitions.print(
                        client, () -> rows.widen().flush(), partitions -> client.listOrders(partitions, rows::add));
            } else {
                client.openOrders(account, pair).rows().forEach(rows::add);
            }
        }
    }
}
