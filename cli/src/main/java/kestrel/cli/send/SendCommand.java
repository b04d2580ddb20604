package kestrel.cli.send;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import kestrel.bench.Summary;
import kestrel.cli.input.OrderFile;
import kestrel.cli.options.Clients;
import kestrel.cli.options.DirOption;
import kestrel.cli.options.KeyOption;
import kestrel.cli.warm.driver.SenderWarmUp;
import kestrel.cluster.ClusterFolder;
import kestrel.cluster.CommandException;
import kestrel.cluster.Credential;
import kestrel.protocol.Listing;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "send", description = "Sends a file of orders, cancels and replaces, and records what comes back.")
public final class SendCommand implements Runnable {
    private static final int MAX_CONNECTIONS = 20_000;

    @Mixin
    public DirOption dir = new DirOption();

    @Mixin
    KeyOption keyFile = new KeyOption();

    @Option(
            names = "--file",
            required = true,
            paramLabel = "FILE",
            description =
                    "CSV with the columns time_us, account, action, client_order_id, pair, side, type, tif, price, quantity and target_client_order_id.")
    public Path file = Path.of("");

    @Option(names = "--reports", paramLabel = "FILE", description = "Where to write every event, as CSV.")
    @Nullable
    Path reportsFile;

    @Option(
            names = "--speed",
            paramLabel = "X|max",
            description = "How many times faster than time_us to send, or as fast as flow control allows. Default: 1.")
    String speed = "1";

    @Option(names = "--connections", paramLabel = "N", description = "Accounts are spread over these. Default: 1.")
    int connections = 1;

    @Option(
            names = "--timeout",
            paramLabel = "S",
            description = "Give up after this long with no answer. Default: 120.")
    int timeoutSeconds = 120;

    @Option(names = "--json", description = "Print the summary as one line of JSON.")
    boolean json;

    @Override
    public void run() {
        Summary summary = send();
        System.out.print(json ? summary.json() + "\n" : summary.text());
        checkNoViolations(summary);
    }

    public Summary send() {
        if (connections < 1 || connections > MAX_CONNECTIONS) {
            throw new CommandException("--connections must be from 1 to " + MAX_CONNECTIONS);
        }
        if (timeoutSeconds < 1) {
            throw new CommandException("--timeout must be positive");
        }
        refuseToOverwriteTheInput();
        ClusterFolder folder = dir.open();
        Credential key = keyFile.or(folder::traderOrOperator);
        FileRun run = new FileRun(
                parseSpeed(), connections, Duration.ofSeconds(timeoutSeconds), i -> folder.clientOptions(key, i));
        Listing listing =
                Clients.with(folder, key, client -> client.latestMarkets().listing());
        FileRun.Rows rows = action -> OrderFile.read(file, listing, action);
        return run.send(SenderWarmUp.ofSend(folder, run, reportsFile != null, rows), listing, reportsFile, true);
    }

    public static void checkNoViolations(Summary summary) {
        if (summary.violations > 0) {
            throw new CommandException(summary.violations + " requests got no clear answer, or answers out of order");
        }
    }

    private void refuseToOverwriteTheInput() {
        try {
            if (reportsFile != null && Files.exists(reportsFile) && Files.isSameFile(file, reportsFile)) {
                throw new CommandException("--reports would overwrite " + file);
            }
        } catch (IOException e) {
            throw CommandException.cannot("read", file, e);
        }
    }

    private double parseSpeed() {
        if (speed.equalsIgnoreCase("max")) {
            return Double.POSITIVE_INFINITY;
        }
        if (!speed.matches("[0-9]*\\.?[0-9]+") || Double.parseDouble(speed) == 0) {
            throw new CommandException("--speed must be a positive number or max, not " + speed);
        }
        return Double.parseDouble(speed);
    }
}
