package kestrel.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import kestrel.protocol.Rulebook;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FolderVersionTest {
    /** A folder in its place, since root can write to any file. */
    @Test
    void aFileThatCannotFollowAnActivationIsOnlyNoted(@TempDir Path unwritable) {
        List<String> notes = new ArrayList<>();

        FolderVersion.follow(unwritable, Rulebook.LATEST, notes::add);

        assertThat(notes).singleElement().asString().contains("cannot set version");
    }
}
