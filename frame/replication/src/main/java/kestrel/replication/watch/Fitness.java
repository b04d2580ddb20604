package kestrel.replication.watch;

import java.util.ArrayList;
import java.util.List;
import kestrel.pipeline.health.Degradation;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import org.jspecify.annotations.Nullable;

/**
 * How well one member would serve as leader: what requests would wait for each thing that a leader depends on.
 *
 * @param lateNanos the part of any wait that its own load may explain
 * @param workNanos what its processor takes over a fixed piece of work, or zero if that is not known
 */
record Fitness(List<Wait> waits, long lateNanos, long workNanos) {
    /** @param cause what is wrong with the member if this wait is too long */
    record Wait(Degradation cause, long nanos, Weight weight) {
        Wait(Degradation cause, long nanos) {
            this(cause, nanos, Weight.USUAL);
        }
    }

    enum Weight {
        /** It is too new to count against the member, but already excuses the same wait in others. */
        NONE,
        USUAL,
        /** Every request waits this long. */
        HOLDS_UP_CLIENTS
    }

    private static final Degradation[] CAUSES = Degradation.values();
    private static final Weight[] WEIGHTS = Weight.values();
    /** Processors of one kind differ by less than this. */
    private static final double SLOWER_TIMES = 1.3;

    /** Why the other member would serve clearly better, or null if it would not. Of two flaws the lesser wins. */
    @Nullable
    Degradation flawBeside(Fitness other, DegradationRule usual) {
        // They differ for a moment when processes are added.
        if (waits.size() != other.waits.size()) {
            return null;
        }
        List<Wait> flaws = longerThan(other, usual);
        List<Wait> theirs = other.longerThan(this, usual);
        if (!flaws.isEmpty()) {
            return usual.isWorse(longest(flaws), longest(theirs)) ? flaws.getFirst().cause : null;
        }
        // Being behind is mere overload, unless the other would get through the same work sooner.
        boolean behind = lateNanos > usual.marginNanos();
        return behind && theirs.isEmpty() && other.workNanos > 0 && workNanos > SLOWER_TIMES * other.workNanos
                ? Degradation.SLOW_PROCESSOR
                : null;
    }

    /** Whether it keeps clients waiting this long where the other would not. */
    boolean holdsUpClientsBeside(Fitness other, DegradationRule usual, long nanos) {
        return waits.size() == other.waits.size()
                && longerThan(other, usual).stream()
                        .anyMatch(wait -> wait.weight == Weight.HOLDS_UP_CLIENTS && wait.nanos > nanos);
    }

    /** Whether it lacks something altogether that the other has. No load explains that. */
    boolean isCutOffBeside(Fitness other, DegradationRule usual) {
        return waits.size() == other.waits.size() && longest(longerThan(other, usual)) == DegradationRule.FOR_EVER;
    }

    /** With that wait, which is the first for a link to funds, raised to at least this. */
    Fitness withFollowerWait(long nanos) {
        List<Wait> raised = new ArrayList<>(waits);
        int index = waits.stream().map(Wait::cause).toList().indexOf(Degradation.FUNDS_LINK);
        raised.set(
                index,
                new Wait(Degradation.FUNDS_LINK, Math.max(nanos, waits.get(index).nanos), Weight.HOLDS_UP_CLIENTS));
        return new Fitness(raised, lateNanos, workNanos);
    }

    void write(Encoder out) {
        out.list(waits, (wait, item) -> item.code(wait.cause).varint(wait.nanos).code(wait.weight));
        out.varint(lateNanos).varint(workNanos);
    }

    static Fitness read(Decoder in) {
        return new Fitness(
                in.list(item -> new Wait(item.code(CAUSES), item.varint(), item.code(WEIGHTS))),
                in.varint(),
                in.varint());
    }

    private List<Wait> longerThan(Fitness other, DegradationRule usual) {
        DegradationRule excusing = usual.excusing(lateNanos);
        List<Wait> longer = new ArrayList<>();
        for (int i = 0; i < waits.size(); i++) {
            // Starvation is what makes such a member late, so lateness cannot excuse it.
            DegradationRule yardstick = waits.get(i).cause == Degradation.BUSY_PROCESSORS ? usual : excusing;
            if (waits.get(i).weight != Weight.NONE && yardstick.isWorse(waits.get(i).nanos, other.waits.get(i).nanos)) {
                longer.add(waits.get(i));
            }
        }
        return longer;
    }

    private static long longest(List<Wait> waits) {
        return waits.stream().mapToLong(Wait::nanos).max().orElse(0);
    }
}
