package kestrel.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import kestrel.protocol.History;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HistoryFoldersTest {
    @Test
    void aHostThatRunsOnlyALaterPartitionGivesTheBackupsOwnHistory(@TempDir Path storage) throws IOException {
        Files.createDirectories(storage.resolve("funds-1"));
        Files.createDirectories(storage.resolve("history-7/funds-1"));

        assertThat(HistoryFolders.meant(storage, History.UNKNOWN)).isEqualTo(storage);
        assertThat(HistoryFolders.meant(storage, 7)).isEqualTo(storage.resolve("history-7"));
    }
}
