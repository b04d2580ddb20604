package kestrel.replication;

import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.IntPredicate;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import kestrel.state.FiredTimer;
import kestrel.state.Invariant;
import kestrel.state.Memory;
import org.jspecify.annotations.Nullable;

/**
 * Keeps cancel on disconnect working while a whole funds partition is down. Its timers cannot fire then, yet its
 * resting orders go on trading. So each partition tells the order log which accounts have a timer (are
 * <em>guarded</em>), and once the partition has been absent for an account's timeout, the order log has the shards
 * cancel that account's orders. It remembers each timer that it has so fired until the partition has fired it too, and the
 * account's new orders do not trade meanwhile. This is replicated state of the order log. See journal/absent-timers.md.
 */
final class AbsentPartitionTimers {
    /** A partition is told of so many fired timers at a time. */
    private static final int FIRED_PER_RECEIPT = 1024;

    /** In place of the time at which a partition fell silent, once a batch of its has been ordered again. */
    private static final long NOT_SILENT = Long.MAX_VALUE;

    private record Guard(long account, long timeoutMillis) {}

    /** By partition, and then by timer. */
    private final Map<Integer, Map<Integer, Guard>> guards = new TreeMap<>();
    /** By partition that is away, for how long. */
    private final Map<Integer, Long> awayMillis = new TreeMap<>();
    /** By partition that is away under the rules of 0.8, the time of this log at which it fell silent. */
    private final Map<Integer, Long> silentSinceMicros = new TreeMap<>();
    /** By partition, the timers that it has yet to hear of. */
    private final Map<Integer, NavigableSet<FiredTimer>> fired = new TreeMap<>();

    // These only remember answers, which are asked for at each batch.
    private final Map<Integer, Long> nextDue = new TreeMap<>();
    private final Map<Integer, Absence> unanswered = new TreeMap<>();

    private final Memory memory;

    AbsentPartitionTimers(Memory memory) {
        this.memory = memory;
        memory.afterUndo(nextDue::clear);
        memory.afterUndo(unanswered::clear);
    }

    /** From a new leader, which then names all its timers. */
    static void clear(int partition, Encoder out) {
        OrderRecord.CLEAR.start(partition, out);
    }

    /** See {@link kestrel.state.LeaderContext#guard}. */
    static void guard(int partition, int timer, long account, long timeoutMillis, Encoder out) {
        OrderRecord.GUARD.start(partition, out).varint(timer).varint(account).varint(timeoutMillis);
    }

    /** From the order log's leader. */
    static void away(int partition, long millis, Encoder out) {
        OrderRecord.AWAY.start(partition, out).varint(millis);
    }

    /** From a partition that has heard of an absence of this length. */
    static void back(int partition, long millis, Encoder out) {
        OrderRecord.BACK.start(partition, out).varint(millis);
    }

    /** From the order log's leader, which names each timer that it fires in this absence. */
    static void silent(int partition, long sinceMicros, Encoder out) {
        OrderRecord.SILENT.start(partition, out).i64(sinceMicros);
    }

    /** From the order log's leader. The timer guards nothing until its partition names it again. */
    static void fired(int partition, FiredTimer timer, Encoder out) {
        timer.write(OrderRecord.FIRED.start(partition, out));
    }

    /** From a partition that has fenced the timer's sessions. */
    static void heard(int partition, FiredTimer timer, Encoder out) {
        timer.write(OrderRecord.HEARD.start(partition, out));
    }

    /** From the order log's leader, for a partition that has divided before it heard of all firings. Both halves must hear. */
    static void fork(int partition, int forked, Encoder out) {
        OrderRecord.FORK.start(partition, out).varint(forked);
    }

    /** Zero for one that is present. */
    long awayMillis(int partition) {
        return awayMillis.getOrDefault(partition, 0L);
    }

    /** How much of the partition's present silence has been logged. */
    long loggedSilenceMillis(int partition) {
        return silentSinceMicros.getOrDefault(partition, 0L) == NOT_SILENT ? 0 : awayMillis(partition);
    }

    /** Whether the log has the time at which the partition's present silence began. */
    boolean isSilent(int partition) {
        return silentSinceMicros(partition) != NOT_SILENT;
    }

    long silentSinceMicros(int partition) {
        return silentSinceMicros.getOrDefault(partition, NOT_SILENT);
    }

    Absence unanswered(int partition) {
        return unanswered.computeIfAbsent(
                partition,
                _ -> new Absence(
                        awayMillis(partition),
                        unnamedUpToMillis(partition) > 0
                                ? null
                                : firedOf(partition).stream()
                                        .limit(FIRED_PER_RECEIPT)
                                        .toList(),
                        List.of()));
    }

    /** Whether a timer has been fired that the partition has yet to hear of. */
    boolean hasFired(int partition) {
        return !firedOf(partition).isEmpty();
    }

    /** The same, of one account. */
    boolean hasFired(int partition, long account) {
        FiredTimer next = firedOf(partition).ceiling(new FiredTimer(account, 0));
        return next != null && next.account() == account;
    }

    /** Whether the partition has a timer that has not been acted on. */
    boolean isGuarded(int partition) {
        return nextDueMillis(partition) != Long.MAX_VALUE;
    }

    /** The shortest timeout that has not been acted on. */
    long nextDueMillis(int partition) {
        return nextDue.computeIfAbsent(partition, _ -> {
            long actedOn = unnamedUpToMillis(partition);
            return guardsOf(partition).values().stream()
                    .mapToLong(Guard::timeoutMillis)
                    .filter(millis -> millis > actedOn)
                    .min()
                    .orElse(Long.MAX_VALUE);
        });
    }

    /**
     * The timers that come due as the partition's absence grows to this length.
     *
     * @param naming whether they will be named, and then so must those that were fired unnamed, before the rules of 0.8 began
     */
    List<FiredTimer> due(int partition, long millis, boolean naming) {
        long actedOn = naming ? 0 : unnamedUpToMillis(partition);
        return guardsOf(partition).entrySet().stream()
                .filter(each -> each.getValue().timeoutMillis > actedOn && each.getValue().timeoutMillis <= millis)
                .map(each -> new FiredTimer(each.getValue().account, each.getKey()))
                .toList();
    }

    /** For each batch that is ordered, ahead of its records. */
    void onBatch(int partition) {
        if (isSilent(partition)) {
            change(silentSinceMicros, partition, NOT_SILENT);
        }
    }

    /** @param speaksFor the partitions whose timers the record's author knows best */
    void apply(OrderRecord kind, int partition, Decoder in, IntPredicate speaksFor) {
        nextDue.remove(partition);
        unanswered.remove(partition);
        switch (kind) {
            case CLEAR -> change(guards, partition, null);
            case GUARD -> {
                int timer = in.count();
                Guard guard = new Guard(in.varint(), in.varint());
                if (speaksFor.test(partition)) {
                    change(guardsOf(partition), timer, guard.timeoutMillis == 0 ? null : guard);
                }
            }
            case AWAY -> change(awayMillis, partition, in.varint());
            case BACK -> {
                if (in.varint() == awayMillis(partition)) {
                    change(awayMillis, partition, null);
                    change(silentSinceMicros, partition, null);
                }
            }
            case SILENT -> change(silentSinceMicros, partition, in.i64());
            case FIRED -> {
                FiredTimer timer = FiredTimer.read(in);
                change(guardsOf(partition), timer.timer(), null);
                remember(partition, timer);
            }
            case HEARD -> {
                FiredTimer timer = FiredTimer.read(in);
                if (firedOf(partition).remove(timer)) {
                    memory.onUndo(() -> firedOf(partition).add(timer));
                }
            }
            case FORK -> {
                int forked = in.count();
                unanswered.remove(forked);
                firedOf(partition).forEach(timer -> remember(forked, timer));
            }
            case STOPGAP, STOPGAP_HEARD -> throw Invariant.broken(kind + " is about no timer");
        }
    }

    /** As records that {@link #apply} takes. A timer that has been named again since it was fired comes after its firing. */
    void save(Encoder out) {
        fired.forEach((partition, timers) -> timers.forEach(timer -> fired(partition, timer, out)));
        guards.forEach((partition, timers) ->
                timers.forEach((timer, guard) -> guard(partition, timer, guard.account, guard.timeoutMillis, out)));
        awayMillis.forEach((partition, millis) -> away(partition, millis, out));
        silentSinceMicros.forEach((partition, micros) -> silent(partition, micros, out));
    }

    /** Under the rules of 0.7, the timers of up to this timeout have been fired, and are still among the guards. */
    private long unnamedUpToMillis(int partition) {
        return silentSinceMicros.containsKey(partition) ? 0 : awayMillis(partition);
    }

    private void remember(int partition, FiredTimer timer) {
        if (firedOf(partition).add(timer)) {
            memory.onUndo(() -> firedOf(partition).remove(timer));
        }
    }

    private NavigableSet<FiredTimer> firedOf(int partition) {
        return fired.computeIfAbsent(partition, _ -> new TreeSet<>());
    }

    private Map<Integer, Guard> guardsOf(int partition) {
        return guards.computeIfAbsent(partition, _ -> new TreeMap<>());
    }

    /** With no value, it removes the key. */
    private <V> void change(Map<Integer, V> map, int key, @Nullable V value) {
        V before = map.get(key);
        memory.onUndo(() -> map.compute(key, (_, _) -> before));
        map.compute(key, (_, _) -> value);
    }
}
