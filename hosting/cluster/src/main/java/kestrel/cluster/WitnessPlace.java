package kestrel.cluster;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import kestrel.bucket.BucketDisk;
import kestrel.bucket.BucketSpec;
import kestrel.platform.Disk;
import kestrel.runtime.FolderDisk;
import org.jspecify.annotations.Nullable;

/**
 * Where a witness is, of a payout log or of two sites. A folder is named by its path. A bucket's keys must stay out of the funds log, so each host reads them
 * from {@code credentials/witness.toml}.
 *
 * @param name what the funds log calls it
 * @param bucketFile null for a folder
 */
public record WitnessPlace(String name, @Nullable Path bucketFile) {
    private static final String IN_ARCHIVE =
            "the witness cannot be in the archive, since a copy of that may be restored";

    /** A folder, or a file like {@code credentials/archive.toml} that names a bucket. */
    public static WitnessPlace of(Path given, List<Path> sites) {
        Path path = given.toAbsolutePath().normalize();
        if (given.toString().matches("(s3|https?):/.*")) {
            throw new CommandException(
                    "for a bucket, give --witness a file like credentials/archive.toml that names it");
        }
        if (Files.isRegularFile(path)) {
            String name = nameIn(path);
            if (sites.stream()
                    .map(ArchivePlace::fileIn)
                    .anyMatch(archive -> Files.exists(archive) && (name + "/").startsWith(nameIn(archive) + "/"))) {
                throw new CommandException(IN_ARCHIVE + "; give it a prefix of its own");
            }
            return new WitnessPlace(name, path);
        }
        if (sites.stream()
                .anyMatch(site -> path.startsWith(site.toAbsolutePath().normalize()))) {
            throw new CommandException("the witness must outlast the cluster, so it cannot be in a site's folder");
        }
        if (sites.stream().anyMatch(site -> isInArchiveOf(site, path))) {
            throw new CommandException(IN_ARCHIVE);
        }
        if (!path.toString().matches("[^\"\\\\\\p{Cntrl}]{1,400}")) {
            throw new CommandException("the witness's path may have up to 400 characters, and no quote or backslash");
        }
        return new WitnessPlace(path.toString(), null);
    }

    /** Fails, with the reason, unless the storage lets only one of several writers make a file, and shows that file at once. */
    public void probe(ClusterFolder site) {
        try {
            if (bucketFile != null) {
                WitnessProbe.check(bucket(site, WitnessKeys.latestIn(bucketFile)));
            } else {
                VolatileStorage.requireLastingWitness(site, Path.of(name));
                LocalWitness.requireNoCopy(Path.of(name), site);
                WitnessProbe.check(Path.of(name));
            }
        } catch (UncheckedIOException e) {
            throw new CommandException("the witness cannot be used: " + e.getMessage(), e);
        }
    }

    /** Gives a site's folder the bucket's keys, if there are any. */
    public void install(ClusterFolder site) {
        if (bucketFile != null) {
            WitnessKeys.add(site, WitnessKeys.latestIn(bucketFile));
        }
    }

    private static BucketDisk bucket(ClusterFolder site, BucketSpec spec) {
        return new BucketDisk(spec, new FolderDisk(site.path().resolve("run").resolve(WitnessKeys.CREDENTIAL)));
    }

    /** Throws {@code UncheckedIOException} if this host cannot. */
    static Disk open(ClusterFolder site, String name) {
        if (LocalWitness.isLocal(name)) {
            return LocalWitness.open(name);
        }
        if (name.startsWith("/")) {
            return FolderDisk.ofWitness(Path.of(name));
        }
        try {
            return bucket(site, WitnessKeys.find(site, name));
        } catch (CommandException e) {
            throw new UncheckedIOException(
                    e.getMessage() + "; copy credentials/witness*.toml from the operator's folder", new IOException(e));
        }
    }

    private static String nameIn(Path keys) {
        return WitnessKeys.latestIn(keys).toString();
    }

    private static boolean isInArchiveOf(Path site, Path path) {
        try {
            return path.startsWith(site.resolve("archive").toRealPath());
        } catch (IOException _) {
            return false;
        }
    }
}
