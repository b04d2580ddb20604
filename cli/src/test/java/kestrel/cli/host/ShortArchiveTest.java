package kestrel.cli.host;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Path;
import java.time.Duration;
import kestrel.cli.input.ListingFiles;
import kestrel.cluster.ClusterFolder;
import kestrel.cluster.ClusterPlan;
import kestrel.cluster.Layout;
import kestrel.pipeline.UnreadStretch;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class ShortArchiveTest {
    @Test
    @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void anArchiveThatHangsCountsAsShort(@TempDir Path files) throws IOException, InterruptedException {
        ClusterFolder.create(files.resolve("k"), new ClusterPlan(Layout.SMALL), ListingFiles.small(1));
        ClusterFolder folder = ClusterFolder.open(files.resolve("k"));
        Path pipe = folder.credentialFile("archive");
        // Reading a pipe blocks until it has a writer. A segment would not do, since it is opened for writing too.
        assertThat(new ProcessBuilder("mkfifo", pipe.toString()).start().waitFor())
                .isZero();

        assertThat(ShortArchive.isShort(folder, new UnreadStretch("funds-0", 0, 100), Duration.ofSeconds(1)))
                .isTrue();

        new RandomAccessFile(pipe.toFile(), "rw").close();
    }
}
