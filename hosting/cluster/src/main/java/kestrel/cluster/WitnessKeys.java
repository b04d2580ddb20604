package kestrel.cluster;

import java.io.IOException;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import kestrel.bucket.BucketSpec;
import kestrel.protocol.Key;
import kestrel.protocol.Rulebook;
import kestrel.runtime.FolderDisk;

/**
 * The keys of the buckets that a folder's witnesses are or were in. Whoever reads the payout log from before a move needs the old
 * bucket's as well as the new one's, so {@code credentials/witness.toml} has them all.
 */
final class WitnessKeys {
    static final String CREDENTIAL = "witness";
    private static final String EARLIER = "earlier";

    private WitnessKeys() {}

    /** The bucket that a file names first. */
    static BucketSpec latestIn(Path file) {
        return allIn(file).getFirst();
    }

    static BucketSpec find(ClusterFolder site, String name) {
        BucketSpec found = byName(site).get(name);
        if (found == null) {
            throw new CommandException(site.credentialFile(CREDENTIAL) + " has no keys for " + name);
        }
        return found;
    }

    static void add(ClusterFolder site, BucketSpec latest) {
        Map<String, BucketSpec> earlier = byName(site);
        earlier.remove(latest.toString());
        // Release 0.7.0, to which the venue may yet go back, reads one bucket from each file.
        boolean sharesFile = site.file().version() >= FolderVersion.of(Rulebook.V0_8);
        StringBuilder text = new StringBuilder(ArchivePlace.toml(latest));
        earlier.forEach((name, bucket) -> {
            if (sharesFile) {
                text.append("\n[[" + EARLIER + "]]\n").append(ArchivePlace.toml(bucket));
            } else {
                write(site, CREDENTIAL + "-" + Key.hash(name).substring(0, 8), ArchivePlace.toml(bucket));
            }
        });
        write(site, CREDENTIAL, text.toString());
    }

    /** That of the latest bucket comes first. */
    static List<Path> files(ClusterFolder site) {
        Path credentials = site.path().resolve(ClusterFolder.CREDENTIALS);
        return FolderDisk.readOnly(credentials).list("").reversed().stream()
                .filter(name -> name.matches(CREDENTIAL + "(-\\p{XDigit}{8})?\\.toml"))
                .map(credentials::resolve)
                .toList();
    }

    private static Map<String, BucketSpec> byName(ClusterFolder site) {
        Map<String, BucketSpec> all = new LinkedHashMap<>();
        files(site).stream()
                .flatMap(file -> allIn(file).stream())
                .forEach(bucket -> all.putIfAbsent(bucket.toString(), bucket));
        return all;
    }

    private static List<BucketSpec> allIn(Path file) {
        return TomlFile.read(
                file,
                toml -> Stream.concat(
                                Stream.of(toml.without(EARLIER)),
                                toml.has(EARLIER) ? toml.tables(EARLIER).stream() : Stream.of())
                        .map(ArchivePlace::read)
                        .toList());
    }

    private static void write(ClusterFolder site, String credential, String text) {
        try {
            DurableFiles.replace(site.credentialFile(credential), text, DurableFiles.PRIVATE);
        } catch (IOException e) {
            throw CommandException.cannot("write", site.credentialFile(credential), e);
        }
    }
}
