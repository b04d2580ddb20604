package kestrel.cli.operate;

import kestrel.cli.output.CsvOutput;
import kestrel.client.BlockingClient;
import kestrel.protocol.Listing;
import kestrel.protocol.Venue;
import kestrel.protocol.operate.SetHalted;
import kestrel.protocol.payout.PayoutWitness;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
        name = "venue",
        description = "Halts and opens the whole venue, and tends its payout log.",
        synopsisSubcommandLabel = "COMMAND",
        subcommands = {
            VenueCommand.Halt.class,
            VenueCommand.Open.class,
            VenueCommand.Show.class,
            WitnessCommand.class,
            PayoutCommands.Unbooked.class,
            PayoutCommands.Rebook.class
        })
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
        @Mixin
        SupersedeOption supersede = new SupersedeOption();

        @Override
        void run(BlockingClient client) {
            supersede.claim(client);
            operate(client, new SetHalted(false));
        }
    }

    @Command(name = "show", description = "Prints the venue's state, history, epoch and witness, as CSV.")
    static final class Show extends OperatorCommand {
        @Override
        void run(BlockingClient client) {
            Venue venue = client.venue();
            Listing listing = venue.listing();
            PayoutWitness witness = venue.witness();
            try (CsvOutput out = CsvOutput.toStandardOutput("state,history,epoch,witness")) {
                out.text(listing.isHalted() ? "halted" : "open")
                        .number(listing.history())
                        .text(witness.drill() ? "drill" : witness.epoch() == 0 ? "" : String.valueOf(witness.epoch()));
                (witness.exists() ? out.quoted(witness.place()) : out.empty()).endRow();
            }
        }
    }
}
