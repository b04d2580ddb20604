package kestrel.system;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import kestrel.cli.input.ListingFiles;
import kestrel.cluster.ClusterPlan;
import kestrel.cluster.Layout;
import kestrel.cluster.ScratchCluster;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FailureNotesTest {
    @Test
    void aFailureShowsTheNotesOfAClusterThatIsAlreadyClosed(@TempDir Path kept) throws IOException {
        try (ScratchCluster scratch = new ScratchCluster(new ClusterPlan(Layout.SMALL), ListingFiles.small(2))) {
            Path output = scratch.cluster().folder().outputFile("funds-0");
            Files.createDirectories(output.getParent());
            Files.writeString(output, "kestrel: broken invariant\n");
        }

        Throwable failure =
                FailureNotes.withNotes(new AssertionError(), kept.resolve("..").normalize(), kept);

        assertThat(failure.getSuppressed())
                .singleElement()
                .asString()
                .contains("run/funds-0.out\n  kestrel: broken invariant");
        assertThat(kept).isDirectoryRecursivelyContaining("glob:**/run/funds-0.out");
    }
}
