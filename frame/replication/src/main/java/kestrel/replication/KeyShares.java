package kestrel.replication;

import java.util.Arrays;
import java.util.stream.DoubleStream;
import kestrel.protocol.funds.KeyHold;
import org.agrona.collections.Long2LongHashMap;

/**
 * Bounds a leader's queue in time. It has room for what the leader has lately decided in half a second, since a fixed number of bytes
 * would be that much work for a fast leader, and a minute's for a slow one. Keys take equal turns, so they share the room equally, and
 * the heavy ones get what the light ones leave.
 *
 * <p>A key that has exceeded its share is <em>rationed</em> until its backlog has gone: the gateways are told again and again how much more
 * of it they may send. If they were only told to stop and to go on, each going on would bring all that the key has waiting.
 */
final class KeyShares {
    private static final long LONGEST_WAIT_NANOS = 500_000_000;
    private static final long MOST_ROOM_BYTES = 16 << 20;

    /** A leader that has stalled must have something to go on with. */
    private static final long LEAST_ROOM_BYTES = 256 << 10;

    private static final long PERIOD_NANOS = 250_000_000;

    /** A key that uses under half of its share for so long has no backlog left. */
    private static final long CALM_NANOS = 1_000_000_000;

    interface Grants {
        void grant(long keyTag, long bytes);
    }

    private final FairQueue queue;
    /** When each one's rationing ends. */
    private final Long2LongHashMap rationed = new Long2LongHashMap(Long.MIN_VALUE);

    private long roomBytes = MOST_ROOM_BYTES;
    private long periodNanos;
    private long takenBytes;
    private boolean hasRunDry = true;

    KeyShares(FairQueue queue) {
        this.queue = queue;
    }

    long roomBytes() {
        return roomBytes;
    }

    void onTaken(int weight) {
        takenBytes += weight;
    }

    /**
     * Call it every turn. A period in which the backlog ran out shows only that the leader can do at least so much. Under a log quota the
     * queue hardly moves, and a key that was held for that could not cancel, so it has all the room that there is.
     */
    void measure(boolean isUnderQuota, long nowNanos) {
        roomBytes = isUnderQuota ? MOST_ROOM_BYTES : roomBytes;
        hasRunDry |= isUnderQuota || queue.bytes() == 0;
        long elapsedNanos = nowNanos - periodNanos;
        if (elapsedNanos >= PERIOD_NANOS) {
            long shown = Math.clamp(takenBytes * LONGEST_WAIT_NANOS / elapsedNanos, LEAST_ROOM_BYTES, MOST_ROOM_BYTES);
            // One pause of the process must not hold everybody back.
            roomBytes = Math.max(shown, hasRunDry ? roomBytes : roomBytes / 2);
            periodNanos = nowNanos;
            takenBytes = 0;
            hasRunDry = queue.bytes() == 0;
        }
    }

    boolean isRationing() {
        return !rationed.isEmpty() || queue.bytes() > roomBytes;
    }

    boolean isRationed(long keyTag) {
        return rationed.containsKey(keyTag);
    }

    void ration(long nowNanos, Grants grants) {
        long share = shareBytes();
        queue.forEachKeyOver(share, key -> rationed.put(key, nowNanos + CALM_NANOS));
        for (var each = rationed.entrySet().iterator(); each.hasNext(); ) {
            var entry = each.next();
            long waiting = queue.bytesOf(entry.getKey());
            if (waiting > share / 2) {
                entry.setValue(nowNanos + CALM_NANOS);
            }
            boolean isOver = nowNanos >= entry.getValue();
            grants.grant(entry.getKey(), isOver ? KeyHold.UNLIMITED : Math.max(0, share - waiting));
            if (isOver) {
                each.remove();
            }
        }
    }

    /** A rationed key would take any amount, whatever it has here. */
    private long shareBytes() {
        DoubleStream others = Arrays.stream(queue.keys())
                .filter(key -> !rationed.containsKey(key))
                .mapToDouble(queue::bytesOf);
        DoubleStream unbounded = DoubleStream.generate(() -> (double) roomBytes).limit(rationed.size());
        return (long) LogQuota.fairShare((double) roomBytes, DoubleStream.concat(others, unbounded));
    }
}
