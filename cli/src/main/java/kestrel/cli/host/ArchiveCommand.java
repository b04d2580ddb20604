package kestrel.cli.host;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import kestrel.bucket.BucketSpec;
import kestrel.cli.options.DirOption;
import kestrel.cluster.ArchivePlace;
import kestrel.cluster.BucketMove;
import kestrel.cluster.ClusterFolder;
import kestrel.cluster.CommandException;
import kestrel.cluster.Progress;
import kestrel.cluster.RestoredArchiveDisk;
import kestrel.operations.ArchivedBackups;
import kestrel.platform.Address;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "archive",
        description = {
            "Moves the archive to S3-compatible storage, once it has checked the bucket.",
            "With only --dir, it says where the archive is, and copies to the bucket what is only in this host's folder."
        })
public final class ArchiveCommand implements Runnable {
    /**
     * A bucket keeps the archive off the venue's own disks. It is off since it needs storage and credentials that only
     * an operator has; use it where the hosts share no safe folder. Its gain was not measured, but a 40 s outage of it
     * refused nothing at 30,000 requests a second (journal/monitoring.md).
     */
    static final class BucketOptions {
        @Option(
                names = "--endpoint",
                required = true,
                paramLabel = "URL",
                description = "Such as https://s3.example.com.")
        String endpoint = "";

        @Option(names = "--bucket", required = true, paramLabel = "NAME", description = "A bucket that exists.")
        String bucket = "";

        @Option(names = "--access-key", required = true, paramLabel = "ID", description = "May list, get and put.")
        String accessKey = "";

        @Option(names = "--secret-file", required = true, paramLabel = "FILE", description = "Holds the secret key.")
        Path secretFile = Path.of("");

        @Option(names = "--region", paramLabel = "NAME", description = "Default: us-east-1.")
        String region = "us-east-1";

        @Option(
                names = "--prefix",
                paramLabel = "PATH",
                description = "The folder in the bucket. Default: one of this cluster's own.")
        @Nullable
        String prefix;

        /**
         * Off, since the ledger would cross the network in the clear. It is for a server without TLS on a network that
         * you trust. No gain was measured, and no journal entry covers it; the nearest is journal/monitoring.md.
         */
        @Option(names = "--plaintext", description = "Allow an http:// endpoint that is not on loopback.")
        boolean plaintext;
    }

    @Mixin
    DirOption dir = new DirOption();

    @ArgGroup(exclusive = false)
    @Nullable
    BucketOptions options;

    @Override
    public void run() {
        ClusterFolder folder = dir.open();
        ArchivePlace place = new ArchivePlace(folder);
        Optional<BucketSpec> used = place.bucket();
        String where;
        if (options != null) {
            BucketSpec bucket = spec(options, used.map(BucketSpec::prefix).orElseGet(folder::defaultPrefix));
            BucketMove move = new BucketMove(folder, bucket);
            move.check();
            // A new key must not wait for the folder, but no process may start on a bucket that lacks the ledger.
            if (used.isPresent()) {
                move.switchOver();
            }
            where = upload(folder, bucket);
            move.switchOver();
            Progress.say("copy " + place.file() + " to every host; each process uses the bucket from its next start");
        } else {
            used.ifPresent(_ -> place.leaveFolder());
            where = used.map(bucket -> upload(folder, bucket))
                    .orElse(folder.archiveDir().toString());
        }
        if (place.open() instanceof RestoredArchiveDisk restored) {
            List<String> needed = Stream.concat(
                            restored.pendingFolders().stream(),
                            restored.damagedFiles().stream().map(file -> "a sound copy of " + file))
                    .toList();
            if (!needed.isEmpty()) {
                System.out.println("the old archive is still needed, for " + String.join(", ", needed));
            }
        }
        // After the switch, since a venue whose ledger has a gap for good must be able to move too.
        if (!(place.open() instanceof RestoredArchiveDisk restored
                && restored.pendingFolders().contains(ArchivePlace.LEDGER))) {
            place.bucket().ifPresent(bucket -> new BucketMove(folder, bucket).requireWholeLedger());
        }
        System.out.println("the archive is in " + where);
    }

    private static String upload(ClusterFolder folder, BucketSpec bucket) {
        int copied = new BucketMove(folder, bucket).upload();
        ArchivedBackups.copyTo(bucket, folder);
        return bucket + "; segments copied from the folder: " + copied;
    }

    private static BucketSpec spec(BucketOptions given, String defaultPrefix) {
        try {
            BucketSpec spec = new BucketSpec(
                    given.endpoint,
                    given.region,
                    given.bucket,
                    given.prefix == null ? defaultPrefix : given.prefix,
                    given.accessKey,
                    Files.readString(given.secretFile).strip());
            if (!spec.isEncrypted()
                    && !given.plaintext
                    && !new Address(spec.host().replaceAll("[\\[\\]]", ""), 1).isLoopback()) {
                throw new CommandException(
                        "the ledger would cross the network unencrypted; use https:// or --plaintext");
            }
            return spec;
        } catch (IOException e) {
            throw CommandException.cannot("read", given.secretFile, e);
        } catch (IllegalArgumentException e) {
            throw new CommandException(String.valueOf(e.getMessage()), e);
        }
    }
}
