package kestrel.replication;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import kestrel.state.Memory;
import org.jspecify.annotations.Nullable;

/**
 * Keeps cancel on disconnect working while a whole funds partition is down. Its timers cannot fire then, yet its
 * resting orders go on trading. So each partition tells the order log which accounts have a timer (are
 * <em>guarded</em>), and once the partition has been absent for an account's timeout, the order log has the shards
 * cancel that account's orders. This is replicated state of the order log.
 */
final class AbsentPartitionTimers {
    /** Ordinals are stored. Each is followed by what the method of the same name writes. */
    private enum Kind {
        CLEAR,
        GUARD,
        AWAY,
        BACK
    }

    private record Guard(long account, long timeoutMillis) {}

    /** By partition, and then by timer. */
    private final Map<Integer, Map<Integer, Guard>> guards = new TreeMap<>();
    /** By partition that is away: its timers of up to this timeout have been acted on. */
    private final Map<Integer, Long> awayMillis = new TreeMap<>();

    /** Only remembers answers, since it is asked for each batch of the others. */
    private final Map<Integer, Long> nextDue = new TreeMap<>();

    private final Memory memory;

    AbsentPartitionTimers(Memory memory) {
        this.memory = memory;
        memory.afterUndo(nextDue::clear);
    }

    /** From a new leader, which then names all its timers. */
    static void clear(int partition, Encoder out) {
        out.code(Kind.CLEAR).varint(partition);
    }

    /** See {@link kestrel.state.LeaderContext#guard}. */
    static void guard(int partition, int timer, long account, long timeoutMillis, Encoder out) {
        out.code(Kind.GUARD).varint(partition).varint(timer).varint(account).varint(timeoutMillis);
    }

    /** From the order log's leader. */
    static void away(int partition, long millis, Encoder out) {
        out.code(Kind.AWAY).varint(partition).varint(millis);
    }

    /** From a partition that has fired the timers of up to this timeout. */
    static void back(int partition, long millis, Encoder out) {
        out.code(Kind.BACK).varint(partition).varint(millis);
    }

    /** Zero for one that is present. */
    long awayMillis(int partition) {
        return awayMillis.getOrDefault(partition, 0L);
    }

    /** Whether the partition has a timer that has not been acted on. */
    boolean isGuarded(int partition) {
        return nextDueMillis(partition) != Long.MAX_VALUE;
    }

    /** The shortest timeout that has not been acted on. */
    long nextDueMillis(int partition) {
        return nextDue.computeIfAbsent(
                partition,
                _ -> guardsOf(partition).values().stream()
                        .mapToLong(Guard::timeoutMillis)
                        .filter(millis -> millis > awayMillis(partition))
                        .min()
                        .orElse(Long.MAX_VALUE));
    }

    /** The accounts whose timers come due as the partition's absence grows to this length. */
    List<Long> due(int partition, long millis) {
        return guardsOf(partition).values().stream()
                .filter(guard -> guard.timeoutMillis > awayMillis(partition) && guard.timeoutMillis <= millis)
                .map(Guard::account)
                .distinct()
                .toList();
    }

    /** @param speaksFor the partitions whose timers the records' author knows best */
    void apply(Decoder in, IntPredicate speaksFor) {
        while (in.hasRemaining()) {
            Kind kind = in.code(Kind.values());
            int partition = in.count();
            nextDue.remove(partition);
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
                    }
                }
            }
        }
    }

    /** As records that {@link #apply} takes. */
    void save(Encoder out) {
        guards.forEach((partition, timers) ->
                timers.forEach((timer, guard) -> guard(partition, timer, guard.account, guard.timeoutMillis, out)));
        awayMillis.forEach((partition, millis) -> away(partition, millis, out));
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
