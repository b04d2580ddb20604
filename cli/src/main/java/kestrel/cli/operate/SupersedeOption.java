package kestrel.cli.operate;

import kestrel.client.BlockingClient;
import kestrel.cluster.Progress;
import kestrel.protocol.History;
import kestrel.protocol.Venue;
import kestrel.protocol.operate.ClaimWitness;
import picocli.CommandLine.Option;

/** For the commands that claim the payout log. */
final class SupersedeOption {
    /** Off, since the venue that it names may be the one that should be paying. See journal/payout-log.md. */
    @Option(
            names = "--supersede",
            paramLabel = "HISTORY",
            description = "Takes the payouts over from this history, which claimed them after this venue's log ends.")
    long history = History.UNKNOWN;

    /** Does nothing for a venue that has the claim, or no witness. */
    void claim(BlockingClient client) {
        Venue venue = client.venue();
        if (venue.owesFence() && venue.witness().exists()) {
            long epoch = client.operate(new ClaimWitness(history)).witness().epoch();
            Progress.say("claimed the witness with epoch " + epoch + ", so no other venue confirms a withdrawal");
        }
    }
}
