package kestrel.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import kestrel.platform.Agent;
import kestrel.platform.Worker;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
class EventLoopTest {
    @Test
    void workersAnswerInOrderOnTheLoopsThread() {
        List<Integer> results = new ArrayList<>();
        Thread owner = Thread.currentThread();
        try (EventLoop loop = new EventLoop()) {
            Worker worker = loop.newWorker("test");
            for (int i = 0; i < 3; i++) {
                int value = i;
                worker.submit(() -> value, result -> {
                    assertThat(Thread.currentThread()).isSameAs(owner);
                    results.add(result);
                });
            }
            worker.submit(() -> {}, loop::stop);
            worker.drain();
            assertThat(results).isEmpty();
            loop.run(_ -> Agent.IDLE);
        }
        assertThat(results).containsExactly(0, 1, 2);
    }

    @Test
    void aFailedTaskStopsTheLoopAndTheTasksBehindIt() {
        AtomicBoolean ranLater = new AtomicBoolean();
        try (EventLoop loop = new EventLoop()) {
            Worker worker = loop.newWorker("test");
            worker.submit(
                    () -> {
                        throw new IllegalStateException("sync failed");
                    },
                    () -> {});
            worker.submit(() -> ranLater.set(true), () -> {});
            assertThatThrownBy(worker::drain).hasRootCauseMessage("sync failed");
            assertThatThrownBy(() -> loop.run(_ -> Agent.IDLE)).hasMessage("sync failed");
        }
        assertThat(ranLater).isFalse();
    }

    @Test
    void aLoopWithItsOwnCorePollsOnlyWhileClientsWaitForIt() {
        try (EventLoop loop = new EventLoop()) {
            loop.poller().setOwnsCore(true);
            loop.setAwaited(false);
            assertThat(loop.polls()).isFalse();

            loop.setAwaited(true);
            assertThat(loop.polls()).isEqualTo(Transport.best() == Transport.EPOLL);
        }
    }

    @Test
    void anIdleLoopBlocksUntilTheDeadline() {
        int[] steps = {0};
        try (EventLoop loop = new EventLoop()) {
            long dueNanos = loop.nanos() + 200_000_000;
            loop.run(nowNanos -> {
                steps[0]++;
                if (nowNanos >= dueNanos) {
                    loop.stop();
                }
                return dueNanos;
            });
        }
        assertThat(steps[0]).isLessThan(100);
    }

    @Test
    void closingABackgroundLoopReportsAFailureThatNobodyWaitedFor() {
        LoopThread thread =
                LoopThread.start("background", EventLoop.Options.defaults(), _ -> _ -> Integer.parseInt("x"));
        thread.ended().handle((_, _) -> true).toCompletableFuture().join();
        assertThatThrownBy(thread::close).isInstanceOf(NumberFormatException.class);
    }

    @Test
    void closingABackgroundLoopWaitsForItsThread() {
        LoopThread loop = LoopThread.start("background", EventLoop.Options.defaults(), _ -> _ -> Agent.IDLE);
        Thread thread = loop.call(Thread::currentThread);
        // The last thing that the thread does, after the loop has ended.
        var _ = loop.ended().thenRun(() -> LockSupport.parkNanos(200_000_000));
        loop.close();
        assertThat(thread.isAlive()).isFalse();
    }

    @Test
    void aBackgroundLoopTakesCallsAndReportsItsFailureOnce() {
        LoopThread thread = LoopThread.start("background", EventLoop.Options.defaults(), _ -> _ -> Agent.IDLE);
        assertThat(thread.call(() -> Thread.currentThread().getName())).isEqualTo("background");
        assertThatThrownBy(() -> thread.call(() -> Integer.parseInt("x"))).isInstanceOf(NumberFormatException.class);
        thread.close();
    }
}
