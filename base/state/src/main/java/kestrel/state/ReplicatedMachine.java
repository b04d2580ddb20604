package kestrel.state;

import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import kestrel.protocol.Decoder;
import kestrel.protocol.Venue;
import org.jspecify.annotations.Nullable;

/**
 * The machine of a funds partition. Its leader decides, changes the state at once, and describes each change in the
 * open batch. Every other copy reaches the same state by {@link #apply}ing the sealed batches.
 */
public interface ReplicatedMachine extends StateMachine {
    void apply(long stamp, Batch batch);

    /**
     * From now on the machine offers its {@link SideTasks} to this thread, which may call what it is offered for as long as it likes, or
     * never. It answers whether it is ready to.
     */
    default void useSpareThread(Predicate<BooleanSupplier> thread) {}

    /** Takes over as leader. The result is used until the member steps down, which it does just after a seal. */
    Leadership lead(LeaderContext context);

    /** For a machine that has a venue. */
    FeedbackReducer newReducer();

    /** Null until the first batch, which {@code init} makes through {@link Leadership#configure}. */
    @Nullable
    Venue venue();

    /** A sealed batch. Each call returns the same decoder, at whatever point it has reached. */
    interface Batch {
        /** What the leader wrote for the other copies. */
        Decoder body();

        /** Empty if the batch has nothing for the lane. */
        Decoder slice(int lane);

        /** Whether it is a restore's first entry in its log. */
        default boolean beginsHistory() {
            return false;
        }
    }
}
