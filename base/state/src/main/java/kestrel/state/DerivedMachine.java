package kestrel.state;

import java.util.List;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import kestrel.protocol.TradeExtract;
import org.jspecify.annotations.Nullable;

/** A machine whose output is a pure function of its merged inputs: a shard, the transfer lane or settlement. */
public interface DerivedMachine extends StateMachine {
    /**
     * Applies one upstream entry. Entries come in order of stamp.
     *
     * @param source for a lane, the funds partition; for settlement, the lane. Within one stamp settlement gets the
     *     transfer lane first, then the shards in order
     * @param out empty; whatever is written to it becomes one entry of this service's log, with the same stamp
     */
    void apply(int source, long stamp, Decoder in, Encoder out);

    /**
     * As {@link #apply}, but changes that the output does not depend on may wait for {@link #finishRun}, so that the
     * cache misses of many short entries overlap. Until then the output is not published, nor the state read.
     */
    default void applyInRun(int source, long stamp, Decoder in, Encoder out) {
        apply(source, stamp, in, out);
    }

    default void finishRun() {}

    /** A shard's trades in the entry that it wrote last. Null for a machine that never notes any. */
    default @Nullable TradeExtract lastTrades() {
        return null;
    }

    /** What the last entry cost a shard, in orders looked at. Some work, such as a failing {@code fok}, writes next to nothing. */
    default long lastCost() {
        return 0;
    }

    default BookUse orderPlaces() {
        return BookUse.NONE;
    }

    /** Gives a shard every stamp from which it has been set aside, before it is given the input with that stamp. */
    default void setAside(List<Long> fromStamps) {}
}
