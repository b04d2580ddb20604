package kestrel.bench.chaos;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import kestrel.bench.load.Load;
import kestrel.client.Event;
import kestrel.client.Markets;
import kestrel.client.Report;
import kestrel.operations.Losses;
import kestrel.protocol.Listing;

/**
 * Keeps the reports that clients got just before a chaos scenario destroyed the live site. The list of losses that the
 * product prints after a forced promotion is then checked against them.
 */
final class LastReports {
    private static final int MOST_EXAMPLES = 10;
    private static final List<String> COLUMNS = List.of(Losses.HEADER.split(","));

    private final Markets markets;
    private final Supplier<List<Report>> reports;

    LastReports(Load load, Listing listing) {
        markets = new Markets(listing);
        reports = load.keepReports();
    }

    /**
     * A request or trade that a client was told of must be listed if the new site lacks it, and only then.
     *
     * @param keptSeqs by pair, the last {@code pair_seq} that the new site took over
     */
    List<String> misfits(Losses losses, long[] keptSeqs) {
        Set<String> listed = losses.rows().stream().map(LastReports::nameOf).collect(Collectors.toSet());
        List<String> found = new ArrayList<>();
        Set<String> untold = new TreeSet<>(listed);
        for (Report report : reports.get()) {
            boolean isLost = report.pairSeq > keptSeqs[report.pair];
            for (String name : namesOf(report)) {
                untold.remove(name);
                if (isLost != listed.contains(name) && found.size() < MOST_EXAMPLES) {
                    found.add(name + (isLost ? " is lost, and not listed" : " is listed, and not lost"));
                }
            }
        }
        untold.stream().limit(MOST_EXAMPLES).forEach(name -> found.add(name + " is listed, and no client was told"));
        return listed.isEmpty() && found.isEmpty() ? List.of("nothing was lost, so the list is unchecked") : found;
    }

    private List<String> namesOf(Report report) {
        List<String> names = new ArrayList<>();
        if (report.own && report.lastResult && report.pairSeq != 0) {
            names.add("request " + report.account + " " + report.clientOrderId);
        }
        if (report.event == Event.FILL) {
            names.add(String.join(
                    " ",
                    "trade",
                    markets.pair(report.pair).name(),
                    String.valueOf(report.tradeSeq),
                    markets.priceText(report.pair, report.price),
                    markets.quantityText(report.pair, report.quantity)));
        }
        return names;
    }

    private static String nameOf(List<Object> row) {
        List<String> columns = row.getFirst().equals("trade")
                ? List.of("kind", "pair", "trade_seq", "price", "quantity")
                : List.of("kind", "account", "client_order_id");
        return columns.stream()
                .map(column -> row.get(COLUMNS.indexOf(column)).toString())
                .collect(Collectors.joining(" "));
    }
}
