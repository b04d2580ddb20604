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
 * Where two sites' witness is. A folder is named by its path. A bucket's keys must stay out of the funds log, so each host reads them
 * from {@code credentials/witness.toml}.
 *
 * @param name what the funds log calls it
 * @param bucketFile null for a folder
 */
public record WitnessPlace(String name, @Nullable Path bucketFile) {
    static final String CREDENTIAL = "witness";

    /** A folder, or a file like {@code credentials/archive.toml} that names a bucket. */
    public static WitnessPlace of(Path given, List<Path> sites) {
        Path path = given.toAbsolutePath().normalize();
        if (given.toString().matches("(s3|https?):/.*")) {
            throw new CommandException(
                    "for a bucket, give --witness a file like credentials/archive.toml that names it");
        }
        if (Files.isRegularFile(path)) {
            return new WitnessPlace(TomlFile.read(path, ArchivePlace::read).toString(), path);
        }
        if (sites.stream()
                .anyMatch(site -> path.startsWith(site.toAbsolutePath().normalize()))) {
            throw new CommandException("the witness must outlast either site, so it cannot be in a site's folder");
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
                WitnessProbe.check(bucket(site, TomlFile.read(bucketFile, ArchivePlace::read)));
            } else {
                WitnessProbe.check(Path.of(name));
            }
        } catch (UncheckedIOException e) {
            throw new CommandException("the witness cannot be used: " + e.getMessage(), e);
        }
    }

    /** Gives a site's folder the bucket's keys, if there are any. */
    public void install(ClusterFolder site) {
        Path file = site.credentialFile(CREDENTIAL);
        try {
            if (bucketFile != null) {
                DurableFiles.replace(file, Files.readString(bucketFile), DurableFiles.PRIVATE);
            }
        } catch (IOException e) {
            throw CommandException.cannot("write", file, e);
        }
    }

    private static BucketDisk bucket(ClusterFolder site, BucketSpec spec) {
        return new BucketDisk(spec, new FolderDisk(site.path().resolve("run").resolve(CREDENTIAL)));
    }

    /** Throws {@code UncheckedIOException} if this host cannot. */
    static Disk open(ClusterFolder site, String name) {
        if (name.startsWith("/")) {
            return FolderDisk.ofWitness(Path.of(name));
        }
        Path file = site.credentialFile(CREDENTIAL);
        try {
            BucketSpec bucket = TomlFile.read(file, ArchivePlace::read);
            if (!bucket.toString().equals(name)) {
                throw new CommandException(file + " does not name " + name);
            }
            return bucket(site, bucket);
        } catch (CommandException e) {
            throw new UncheckedIOException(e.getMessage() + "; copy it from the operator's folder", new IOException(e));
        }
    }
}
