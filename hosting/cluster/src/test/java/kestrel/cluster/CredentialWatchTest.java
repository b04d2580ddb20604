package kestrel.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CredentialWatchTest {
    @Test
    void aFileThatCameEarlyIsTakenOnceItIsValidAndRefusedInOneNote(@TempDir Path folder) throws IOException {
        Path file = folder.resolve("host.pem");
        AtomicInteger tries = new AtomicInteger();
        CredentialWatch<String> watch = new CredentialWatch<>("it", List.of(file), () -> "old", _ -> {
            if (tries.incrementAndGet() < 3) {
                throw new CommandException("not valid yet");
            }
            return "new";
        });
        Files.writeString(file, "early");
        List<String> notes = new ArrayList<>();

        for (int poll = 0; poll < 5; poll++) {
            watch.poll(notes::add);
        }

        assertThat(watch.get()).isEqualTo("new");
        assertThat(notes).containsExactly("has not reloaded it: not valid yet", "has reloaded it");
    }
}
