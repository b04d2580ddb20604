package kestrel.cli.operate;

import java.nio.file.Path;
import java.util.List;
import kestrel.cli.input.TransferFile;
import kestrel.cli.options.Clients;
import kestrel.cli.options.DirOption;
import kestrel.cli.options.KeyOption;
import kestrel.client.BlockingClient;
import kestrel.client.ClientException;
import kestrel.client.TransferBatch;
import kestrel.cluster.ClusterFolder;
import kestrel.cluster.CommandException;
import kestrel.cluster.Credential;
import kestrel.cluster.Progress;
import kestrel.protocol.Reason;
import kestrel.protocol.Words;
import kestrel.protocol.funds.Call;
import kestrel.protocol.funds.Reply;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Applies a file of transfers exactly once. */
public abstract class TransferCommand implements Runnable {
    @Command(name = "deposit", description = "Credits accounts from a file, exactly once.")
    public static final class Deposit extends TransferCommand {
        Deposit() {
            super(false);
        }
    }

    @Command(name = "withdraw", description = "Debits settled, unlocked money from a file, exactly once.")
    public static final class Withdraw extends TransferCommand {
        Withdraw() {
            super(true);
        }
    }

    @Mixin
    DirOption dir = new DirOption();

    @Mixin
    KeyOption keyFile = new KeyOption();

    @Option(names = "--file", required = true, paramLabel = "FILE", description = "CSV: account,asset,amount.")
    Path file = Path.of("");

    @Option(
            names = "--batch",
            required = true,
            paramLabel = "ID",
            description = "Names this file for good. Running it again moves nothing twice.")
    String batch = "";

    private final boolean withdrawing;

    private TransferCommand(boolean withdrawing) {
        this.withdrawing = withdrawing;
    }

    @Override
    public void run() {
        if (batch.isBlank() || batch.length() > Call.Transfers.MAX_TEXT_CHARS) {
            throw new CommandException("a batch id has 1 to " + Call.Transfers.MAX_TEXT_CHARS + " characters");
        }
        ClusterFolder folder = dir.open();
        Credential key = keyFile.or(folder::operator);
        Clients.run(folder, key, client -> {
            TransferFile rows = TransferFile.read(file, client.markets().listing(), withdrawing);
            report(rows, apply(client, rows));
        });
    }

    private TransferBatch.Result apply(BlockingClient client, TransferFile rows) {
        try {
            return client.transfer(new TransferBatch(batch, rows), new Progress("transfers", rows.size())::update);
        } catch (ClientException e) {
            String why = switch (e.reason()) {
                case BATCH_MISMATCH -> "batch " + batch + " was already used with other contents (batch_mismatch)";
                case TOO_OLD ->
                    "batch " + batch
                            + " was run long ago, and funds no longer knows how far it came or which rows failed (too_old);"
                            + " it may be unfinished, and kestrel ledger shows what it moved";
                case OVERFLOW ->
                    "batch " + batch
                            + " was stopped, since too many of its rows failed (overflow); kestrel ledger shows what it moved";
                case FORBIDDEN ->
                    "this needs a transfer key or an operator's key that covers every account in the file (forbidden)";
                case null, default -> e.getMessage() + "; run the same command again to finish batch " + batch;
            };
            throw new CommandException(why, e);
        }
    }

    private void report(TransferFile rows, TransferBatch.Result result) {
        List<Reply.Transferred.Failure> failures = result.failures();
        System.out.printf(
                "batch %s: %d of %d %s %s%s%n",
                batch,
                rows.size() - failures.size(),
                rows.size(),
                withdrawing ? "withdrawals" : "deposits",
                result.isOnlyBooked() ? "booked only, so custody is not told to pay them" : "applied",
                result.repeated() == 0 ? "" : "; an earlier run had decided " + result.repeated());
        failures.forEach(failure -> Progress.say("%s: line %d: %s"
                .formatted(file, rows.line(Math.toIntExact(failure.row())), Words.of(failure.reason()))));
        if (result.isOnlyBooked()) {
            Progress.say("any that its account could not cover stays owed; kestrel venue rebook lists and books those");
        }
        long inDoubt = failures.stream()
                .filter(failure -> failure.reason() == Reason.TOO_OLD)
                .count();
        if (inDoubt > 0) {
            throw new CommandException(
                    ("%d of %d rows moved nothing. A restore has undone the batch's first run, and %d of them"
                                    + " (too_old) may have failed then, and been paid under another batch id since."
                                    + " Look for each in kestrel ledger before you retry it under a new one")
                            .formatted(failures.size(), rows.size(), inDoubt));
        }
        if (!failures.isEmpty()) {
            throw new CommandException("%d of %d rows moved nothing, the first for %s; retry those under a new batch id"
                    .formatted(
                            failures.size(),
                            rows.size(),
                            Words.of(failures.getFirst().reason())));
        }
    }
}
