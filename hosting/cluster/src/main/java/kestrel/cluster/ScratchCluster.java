package kestrel.cluster;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.Function;
import kestrel.protocol.Listing;
import org.jspecify.annotations.Nullable;

/**
 * A test cluster in a temporary folder, not yet started. It is killed and deleted on closing, and also if this JVM is
 * interrupted.
 */
public final class ScratchCluster implements AutoCloseable {
    /**
     * A system property for tests: a folder in which each cluster is made, and leaves its processes' notes. One failure
     * is then enough to find a cause. It is off since nothing deletes those notes. It has no gain to measure, and no
     * journal entry of its own.
     */
    public static final String NOTES_PROPERTY = "kestrel.scratchNotes";

    private final @Nullable String notes = System.getProperty(NOTES_PROPERTY);
    private final Path path;
    private final Cluster cluster;
    private final Thread hook = new Thread(this::destroy);
    private boolean keep;
    private boolean destroyed;

    public ScratchCluster(ClusterPlan plan, Listing listing) {
        this(folder -> ClusterFolder.create(folder, plan, listing));
    }

    /** @param maker makes a cluster's folder in, or inside, the one that it is given */
    public ScratchCluster(Function<Path, ClusterFolder> maker) {
        try {
            path = notes == null
                    ? Files.createTempDirectory("kestrel-")
                    : Files.createTempDirectory(Path.of(notes), "kestrel-");
        } catch (IOException e) {
            throw CommandException.cannot("create", "a temporary folder", e);
        }
        try {
            cluster = new Cluster(maker.apply(path));
        } catch (RuntimeException e) {
            ClusterFolder.deleteTree(path);
            throw e;
        }
        Runtime.getRuntime().addShutdownHook(hook);
    }

    public Cluster cluster() {
        return cluster;
    }

    /** Leaves the folder in place, as evidence of a failure. */
    public synchronized void keepFolder() {
        keep = true;
    }

    @Override
    public void close() {
        destroy();
        cluster.close();
    }

    private synchronized void destroy() {
        if (destroyed) {
            return;
        }
        destroyed = true;
        cluster.processes().killAllForGood();
        if (keep) {
            Progress.say("the cluster's files are kept in " + cluster.folder().path());
        } else {
            ClusterFolder.deleteTree(
                    notes == null ? path : cluster.folder().path().resolve("data"));
        }
    }
}
