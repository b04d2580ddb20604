package kestrel.funds.operations;

import java.util.BitSet;
import java.util.stream.IntStream;
import kestrel.funds.FundsState;
import kestrel.funds.changes.Recorder;
import kestrel.protocol.Listing;
import kestrel.protocol.Pair;
import kestrel.protocol.PairState;
import kestrel.protocol.Phase;
import kestrel.protocol.Prompt;
import kestrel.protocol.Stamp;
import kestrel.protocol.Venue;
import kestrel.protocol.operate.Operation;
import kestrel.protocol.operate.SetPairState;
import kestrel.protocol.operate.SetReference;
import kestrel.state.LeaderContext;
import org.agrona.collections.Long2LongHashMap;

/**
 * Sends a {@link Prompt} whenever a pair's book is not in the phase where it belongs, as when a pause has run out. That follows
 * from replicated state, so a new leader goes on by itself. A prompt that comes twice does nothing. Only partition 0 sends any,
 * but another ends a pause that is overdue, since partition 0 may be away. While any partition is away, and so cannot remove its expired
 * orders, one other keeps asking the shards to.
 */
public final class Prompts {
    private static final long LOOK_NANOS = 1_000_000;

    /** Below the gap between an idle leader's turns, so that none is left out. */
    private static final long EXPIRY_GAP_NANOS = 5_000_000;

    /** Longer than partition 0 takes to fail over. */
    private static final long OVERDUE_MICROS = 1_000_000;

    private final FundsState state;
    private final LeaderContext context;
    private final Recorder recorder;

    /** By pair, the ticket of its last prompt in this term. */
    private final Long2LongHashMap tickets = new Long2LongHashMap(0);

    /** By pair, the end of the last overdue pause that this partition has ended in this term. */
    private final Long2LongHashMap endedPauses = new Long2LongHashMap(0);

    /** The pairs that may need one. */
    private final BitSet watched = new BitSet();

    private long watchedVersion = -1;
    private long nextLookNanos = Long.MIN_VALUE;
    private long nextExpiryNanos = Long.MIN_VALUE;

    public Prompts(FundsState state, LeaderContext context, Recorder recorder) {
        this.state = state;
        this.context = context;
        this.recorder = recorder;
    }

    /** Goes before the venue changes. In a halt, the shard will not report that the operation has ended a pause. */
    public void onOperating(Operation operation, Listing next) {
        for (Pair pair : next.pairs()) {
            if ((names(operation, pair) || lostItsBreaker(pair, state.listing()))
                    && state.phases.runningPauseEndMicros(pair.id()) != 0) {
                recorder.notePhase(pair.id(), state.phases.of(pair.id()), 0);
            }
        }
    }

    /** Whether a breaker has the pair paused under these terms, by its shard's results so far. */
    public boolean isPaused(Pair pair) {
        // There is no clock to ask in a new log, which has no pause, or in a restore, which halts the pair.
        return Phase.mayBePaused(pair)
                && state.phases.runningPauseEndMicros(pair.id()) != 0
                && duePhase(pair, nowMicros()) == Phase.BREAKER;
    }

    /** Follows the operation in its batch, so that a read after the operator's answer waits for any uncross, and for the end of a pair's orders. */
    public void onOperated(Operation operation, Listing before) {
        if (operation instanceof SetReference(int pair, long ticks)) {
            send(new Prompt(pair, false, ticks));
        }
        for (Pair pair : state.listing().pairs()) {
            boolean named = names(operation, pair);
            boolean moved = pair.id() >= before.pairs().size()
                    || before.pairs().get(pair.id()).state() != pair.state();
            if (lostItsBreaker(pair, before)) {
                // A trip may be on its way, so the phase that funds knows does not decide this.
                send(new Prompt(pair.id(), true, 0));
            } else if ((named || moved)
                    && (isInAuction(pair) || !isAnswered(pair) || pair.state().hasEnded())) {
                send(new Prompt(pair.id(), named, 0));
            }
        }
    }

    public void onPhase(int pair, Phase phase, long pauseEndMicros) {
        // A pause runs on through a halt, whose report has no end.
        recorder.notePhase(
                pair, phase, phase == Phase.SUSPENDED ? state.phases.runningPauseEndMicros(pair) : pauseEndMicros);
        watched.set(pair);
    }

    /** See {@link kestrel.protocol.LaneRecord#STOPS_REST}. */
    public void onStopsRest(int pair, long untilMicros) {
        // The shard may have had the rules from another partition first.
        if (state.rules.shareCascades()) {
            recorder.noteRest(pair, untilMicros);
            watched.set(pair);
        }
    }

    public void work(long nowNanos) {
        Venue venue = state.venue();
        if (venue == null || nowNanos < nextLookNanos) {
            return;
        }
        nextLookNanos = nowNanos + LOOK_NANOS;
        if (venue.version() != watchedVersion) {
            watchedVersion = venue.version();
            watched.set(0, venue.listing().pairs().size());
        }
        if (nowNanos >= nextExpiryNanos) {
            nextExpiryNanos = nowNanos + EXPIRY_GAP_NANOS;
            endExpiredForAbsent();
        }
        long nowMicros = nowMicros();
        // A shard may report on a pair before this partition has heard that it is listed.
        for (int id = watched.nextSetBit(0); state.isListed(id); id = watched.nextSetBit(id + 1)) {
            Pair pair = state.pair(id);
            if (state.partition != 0) {
                endIfOverdue(pair, nowMicros);
            } else if (duePhase(pair, nowMicros) != state.phases.of(id) && isAnswered(pair)) {
                send(new Prompt(id, false, 0));
            }
            endRestIfDue(pair, nowMicros);
            watched.set(
                    id,
                    isInAuction(pair)
                            || (state.phases.restEndMicros(id) != 0
                                    && !pair.state().hasEnded()));
        }
    }

    private void endExpiredForAbsent() {
        if (context.standsIn() && !context.lacksOrderLog() && state.rules.standInForAbsentPartitions()) {
            IntStream.range(0, state.listing().shards())
                    .filter(context::isShardLive)
                    .forEach(recorder::endExpired);
        }
    }

    /** The shard asks again if stops are left. */
    private void endRestIfDue(Pair pair, long nowMicros) {
        long endMicros = state.phases.restEndMicros(pair.id());
        boolean isFirst = state.partition == 0;
        if (endMicros != 0
                && nowMicros >= endMicros + (isFirst ? 0 : OVERDUE_MICROS)
                && pair.state() == PairState.OPEN) {
            recorder.noteRest(pair.id(), 0);
            if (isFirst) {
                send(new Prompt(pair.id(), false, 0));
            } else {
                recorder.endPause(pair);
            }
        }
    }

    private void endIfOverdue(Pair pair, long nowMicros) {
        long endMicros = state.phases.runningPauseEndMicros(pair.id());
        // Zero is a pause that an operator ended just before this partition was forked. Its prompt is already in the
        // log.
        if (endMicros != 0
                && state.phases.of(pair.id()) == Phase.BREAKER
                && duePhase(pair, nowMicros - OVERDUE_MICROS) == Phase.CONTINUOUS
                && endedPauses.put(pair.id(), endMicros) != endMicros) {
            recorder.endPause(pair);
        }
    }

    private long nowMicros() {
        return Math.max(context.micros(), Stamp.micros(context.stampFloor()));
    }

    private Phase duePhase(Pair pair, long nowMicros) {
        return state.phases
                .of(pair.id())
                .next(pair.state(), nowMicros >= state.phases.runningPauseEndMicros(pair.id()));
    }

    private static boolean names(Operation operation, Pair pair) {
        return operation instanceof SetPairState set && set.pair() == pair.id();
    }

    private static boolean lostItsBreaker(Pair pair, Listing before) {
        return pair.id() < before.pairs().size()
                && before.pairs().get(pair.id()).protection().breaker().isOn()
                && !pair.protection().breaker().isOn();
    }

    private boolean isInAuction(Pair pair) {
        return pair.state() == PairState.AUCTION || state.phases.of(pair.id()).collects();
    }

    private boolean isAnswered(Pair pair) {
        return state.lanes.answered(pair.shard()) >= tickets.get(pair.id());
    }

    private void send(Prompt prompt) {
        tickets.put(prompt.pair(), recorder.prompt(prompt));
    }
}
