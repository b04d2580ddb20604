package kestrel.pipeline;

import kestrel.log.Block;
import kestrel.log.LogOptions;
import kestrel.log.Restored;
import kestrel.pipeline.stream.Merge;
import kestrel.state.DerivedMachine;

/**
 * Makes entries again that no replica can read, by replaying upstream from an earlier snapshot. It has a machine of its own, so
 * the service runs on meanwhile, and nothing is lost if upstream turns out to be trimmed.
 */
public final class Regeneration {
    private static final int INPUT_BYTES_PER_TURN = 32 * 1024;

    private final Inputs inputs;
    private final WorkBatch piece;
    private final LogOptions options;
    private final Block made = new Block(0);
    private long wanted;
    private long givenUpTo;
    private long tickAt;

    Regeneration(Restored<DerivedMachine> state, Inputs inputs, LogOptions options) {
        this.inputs = inputs;
        this.options = options;
        piece = new WorkBatch(state.machine());
        wanted = state.header().output().position();
        made.reset(wanted, state.header().output().chain());
    }

    /** Fills a block with entries from a position, if they have been made. If not, they are the next to be. */
    boolean read(long position, Block into) {
        wanted = position;
        boolean ready = made.holds(position) && into.copy(made).narrow(position, options);
        givenUpTo = ready ? into.end() : position;
        return ready;
    }

    boolean isPast(long position) {
        return position < made.start();
    }

    boolean hasFailed() {
        return piece.failure() != null || inputs.streams.stream().anyMatch(in -> in.isTrimmed() || in.isDiverged());
    }

    /** Returns true if it could do more at once. */
    boolean step(long nowNanos) {
        if (nowNanos >= tickAt) {
            tickAt = nowNanos + MaintenanceSchedule.TICK_NANOS;
            inputs.follow(false, true);
        }
        if (made.end() - givenUpTo >= options.blockBytes() || piece.failure() != null) {
            return false;
        }
        for (long stamp;
                piece.inputBytes() < INPUT_BYTES_PER_TURN && (stamp = inputs.merge.nextStamp()) != Merge.NOT_YET; ) {
            inputs.merge.take(stamp, piece);
        }
        if (piece.inputBytes() == 0) {
            return false;
        }
        piece.apply();
        piece.moveOutputTo(made::append, (_, _) -> {});
        long unwanted = Math.min(wanted, made.end());
        if (made.isBoundary(unwanted)) {
            made.dropBefore(unwanted);
        }
        return true;
    }

    void close() {
        inputs.close();
    }
}
