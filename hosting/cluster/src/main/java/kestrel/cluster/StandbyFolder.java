package kestrel.cluster;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import kestrel.bucket.BucketSpec;
import kestrel.pipeline.health.Hole;
import kestrel.pipeline.spec.ProcessSpec;
import kestrel.pipeline.spec.Role;
import kestrel.pipeline.spec.Secrets;
import kestrel.platform.Address;
import kestrel.runtime.FolderDisk;
import org.jspecify.annotations.Nullable;

/**
 * Makes the folder of a standby site. It has the live site's id, settings, keys and certificate authority. Its secret is its own, so no
 * process of one site can be taken for its namesake at the other.
 */
public final class StandbyFolder {
    private static final String FORMER = "before-site-";

    private final ClusterFolder live;
    private final ClusterFolder standby;
    private final @Nullable ClusterFolder predecessor;

    /** The bucket to which the old site in this folder archived. */
    private final @Nullable BucketSpec formerBucket;

    /**
     * Checks all that it can, and changes nothing.
     *
     * @param path an empty folder, or that of the site which the live one took over from
     * @param plan its hosts and ports. Null keeps a predecessor's, and otherwise means free ports on loopback
     */
    public StandbyFolder(
            ClusterFolder live, List<ProcessSpec> liveProcesses, int number, Path path, @Nullable ClusterPlan plan) {
        this.live = live;
        predecessor = ClusterFolder.exists(path) ? ClusterFolder.open(path) : null;
        if (predecessor != null ? !tookOverFrom(live, withCredentials(predecessor)) : holdsAnything(path)) {
            throw new CommandException(
                    path + " is neither empty nor the folder of the site that this one took over from");
        }
        ownParts(path).forEach(this::requireMovable);
        List<ProcessSpec> members = plan == null && predecessor != null
                ? StandbyProcesses.ofOldSite(liveProcesses, predecessor.members())
                : StandbyProcesses.mirror(liveProcesses, plan);
        if (plan == null && predecessor == null && ClusterFile.leavesLoopback(liveProcesses)) {
            throw new CommandException("name the standby's machines with --hosts");
        }
        FolderEdits.check(live, members);
        Set<Address> taken = liveProcesses.stream()
                .flatMap(process -> process.addresses().stream())
                .collect(Collectors.toSet());
        members.stream()
                .flatMap(member -> member.addresses().stream())
                .filter(taken::contains)
                .findFirst()
                .ifPresent(address -> {
                    throw new CommandException(
                            "the live site listens on " + address + "; choose other hosts or another base port");
                });
        standby = new ClusterFolder(path, live.file().ofStandby(number, members));
        formerBucket = findFormerBucket(path).orElse(null);
    }

    /** The placement with which a standby is made. It keeps that until it is promoted. */
    public static List<List<String>> twins(ClusterFolder standby) {
        return Placer.place(standby.members(), standby.file().shards() + 1).twins();
    }

    /** For the {@code fill} of {@link #write}. The standby could not otherwise tell the live site's loss from one of its own. */
    public static void noteLedgerGaps(ClusterFolder standby, List<Hole> gaps) {
        try {
            FollowedFile.read(standby).withLedgerGaps(gaps).write(standby);
        } catch (IOException e) {
            throw CommandException.cannot("write to", standby.path(), e);
        }
    }

    /** The folder that a site had before this one was promoted, which is inside it if it has become the standby since. */
    public static ClusterFolder before(ClusterFolder promoted, Path old) {
        Path kept = old.resolve(FORMER + promoted.file().site());
        ClusterFolder found = ClusterFolder.open(ClusterFolder.exists(kept) ? kept : old);
        if (!tookOverFrom(promoted, found)) {
            throw new CommandException(old + " is not the folder of the site that " + promoted.path() + " followed");
        }
        return found;
    }

    /** {@code fill} writes the data. If it fails, nothing of the standby is left. */
    public ClusterFolder write(
            List<ProcessSpec> liveProcesses, long pairing, WitnessPlace witness, Consumer<ClusterFolder> fill) {
        Path path = standby.path();
        try {
            if (predecessor != null) {
                setAside(predecessor);
            }
            FolderDisk.createFolders(path);
            try {
                FolderEdits.inherit(live, standby);
                DrillMark.handOn(live, standby);
                witness.install(standby);

                List<ProcessSpec> funds = liveProcesses.stream()
                        .filter(process -> process.role() == Role.FUNDS)
                        .toList();
                Secrets secrets = live.spec().secret().get();
                Secrets own = SecretFile.of(standby).read();
                SecretFile.of(standby).write(new Secrets(own.newest(), null, own.origin(), secrets.signing()));
                new FollowedFile(
                                pairing,
                                witness.name(),
                                secrets.newest(),
                                secrets.origin(),
                                funds,
                                twins(standby),
                                List.of())
                        .write(standby);
                fill.accept(standby);
                if (formerBucket != null) {
                    moveArchiveTo(formerBucket);
                }
                FolderEdits.complete(standby);
            } catch (IOException | RuntimeException e) {
                ownParts(path).forEach(ClusterFolder::deleteTree);
                throw e;
            }
        } catch (IOException e) {
            throw CommandException.cannot("write to", path, e);
        }
        return standby;
    }

    /** A run that failed has set the old site aside already. */
    private Optional<BucketSpec> findFormerBucket(Path path) {
        return Stream.of(path, keptIn(path))
                .map(ArchivePlace::fileIn)
                .filter(Files::exists)
                .findFirst()
                .map(file -> TomlFile.read(file, ArchivePlace::read));
    }

    /** It takes a prefix beside the old one, which may hold entries that a forced promotion lost. */
    private void moveArchiveTo(BucketSpec former) {
        String prefix = former.prefix().replaceFirst("[^/]+$", standby.defaultPrefix());
        BucketSpec bucket = new BucketSpec(
                former.endpoint(), former.region(), former.bucket(), prefix, former.accessKey(), former.secretKey());
        try {
            BucketMove move = new BucketMove(standby, bucket);
            move.check();
            var _ = move.upload();
            move.switchOver();
        } catch (CommandException | UncheckedIOException e) {
            throw new CommandException(
                    "the standby cannot archive to the old site's bucket: " + e.getMessage()
                            + ". Run this again once it can. To give up that bucket, first delete "
                            + ArchivePlace.fileIn(keptIn(standby.path())),
                    e);
        }
    }

    /** Its disks are the only record of what a forced promotion lost. The cluster file goes last, so that a rerun finishes this. */
    private void setAside(ClusterFolder old) throws IOException {
        new LocalProcesses(old).stop(old.names());
        Path kept = keptIn(old.path());
        Path file = old.path().resolve(ClusterFolder.CLUSTER_FILE);
        FolderDisk.createFolders(kept);
        for (Path part : ownParts(old.path()).stream()
                .sorted(Comparator.comparing(file::equals))
                .toList()) {
            Files.move(part, kept.resolve(part.getFileName()), StandardCopyOption.ATOMIC_MOVE);
        }
        new FolderDisk(kept).syncFolder("");
        Progress.say("the old site's files are now in " + kept);
    }

    private Path keptIn(Path old) {
        return old.resolve(FORMER + live.file().site());
    }

    /** A run that was cut short may have moved them. */
    private ClusterFolder withCredentials(ClusterFolder old) {
        return Files.exists(old.path().resolve(ClusterFolder.CREDENTIALS))
                ? old
                : new ClusterFolder(keptIn(old.path()), old.file());
    }

    private void requireMovable(Path part) {
        if (!Files.isSymbolicLink(part) && new FolderDisk(part).isMounted()) {
            throw new CommandException(
                    "the old site's storage is mounted at " + part + ", and the standby needs its own."
                            + " Run kestrel down there, unmount it, and run this again. For standby losses, then mount it at "
                            + keptIn(part.resolveSibling("")).resolve(part.getFileName()));
        }
    }

    private static boolean tookOverFrom(ClusterFolder promoted, ClusterFolder other) {
        return promoted.file().site() > other.file().site()
                && other.file().id() == promoted.file().id()
                && FollowedFile.read(promoted)
                        .origin()
                        .equals(other.spec().secret().get().origin());
    }

    private static boolean holdsAnything(Path path) {
        return Files.exists(path)
                && (!Files.isDirectory(path) || !ownParts(path).isEmpty());
    }

    private static List<Path> ownParts(Path path) {
        return new FolderDisk(path)
                .list("").stream()
                        .filter(name -> !name.startsWith(FORMER) && !name.equals("lost+found"))
                        .map(path::resolve)
                        .toList();
    }
}
