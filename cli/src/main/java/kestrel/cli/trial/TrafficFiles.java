package kestrel.cli.trial;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import kestrel.bench.Settings;
import kestrel.bench.workload.Message;
import kestrel.bench.workload.Population;
import kestrel.bench.workload.Traffic;
import kestrel.bench.workload.TrafficPlan;
import kestrel.bench.workload.Workload;
import kestrel.cli.input.OrderFile;
import kestrel.cli.output.Columns;
import kestrel.cli.output.CsvOutput;
import kestrel.client.Markets;
import kestrel.cluster.CommandException;
import kestrel.protocol.Action;
import kestrel.protocol.Ladder;
import kestrel.protocol.Listing;
import kestrel.protocol.OrderField;
import kestrel.protocol.Pair;
import kestrel.protocol.Request;
import kestrel.protocol.Side;
import kestrel.protocol.Words;

/** Writes the bench's traffic as files for {@code deposit} and {@code send}. Balance reads are left out. */
final class TrafficFiles {
    private final String header;
    private final Markets markets;

    private final Listing listing;
    private final Settings settings;
    private final Population population;
    private final Traffic traffic;

    TrafficFiles(Listing listing, Settings settings) {
        this.listing = listing;
        this.settings = settings;
        header =
                OrderFile.COLUMNS + ",max_spend" + (settings.workload == Workload.QUOTES ? ",bids,asks,window_ms" : "");
        markets = new Markets(listing);
        population = new Population(listing, settings.accounts, listing.pairs().size());
        var plan = new TrafficPlan(settings.workload, settings.rate, settings.seed, settings.deepOrders);
        traffic = new Traffic(population, population.accounts(), plan);
    }

    void write(Path folder, Duration time) {
        try {
            Files.createDirectories(folder);
        } catch (IOException e) {
            throw CommandException.cannot("create", folder, e);
        }
        writeDeposits(folder.resolve("deposits.csv"));
        Message message = new Message();
        try (CsvOutput out = CsvOutput.toFile(folder.resolve("resting.csv"), header)) {
            Columns columns = new Columns(listing, out);
            while (traffic.nextDeepOrder(message.request)) {
                writeOrder(0, message.request, out, columns);
            }
        }
        try (CsvOutput out = CsvOutput.toFile(folder.resolve("orders.csv"), header)) {
            Columns columns = new Columns(listing, out);
            for (long dueNanos; (dueNanos = traffic.dueNanos()) < time.toNanos(); ) {
                traffic.next(message);
                if (message.kind != Message.Kind.READ) {
                    writeOrder(dueNanos / 1000, message.request, out, columns);
                }
            }
        }
    }

    private void writeDeposits(Path file) {
        try (CsvOutput out = CsvOutput.toFile(file, "account,asset,amount")) {
            Columns columns = new Columns(listing, out);
            for (long next = 1; next <= settings.accounts; next++) {
                population.holdings(next, settings.workload, (account, asset, units) -> {
                    out.number(account);
                    columns.assetAndAmount(asset, units).endRow();
                });
            }
        }
    }

    private void writeOrder(long micros, Request request, CsvOutput out, Columns columns) {
        Pair pair = listing.pairs().get(request.pair);
        boolean isNew = request.action == Action.NEW;
        boolean market = isNew && request.market;
        out.number(micros).number(request.account).text(Words.of(request.action));
        out.number(request.clientOrderId).text(pair.name());
        if (isNew) {
            out.text(Words.of(request.side)).text(market ? "market" : "limit").text(Words.of(request.tif));
        } else {
            out.empty(3);
        }
        var _ = market || !request.isPriced() ? out.empty() : columns.price(pair.id(), request.price);
        var _ = request.quantity == 0 ? out.empty() : columns.quantity(pair.id(), request.quantity);
        var _ = request.target == 0 ? out.empty() : out.number(request.target);
        boolean capped = market && request.side == Side.BUY && request.maxSpend > 0;
        var _ = capped ? columns.amount(pair.quote(), request.maxSpend) : out.empty();
        if (settings.workload == Workload.QUOTES) {
            out.text(levels(request, Side.BUY)).text(levels(request, Side.SELL));
            var _ = request.action == Action.PROTECT ? out.number(request.get(OrderField.WINDOW_MILLIS)) : out.empty();
        }
        out.endRow();
    }

    private String levels(Request quote, Side side) {
        Ladder ladder = Ladder.of(quote);
        return IntStream.range(0, ladder.count(side))
                .mapToObj(i -> markets.priceText(quote.pair, ladder.price(side, i)) + ":"
                        + markets.quantityText(quote.pair, ladder.lots(side, i)))
                .collect(Collectors.joining(" "));
    }
}
