package kestrel.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.PrintStream;
import java.nio.charset.StandardCharsets;
import org.junit.jupiter.api.Test;

class FullOutputTest {
    @Test
    void aCommandWhoseOutputIsLostFails() throws IOException {
        PrintStream real = System.out;
        try (PrintStream full = new PrintStream("/dev/full", StandardCharsets.UTF_8)) {
            System.setOut(full);

            assertThat(Main.run("chaos", "--list")).isOne();
        } finally {
            System.setOut(real);
        }
    }
}
