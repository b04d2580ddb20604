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

    @Test
    void aDrillIsNoSuccessorAndIsMeantOnlyOnStorageOfItsOwn(@TempDir Path storage) throws IOException {
        Path drill = storage.resolve("history-9");
        Files.createDirectories(drill.resolve("funds-0"));
        Files.createFile(drill.resolve("drill"));
        assertThat(HistoryFolders.meant(storage, History.UNKNOWN)).isEqualTo(drill);

        Files.createDirectories(storage.resolve("history-7/funds-0"));
        assertThat(HistoryFolders.meant(storage, History.UNKNOWN)).isEqualTo(storage.resolve("history-7"));
        assertThat(HistoryFolders.after(storage)).containsExactly(storage.resolve("history-7"));
    }
}
