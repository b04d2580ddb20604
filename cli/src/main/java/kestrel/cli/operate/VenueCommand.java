package kestrel.cli.operate;

import kestrel.cli.output.CsvOutput;
import kestrel.client.BlockingClient;
import kestrel.cluster.ClusterFolder;
import kestrel.cluster.Predecessors;
import kestrel.protocol.Key;
import kestrel.protocol.Listing;
import kestrel.protocol.Venue;
import kestrel.protocol.operate.EndOldCluster;
import kestrel.protocol.operate.SetHalted;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "venue",
        description = "Halts and opens the whole venue.",
        synopsisSubcommandLabel = "COMMAND",
        subcommands = {
            VenueCommand.Halt.class,
            VenueCommand.Open.class,
            VenueCommand.Show.class,
            VenueCommand.EndOld.class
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
        @Override
        void run(BlockingClient client) {
            operate(client, new SetHalted(false));
        }
    }

    @Command(
            name = "end-old-cluster",
            description =
                    "After a restore, if funds cannot reach the old archive: ends the old cluster from this host.")
    static final class EndOld extends OperatorCommand {
        /** Off, since an old cluster that comes back could pay out the same money. See journal/fencing-an-old-history.md. */
        @Option(
                names = "--without-notice",
                description = "Needs no notice to reach it: you vouch that it is stopped for good.")
        boolean withoutNotice;

        @Override
        void run(BlockingClient client) {
            EndOldCluster end = new EndOldCluster(!withoutNotice);
            Venue venue = client.venue();
            ClusterFolder folder = dir.open();
            Key key = venue.key(keyFile.or(folder::operator).id());
            // The notice is for good, so none is posted for an action that funds would not take.
            if (venue.owesFence() && key != null && end.isAllowed(key)) {
                if (withoutNotice) {
                    new Predecessors(folder).sign();
                } else {
                    new Predecessors(folder).end();
                }
            }
            operate(client, end);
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
