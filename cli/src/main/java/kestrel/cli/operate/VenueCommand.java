package kestrel.cli.operate;

import kestrel.cli.output.CsvOutput;
import kestrel.client.BlockingClient;
import kestrel.protocol.Listing;
import kestrel.protocol.operate.SetHalted;
import picocli.CommandLine.Command;

@Command(
        name = "venue",
        description = "Halts and opens the whole venue.",
        synopsisSubcommandLabel = "COMMAND",
        subcommands = {VenueCommand.Halt.class, VenueCommand.Open.class, VenueCommand.Show.class})
public final class VenueCommand {
    private VenueCommand() {}

    @Command(name = "halt", description = "Halts every pair, and withdrawals. Orders stay, and can be cancelled.")
    static final class Halt extends OperatorCommand {
        @Override
        void run(BlockingClient client) {
            operate(client, new SetHalted(true));
        }
    }

    @Command(name = "open", description = "Allows withdrawals, and puts each pair back in the state that it had.")
    static final class Open extends OperatorCommand {
        @Override
        void run(BlockingClient client) {
            operate(client, new SetHalted(false));
        }
    }

    @Command(name = "show", description = "Prints the venue's state and the number of its history, as CSV.")
    static final class Show extends OperatorCommand {
        @Override
        void run(BlockingClient client) {
            Listing listing = client.venue().listing();
            try (CsvOutput out = CsvOutput.toStandardOutput("state,history")) {
                out.text(listing.isHalted() ? "halted" : "open")
                        .number(listing.history())
                        .endRow();
            }
        }
    }
}
