package kestrel.runtime;

import io.netty.channel.ManualIoEventLoop;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import kestrel.platform.OffloadThread;
import org.openjdk.jcstress.annotations.Actor;
import org.openjdk.jcstress.annotations.Expect;
import org.openjdk.jcstress.annotations.JCStressTest;
import org.openjdk.jcstress.annotations.Outcome;
import org.openjdk.jcstress.annotations.State;
import org.openjdk.jcstress.infra.results.I_Result;

/** A loop hands over a second task just as its offload thread falls asleep after the first. The offload thread brings its own thread. */
@JCStressTest
@Outcome(id = "12", expect = Expect.ACCEPTABLE, desc = "Both ran, in order, and the loop sees what they did.")
@Outcome(expect = Expect.FORBIDDEN, desc = "The offload thread slept through a task, or its work is not seen.")
@State
public class OffloadThreadRace {
    private static final long PATIENCE_NANOS = TimeUnit.SECONDS.toNanos(20);
    private static final int SPINS_BEFORE_SLEEPING = 20_000;

    private record Couple(EventLoop loop, RealOffloadThread offloadThread) {}

    private static final ThreadLocal<Couple> COUPLE = ThreadLocal.withInitial(() -> {
        EventLoop loop = new EventLoop();
        return new Couple(loop, new RealOffloadThread(loop, "offload"));
    });

    private static volatile boolean overslept;

    private int digits;

    @Actor
    public void loop(I_Result result) {
        Couple couple = COUPLE.get();
        for (int digit = 1; digit <= 2 && !overslept; digit++) {
            int next = digit;
            await(
                    couple.offloadThread,
                    couple.offloadThread.run(OffloadThread.Task.LARGE, () -> digits = digits * 10 + next));
        }
        result.r1 = digits;
        // The offload thread's wakes would pile up.
        ((ManualIoEventLoop) couple.loop.netty()).runNow();
    }

    private static void await(OffloadThread offloadThread, long ticket) {
        long sinceNanos = System.nanoTime();
        for (int spins = 0; !offloadThread.hasEnded(ticket) && !overslept; spins++) {
            if (spins > SPINS_BEFORE_SLEEPING) {
                LockSupport.parkNanos(1);
                overslept = System.nanoTime() - sinceNanos > PATIENCE_NANOS;
            }
        }
    }
}
