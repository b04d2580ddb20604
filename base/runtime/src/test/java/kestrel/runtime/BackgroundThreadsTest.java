package kestrel.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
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

    private static final int NICE_FIELD = 16;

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

    @Test
    void aThreadsPriorityIsLoweredOnceHoweverOftenThatIsAsked() {
        int usual = Integer.parseInt(stat(NICE_FIELD));
        Linux linux = new Linux();
        try (EventLoop loop = new EventLoop()) {
            Worker api = loop.newWorker("api");
            int threadId = on(api, BackgroundThreadsTest::threadId);
            linux.lowerPriority(threadId);
            linux.lowerPriority(threadId);
            linux.shortenSlice(threadId, 300_000);

            assertThat(on(api, () -> stat(NICE_FIELD))).asInt().isEqualTo(Math.min(19, usual + 5));
            assertThat(stat(NICE_FIELD)).asInt().isEqualTo(usual);
        }
    }

    private static int threadId() {
        try {
            return Linux.threadId();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static String policyOf(Worker worker) {
        return on(worker, BackgroundThreadsTest::policy);
    }

    private static <T> T on(Worker worker, Supplier<T> look) {
        CompletableFuture<T> found = new CompletableFuture<>();
        worker.submit(() -> found.complete(look.get()), _ -> {});
        return found.join();
    }

    private static String policy() {
        return stat(POLICY_FIELD);
    }

    private static String stat(int field) {
        try {
            String stat = Files.readString(Path.of("/proc/thread-self/stat"));
            return stat.substring(stat.lastIndexOf(')') + 2).split(" ", -1)[field];
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
