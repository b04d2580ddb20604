package kestrel.runtime;

import java.io.IOException;
import java.nio.channels.FileLock;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** A thread that clients wait for, which may therefore have a core of its own. Only the tuner's thread uses it. */
final class PinnableThread {
    enum Kind {
        LOOP(0.3, 0.04),
        /** One of many alike, which must share the cores evenly when all are busy. */
        YIELDING_LOOP(0.3, 0.04),
        /** One of dozens, which by polling would crowd out the rest unless it needs most of a core anyway. */
        CROWDED_LOOP(0.8, 0.4),
        /** A loop's offload thread. It is as busy as the work that clients wait for, whichever thread does that. */
        OFFLOAD(0.1, 0.04),
        /** It mostly waits for the disk, but wakes three times for each sync. */
        WORKER(0.03, 0.01);

        final double busyShare;
        final double quietShare;

        Kind(double busyShare, double quietShare) {
            this.busyShare = busyShare;
            this.quietShare = quietShare;
        }

        /** Whether it may keep its core on a full host. */
        boolean isFirm() {
            return this != YIELDING_LOOP && this != CROWDED_LOOP;
        }
    }

    final Kind kind;
    final int threadId;

    /** Of the time between the last two calls of {@link #measure}, how much it worked and how much it waited for a core. */
    double busyShare;

    double waitingShare;

    /** Whether it runs where the disk interrupts, in place of a core of its own. */
    boolean joinsDisk;

    long abstainsUntilNanos = Long.MIN_VALUE;

    /** Where among the claimable cores it begins to look. */
    int firstChoice;

    @Nullable
    FileLock core;

    private final @Nullable Poller poller;
    private long ranNanos;
    private long waitedNanos;

    PinnableThread(Kind kind, int threadId, @Nullable Poller poller) {
        this.kind = kind;
        this.threadId = threadId;
        this.poller = poller;
    }

    /** Returns false if the thread has ended. */
    boolean measure(double passedNanos) {
        String[] times;
        try {
            times = Files.readString(Path.of("/proc/self/task/" + threadId + "/schedstat"))
                    .split(" ", 3);
        } catch (IOException _) {
            return false;
        }
        long ran = poller == null ? Long.parseLong(times[0]) : poller.workedNanos(Long.parseLong(times[0]));
        long waited = Long.parseLong(times[1]);
        busyShare = (ran - ranNanos) / passedNanos;
        waitingShare = (waited - waitedNanos) / passedNanos;
        ranNanos = ran;
        waitedNanos = waited;
        return true;
    }

    /** How much of a core of its own it would leave unused. */
    double idleShare() {
        return Math.max(0, 1 - busyShare);
    }

    void onConfined() {
        if (poller != null) {
            poller.setOwnsCore(core != null);
        }
    }

    void release() throws IOException {
        if (core != null) {
            core.release();
            core = null;
        }
    }
}
