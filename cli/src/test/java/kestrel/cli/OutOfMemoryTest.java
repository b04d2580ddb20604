package kestrel.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.io.ByteArrayOutputStream;
import java.io.PrintStream;
import java.nio.charset.StandardCharsets;
import org.junit.jupiter.api.Test;

class OutOfMemoryTest {
    @Test
    void anErrorThatACloseThrowsAgainIsStillToldAsLackOfMemory() {
        OutOfMemoryError error = new OutOfMemoryError("Java heap space");
        Throwable thrown = catchThrowable(() -> {
            try (AutoCloseable _ = () -> {
                throw error;
            }) {
                throw error;
            }
        });
        assertThat(thrown).hasMessage("Self-suppression not permitted");

        PrintStream real = System.err;
        ByteArrayOutputStream said = new ByteArrayOutputStream();
        System.setErr(new PrintStream(said, true, StandardCharsets.UTF_8));
        try {
            assertThat(Main.failed(thrown)).isOne();
        } finally {
            System.setErr(real);
        }
        assertThat(said.toString(StandardCharsets.UTF_8))
                .startsWith("kestrel: ran out of memory")
                .hasLineCount(1);
    }
}
