package kestrel.cli.operate;

import java.math.BigDecimal;
import java.util.List;
import kestrel.cli.output.CsvOutput;
import kestrel.client.BlockingClient;
import kestrel.cluster.CommandException;
import kestrel.protocol.FeeClass;
import kestrel.protocol.FeeRates;
import kestrel.protocol.operate.SetFeeClass;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "fees",
        description = "Sets and lists the fee classes that accounts can be given.",
        synopsisSubcommandLabel = "COMMAND",
        subcommands = {FeesCommand.SetClass.class, FeesCommand.ListAll.class})
public final class FeesCommand {
    private FeesCommand() {}

    @Command(name = "class", description = "Makes a fee class, or changes its rates. Open orders keep theirs.")
    static final class SetClass extends OperatorCommand {
        @Parameters(paramLabel = "NAME", description = "Up to 32 letters, digits and . _ - / :")
        String name = "";

        @Option(
                names = "--maker-bps",
                required = true,
                paramLabel = "X",
                description = "From -10000 to 10000, with up to two decimals. A negative rate is a rebate.")
        String makerBps = "";

        @Option(
                names = "--taker-bps",
                required = true,
                paramLabel = "X",
                description = "From 0 to 10000, with up to two decimals.")
        String takerBps = "";

        @Override
        void run(BlockingClient client) {
            operate(
                    client,
                    new SetFeeClass(new FeeClass(name, rate("--maker-bps", makerBps), rate("--taker-bps", takerBps))));
        }

        private static int rate(String option, String bps) {
            if (!bps.matches("-?[0-9]{1,5}([.][0-9]{1,2}0*)?")) {
                throw new CommandException(
                        option + " must be at most 10000, with up to two decimals, such as 1.25, not " + bps);
            }
            return new BigDecimal(bps).movePointRight(FeeRates.BPS_DECIMALS).intValueExact();
        }
    }

    @Command(name = "list", description = "Prints the fee classes as CSV.")
    static final class ListAll extends OperatorCommand {
        @Override
        void run(BlockingClient client) {
            List<FeeClass> classes = terms(client).classes();
            try (CsvOutput out = CsvOutput.toStandardOutput("fee_class,maker_bps,taker_bps")) {
                for (FeeClass each : classes) {
                    out.text(each.name())
                            .decimal(FeeRates.bps(each.makerRate()))
                            .decimal(FeeRates.bps(each.takerRate()))
                            .endRow();
                }
            }
        }
    }
}
