package kestrel.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.HashSet;
import java.util.Set;
import java.util.SplittableRandom;
import kestrel.platform.OffloadThread.Task;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
class RealOffloadThreadTest {
    private static final int TASKS = 100_000;

    /** Plain, so that only the hand-over can make one thread's writes visible to the other. */
    private long done;

    private final Set<Thread> threads = new HashSet<>();

    /** A lost wake-up would hang it, and a task that overtook another or missed its writes would stop the loop. */
    @Test
    void tasksRunInOrderAndSeeEachOthersWritesOnEitherThread() {
        try (EventLoop loop = new EventLoop()) {
            RealOffloadThread offloadThread = new RealOffloadThread(loop, "offload");
            SplittableRandom random = new SplittableRandom(1);
            for (int i = 0; i < TASKS; i++) {
                long before = i;
                offloadThread.setOwnsCore(i % 10_000 < 100);
                long ticket = offloadThread.run(Task.values()[random.nextInt(Task.values().length)], () -> {
                    assertThat(done++).isEqualTo(before);
                    threads.add(Thread.currentThread());
                });
                if (random.nextInt(8) == 0) {
                    offloadThread.drain();
                    assertThat(offloadThread.hasEnded(ticket)).isTrue();
                    assertThat(done).isEqualTo(i + 1L);
                }
            }
            offloadThread.drain();
            offloadThread.close();
        }

        assertThat(done).isEqualTo(TASKS);
        assertThat(threads).hasSize(2);
    }

    @Test
    void aTaskThatThrowsStopsTheProcessAndNothingRunsAfterIt() {
        try (EventLoop loop = new EventLoop()) {
            RealOffloadThread offloadThread = new RealOffloadThread(loop, "offload");
            offloadThread.run(Task.LARGE, () -> {
                throw new ArithmeticException("a balance overflowed");
            });
            offloadThread.run(Task.TRIVIAL, () -> done++);

            assertThatThrownBy(offloadThread::drain).hasRootCauseMessage("a balance overflowed");
            assertThatThrownBy(() -> loop.run(_ -> 0)).isInstanceOf(ArithmeticException.class);
            assertThat(done).isZero();
        }
    }
}
