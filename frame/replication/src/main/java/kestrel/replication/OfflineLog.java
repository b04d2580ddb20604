package kestrel.replication;

import java.util.Objects;
import java.util.function.Consumer;
import kestrel.log.Block;
import kestrel.log.Log;
import kestrel.log.Restored;
import kestrel.platform.OffloadThread;
import kestrel.platform.SpareThread;
import kestrel.protocol.Decoder;
import kestrel.protocol.MalformedException;
import kestrel.protocol.Split;
import kestrel.protocol.Stamp;
import kestrel.protocol.Venue;
import kestrel.replication.consensus.Membership;
import kestrel.replication.consensus.Recovery;
import kestrel.replication.consensus.Tail;
import kestrel.state.Leadership;
import kestrel.state.ReplicatedMachine;
import org.jspecify.annotations.Nullable;

/**
 * Lets a tool such as {@code restore} replay a funds log from a snapshot and append to it, with no consensus, while no
 * member has the files open. Every call blocks.
 */
public final class OfflineLog {
    private static final int PIECE_BYTES = 1 << 20;

    private final Log log;
    private final AppliedState state;

    /** Replays the log from a snapshot. */
    public OfflineLog(Log log, Restored<ReplicatedMachine> snapshot) {
        this.log = log;
        state = new AppliedState(snapshot, OffloadThread.NONE);
        catchUp();
    }

    /** Replays what has been added to the log. */
    public void catchUp() {
        while (state.position() < log.end()) {
            if (!state.apply(log, log.end(), Long.MAX_VALUE, PIECE_BYTES, SpareThread.NONE)) {
                throw new MalformedException("the funds log cannot be read at position " + state.position());
            }
        }
    }

    /** The entries in a member's answer to a pull, committed or not, or null if it has none. */
    public static @Nullable Block pulled(Decoder answer) {
        if (!answer.hasRemaining()) {
            return null;
        }
        Tail.read(answer);
        return answer.u8() == Recovery.BLOCK ? new Block(answer.remaining()).read(answer) : null;
    }

    public Venue venue() {
        return Objects.requireNonNull(state.machine.venue());
    }

    public long stamp() {
        return state.stamp();
    }

    /** For a snapshot, which must be whole before any other call. */
    public Restored<ReplicatedMachine> state() {
        return state.capture();
    }

    /** For a log that ends with a fork: adds the entry with which the new partition's members began. */
    public void beginPartition(int partition) {
        log.append(
                Split.firstStamp(state.stamp(), partition, state.handover() == null),
                NewPartitionMember.firstEntry(state.capture().header().epoch()));
    }

    /** As {@link #beginHistory}, for an order log. Its members then order the batches that it lacks. */
    public void beginOrderHistory(long afterStamp, long history) {
        if (log.end() == 0) {
            log.append(OrderMachine.FIRST_STAMP, new Decoder().wrap(OrderMachine.firstEntry()));
            catchUp();
        }
        long epoch =
                Membership.ALL.epoch(Membership.term(state.capture().header().epoch()) + 1);
        long stamp = Stamp.next(Math.max(afterStamp, state.stamp()), 0, 0);
        log.append(
                stamp,
                new Decoder().wrap(new BatchWriter(0).beginHistory(history).finish(epoch, 0)));
        log.append(Stamp.next(stamp, 0, 0), new Decoder().wrap(new BatchWriter(0).finish(epoch, 0)));
    }

    /**
     * Logs what {@code decide} does as the leader of a new term in which all members count, and then the removal of every
     * open order. An empty entry follows, which tells a member that starts on this log that all before it has committed.
     */
    public void beginHistory(long afterStamp, int partition, Consumer<Leadership> decide) {
        Genesis context = new Genesis(venue(), Stamp.micros(Math.max(afterStamp, state.stamp())));
        Leadership leadership = state.machine.lead(context);
        leadership.endSessions();
        decide.accept(leadership);
        context.batch.beginHistory(venue().listing().history());
        long epoch =
                Membership.ALL.epoch(Membership.term(state.capture().header().epoch()) + 1);
        Runnable seal = () -> {
            long stamp = Stamp.next(Math.max(afterStamp, state.stamp()), 0, partition);
            leadership.seal(stamp);
            log.append(stamp, new Decoder().wrap(context.batch.finish(epoch, 0)));
            state.reach(log.end(), log.endChain(), stamp, epoch, state.machine.venue());
        };

        while (leadership.clearBooks()) {
            seal.run();
        }
        seal.run();
        seal.run();
    }
}
