package kestrel.gateway;

import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedSet;
import java.util.function.IntPredicate;
import kestrel.protocol.funds.KeyHold;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The senders that a gateway does not read, each in a {@link Line} at what it ran into: a leader's {@link KeyHold}, or a full link to a
 * leader. They take turns, for as long as the link has room and the hold allows more. Their backlog waits in their sockets.
 */
final class PausedSenders {
    /** In place of a hold's tag, for a line that waits only for its link. */
    static final long LINK = KeyHold.NO_CONNECTION;

    private static final int TURN_BYTES = 32 << 10;

    /** A sender that is read again may bring much, which shows only later. So a crowd does not go on at once. */
    private static final int TURNS_AT_ONCE = 32;

    private static final long TURNS_GAP_NANOS = 1_000_000;

    interface Sender {
        /** Sends at least one message, or about so many bytes. Returns false if it has none left, and is read again. */
        boolean takeTurn(long bytes);
    }

    /** It lasts for as long as its hold does, or anybody waits in it. */
    static final class Line {
        private final int partition;
        private final long id;
        private final SequencedSet<Sender> senders = new LinkedHashSet<>();
        private long creditBytes = Long.MAX_VALUE;
        /** Of a hold that has come in this turn, whose time is not known yet. Otherwise zero. */
        private long renewedForNanos;

        private long heldUntilNanos = Long.MIN_VALUE;

        private Line(int partition, long id) {
            this.partition = partition;
            this.id = id;
        }

        /** Whether a sender that is not in it may send. */
        boolean isOpen() {
            return creditBytes > 0 && senders.isEmpty();
        }

        void charge(int bytes) {
            creditBytes -= bytes;
        }
    }

    private final IntPredicate hasRoomOnLink;
    private final Long2ObjectHashMap<Line> lines = new Long2ObjectHashMap<>();
    private final ArrayDeque<Line> turns = new ArrayDeque<>();
    private final Map<Sender, Line> places = new HashMap<>();
    private long turnsNanos = Long.MIN_VALUE;

    PausedSenders(IntPredicate hasRoomOnLink) {
        this.hasRoomOnLink = hasRoomOnLink;
    }

    void onHold(int partition, long keyTagOrConnection, long bytes) {
        Line line = open(partition, keyTagOrConnection);
        line.creditBytes = bytes;
        line.renewedForNanos = bytes == KeyHold.BRIEF ? KeyHold.BRIEF_NANOS : KeyHold.LASTS_NANOS;
    }

    void endHolds(int partition) {
        for (Line line : turns) {
            if (line.partition == partition) {
                line.renewedForNanos = 0;
                line.heldUntilNanos = Long.MIN_VALUE;
            }
        }
    }

    @Nullable
    Line find(int partition, long tag) {
        return lines.isEmpty() ? null : lines.get(idOf(partition, tag));
    }

    Line open(int partition, long tag) {
        return lines.computeIfAbsent(idOf(partition, tag), (long id) -> {
            turns.add(new Line(partition, id));
            return turns.getLast();
        });
    }

    /** For a sender that is in no line. */
    void add(Sender sender, Line line) {
        line.senders.add(sender);
        places.put(sender, line);
    }

    void remove(Sender sender) {
        Line line = places.remove(sender);
        if (line != null) {
            line.senders.remove(sender);
        }
    }

    /** Call it every turn. Returns whether it needs a turn every millisecond. */
    boolean step(long nowNanos) {
        if (!turns.isEmpty() && nowNanos >= turnsNanos) {
            turnsNanos = nowNanos + TURNS_GAP_NANOS;
            turns.removeIf(line -> hasEnded(line, nowNanos));
            giveTurns();
        }
        return !turns.isEmpty();
    }

    private boolean hasEnded(Line line, long nowNanos) {
        if (line.renewedForNanos > 0) {
            line.heldUntilNanos = nowNanos + line.renewedForNanos;
            line.renewedForNanos = 0;
        } else if (nowNanos >= line.heldUntilNanos) {
            line.creditBytes = Long.MAX_VALUE;
            return line.senders.isEmpty() && lines.remove(line.id) != null;
        }
        return false;
    }

    private void giveTurns() {
        for (int left = TURNS_AT_ONCE, passed = 0; left > 0 && passed < turns.size(); passed++) {
            Line line = turns.remove();
            turns.add(line);
            if (!line.senders.isEmpty() && line.creditBytes > 0 && hasRoomOnLink.test(line.partition)) {
                left--;
                passed = -1;
                Sender sender = line.senders.getFirst();
                remove(sender);
                if (sender.takeTurn(Math.min(TURN_BYTES, line.creditBytes))) {
                    add(sender, line);
                }
            }
        }
    }

    /** A key's tag is a hash and a connection's number is small, so the top byte is free to tell the partitions apart. */
    private static long idOf(int partition, long keyTagOrConnection) {
        return keyTagOrConnection ^ ((long) partition << 56);
    }
}
