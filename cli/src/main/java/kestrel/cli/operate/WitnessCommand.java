package kestrel.cli.operate;

import java.nio.file.Path;
import java.util.List;
import kestrel.client.BlockingClient;
import kestrel.cluster.ClusterFolder;
import kestrel.cluster.CommandException;
import kestrel.cluster.DrillMark;
import kestrel.cluster.LocalWitness;
import kestrel.cluster.OldArchives;
import kestrel.cluster.Progress;
import kestrel.cluster.WitnessPlace;
import kestrel.protocol.Key;
import kestrel.protocol.Venue;
import kestrel.protocol.operate.Operation;
import kestrel.protocol.operate.SetWitness;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "witness",
        description =
                "Names the witness that records each withdrawal, moves the payout log there, or takes it up at its new address.")
final class WitnessCommand extends OperatorCommand {
    @Parameters(paramLabel = "W", description = "A folder that all funds hosts mount, or a file that names a bucket.")
    Path place = Path.of("");

    /** Off, since a venue that still uses the old witness could pay out the same money. See journal/payout-log.md. */
    @Option(
            names = "--force",
            description = "Gives the old witness up for lost: you vouch that no other venue pays. Needs --epoch.")
    boolean force;

    @Option(
            names = "--epoch",
            paramLabel = "N",
            description = "With --force: an epoch above any that custody has seen.")
    long epoch;

    @Override
    void run(BlockingClient client) {
        if (force ? epoch <= 0 : epoch != 0) {
            throw new CommandException(
                    "--force and --epoch go together; give an epoch above any that custody has seen");
        }
        ClusterFolder folder = dir.open();
        Venue venue = client.venue();
        SetWitness action = new SetWitness(prepare(folder, place), epoch);
        Key key = venue.key(keyFile.or(folder::operator).id());
        // A notice is for good, so none is posted for an action that funds would not take.
        if (force && venue.owesFence() && key != null && action.isAllowed(key)) {
            var _ = action.applyTo(venue);
            OldArchives.end(folder);
        }
        operate(client, action);
        goOn(client, action);
    }

    /** An interrupted run that named another place is no earlier run of this one. */
    @Override
    boolean isUnprepared(BlockingClient client, Operation earlier) {
        return !(earlier instanceof SetWitness named
                && named.place().equals(WitnessPlace.of(place, List.of()).name()));
    }

    @Override
    void goOn(BlockingClient client, Operation done) {
        LocalWitness.forget(dir.open());
        Progress.say("take a backup now: earlier ones do not name this witness");
    }

    /** Checks the storage, gives the folder its keys, and returns its name. */
    static String prepare(ClusterFolder folder, Path place) {
        if (DrillMark.isSet(folder)) {
            throw new CommandException("a drill has no witness");
        }
        WitnessPlace witness = WitnessPlace.of(place, List.of(folder.path()));
        witness.probe(folder);
        witness.install(folder);
        return witness.name();
    }
}
