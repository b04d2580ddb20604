package kestrel.cli.operate;

import java.nio.file.Path;
import java.util.Optional;
import kestrel.cli.options.Clients;
import kestrel.client.BlockingClient;
import kestrel.client.ClientException;
import kestrel.cluster.ClusterFolder;
import kestrel.cluster.CommandException;
import kestrel.cluster.DueWitness;
import kestrel.cluster.LocalWitness;
import kestrel.cluster.Progress;
import kestrel.cluster.legacy.OneStopUpgrade;
import kestrel.protocol.operate.SetWitness;
import org.jspecify.annotations.Nullable;

/** Gives a witness to a venue that an upgrade brings under the rules that need one. The place is checked before there is no way back. */
public final class UpgradeWitness {
    private UpgradeWitness() {}

    /** For {@code up}, before it converts anything. Returns the witness to name once the venue runs, if this start is to name one. */
    public static Optional<String> prepare(ClusterFolder folder, @Nullable Path given) {
        Optional<String> place = choose(folder, given);
        place.ifPresent(name -> DueWitness.note(folder, name));
        return place;
    }

    private static Optional<String> choose(ClusterFolder folder, @Nullable Path given) {
        Optional<String> due = DueWitness.of(folder);
        if (due.isPresent() && given == null) {
            return due;
        }
        if (due.isEmpty() && !OneStopUpgrade.needsWitness(folder)) {
            if (given != null) {
                throw new CommandException("--witness is only for the start that upgrades a real venue of several"
                        + " partitions; leave it out, and run kestrel venue witness W");
            }
            return Optional.empty();
        }
        OneStopUpgrade.requireStopped(folder);
        if (given != null) {
            var _ = folder.operator();
            String place = WitnessCommand.prepare(folder, given);
            LocalWitness.forget(folder);
            return Optional.of(place);
        }
        if (folder.hasOperator() && LocalWitness.canServe(folder)) {
            String place = LocalWitness.create(folder);
            LocalWitness.note(folder, place);
            Progress.say("this release records each withdrawal in a witness. The venue's will be " + place
                    + "; kestrel venue witness W moves it");
            return Optional.of(place);
        }
        Progress.say(OneStopUpgrade.WITHOUT_WITNESS);
        return Optional.empty();
    }

    public static void name(ClusterFolder folder, String place) {
        Clients.run(folder, folder.operator(), client -> {
            // An operator may have named one since an earlier start was interrupted.
            if (!client.venue().witness().exists()) {
                name(client, place);
            }
        });
        DueWitness.forget(folder);
    }

    static void name(BlockingClient client, String place) {
        try {
            SetWitness action = new SetWitness(place, 0);
            System.out.println("done: " + action.describe(client.operate(action).listing()));
        } catch (ClientException e) {
            throw new CommandException(
                    "the upgrade is final, but withdrawals are refused until kestrel venue witness W succeeds: "
                            + e.getMessage(),
                    e);
        }
    }
}
