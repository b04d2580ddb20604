package kestrel.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class PacedDeleterTest {
    private static final int SIZE = (int) PacedDeleter.LEAST_PIECE_BYTES * 3 / 2;

    @Test
    void aBacklogQuickensThePiecesBeforeItEnlargesThem() {
        assertThat(PacedDeleter.Step.forBacklog(2 << 20)).isEqualTo(new PacedDeleter.Step(1 << 20, 200_000_000));
        assertThat(PacedDeleter.Step.forBacklog(256 << 20)).isEqualTo(new PacedDeleter.Step(1 << 20, 25_000_000));
        assertThat(PacedDeleter.Step.forBacklog(3200L << 20)).isEqualTo(new PacedDeleter.Step(10 << 20, 20_000_000));
    }

    @Test
    void namesGoAtOnceAndSpaceLaterButAFileWithAnotherNameKeepsItsContents(@TempDir Path folder)
            throws IOException, InterruptedException {
        FolderDisk disk = new FolderDisk(folder);
        for (String name : List.of("linked", "target", "first", "second")) {
            Files.write(folder.resolve(name), new byte[SIZE]);
        }
        Files.createLink(folder.resolve("backup"), folder.resolve("linked"));
        Files.createSymbolicLink(folder.resolve("pointer"), folder.resolve("target"));

        try (FileChannel last = FileChannel.open(folder.resolve("second"))) {
            List.of("linked", "pointer", "missing", "first", "second").forEach(disk::discard);

            assertThat(disk.list("")).containsExactly("backup", "target");
            while (last.size() > 0) {
                Thread.sleep(10);
            }
        }
        assertThat(folder.resolve("backup")).hasSize(SIZE);
        assertThat(folder.resolve("target")).hasSize(SIZE);
    }
}
