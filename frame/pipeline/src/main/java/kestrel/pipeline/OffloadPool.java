package kestrel.pipeline;

import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import kestrel.platform.OffloadThread;
import kestrel.platform.Platform;
import org.jspecify.annotations.Nullable;

/** Offload threads that apply pieces from one queue. Each piece is given back as soon as it is done, so a long one holds up no other. */
public final class OffloadPool {
    private final List<OffloadThread> offloadThreads;
    private final OffloadThread.Task kind;
    private final Queue<WorkBatch> waiting = new ConcurrentLinkedQueue<>();
    private final Runnable applyWaiting = this::applyWaiting;
    private int added;

    OffloadPool(List<OffloadThread> offloadThreads, OffloadThread.Task kind) {
        this.offloadThreads = offloadThreads;
        this.kind = kind;
    }

    /** Null on a host with too few cores. */
    public static @Nullable OffloadPool hire(Platform platform, String name, int threads, OffloadThread.Task kind) {
        List<OffloadThread> offloadThreads = new ArrayList<>();
        for (int i = 0; i < threads; i++) {
            offloadThreads.add(platform.newOffloadThread(threads == 1 ? name : name + "-" + i));
        }
        return offloadThreads.getFirst().hasThread() ? new OffloadPool(offloadThreads, kind) : null;
    }

    /**
     * Wakes an offload thread for each piece that waits. Call it in every turn, since an offload thread may just have found the queue empty.
     * Returns false if every piece had come back before the call.
     */
    public boolean start() {
        boolean busy = false;
        int wanted = Math.max(1, added);
        added = 0;
        for (int i = 0; i < offloadThreads.size(); i++) {
            if (!offloadThreads.get(i).isIdle()) {
                busy = true;
            } else if (wanted > 0 && !waiting.isEmpty()) {
                var _ = offloadThreads.get(i).run(kind, applyWaiting);
                wanted--;
                busy = true;
            }
        }
        return busy;
    }

    void add(WorkBatch piece) {
        piece.lendTo(this);
        waiting.add(piece);
        added++;
    }

    /** Blocks until every piece is back. Those that no offload thread has begun come back unapplied. */
    void recall() {
        for (WorkBatch piece; (piece = waiting.poll()) != null; ) {
            piece.giveBack();
        }
        offloadThreads.forEach(OffloadThread::drain);
    }

    private void applyWaiting() {
        for (WorkBatch piece; (piece = waiting.poll()) != null; ) {
            piece.apply();
            piece.giveBack();
        }
    }
}
