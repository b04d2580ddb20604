package kestrel.peers;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import kestrel.cluster.CommandException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class WorkspaceTest {
    @Test
    void aCommandThatHangsIsEndedWithItsChildrenAndItsFiles(@TempDir Path parent) throws Exception {
        long child;
        try (Workspace workspace = new Workspace()) {
            Path folder = workspace.diskFolder(parent, 0);
            var command =
                    new ProcessBuilder("sh", "-c", "sleep 600 & echo $! > child; wait").directory(folder.toFile());
            assertThatThrownBy(() -> workspace.run(command, Duration.ofSeconds(2)))
                    .hasMessageContaining("did not end");
            child = Long.parseLong(Files.readString(folder.resolve("child")).strip());
            assertThat(isRunning(child)).isTrue();
        }
        assertThat(isRunning(child)).isFalse();
        assertThat(parent).isEmptyDirectory();
    }

    @Test
    void aRunThatWouldFillTheDiskDoesNotStart(@TempDir Path parent) {
        try (Workspace workspace = new Workspace()) {
            assertThatThrownBy(() -> workspace.diskFolder(parent, Long.MAX_VALUE))
                    .isInstanceOf(CommandException.class);
        }
    }

    /** A process that has died but is not yet reaped has no command. */
    private static boolean isRunning(long pid) {
        return ProcessHandle.of(pid).flatMap(handle -> handle.info().command()).isPresent();
    }
}
