package kestrel.cli.operate;

import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import kestrel.cli.output.CsvOutput;
import kestrel.client.BlockingClient;
import kestrel.cluster.CommandException;
import kestrel.protocol.AccountTerms;
import kestrel.protocol.operate.SetAccounts;
import kestrel.protocol.operate.SetFrozen;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "account",
        description = "Freezes and unfreezes accounts, and sets their fee classes and firms.",
        synopsisSubcommandLabel = "COMMAND",
        subcommands = {
            AccountCommand.Freeze.class,
            AccountCommand.Unfreeze.class,
            AccountCommand.Frozen.class,
            AccountCommand.SetTerms.class,
            AccountCommand.ListTerms.class
        })
public final class AccountCommand {
    private AccountCommand() {}

    @Command(
            name = "freeze",
            description = "Cancels an account's open orders, and rejects its orders and withdrawals from now on.")
    static final class Freeze extends OperatorCommand {
        @Parameters(paramLabel = "ACCOUNT", description = "Its number.")
        long account;

        @Override
        void run(BlockingClient client) {
            operate(client, new SetFrozen(account, true));
        }
    }

    @Command(name = "unfreeze", description = "Lets a frozen account trade and withdraw again.")
    static final class Unfreeze extends OperatorCommand {
        @Parameters(paramLabel = "ACCOUNT", description = "Its number.")
        long account;

        @Override
        void run(BlockingClient client) {
            operate(client, new SetFrozen(account, false));
        }
    }

    @Command(name = "frozen", description = "Prints the frozen accounts as CSV.")
    static final class Frozen extends OperatorCommand {
        @Override
        void run(BlockingClient client) {
            List<Long> frozen = client.venue().frozen();
            try (CsvOutput out = CsvOutput.toStandardOutput("account")) {
                frozen.forEach(account -> out.number(account).endRow());
            }
        }
    }

    @Command(name = "set", description = "Sets accounts' fee class or firm. Open orders keep theirs.")
    static final class SetTerms extends OperatorCommand {
        private static final Pattern RANGE = Pattern.compile("([0-9]+)(?:-([0-9]+))?");

        @Parameters(paramLabel = "N[-M]", description = "An account, or a range of them. They need not exist yet.")
        String accounts = "";

        @Option(
                names = "--fee-class",
                paramLabel = "NAME",
                description = "A class made with kestrel fees class, or none.")
        String feeClass = "";

        @Option(
                names = "--firm",
                paramLabel = "NAME",
                description = "Accounts of one firm do not trade with each other. Any name, or none.")
        String firm = "";

        @Override
        void run(BlockingClient client) {
            Matcher range = RANGE.matcher(accounts);
            if (!range.matches()) {
                throw new CommandException("accounts are given as 7 or as 100-199, not " + accounts);
            }
            long first = number(range.group(1));
            operate(
                    client,
                    new SetAccounts(first, range.group(2) == null ? first : number(range.group(2)), feeClass, firm));
        }

        private static long number(String digits) {
            try {
                return Long.parseLong(digits);
            } catch (NumberFormatException e) {
                throw new CommandException(digits + " is too large for an account", e);
            }
        }
    }

    @Command(name = "list", description = "Prints the accounts that have a fee class or a firm, as CSV.")
    static final class ListTerms extends OperatorCommand {
        @Override
        void run(BlockingClient client) {
            AccountTerms terms = terms(client);
            try (CsvOutput out = CsvOutput.toStandardOutput("first_account,last_account,fee_class,firm")) {
                for (AccountTerms.Range range : terms.ranges()) {
                    out.number(range.first()).number(range.last());
                    out.text(
                            range.feeClass() == AccountTerms.NONE
                                    ? ""
                                    : terms.classes().get(range.feeClass() - 1).name());
                    out.text(
                                    range.firm() == AccountTerms.NONE
                                            ? ""
                                            : terms.firms().get(range.firm() - 1))
                            .endRow();
                }
            }
        }
    }
}
