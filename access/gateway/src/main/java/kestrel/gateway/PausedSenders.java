package kestrel.gateway;

import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedSet;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import kestrel.protocol.funds.KeyHold;
import org.agrona.collections.Long2LongHashMap;
import org.agrona.collections.LongHashSet;

/**
 * The senders that a gateway does not read, each in a line at what it ran into: a leader's {@link KeyHold}, or a full link to a
 * leader. Their backlog waits in their sockets.
 *
 * <p>A sender that is read again brings all that it has waiting, and cannot be stopped halfway. So a line goes on a few at a time, and the
 * next hold finds the rest still paused. A crowd that went on at once would move its whole backlog into the leader's queue.
 */
final class PausedSenders<S> {
    /** In place of a hold's tag, for a line that waits only for its link. */
    static final long LINK = KeyHold.NO_CONNECTION;

    static final int RESUMED_AT_ONCE = 16;
    static final long RESUMING_GAP_NANOS = 1_000_000;

    private final class Line {
        final int partition;
        final long hold;
        final SequencedSet<S> senders = new LinkedHashSet<>();

        Line(int partition, long hold) {
            this.partition = partition;
            this.hold = hold;
        }
    }

    private final IntPredicate hasRoomOnLink;
    private final Consumer<S> resume;
    /** When each hold ends, by {@link #holdOf}. */
    private final Long2LongHashMap holds = new Long2LongHashMap(Long.MIN_VALUE);
    /** Those that have come in this turn, whose time is not known yet. */
    private final LongHashSet newHolds = new LongHashSet();

    private final Map<Long, Line> lines = new HashMap<>();
    private final ArrayDeque<Line> turns = new ArrayDeque<>();
    private final Map<S, Line> places = new HashMap<>();
    private long resumeNanos = Long.MIN_VALUE;

    PausedSenders(IntPredicate hasRoomOnLink, Consumer<S> resume) {
        this.hasRoomOnLink = hasRoomOnLink;
        this.resume = resume;
    }

    void onHold(int partition, long keyTagOrConnection) {
        newHolds.add(holdOf(partition, keyTagOrConnection));
    }

    boolean isHeld(int partition, long keyTagOrConnection) {
        return !holds.isEmpty() && holds.containsKey(holdOf(partition, keyTagOrConnection));
    }

    /** For a sender that is in no line. */
    void add(S sender, int partition, long tag) {
        Line line = lines.computeIfAbsent(holdOf(partition, tag), hold -> {
            turns.add(new Line(partition, hold));
            return turns.getLast();
        });
        line.senders.add(sender);
        places.put(sender, line);
    }

    void remove(S sender) {
        Line line = places.remove(sender);
        if (line != null) {
            line.senders.remove(sender);
        }
    }

    /** Call it every turn. Returns whether it needs turns, at least every {@link #RESUMING_GAP_NANOS}. */
    boolean step(long nowNanos) {
        if (!newHolds.isEmpty()) {
            newHolds.forEachLong(hold -> holds.put(hold, nowNanos + KeyHold.LASTS_NANOS));
            newHolds.clear();
        }
        if (holds.isEmpty() && turns.isEmpty()) {
            return false;
        }
        if (nowNanos >= resumeNanos) {
            resumeNanos = nowNanos + RESUMING_GAP_NANOS;
            endHolds(nowNanos);
            resumeSome();
        }
        return true;
    }

    private void endHolds(long nowNanos) {
        for (var each = holds.entrySet().iterator(); each.hasNext(); ) {
            if (each.next().getValue() <= nowNanos) {
                each.remove();
            }
        }
    }

    private void resumeSome() {
        int blocked = 0;
        for (int left = RESUMED_AT_ONCE; left > 0 && blocked < turns.size(); ) {
            Line line = turns.remove();
            if (line.senders.isEmpty()) {
                lines.remove(line.hold);
                continue;
            }
            turns.add(line);
            if (holds.containsKey(line.hold) || !hasRoomOnLink.test(line.partition)) {
                blocked++;
            } else {
                blocked = 0;
                left--;
                S sender = line.senders.removeFirst();
                places.remove(sender);
                resume.accept(sender);
            }
        }
    }

    /** A key's tag is a hash and a connection's number is small, so the top byte is free to tell the partitions apart. */
    private static long holdOf(int partition, long keyTagOrConnection) {
        return keyTagOrConnection ^ ((long) partition << 56);
    }
}
