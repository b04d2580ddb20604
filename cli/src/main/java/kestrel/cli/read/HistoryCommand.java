package kestrel.cli.read;

import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.function.UnaryOperator;
import kestrel.audit.History;
import kestrel.audit.OrderHistory;
import kestrel.cli.options.Arguments;
import kestrel.cli.options.Clients;
import kestrel.cli.options.DirOption;
import kestrel.cli.options.PeriodOptions;
import kestrel.cli.output.CsvOutput;
import kestrel.cli.output.HistoryRows;
import kestrel.cluster.CommandException;
import kestrel.cluster.Progress;
import kestrel.protocol.Pair;
import kestrel.protocol.Stamp;
import kestrel.protocol.client.Accounts;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "history",
        description = {
            "Prints one order's history as CSV, from its request to its postings.",
            "Its trades and postings are kept for good, and the rest for 30 days by default.",
            "--from and --to narrow the search of the archive."
        })
public final class HistoryCommand implements Runnable {
    @Mixin
    DirOption dir = new DirOption();

    @Option(names = "--account", required = true, paramLabel = "N", description = "The order's account.")
    long account;

    @Option(names = "--order", required = true, paramLabel = "ID", description = "Its client_order_id.")
    long order;

    @Option(
            names = "--pair",
            paramLabel = "NAME",
            description = "Its pair, which saves searching every shard for an order that never traded.")
    @Nullable
    String pairName;

    @Mixin
    PeriodOptions period = new PeriodOptions();

    @Override
    public void run() {
        try (History history = Clients.history(dir.open())) {
            History.Moment now =
                    history.wholeBefore(Long.MAX_VALUE, Accounts.range(Math.max(0, account), Math.max(0, account)));
            Pair pair = pairName == null ? null : Arguments.pair(now.listing(), pairName);
            OrderHistory found = OrderHistory.find(now, account, order, pair, period::limit);
            boolean isNarrowed = period.isGiven() && !found.isEmpty();
            if (period.isGiven() && !isNarrowed) {
                found = OrderHistory.find(now, account, order, pair, UnaryOperator.identity());
            }
            if (found.isEmpty()) {
                throw new CommandException(absence(found));
            }
            try (CsvOutput out = CsvOutput.toStandardOutput(HistoryRows.HEADER)) {
                found.tell(new HistoryRows(now.listing(), account, order, found.reversed(), out));
            }
            tellWhatIsLeftOut(found, isNarrowed);
        }
    }

    private String absence(OrderHistory found) {
        if (found.unknownBefore() > 0) {
            return "cannot tell whether account %d had an order %d: none traded, and %s"
                    .formatted(account, order, missingRequests(found));
        }

        return "account %d has no order %d%s; a rejected request leaves no history, nor does a mass cancel that found nothing"
                .formatted(account, order, pairName == null ? "" : " on " + pairName);
    }

    private static void tellWhatIsLeftOut(OrderHistory found, boolean isNarrowed) {
        if (isNarrowed) {
            Progress.say(
                    "not all of the archive was searched, so requests under this id from outside that period may be missing");
        }
        if (found.lacksEarlierTrades()) {
            Progress.say(
                    "the ledger cannot be searched before --from, so the order's earlier trades, if it had any, are missing");
        }
        if (found.lacksResults()) {
            Progress.say("some resting or done rows are missing, since the archive lacks what they follow from");
        }
        if (found.unknownBefore() > 0) {
            Progress.say(missingRequests(found));
        }
    }

    private static String missingRequests(OrderHistory found) {
        return "the archive does not have all requests before "
                + Instant.EPOCH.plus(Stamp.micros(found.unknownBefore()), ChronoUnit.MICROS);
    }
}
