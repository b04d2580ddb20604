package kestrel.replication;

import java.util.function.Supplier;
import kestrel.pipeline.Store;
import kestrel.platform.Agent;
import kestrel.platform.OffloadThread;
import kestrel.platform.SpareThread;
import kestrel.replication.consensus.ReplicatedLog;
import org.jspecify.annotations.Nullable;

/** Applies a replicated log to the machine of a member that is not deciding, and has what it cannot read repaired. */
final class LogPlayer {
    private static final long GAP_NANOS = 4_000_000;

    /** Some 15,000 requests. A follower that is less far behind does without the spare thread, which would take a core to save a quarter of one. */
    private static final long HURRIED_BYTES = 512 << 10;

    private final Store<?> store;
    private final OffloadThread offloadThread;
    private final SpareThread spareThread;
    private final Supplier<@Nullable AppliedState> current;
    private long dueAt;

    /** @param current the member's state, which is null while it is being loaded */
    LogPlayer(
            Store<?> store,
            OffloadThread offloadThread,
            SpareThread spareThread,
            Supplier<@Nullable AppliedState> current) {
        this.store = store;
        this.offloadThread = offloadThread;
        this.spareThread = spareThread;
        this.current = current;
    }

    /** @param leading whether the member has been elected. Its entries will then all commit, unless it is replaced first */
    long step(@Nullable ReplicatedLog log, boolean leading, long nowNanos) {
        AppliedState state = current.get();
        if (log == null || state == null) {
            return Agent.IDLE;
        }
        long limit = leading ? log.log.end() : log.commit();
        if (!state.hasRoom() || state.givenUpTo() >= limit) {
            // The offload thread's end brings a turn, and a new leader needs one more to start sequencing.
            return leading && state.position() == limit ? nowNanos : Agent.IDLE;
        }
        long behind = limit - state.givenUpTo();
        int bytes = Backlog.applyBytes(behind);
        if (offloadThread.hasThread()) {
            // Nothing waits behind the offload thread, and large pieces cost less.
            if (!leading && behind < Backlog.LARGE_BYTES && nowNanos < dueAt) {
                return dueAt;
            }
            dueAt = nowNanos + GAP_NANOS;
            bytes = Math.max(bytes, 2 * Backlog.LARGE_BYTES);
        }
        if (!state.apply(
                log.log,
                limit,
                log.commitStamp(),
                bytes,
                leading || behind > HURRIED_BYTES ? spareThread : SpareThread.NONE)) {
            repair(state.position(), log.commit());
            return Agent.IDLE;
        }
        return state.givenUpTo() < limit || leading ? nowNanos : Agent.IDLE;
    }

    private void repair(long unreadable, long commit) {
        long repairableFrom = store.repairableFrom();
        if (unreadable < repairableFrom) {
            store.replaceWith(header -> {
                AppliedState state = current.get();
                return state != null
                        && state.position() < repairableFrom
                        && header.output().position() >= repairableFrom;
            });
        } else if (unreadable < commit) {
            store.suspectDamage();
        } else {
            throw new IllegalStateException("the end of the funds log has been damaged; start the process again");
        }
    }
}
