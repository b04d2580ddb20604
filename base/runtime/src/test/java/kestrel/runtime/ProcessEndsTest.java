package kestrel.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

@EnabledOnOs(OS.LINUX)
class ProcessEndsTest {
    @Test
    @Timeout(30)
    void aKilledProcessIsEndingUntilItIsGone() throws IOException {
        // The parent becomes a program that never collects its child, which so stays half gone.
        Process parent = new ProcessBuilder("/bin/sh", "-c", "sleep 60 & echo $!; exec sleep 60").start();
        try (ProcessEnds ends = new ProcessEnds()) {
            long child = Long.parseLong(parent.inputReader().readLine());
            assertThat(ends.hasBegun(child)).isFalse();
            while (!parent.info().command().orElse("").endsWith("sleep")) {
                LockSupport.parkNanos(1_000_000);
            }

            ProcessHandle.of(child).orElseThrow().destroyForcibly();
            while (!ends.hasBegun(child) && !Thread.currentThread().isInterrupted()) {
                LockSupport.parkNanos(1_000_000);
            }
            assertThat(ends.hasBegun(child)).isTrue();
            assertThat(ends.hasBegun(parent.pid())).isFalse();
        } finally {
            parent.destroyForcibly();
        }
    }
}
