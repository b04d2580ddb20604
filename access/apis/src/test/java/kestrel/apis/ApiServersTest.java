package kestrel.apis;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import kestrel.client.ClientOptions;
import kestrel.pipeline.spec.ClusterSpec;
import kestrel.platform.Address;
import kestrel.platform.MemoryBudget;
import kestrel.runtime.EventLoop;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class ApiServersTest {
    private final List<EventLoop> loops = new CopyOnWriteArrayList<>();
    private final List<Thread> threads = new CopyOnWriteArrayList<>();
    private final ApiServers apis = new ApiServers(
            new Nowhere(),
            new MemoryBudget(1 << 30, false),
            _ -> {},
            _ -> {},
            () -> true,
            _ -> false,
            _ -> {},
            loop -> {
                loops.add(loop);
                threads.add(Thread.currentThread());
            });

    @Test
    void closingEndsAThreadThatALateConnectionStarts() throws InterruptedException {
        Thread closer = Thread.ofPlatform().unstarted(apis::close);
        loops.getFirst().post(() -> {
            while (closer.getState() != Thread.State.WAITING) {
                Thread.onSpinWait();
            }
            apis.startThread("late");
        });
        closer.start();
        closer.join();
        assertThat(threads).hasSize(2).noneMatch(Thread::isAlive);
    }

    private static final class Nowhere implements Site {
        @Override
        public String name() {
            return "gateway-0";
        }

        @Override
        public ClusterSpec spec() {
            throw new UnsupportedOperationException();
        }

        @Override
        public ClientOptions clientOptions(String keyId, String secret) {
            throw new UnsupportedOperationException();
        }

        @Override
        public @Nullable String identity() {
            return null;
        }

        @Override
        public String url(Address endpoint) {
            throw new UnsupportedOperationException();
        }
    }
}
