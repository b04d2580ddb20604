package kestrel.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import kestrel.bucket.BucketDisk;
import kestrel.runtime.FolderDisk;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class WitnessProbeTest {
    @TempDir
    Path files = Path.of("");

    @Test
    void aServerThatChecksAndStoresInTwoStepsPassesOneWriterButNotARace() throws IOException {
        try (FakeBucket server = new FakeBucket()) {
            BucketDisk bucket = new BucketDisk(server.spec("witness"), new FolderDisk(files));
            assertThatCode(() -> WitnessProbe.check(bucket)).doesNotThrowAnyException();

            server.overlapWritersOf("race-0");

            assertThatCode(() -> BucketMove.probe(bucket)).doesNotThrowAnyException();
            assertThatThrownBy(() -> WitnessProbe.check(bucket)).hasMessageContaining("racing writers");
        }
    }

    @Test
    void aLocalFolderPassesAndIsLeftAsItWas() {
        WitnessProbe.check(files.resolve("witness"));

        assertThat(files).isEmptyDirectory();
    }
}
