package kestrel.cli.warm;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import kestrel.runtime.Wait;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(180)
class ApiTrafficTest {
    private static final Duration PATIENCE = Duration.ofSeconds(60);
    private static final List<String> API_THREADS = List.of("fix-0", "http-0");

    /** An API starts its threads only for a connection, and the traffic connects once its accounts are funded. */
    @Test
    void aGatewaysStandInServesEveryApiAndLeavesNoThreadBehind() {
        CompletableFuture<?> own;
        try (WarmUpCluster throwaway =
                new WarmUpCluster(new WarmUpPlan(false, 1, 2000, PATIENCE, List.of("gateway-0")), false)) {
            own = CompletableFuture.runAsync(() -> WarmUpNode.play(throwaway.part("gateway-0"), () -> false, _ -> {}));
            assertThat(Wait.until(PATIENCE, () -> threads().containsAll(API_THREADS)))
                    .isTrue();
        }
        own.join();
        assertThat(threads()).doesNotContainAnyElementsOf(API_THREADS).doesNotContain("api-accepts", "stand-in");
    }

    private static List<String> threads() {
        return Thread.getAllStackTraces().keySet().stream().map(Thread::getName).toList();
    }
}
