package kestrel.runtime;

import java.io.IOException;
import java.nio.channels.FileLock;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;

/**
 * On a large host, gives each busy {@link PinnableThread} a core of its own and keeps the process's other threads off all such cores.
 * Linux tends to wake a thread on its waker's core, where the two then take turns for milliseconds beside idle cores.
 * Busy log writers share the {@link DiskCores} instead, since each wake from one core to another makes a sync longer.
 * A tenant gives its core back when it falls quiet, or when the host needs it (see {@link CorePolicy}).
 */
final class CoreKeeper {
    /** A tenant that waits this much for its own core shares it with some other program. */
    private static final double DISTURBED_SHARE = 0.25;

    /** After giving a core back to a full host. Otherwise the room that this makes would draw the claim again. */
    private static final long ABSTAIN_NANOS = 5_000_000_000L;

    private final Linux linux;
    private final BitSet allowed;
    private final int[] claimable;
    private final boolean contained;
    private final CoreLocks locks;
    private final List<PinnableThread> tenants = new ArrayList<>();
    private final IdleCores idleCores = new IdleCores();
    private final DiskCores diskCores = new DiskCores();
    private BitSet ofDisks = new BitSet();
    private Map<Integer, BitSet> applied = Map.of();
    private long steppedNanos;

    CoreKeeper(Linux linux, CoreLimits limits, CoreLocks locks) {
        this.linux = linux;
        allowed = limits.allowed();
        claimable = limits.claimable();
        contained = limits.contained();
        this.locks = locks;
    }

    void watch(PinnableThread tenant) {
        tenants.add(tenant);
    }

    void step(long nowNanos) throws IOException {
        double passedNanos = steppedNanos == 0 ? Double.POSITIVE_INFINITY : (double) (nowNanos - steppedNanos);
        steppedNanos = nowNanos;
        BitSet free = locks.unclaimed(allowed);
        ofDisks = diskCores.find();
        ofDisks.and(allowed);
        free.andNot(ofDisks);
        var tenancy = new CorePolicy(
                idleCores.nanos(free) / passedNanos, 1 - (double) free.cardinality() / allowed.cardinality());
        for (PinnableThread tenant : List.copyOf(tenants)) {
            if (!tenant.measure(passedNanos)) {
                tenants.remove(tenant);
                tenant.release();
            }
        }
        reviewAll(free, tenancy, nowNanos);
        confineThreads(free.isEmpty() ? allowed : free);
        tenants.forEach(PinnableThread::onConfined);
    }

    /**
     * Each tenant is judged by the room that those before it have left. A gateway's threads are alike, so they would otherwise all claim
     * together, fill the host, and all give up together. A core that is given up is added to {@code free} at once, since its thread would
     * otherwise be moved among the others, and that core be left idle.
     */
    void reviewAll(BitSet free, CorePolicy measured, long nowNanos) throws IOException {
        CorePolicy tenancy = measured;
        for (PinnableThread tenant : tenants) {
            FileLock before = tenant.core;
            review(tenant, free, tenancy, nowNanos);
            if (before == null && tenant.core != null) {
                tenancy = tenancy.withMoreIdle(-tenant.idleShare());
            } else if (before != null && tenant.core == null) {
                tenancy = tenancy.withMoreIdle(tenant.idleShare());
                free.set((int) before.position(), !ofDisks.get((int) before.position()));
            }
        }
    }

    void review(PinnableThread tenant, BitSet free, CorePolicy tenancy, long nowNanos) throws IOException {
        double leastShare = tenant.joinsDisk ? tenant.kind.quietShare : tenant.kind.busyShare;
        tenant.joinsDisk =
                Probe.NOJOIN == 0 && tenant.kind == PinnableThread.Kind.WORKER && !ofDisks.isEmpty() && tenant.busyShare > leastShare;
        if (tenant.joinsDisk) {
            tenant.release();
        } else if (tenant.core == null) {
            if (nowNanos >= tenant.abstainsUntilNanos && tenancy.allowsClaim(tenant.kind, tenant.busyShare)) {
                claim(tenant, free);
            }
        } else if (tenancy.needsCoreBack(tenant.kind, tenant.busyShare)) {
            tenant.release();
            tenant.abstainsUntilNanos = nowNanos + ABSTAIN_NANOS;
        } else if (tenant.waitingShare > DISTURBED_SHARE) {
            // The other program may be one whose claims are hidden from here, and which chooses as this one does.
            int disturbed = Arrays.binarySearch(claimable, (int) tenant.core.position());
            tenant.firstChoice = disturbed + ThreadLocalRandom.current().nextInt(1, claimable.length);
            tenant.release();
        } else if (tenant.busyShare < tenant.kind.quietShare || ofDisks.get((int) tenant.core.position())) {
            tenant.release();
        }
    }

    /** A container with one process has the rest of its cluster in others, which would all claim the same core. */
    private void claim(PinnableThread tenant, BitSet free) throws IOException {
        if (contained && !locks.hasCompany()) {
            return;
        }
        for (int i = 0; i < claimable.length && tenant.core == null; i++) {
            int core = claimable[(tenant.firstChoice + i) % claimable.length];
            tenant.core = ofDisks.get(core) ? null : locks.claim(core);
            free.clear(core);
        }
    }

    /** A new thread starts on its parent's cores, so all are looked at each time. */
    private void confineThreads(BitSet free) {
        Map<Integer, BitSet> wanted = new HashMap<>();
        Linux.threadIds().forEach(id -> wanted.put(id, free));
        for (PinnableThread tenant : tenants) {
            if (tenant.core != null) {
                BitSet own = new BitSet();
                own.set((int) tenant.core.position());
                wanted.put(tenant.threadId, own);
            } else if (tenant.joinsDisk) {
                wanted.put(tenant.threadId, ofDisks);
            }
        }
        wanted.entrySet()
                .removeIf(thread -> !thread.getValue().equals(applied.get(thread.getKey()))
                        && !linux.confine(thread.getKey(), thread.getValue()));
        applied = wanted;
    }
}
