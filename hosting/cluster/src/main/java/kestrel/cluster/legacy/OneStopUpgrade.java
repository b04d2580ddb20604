package kestrel.cluster.legacy;

import java.nio.file.Path;
import java.util.List;
import kestrel.cluster.Cluster;
import kestrel.cluster.ClusterFile;
import kestrel.cluster.ClusterFolder;
import kestrel.cluster.CommandException;
import kestrel.cluster.DrillMark;
import kestrel.cluster.FolderVersion;
import kestrel.cluster.ProcessState;
import kestrel.pipeline.health.ProcessStatus;
import kestrel.pipeline.spec.ClusterSpec;
import kestrel.protocol.Rulebook;

/**
 * A venue of several partitions gains an order log as soon as this release starts it, and earlier releases can neither read that nor
 * run beside it. So such a venue takes one stop, and cannot go back.
 */
public final class OneStopUpgrade {
    public static final String WITHOUT_WITNESS =
            "this start upgrades the venue for good, and it will refuse withdrawals"
                    + " until you name a witness, with kestrel venue witness W in the operator's folder";

    private OneStopUpgrade() {}

    /** Before any process starts. Shuts earlier releases out of the folder, or fails and changes nothing if one still runs. */
    public static void begin(ClusterFolder folder) {
        if (isDue(folder.file())) {
            requireStopped(folder);
            FolderVersion.raise(file(folder), leastRulebook(folder.file()));
        }
    }

    /** Whether {@link #begin} would make the venue refuse withdrawals until it has been given a witness. */
    public static boolean needsWitness(ClusterFolder folder) {
        return isDue(folder.file()) && !folder.file().test() && !DrillMark.isSet(folder);
    }

    /** Also before a process is stopped for a rolling upgrade, since it could not start again. */
    public static void requireStopped(ClusterFolder folder) {
        if (!isDue(folder.file())) {
            return;
        }
        List<ProcessState> states;
        try (Cluster cluster = new Cluster(folder)) {
            states = cluster.status(folder.names());
        }
        // A process of this release raises the version before it takes its lock.
        boolean isRaised = !isDue(ClusterFile.read(file(folder)));
        int least = leastRulebook(folder.file()).version();
        for (ProcessState state : states) {
            ProcessStatus status = state.status();
            if (status == null
                    ? state.pid().isPresent() && !isRaised
                    : status.release().latestRules() < least) {
                throw new CommandException("a venue of several funds partitions takes one stop for this upgrade, and "
                        + state.name() + " still runs an earlier release. Nothing was changed;"
                        + " run kestrel down on every host, and then kestrel up");
            }
        }
    }

    private static boolean isDue(ClusterFile file) {
        return file.version() < FolderVersion.of(leastRulebook(file));
    }

    private static Rulebook leastRulebook(ClusterFile file) {
        return new ClusterSpec(file.id(), "", file.members(), file.tuning()).leastRulebook();
    }

    private static Path file(ClusterFolder folder) {
        return folder.path().resolve(ClusterFolder.CLUSTER_FILE);
    }
}
