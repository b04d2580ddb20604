package kestrel.funds.transfers;

import java.util.Arrays;
import java.util.BitSet;
import kestrel.funds.FundsState;
import kestrel.funds.Waiters;
import kestrel.funds.changes.Recorder;
import kestrel.protocol.Reason;
import kestrel.protocol.operate.Operated;
import kestrel.protocol.operate.RoomStep;
import kestrel.state.LeaderContext;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Keeps what all accounts hold of an asset within 2^63 - 1, wherever trades move it. Each partition has a share of that room,
 * which deposits use and withdrawals free. One that lacks room asks the others, through the ledger, first how much they
 * have, and then for some. Room leaves a partition with its answer, and arrives when the asker reads that, so it is never in both.
 */
public final class DepositRoom {
    private final FundsState state;
    private final LeaderContext context;
    private final Recorder recorder;
    private final Waiters waiters;
    /** By asset, the latest. */
    private final Int2ObjectHashMap<Round> rounds = new Int2ObjectHashMap<>();

    private long lastName;

    private static final class Round {
        final long name;
        final long deadline;
        /** By partition. */
        final long[] rooms;

        final BitSet answered = new BitSet();
        /** Room has changed hands since the question, so the answers may have missed some on its way. */
        boolean isDisturbed;

        Round(long name, long deadline, int partitions) {
            this.name = name;
            this.deadline = deadline;
            rooms = new long[partitions];
        }

        boolean isComplete() {
            return answered.cardinality() == rooms.length - 1;
        }
    }

    public DepositRoom(FundsState state, LeaderContext context, Recorder recorder, Waiters waiters) {
        this.state = state;
        this.context = context;
        this.recorder = recorder;
        this.waiters = waiters;
    }

    /** Questions that are asked from now on have later names. */
    long mark() {
        return lastName;
    }

    /** Why a deposit that came at the mark cannot be taken, or null. It is worth asking again after {@code results_pending}. */
    @Nullable
    Reason against(int asset, long units, long mark) {
        if (units <= room(asset)) {
            return null;
        }
        int partitions = state.listing().partitions();
        if (partitions == 1) {
            return Reason.OVERFLOW;
        }
        long missing = units - room(asset);
        Round round = rounds.get(asset);
        if (round != null && !round.isComplete() && !waiters.hasPassed(round.deadline)) {
            return Reason.RESULTS_PENDING;
        }
        if (round == null || !round.isComplete() || round.name <= mark || round.rooms.length != partitions) {
            return ask(asset, RoomStep.NOBODY, missing);
        }
        if (Arrays.stream(round.rooms).reduce(missing, (left, room) -> Math.max(0, left - room)) > 0) {
            return round.isDisturbed ? ask(asset, RoomStep.NOBODY, missing) : Reason.OVERFLOW;
        }
        int donor = 0;
        for (int partition = 1; partition < partitions; partition++) {
            donor = round.rooms[partition] > round.rooms[donor] ? partition : donor;
        }
        return ask(asset, donor, missing);
    }

    /** Takes each step in the ledger, with the partition that logged it. */
    public void onLedger(int from, RoomStep step) {
        Round round = rounds.get(step.asset());
        if (round != null && (step.isAnswer() ? step.units() > 0 : step.donor() == state.partition)) {
            round.isDisturbed = true;
        }
        if (!step.isAnswer() && from != state.partition && !state.isPaused()) {
            long room = room(step.asset());
            // With half of what it has, the asker need not come again for each deposit.
            long given = step.donor() == state.partition ? Math.clamp(step.units(), room / 2, room) : 0;
            log(step.answer(given, room - given));
        } else if (step.isAnswer() && step.asker() == state.partition) {
            if (step.units() > 0) {
                recorder.receiveRoom(step.asset(), step.units());
            }
            if (round != null && round.name == step.round() && from < round.rooms.length) {
                round.answered.set(from);
                round.rooms[from] = step.left();
            }
        }
    }

    private long room(int asset) {
        return Math.max(0, Long.MAX_VALUE / state.dilution() - state.balances.usedRoom(asset));
    }

    private Reason ask(int asset, int donor, long missing) {
        // The other half of a split may have half of the room, and cannot answer yet.
        if (state.isDividing()) {
            return Reason.SHARD_RECOVERING;
        }
        // Stamps pass all that earlier leaders have logged, so no answer to one of them is taken for this one's.
        lastName = Math.max(lastName, context.stampFloor()) + 1;
        rounds.put(
                asset, new Round(lastName, waiters.deadline(), state.listing().partitions()));
        log(new RoomStep(false, asset, state.partition, lastName, donor, missing, 0));
        return Reason.RESULTS_PENDING;
    }

    private void log(RoomStep step) {
        recorder.operate(new Operated("", 0, step));
    }
}
