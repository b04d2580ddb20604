package kestrel.replication;

import kestrel.pipeline.health.DiskUse;
import kestrel.protocol.Decoder;
import kestrel.replication.watch.ClusterHealth;
import org.agrona.collections.LongHashSet;
import org.jspecify.annotations.Nullable;

/**
 * Schedules a funds leader's requests while a disk that holds its log is nearly full, so that no client can fill that with refusals.
 * It takes messages from the {@link Inbox} in periodic <em>servings</em>, and decides each connection's apart, to
 * measure the bytes that they log and charge those to its {@link LogQuota}.
 */
final class QuotaScheduler {
    /** The most portions that a serving decides. Each is of one connection, which is then charged. */
    private static final int SERVING_PORTIONS = 512;

    private static final int PORTION_BYTES = 4096;

    interface Rounds {
        /** Adds the message that was last taken from the inbox to the next round. */
        void add(Decoder message);

        /** Runs that round to its end, and returns the bytes of the log that its senders are charged for. */
        int runAlone(long nowNanos);
    }

    /** The connections that have messages in the queue, and the keys that have some which their quota allows. It never changes. */
    record Waiting(LongHashSet keys, LongHashSet connections) {
        static final Waiting NOBODY = new Waiting(new LongHashSet(), new LongHashSet());
    }

    private final ClusterHealth health;
    private final Inbox inbox;
    private final Rounds rounds;
    private final LogQuota quota = new LogQuota();

    private boolean isOn;

    // What waited under quotas takes some rounds to decide once they have ended.
    private long lingersUntilNanos;
    private boolean holdsTimers;
    /** Found once for all of a serving's rounds. A crowd takes longer to list than a round to run. */
    private @Nullable Waiting ofServing;

    QuotaScheduler(ClusterHealth health, Inbox inbox, Rounds rounds) {
        this.health = health;
        this.inbox = inbox;
        this.rounds = rounds;
    }

    /** Call it every turn. */
    void observe(long nowNanos) {
        isOn = health.roomForRefusals() != DiskUse.AMPLE;
        lingersUntilNanos = isOn ? nowNanos + LogQuota.LONGEST_GAP_NANOS : lingersUntilNanos;
        holdsTimers = nowNanos < lingersUntilNanos;
        inbox.setUnderQuota(isOn);
    }

    boolean isOn() {
        return isOn;
    }

    /** Of the next serving. */
    long dueAtNanos() {
        return quota.dueAtNanos();
    }

    /** The caller then seals all of it together. */
    void serve(long nowNanos) {
        quota.serve(nowNanos, health.roomForRefusals());
        ofServing = findWaiting();
        while (inbox.hasAnyAhead()) {
            rounds.add(inbox.take());
        }
        rounds.runAlone(nowNanos);
        long[] keys = inbox.keys();
        for (long key : keys) {
            long left = Math.max(1, SERVING_PORTIONS / keys.length);
            for (long connection : inbox.connectionsOf(key)) {
                for (; left > 0 && mayGoOn(key, connection); left--) {
                    servePortion(key, connection, nowNanos);
                    inbox.passTurn(key, connection);
                }
                if (!mayGoOn(key, connection)) {
                    // Engines that reconnect would otherwise fill their key's share of the queue.
                    inbox.dropIfAbandoned(key, connection);
                }
            }
        }
        ofServing = null;
        quota.endServing();
    }

    /** Tells the machine whose messages are waiting, so that their timers do not fire for that. */
    void describe(Round round) {
        round.waiting = ofServing != null ? ofServing : holdsTimers ? findWaiting() : Waiting.NOBODY;
    }

    private Waiting findWaiting() {
        Waiting found = new Waiting(new LongHashSet(), new LongHashSet());
        for (long key : inbox.keys()) {
            for (long connection : inbox.connectionsOf(key)) {
                found.connections.add(connection);
                if (mayGoOn(key, connection)) {
                    found.keys.add(key);
                }
            }
        }
        return found;
    }

    private void servePortion(long key, long connection, long nowNanos) {
        long downTo = inbox.bytes() - PORTION_BYTES;
        while (mayGoOn(key, connection) && inbox.bytes() > downTo) {
            rounds.add(inbox.takeOf(key, connection));
        }
        quota.charge(key, connection, rounds.runAlone(nowNanos));
    }

    private boolean mayGoOn(long key, long connection) {
        return inbox.has(key, connection) && quota.allows(key, connection, inbox.claimOf(key, connection));
    }
}
