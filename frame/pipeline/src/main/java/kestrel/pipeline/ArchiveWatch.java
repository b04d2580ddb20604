package kestrel.pipeline;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import kestrel.platform.Platform;
import kestrel.platform.Worker;

/** Notices an archive that hangs. A network's file system blocks while its server is away, so no call fails. */
public final class ArchiveWatch {
    static final long TICK_NANOS = 500_000_000;

    /** Half a minute. Ticks are counted, since a pause of the process says nothing of the archive. */
    private static final int PATIENCE_TICKS = 60;

    public static final class Watched implements Worker {
        private final Worker worker;
        private int pending;
        private int silentTicks;

        private Watched(Worker worker) {
            this.worker = worker;
        }

        @Override
        public <T> void submit(Supplier<T> task, Consumer<T> done) {
            pending++;
            worker.submit(task, result -> {
                pending--;
                silentTicks = 0;
                done.accept(result);
            });
        }

        @Override
        public void drain() {
            worker.drain();
        }

        public boolean isHung() {
            return silentTicks >= PATIENCE_TICKS;
        }
    }

    private final Platform platform;
    private final List<Watched> workers = new ArrayList<>();
    private final List<Runnable> auditors = new ArrayList<>();
    private boolean hung;

    ArchiveWatch(Platform platform) {
        this.platform = platform;
    }

    /** For tasks that use the archive. */
    public Watched newWorker(String name) {
        workers.add(new Watched(platform.newWorker(name)));
        return workers.getLast();
    }

    public boolean isHung() {
        return hung;
    }

    /** For the verdict of a check of the archive. If that hangs first, the auditor is told so instead. */
    <T> Consumer<T> unlessHung(T ifHung, Consumer<T> auditor) {
        Runnable giveUp = () -> auditor.accept(ifHung);
        auditors.add(giveUp);
        return verdict -> {
            if (auditors.remove(giveUp)) {
                auditor.accept(verdict);
            }
        };
    }

    void tick() {
        boolean was = hung;
        hung = false;
        for (Watched worker : workers) {
            worker.silentTicks += worker.pending > 0 ? 1 : 0;
            hung |= worker.isHung();
        }
        if (hung != was) {
            platform.note(
                    hung
                            ? "the archive has not answered for half a minute; what it lacks stays here until it does, so repair its storage"
                            : "the archive answers again");
        }
        while (hung && !auditors.isEmpty()) {
            auditors.removeFirst().run();
        }
    }
}
