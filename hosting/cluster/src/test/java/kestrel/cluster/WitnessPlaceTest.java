package kestrel.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import kestrel.bucket.BucketDisk;
import kestrel.bucket.BucketSpec;
import kestrel.protocol.Listing;
import kestrel.runtime.FolderDisk;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

/** Which storage a real venue takes for its witness, and how it finds that again. */
class WitnessPlaceTest {
    private final Path files;
    private final ClusterFolder venue;

    WitnessPlaceTest(@TempDir Path files) {
        this.files = files;
        ClusterPlan plan = new ClusterPlan(Layout.SMALL);
        plan.basePort = 20_000;
        plan.test = false;
        plan.makesWitness = true;
        venue = ClusterFolder.create(files.resolve("venue"), plan, new Listing(1, 2, List.of(), List.of()));
    }

    @Test
    void aCopyOfTheDefaultWitnessIsLostEvenInTheOriginalsInode() throws IOException {
        Path witness = files.resolve("venue-witness");
        String name = Files.readString(venue.path().resolve("credentials/local-witness"))
                .strip();
        assertThat(WitnessPlace.open(venue, name).list("")).isNotEmpty();
        WitnessPlace.of(witness, List.of()).probe(venue);

        // What unpacking a copy leaves: the same names, on files that were born later.
        for (String mark : new FolderDisk(witness).list("")) {
            if (mark.startsWith("born-")) {
                Files.move(witness.resolve(mark), witness.resolve("born-1"));
            }
        }

        assertThatThrownBy(() -> WitnessPlace.open(venue, name)).hasMessageContaining("is a copy");
        assertThatThrownBy(() -> WitnessPlace.of(witness, List.of()).probe(venue))
                .hasMessageContaining("is a copy");
    }

    @Test
    @EnabledOnOs(OS.LINUX)
    void memoryIsNoWitness() {
        assertThatThrownBy(() -> WitnessPlace.of(Path.of("/dev/shm/kestrel-witness"), List.of())
                        .probe(venue))
                .hasMessageContaining("is in memory");
    }

    @Test
    void theArchivesPrefixIsNoWitness() throws IOException {
        Files.writeString(venue.credentialFile("archive"), ArchivePlace.toml(bucket("archive")));

        for (String prefix : List.of("archive", "archive/inside")) {
            assertThatThrownBy(() -> named(prefix)).hasMessageContaining("cannot be in the archive");
        }
        assertThat(named("archive-2").name()).endsWith("archive-2");
    }

    @Test
    void oneFileHasTheKeysOfEveryBucketThatTheLogHasBeenIn() throws IOException {
        List<String> prefixes = List.of("first", "second", "third");
        for (String prefix : prefixes) {
            named(prefix).install(venue);
        }

        assertThat(WitnessKeys.files(venue)).containsExactly(venue.credentialFile("witness"));
        assertThat(WitnessPlace.of(venue.credentialFile("witness"), List.of()).name())
                .endsWith("third");
        for (String prefix : prefixes) {
            assertThat(((BucketDisk) WitnessPlace.open(venue, bucket(prefix).toString())).spec())
                    .isEqualTo(bucket(prefix));
        }
    }

    @Test
    void theNoticeToAnOldClusterNeedsNoFileOutsideTheRestoredFolder() throws IOException {
        try (FakeBucket server = new FakeBucket()) {
            Path named = Files.writeString(files.resolve("archive.toml"), ArchivePlace.toml(server.spec("old")));
            venue.setHistory(7);
            OldArchives.note(venue, venue, List.of(named));
            Files.delete(named);

            assertThat(OldArchives.post(venue)).isTrue();
            assertThat(new BucketDisk(server.spec("old"), new FolderDisk(files)).list("ended"))
                    .hasSize(1);
        }
    }

    private WitnessPlace named(String prefix) throws IOException {
        Path file = Files.writeString(files.resolve("bucket.toml"), ArchivePlace.toml(bucket(prefix)));
        return WitnessPlace.of(file, List.of(venue.path()));
    }

    /** Nothing is sent to it. */
    private static BucketSpec bucket(String prefix) {
        return new BucketSpec("http://127.0.0.1:1", "here", "venue", prefix, "key", "secret");
    }
}
