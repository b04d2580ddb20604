package kestrel.funds.quotes;

import java.util.ArrayDeque;
import java.util.Objects;
import java.util.stream.IntStream;
import kestrel.funds.FundsState;
import kestrel.funds.changes.Recorder;
import kestrel.protocol.ValueLimit;
import kestrel.protocol.Venue;
import kestrel.state.FillLimits;
import kestrel.state.LeaderContext;

/**
 * A leader's part in keeping {@link OthersValueLimits} whole across an upgrade. Partitions learn of a limit only from the shards' numbered
 * answers, which rules before 0.8 did not give. So each leader looks through its own accounts' limits once, and has the shards number
 * those that lack one.
 */
public final class LimitNumbering {
    /** Each limit is a request to every shard, so they go out a few at a time. */
    private static final int SLOTS_PER_LOOK = 64;

    private static final long LOOK_NANOS = 1_000_000;

    private record Answer(int shard, long number, ValueLimit limit) {}

    private final FundsState state;
    private final LeaderContext context;
    private final Recorder recorder;
    /** A shard may have had the rules from another partition first. Its answers wait here until this one can log them. */
    private final ArrayDeque<Answer> answers = new ArrayDeque<>();

    /** A version of the venue that has the rules, once they have begun. */
    private long versionWithRules;

    private int nextSlot = 1;
    private boolean isDone;
    private long nextLookNanos = Long.MIN_VALUE;

    public LimitNumbering(FundsState state, LeaderContext context, Recorder recorder) {
        this.state = state;
        this.context = context;
        this.recorder = recorder;
    }

    public void onAnswer(int shard, long number, ValueLimit limit) {
        answers.add(new Answer(shard, number, limit));
        logAnswers();
    }

    public void work(long nowNanos) {
        logAnswers();
        if (isDone || nowNanos < nextLookNanos || !state.rules.standInForAbsentPartitions() || state.isDividing()) {
            return;
        }
        nextLookNanos = nowNanos + LOOK_NANOS;
        if (!haveOthersTheRules()) {
            return;
        }
        FillLimits own = state.quotes.values.sums;
        for (int end = Math.min(own.slotLimit(), nextSlot + SLOTS_PER_LOOK); nextSlot < end; nextSlot++) {
            // One that has tripped gets its number when it is set again.
            FillLimits.Counting limit = own.countingIn(nextSlot);
            if (limit != null
                    && state.owns(limit.account())
                    && state.quotes.othersValues.numberOf(limit.account(), (int) limit.scope()) == 0) {
                recorder.send(new ValueLimit(
                        limit.account(),
                        (int) limit.scope(),
                        ValueLimit.Step.NUMBER,
                        limit.most(),
                        limit.windowMillis()));
            }
        }
        isDone = nextSlot >= own.slotLimit();
    }

    /** Answers that wait in another partition would be lost with its leader. Only the first can tell, and it has the rules before the rest. */
    private boolean haveOthersTheRules() {
        Venue venue = Objects.requireNonNull(state.venue());
        versionWithRules = versionWithRules == 0 ? venue.version() : versionWithRules;
        return state.partition != 0
                || IntStream.range(1, venue.listing().partitions())
                        .allMatch(partition -> context.hasTaken(partition, versionWithRules));
    }

    private void logAnswers() {
        while (!answers.isEmpty() && state.rules.standInForAbsentPartitions()) {
            Answer answer = answers.remove();
            recorder.noteNumberedLimit(answer.shard, answer.number, answer.limit);
        }
    }
}
