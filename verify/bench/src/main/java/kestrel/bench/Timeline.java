package kestrel.bench;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Gatherers;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;

/** Latency by when requests were due, a tenth of a second at a time. It shows when the service was bad, and how long. */
public final class Timeline {
    private static final int SLOT_MILLIS = 100;
    /** Eight buckets to each doubling, up to two minutes. */
    private static final int STEP_BITS = 3;

    private static final int BUCKETS = 25 << STEP_BITS;
    private static final int REFUSALS = BUCKETS;
    /** Counts the results that came during the slot, whenever their requests were due. */
    private static final int FINISHED = BUCKETS + 1;

    /** A stretch in which requests were refused, or p99 was over twice its usual value. */
    public record Spell(long fromMillis, long millis, long slowestMillis, long refusals) {}

    /** A stretch in which more requests were waiting than fall due in a slot, on average. */
    public record Backlog(long fromMillis, long millis, long mostWaiting) {}

    private final List<int[]> slots = new ArrayList<>();

    /** {@code dueNanos} counts from the start of the measured time. */
    public void result(long dueNanos, long waitedNanos) {
        long micros = Math.max(waitedNanos >> 10, 1 << STEP_BITS);
        int shift = Long.SIZE - 1 - STEP_BITS - Long.numberOfLeadingZeros(micros);
        int bucket = (shift << STEP_BITS) + (int) (micros >> shift) - (1 << STEP_BITS);
        slotAt(dueNanos)[Math.min(bucket, BUCKETS - 1)]++;
        slotAt(dueNanos + waitedNanos)[FINISHED]++;
    }

    public void refusal(long dueNanos) {
        slotAt(dueNanos)[REFUSALS]++;
    }

    /** The usual p99 is that of the slot a quarter of the way from best to worst, so most of a run may be bad. */
    public List<Spell> spells() {
        long[] p99s = slots.stream().mapToLong(slot -> nanosAt(slot, 0.99)).toArray();
        long[] sorted = Arrays.stream(p99s).filter(p99 -> p99 > 0).sorted().toArray();
        long limitNanos = sorted.length == 0 ? 0 : 2 * sorted[sorted.length / 4];
        List<Spell> spells = new ArrayList<>();
        for (int i = 0; i < p99s.length; i++) {
            int[] slot = slots.get(i);
            if (p99s[i] <= limitNanos && slot[REFUSALS] == 0) {
                continue;
            }
            long atMillis = (long) i * SLOT_MILLIS;
            boolean goesOn = !spells.isEmpty() && spells.getLast().fromMillis + spells.getLast().millis == atMillis;
            Spell before = goesOn ? spells.removeLast() : new Spell(atMillis, 0, 0, 0);
            spells.add(new Spell(
                    before.fromMillis,
                    before.millis + SLOT_MILLIS,
                    Math.max(before.slowestMillis, nanosAt(slot, 1) / 1_000_000),
                    before.refusals + slot[REFUSALS]));
        }
        return spells;
    }

    /** In the order of time. A request that never had a result is not counted. */
    public List<Backlog> backlogs() {
        long[] due = dueSlots().stream().mapToLong(Timeline::results).toArray();
        double limit = Arrays.stream(due).average().orElse(0);
        List<Backlog> backlogs = new ArrayList<>();
        long waiting = 0;
        for (int i = 0; i < slots.size(); i++) {
            boolean goesOn = waiting > limit;
            waiting += results(slots.get(i)) - slots.get(i)[FINISHED];
            if (goesOn || waiting > limit) {
                Backlog before = goesOn ? backlogs.removeLast() : new Backlog((long) i * SLOT_MILLIS, 0, 0);
                backlogs.add(new Backlog(
                        before.fromMillis, before.millis + SLOT_MILLIS, Math.max(before.mostWaiting, waiting)));
            }
        }
        return backlogs;
    }

    /** How many results came in each second. */
    List<Long> resultsBySecond() {
        return slots.stream()
                .gather(Gatherers.windowFixed(1000 / SLOT_MILLIS))
                .map(second -> second.stream().mapToLong(slot -> slot[FINISHED]).sum())
                .toList();
    }

    /** For each second, the time within which this share of its requests had their results, to an eighth. */
    List<Long> microsBySecond(double share) {
        return dueSlots().stream()
                .gather(Gatherers.windowFixed(1000 / SLOT_MILLIS))
                .map(second -> {
                    int[] sum = new int[BUCKETS];
                    second.forEach(slot -> Arrays.setAll(sum, bucket -> sum[bucket] + slot[bucket]));
                    return nanosAt(sum, share) / 1000;
                })
                .toList();
    }

    void add(Timeline other) {
        for (int i = 0; i < other.slots.size(); i++) {
            int[] own = slot(i);
            int[] theirs = other.slots.get(i);
            Arrays.setAll(own, bucket -> own[bucket] + theirs[bucket]);
        }
    }

    void write(Encoder out) {
        out.list(slots, (slot, to) -> Arrays.stream(slot).forEach(to::varint));
    }

    void add(Decoder in) {
        for (int i = 0, count = in.count(); i < count; i++) {
            int[] own = slot(i);
            Arrays.setAll(own, bucket -> own[bucket] + in.count());
        }
    }

    /** Without those at the end in which only results came. */
    private List<int[]> dueSlots() {
        int count = slots.size();
        while (count > 0 && results(slots.get(count - 1)) == 0) {
            count--;
        }
        return slots.subList(0, count);
    }

    private int[] slotAt(long dueNanos) {
        return slot((int) (dueNanos / (SLOT_MILLIS * 1_000_000L)));
    }

    private int[] slot(int index) {
        while (slots.size() <= index) {
            slots.add(new int[FINISHED + 1]);
        }
        return slots.get(index);
    }

    /** Of the requests that were due in the slot. */
    private static long results(int[] slot) {
        return Arrays.stream(slot, 0, BUCKETS).asLongStream().sum();
    }

    /** The upper end of the bucket that holds this share of the slot's results, or zero if it has none. */
    private static long nanosAt(int[] slot, double share) {
        long left = (long) Math.ceil(share * results(slot));
        int bucket = -1;
        while (left > 0) {
            left -= slot[++bucket];
        }
        long steps = (1 << STEP_BITS) + bucket % (1 << STEP_BITS) + 1L;
        return bucket < 0 ? 0 : steps << (bucket >> STEP_BITS) << 10;
    }
}
