package kestrel.simworld;

import java.util.SplittableRandom;
import kestrel.platform.OffloadThread;
import kestrel.platform.Worker;

/** Runs each task at once or some time later, at random. */
final class SimOffloadThread implements OffloadThread {
    private final SimProcess process;
    private final Worker thread;
    private final SplittableRandom random;
    private long started;
    private long ended;

    SimOffloadThread(SimProcess process, Worker thread, SplittableRandom random) {
        this.process = process;
        this.thread = thread;
        this.random = random;
    }

    @Override
    public boolean hasThread() {
        return true;
    }

    @Override
    public long run(Task kind, Runnable task) {
        Runnable counted = () -> {
            task.run();
            ended++;
        };
        if (ended == started && kind != Task.BACKGROUND && random.nextBoolean()) {
            process.runAsTask(counted);
        } else {
            thread.submit(counted, () -> {});
        }
        return ++started;
    }

    @Override
    public boolean hasEnded(long ticket) {
        return ended >= ticket;
    }

    @Override
    public boolean isIdle() {
        return hasEnded(started);
    }

    @Override
    public void drain() {
        thread.drain();
    }
}
