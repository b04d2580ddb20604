package kestrel.cli.operate;

import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import kestrel.cli.output.CsvOutput;
import kestrel.client.BlockingClient;
import kestrel.client.ClientException;
import kestrel.cluster.ClusterFolder;
import kestrel.cluster.CommandException;
import kestrel.cluster.Credential;
import kestrel.protocol.Allowance;
import kestrel.protocol.Key;
import kestrel.protocol.Listing;
import kestrel.protocol.Reason;
import kestrel.protocol.Words;
import kestrel.protocol.operate.IssueKey;
import kestrel.protocol.operate.Operation;
import kestrel.protocol.operate.Remark;
import kestrel.protocol.operate.RevokeKey;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "key",
        description = "Issues, lists and revokes keys.",
        synopsisSubcommandLabel = "COMMAND",
        subcommands = {
            KeyCommand.Issue.class,
            KeyCommand.ListAll.class,
            KeyCommand.Revoke.class,
            KeyCommand.CancelOrders.class
        })
public final class KeyCommand {
    private KeyCommand() {}

    @Command(
            name = "issue",
            description = "Makes a key, and saves its secret in a private file. The venue keeps only a hash.")
    static final class Issue extends OperatorCommand {
        private static final Pattern RANGE = Pattern.compile("([0-9]{1,18})(?:-([0-9]{1,18}))?");

        @Parameters(paramLabel = "ID", description = "Names the key in every log. It can never be used again.")
        String id = "";

        @Option(
                names = "--access",
                required = true,
                paramLabel = "read|trade|transfer|risk|operate",
                description =
                        "Every key reads. transfer deposits and withdraws, and cannot trade. risk only freezes. operate trades and freezes;"
                                + " with --accounts all it does everything.")
        Key.Access access = Key.Access.READ;

        @Option(
                names = "--accounts",
                required = true,
                paramLabel = "N|N-M|all",
                description = "The accounts that it covers.")
        String accounts = "";

        @Option(
                names = "--rate",
                paramLabel = "N",
                description = "Requests a second, or 0 for no limit. Default: ${DEFAULT-VALUE}.")
        int rate = Allowance.DEFAULT.requestsPerSecond();

        @Option(
                names = "--open-orders",
                paramLabel = "N",
                description = "For each account, or 0 for no limit. Default: ${DEFAULT-VALUE}.")
        int openOrders = Allowance.DEFAULT.openOrders();

        @Option(names = "--out", paramLabel = "FILE", description = "A new file. Default: D/credentials/keys/ID.toml.")
        @Nullable
        Path out;

        @Override
        void run(BlockingClient client) {
            Key terms = terms();
            if (client.venue().key(id) != null) {
                throw new CommandException("a key named " + id + " has been issued before; choose another id");
            }
            Path file = file();
            if (Files.isRegularFile(file, LinkOption.NOFOLLOW_LINKS)
                    && file.toFile().length() == 0) {
                // A run that was killed has left it.
                ClusterFolder.deleteTree(file);
            }
            Credential made = Credential.generate(id);
            try {
                // The secret is saved before the action is sent, so that no key can exist without it.
                operate(
                        client,
                        new IssueKey(new Key(
                                id,
                                Key.hash(made.secret()),
                                access,
                                terms.firstAccount(),
                                terms.lastAccount(),
                                terms.allowance(),
                                false)),
                        () -> made.saveNew(file));
            } catch (ClientException e) {
                if (e.wasDeclined() || e.reason() == Reason.FORBIDDEN) {
                    ClusterFolder.deleteTree(file);
                }
                throw e;
            }
            System.out.println("its secret is in " + file);
        }

        @Override
        void goOn(BlockingClient client, Operation earlier) {
            Path file = file();
            if (!hasSecretOf(earlier)) {
                throw new CommandException(
                        "an earlier run had begun to issue " + id + ", so its secret is not in " + file
                                + " but in the file that that run named. If that is lost, revoke the key and choose another id");
            }
            System.out.println("its secret is in " + file);
        }

        @Override
        boolean isUnprepared(BlockingClient client, Operation earlier) {
            return client.venue().key(id) == null && !hasSecretOf(earlier);
        }

        private boolean hasSecretOf(Operation earlier) {
            return file().toFile().length() > 0
                    && ((IssueKey) earlier)
                            .key()
                            .matches(Credential.readPrivate(file()).secret());
        }

        private Path file() {
            return out != null ? out : dir.open().keyFile(id);
        }

        private Key terms() {
            if (!Key.isId(id)) {
                throw new CommandException(Key.ID_RULE);
            }
            if (rate < 0 || openOrders < 0) {
                throw new CommandException("--rate and --open-orders cannot be negative");
            }
            long first = Listing.FEE_ACCOUNT;
            long last = Long.MAX_VALUE;
            var range = RANGE.matcher(accounts);
            if (range.matches()) {
                first = Long.parseLong(range.group(1));
                last = range.group(2) == null ? first : Long.parseLong(range.group(2));
            } else if (!accounts.equalsIgnoreCase("all")) {
                throw new CommandException(
                        "--accounts takes a number, a range such as 100-199, or all, not " + accounts);
            }
            return new Key(id, "", access, first, last, new Allowance(rate, openOrders), false);
        }
    }

    @Command(name = "list", description = "Prints the active keys and the latest revoked ones as CSV, without secrets.")
    static final class ListAll extends OperatorCommand {
        @Override
        void run(BlockingClient client) {
            List<Key> keys = client.venue().keys();
            try (CsvOutput out =
                    CsvOutput.toStandardOutput("key,state,access,first_account,last_account,rate,open_orders")) {
                for (Key key : keys) {
                    out.text(key.id())
                            .text(key.revoked() ? "revoked" : "active")
                            .text(Words.of(key.access()));
                    out.number(key.firstAccount()).number(key.lastAccount());
                    out.number(key.allowance().requestsPerSecond())
                            .number(key.allowance().openOrders())
                            .endRow();
                }
            }
        }
    }

    @Command(
            name = "revoke",
            description = "Ends a key and its connections, for good. Its open orders stay until cancel-orders.")
    static final class Revoke extends OperatorCommand {
        @Parameters(paramLabel = "ID", description = "The key.")
        String id = "";

        @Override
        void run(BlockingClient client) {
            operate(client, new RevokeKey(id));
            System.err.println("its open orders stay; to cancel just those: kestrel key cancel-orders " + id);
        }
    }

    @Command(name = "cancel-orders", description = "Cancels the open orders that a key placed, and no others.")
    static final class CancelOrders extends OperatorCommand {
        @Parameters(paramLabel = "ID", description = "The key. Revoke it first, or it can place more.")
        String id = "";

        @Override
        void run(BlockingClient client) {
            if (!Key.isId(id)) {
                throw new CommandException(Key.ID_RULE);
            }
            long count = client.cancelOrdersOfKey(id);
            if (count == 0 && client.venue().key(id) == null) {
                throw new CommandException("there is no key named " + id + ", and no open order of one");
            }
            operate(client, new Remark("cancel the " + count + " open orders of key " + id));
        }

        /** The key may have placed more since. */
        @Override
        void goOn(BlockingClient client, Operation earlier) {
            run(client);
        }
    }
}
