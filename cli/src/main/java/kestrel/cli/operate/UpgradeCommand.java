package kestrel.cli.operate;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import kestrel.client.BlockingClient;
import kestrel.cluster.Cluster;
import kestrel.cluster.ClusterFolder;
import kestrel.cluster.CommandException;
import kestrel.cluster.DrillMark;
import kestrel.cluster.ProcessState;
import kestrel.pipeline.health.ProcessStatus;
import kestrel.protocol.Rulebook;
import kestrel.protocol.Venue;
import kestrel.protocol.operate.FinalizeUpgrade;
import kestrel.protocol.operate.Operation;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "upgrade",
        description = "Ends an upgrade.",
        synopsisSubcommandLabel = "COMMAND",
        subcommands = UpgradeCommand.Finalize.class)
public final class UpgradeCommand {
    /** Enough for the six members that a split adds, which an older cluster file lacks, and a few more. */
    private static final int NAMED = 10;

    private UpgradeCommand() {}

    @Command(
            name = "finalize",
            description =
                    "Activates this release's rules and formats, once every process runs it. There is no way back.")
    static final class Finalize extends OperatorCommand {
        @Option(
                names = "--witness",
                paramLabel = "W",
                description =
                        "Where withdrawals are to be recorded: a folder that all funds hosts mount, or a file that names a bucket. Default: the standby's witness.")
        @Nullable
        Path witness;

        @Override
        void run(BlockingClient client) {
            if (client.venue().rulebook() == Rulebook.LATEST) {
                System.out.println(
                        "nothing to do: the rules and formats of " + Rulebook.LATEST.release() + " are active");
                finishAnEarlierRun(client);
                return;
            }
            try (Cluster cluster = new Cluster(dir.open())) {
                requireInstalled(Rulebook.LATEST.version(), cluster.status());
                if (cluster.sites()
                        .filter(view ->
                                !view.sites().hasStandby() || view.best().rules() >= Rulebook.LATEST.version())
                        .isEmpty()) {
                    throw new CommandException(
                            "every process of the standby site must run this release first, and answer");
                }
            }
            Optional<String> place = witnessFor(client.venue());
            operate(client, new FinalizeUpgrade(Rulebook.LATEST.version()));
            finish(client, place);
        }

        @Override
        void goOn(BlockingClient client, Operation earlier) {
            finishAnEarlierRun(client);
        }

        /** It may have been killed once the rules were active. */
        private void finishAnEarlierRun(BlockingClient client) {
            finish(client, witnessFor(client.venue()));
        }

        private void finish(BlockingClient client, Optional<String> place) {
            // No process need run in the operator's folder, from which hosts' folders and backups are made.
            dir.open().shutOutReleasesBefore(Rulebook.LATEST, System.err::println);
            place.ifPresent(name -> UpgradeWitness.name(client, name));
        }

        /** Empty if the venue has a witness already, or needs none. */
        private Optional<String> witnessFor(Venue venue) {
            ClusterFolder folder = dir.open();
            if (witness != null) {
                return Optional.of(WitnessCommand.prepare(folder, witness));
            }
            if (venue.witness().exists() || folder.file().test() || DrillMark.isSet(folder)) {
                return Optional.empty();
            }
            if (!venue.sites().hasStandby()) {
                throw new CommandException(
                        "this release confirms a withdrawal only once a witness has it; name one with --witness W");
            }
            return Optional.of(venue.sites().witness());
        }
    }

    /** One that does not answer counts against it, since it might come back with the old release, and could then only stop. */
    static void requireInstalled(int rules, List<ProcessState> processes) {
        List<String> obstacles = new ArrayList<>();
        for (ProcessState process : processes) {
            ProcessStatus status = process.status();
            if (status == null) {
                obstacles.add(process.name() + " does not answer");
            } else if (status.release().latestRules() < rules) {
                obstacles.add(process.name() + " runs " + status.release().name());
            }
        }
        if (!obstacles.isEmpty()) {
            int more = obstacles.size() - NAMED;
            throw new CommandException("every process must run this release first, but "
                    + String.join(", ", obstacles.subList(0, Math.min(obstacles.size(), NAMED)))
                    + (more > 0 ? ", and status shows " + more + " more" : ""));
        }
    }
}
