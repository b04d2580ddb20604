package kestrel.operations;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Instant;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FirstBackupTest {
    @Test
    void aTestClustersWaitGoesOnFromWhereAnEarlierProcessBeganIt(@TempDir Path cluster) throws IOException {
        Files.createDirectory(cluster.resolve("run"));
        var _ = ArchiveMaintenance.wantedSince(cluster);
        Instant earlier = Instant.ofEpochSecond(1000);
        Files.setLastModifiedTime(cluster.resolve("run/first-backup-wanted"), FileTime.from(earlier));

        assertThat(ArchiveMaintenance.wantedSince(cluster)).isEqualTo(earlier);
    }
}
