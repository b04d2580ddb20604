package kestrel.operations;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import kestrel.log.Folder;
import kestrel.runtime.FolderDisk;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BackupSettingsTest {
    @Test
    void aChangedPathOfTheArchiveIsDamage(@TempDir Path backup) throws IOException {
        Path noted = Files.writeString(backup.resolve("archive-folder"), "/srv/archive");
        BackupSettings settings = new BackupSettings(backup, new Folder(new FolderDisk(backup), "", 1));
        settings.seal();
        settings.requireIntact();

        Files.writeString(noted, "/srv/archivd");

        assertThatThrownBy(settings::requireIntact).hasMessageContaining("archive-folder is damaged");
    }
}
