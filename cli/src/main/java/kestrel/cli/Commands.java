package kestrel.cli;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import kestrel.cli.host.ArchiveCommand;
import kestrel.cli.host.BackupCommands;
import kestrel.cli.host.CertifyCommand;
import kestrel.cli.host.DownCommand;
import kestrel.cli.host.InitCommand;
import kestrel.cli.host.NodeCommand;
import kestrel.cli.host.PackCommand;
import kestrel.cli.host.PartitionCommand;
import kestrel.cli.host.ProcessCommand;
import kestrel.cli.host.RestartCommands;
import kestrel.cli.host.SecretCommand;
import kestrel.cli.host.ShardCommand;
import kestrel.cli.host.StandbyCommand;
import kestrel.cli.host.StatusCommand;
import kestrel.cli.host.TargetsCommand;
import kestrel.cli.host.UpCommand;
import kestrel.cli.operate.AccountCommand;
import kestrel.cli.operate.AssetCommand;
import kestrel.cli.operate.FeesCommand;
import kestrel.cli.operate.KeyCommand;
import kestrel.cli.operate.PairCommand;
import kestrel.cli.operate.ReverseCommand;
import kestrel.cli.operate.TransferCommand;
import kestrel.cli.operate.UpgradeCommand;
import kestrel.cli.operate.VenueCommand;
import kestrel.cli.read.AuditCommand;
import kestrel.cli.read.BalancesCommand;
import kestrel.cli.read.HistoryCommand;
import kestrel.cli.read.InspectCommand;
import kestrel.cli.read.LedgerCommand;
import kestrel.cli.read.OperationsCommand;
import kestrel.cli.read.OrdersCommand;
import kestrel.cli.read.StatementCommand;
import kestrel.cli.read.TradesCommand;
import kestrel.cli.send.SendCommand;
import kestrel.cli.trial.BenchCommand;
import kestrel.cli.trial.ChaosCommand;
import kestrel.cli.trial.CheckAnswersCommand;
import kestrel.cli.trial.DemoCommand;
import kestrel.cli.trial.GenerateCommand;
import kestrel.cli.trial.SimCommand;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Help;
import picocli.CommandLine.Model.UsageMessageSpec;

/** Every subcommand of {@code kestrel}, under the task by which {@code --help} lists it. */
final class Commands {
    private record Group(String task, List<Class<?>> commands) {}

    private static final List<Group> GROUPS = List.of(
            new Group("Try it", List.of(DemoCommand.class)),
            new Group(
                    "Set up a cluster",
                    List.of(
                            InitCommand.class,
                            PackCommand.class,
                            CertifyCommand.class,
                            SecretCommand.class,
                            ArchiveCommand.class,
                            TargetsCommand.class)),
            new Group(
                    "Start and stop",
                    List.of(
                            UpCommand.class,
                            DownCommand.class,
                            NodeCommand.class,
                            StatusCommand.class,
                            RestartCommands.Restart.class,
                            RestartCommands.HandOver.class,
                            RestartCommands.ReadyToStop.class,
                            UpgradeCommand.class)),
            new Group(
                    "Move money and trade",
                    List.of(TransferCommand.Deposit.class, TransferCommand.Withdraw.class, SendCommand.class)),
            new Group(
                    "Read and check",
                    List.of(
                            BalancesCommand.class,
                            OrdersCommand.class,
                            TradesCommand.class,
                            HistoryCommand.class,
                            StatementCommand.class,
                            LedgerCommand.class,
                            OperationsCommand.class,
                            AuditCommand.class,
                            InspectCommand.class)),
            new Group(
                    "Run the market",
                    List.of(
                            KeyCommand.class,
                            AssetCommand.class,
                            PairCommand.class,
                            FeesCommand.class,
                            AccountCommand.class,
                            VenueCommand.class,
                            ReverseCommand.class)),
            new Group("Grow a cluster", List.of(ProcessCommand.class, ShardCommand.class, PartitionCommand.class)),
            new Group(
                    "Survive a disaster",
                    List.of(
                            StandbyCommand.class,
                            BackupCommands.Take.class,
                            BackupCommands.Rebuild.class,
                            BackupCommands.Force.class)),
            new Group(
                    "Measure and test",
                    List.of(
                            BenchCommand.class,
                            GenerateCommand.class,
                            CheckAnswersCommand.class,
                            ChaosCommand.class,
                            SimCommand.class)));

    private Commands() {}

    static List<Class<?>> all() {
        return GROUPS.stream().flatMap(group -> group.commands.stream()).toList();
    }

    static String nameOf(Class<?> command) {
        return command.getAnnotation(Command.class).name();
    }

    /** Replaces the flat list in the help of a command line that has {@link #all} the subcommands. */
    static void groupHelp(CommandLine line) {
        line.getHelpSectionMap().remove(UsageMessageSpec.SECTION_KEY_COMMAND_LIST_HEADING);
        line.getHelpSectionMap()
                .put(
                        UsageMessageSpec.SECTION_KEY_COMMAND_LIST,
                        help -> GROUPS.stream()
                                .map(group -> describe(group, help))
                                .collect(Collectors.joining()));
    }

    private static String describe(Group group, Help help) {
        Map<String, Help> listed = new LinkedHashMap<>();
        group.commands.stream()
                .map(Commands::nameOf)
                .forEach(name -> listed.put(name, help.subcommands().get(name)));
        return help.createHeading("%n%s:%n", group.task) + help.commandList(listed);
    }
}
