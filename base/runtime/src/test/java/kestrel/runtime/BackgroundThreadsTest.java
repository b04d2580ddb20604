package kestrel.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import kestrel.platform.Worker;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

@EnabledOnOs(OS.LINUX)
class BackgroundThreadsTest {
    private static final String USUAL = "0";
    private static final String BATCH = "3";

    /** In a thread's {@code stat}, counted from the field after its name. */
    private static final int POLICY_FIELD = 38;

    @Test
    void workersThatNobodyWaitsForStopTakingTheCoreOfTheirWaker() {
        try (EventLoop loop = new EventLoop()) {
            Worker snapshots = loop.newWorker("snapshots");
            Worker writer = loop.newUrgentWorker("log-writer");
            assertThat(policyOf(snapshots)).isEqualTo(USUAL);

            new BackgroundThreads().step(new Linux());

            assertThat(policyOf(snapshots)).isEqualTo(BATCH);
            assertThat(policyOf(writer)).isEqualTo(USUAL);
            assertThat(policy()).isEqualTo(USUAL);
        }
    }

    private static String policyOf(Worker worker) {
        CompletableFuture<String> found = new CompletableFuture<>();
        worker.submit(() -> found.complete(policy()), _ -> {});
        return found.join();
    }

    private static String policy() {
        try {
            String stat = Files.readString(Path.of("/proc/thread-self/stat"));
            return stat.substring(stat.lastIndexOf(')') + 2).split(" ", -1)[POLICY_FIELD];
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
