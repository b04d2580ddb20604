package kestrel.bench;

import java.io.BufferedReader;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Stream;
import kestrel.client.Markets;
import kestrel.cluster.ClusterFolder;
import kestrel.cluster.CommandException;
import kestrel.protocol.Listing;
import kestrel.protocol.Pair;
import kestrel.protocol.Side;
import kestrel.protocol.ledger.LedgerTrade;

/** Another release than this JVM's, used through its commands as an operator would. */
public record OtherRelease(Path launcher) {
    /** As {@code --version} prints it. In a checkout this also builds it. */
    public String version() {
        return succeed(List.of("--version"));
    }

    /** Runs a command on a cluster, and fails if that does. */
    public void run(ClusterFolder folder, String... command) {
        var _ = succeed(on(folder, command));
    }

    /** What a command prints, unless it fails. */
    public Optional<String> tryRun(ClusterFolder folder, String... command) {
        List<String> printed = new ArrayList<>();
        int code = call(on(folder, command), lines -> lines.forEach(printed::add));
        return code == 0 ? Optional.of(String.join("\n", printed)) : Optional.empty();
    }

    /** What the audit printed, unless it passed. */
    List<String> audit(ClusterFolder folder) {
        List<String> printed = new ArrayList<>();
        int code = call(on(folder, "audit"), lines -> lines.forEach(printed::add));
        return code == 0 ? List.of() : List.of("it ended with " + code + ": " + String.join("; ", printed));
    }

    /** Each trade has only what the command {@code trades} prints. */
    void readTrades(ClusterFolder folder, Listing listing, Consumer<LedgerTrade> sink) {
        Markets markets = new Markets(listing);
        List<String> command = on(folder, "trades");
        require(command, call(command, rows -> rows.skip(1).forEach(row -> sink.accept(trade(markets, row)))));
    }

    private static LedgerTrade trade(Markets markets, String row) {
        String[] cells = row.split(",", -1);
        Pair pair = markets.pair(cells[0]);
        LedgerTrade trade = new LedgerTrade();
        trade.pair = pair.id();
        trade.base = pair.base();
        trade.quote = pair.quote();
        trade.tradeSeq = Long.parseLong(cells[1]);
        trade.makerAccount = Long.parseLong(cells[2]);
        trade.makerOrder = Long.parseLong(cells[3]);
        trade.takerAccount = Long.parseLong(cells[4]);
        trade.takerOrder = Long.parseLong(cells[5]);
        trade.price = markets.ticks(pair.id(), cells[6]);
        trade.quantity = markets.lots(pair.id(), cells[7]);
        trade.takerSide = cells[9].equals("buy") ? Side.BUY : Side.SELL;
        trade.makerFee = markets.units(trade.receivedAsset(trade.takerSide.opposite()), cells[10]);
        trade.takerFee = markets.units(trade.receivedAsset(trade.takerSide), cells[11]);
        return trade;
    }

    private static List<String> on(ClusterFolder folder, String... command) {
        return Stream.concat(
                        Stream.of(command), Stream.of("--dir", folder.path().toString()))
                .toList();
    }

    private String succeed(List<String> arguments) {
        List<String> printed = new ArrayList<>();
        require(arguments, call(arguments, lines -> lines.forEach(printed::add)));
        return String.join("\n", printed);
    }

    private void require(List<String> arguments, int exitCode) {
        if (exitCode != 0) {
            throw new CommandException(launcher + " " + String.join(" ", arguments) + " ended with " + exitCode);
        }
    }

    private int call(List<String> arguments, Consumer<Stream<String>> reader) {
        List<String> command = new ArrayList<>(arguments);
        command.addFirst(launcher.toAbsolutePath().toString());
        try {
            Process process =
                    new ProcessBuilder(command).redirectError(Redirect.INHERIT).start();
            try (BufferedReader output = process.inputReader(StandardCharsets.UTF_8)) {
                reader.accept(output.lines());
            }
            return process.onExit().join().exitValue();
        } catch (IOException e) {
            throw CommandException.cannot("run", launcher, e);
        }
    }
}
