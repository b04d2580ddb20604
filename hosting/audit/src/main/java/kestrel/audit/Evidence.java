package kestrel.audit;

import java.util.List;
import java.util.function.Function;
import java.util.function.Supplier;
import kestrel.log.Cursor;
import kestrel.log.Restored;
import kestrel.pipeline.health.Damage;
import kestrel.state.Memory;
import kestrel.state.StateMachine;

/**
 * The audit's view of a cluster: every read that it may make of statuses, snapshots and logs. Calls block, may come
 * from any thread, and throw {@link Violation}, {@link Unreadable} or {@link Overtaken}.
 */
interface Evidence {
    /** Asks every process that can be reached. */
    ClusterSurvey survey();

    /** The first survey in which every funds partition has committed all that any client had been told before the call. */
    ClusterSurvey currentSurvey();

    /** Has a replica check its own files and its archive. */
    Damage verify(ClusterSurvey.Copy copy);

    /** Takes a snapshot from its replica now. The supplier loads it, once, even if the replica has dropped it by then. */
    <M extends StateMachine> Supplier<Restored<M>> fetch(
            ClusterSurvey.Copy copy, long snapshot, Function<Memory, M> factory);

    /**
     * Reads from whichever of the replicas has the entries.
     *
     * @param lane the slice of a funds log, or {@code StreamSpec.WHOLE}
     */
    Entries read(List<ClusterSurvey.Copy> copies, int lane, Cursor from, long throughStamp);
}
