package kestrel.client;

import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import kestrel.platform.Address;
import kestrel.protocol.client.GatewayMessage.Dedicated;
import org.jspecify.annotations.Nullable;

/**
 * What the clients of one thread know of each gateway together. A thread with thousands of clients can fall behind on its own sockets.
 * If each client then took its gateway for silent and dialled another, the thread would fall further behind.
 */
final class SharedGateways {
    /** To one gateway. More would lengthen the thread's turns and use up its files, and would get no client in sooner. */
    static final int MOST_LOGONS = 256;

    /** So many connections that break with no frame between them show that their gateway has ended. */
    static final int BREAKS_OF_AN_END = 8;

    /** One gateway. */
    static final class View {
        /** A frame has come from it in this turn. */
        boolean isHeard;

        private long heardNanos = Long.MIN_VALUE;

        /** The last that it asked for. */
        long paceNanos;

        /** What it said at the last logon, if anything. */
        @Nullable
        Dedicated dedicated;

        private final ArrayDeque<BooleanSupplier> queue = new ArrayDeque<>(0);
        private final ArrayDeque<BooleanSupplier> hurried = new ArrayDeque<>(0);
        private int logons;

        /** Wakes each client whose session it carries. */
        final Set<Runnable> users = new LinkedHashSet<>();

        private int breaks;

        /** For any of its bytes, also on a connection that carries no session. */
        void onAlive() {
            breaks = 0;
        }

        /** A connection that carried a session has closed. */
        void onBreak() {
            if (++breaks == BREAKS_OF_AN_END) {
                users.forEach(Runnable::run);
            }
        }

        /** The system takes over 100 ms to close a killed gateway's thousands of sockets. The first few tell what the rest will. */
        boolean hasEnded() {
            return breaks >= BREAKS_OF_AN_END;
        }

        /** When any of the clients last heard from it. In a long turn, those that have just heard may not have had their step yet. */
        long heardNanos(long nowNanos) {
            if (isHeard) {
                isHeard = false;
                heardNanos = nowNanos;
            }
            return heardNanos;
        }

        boolean isDedicatedOtherwise(@Nullable Dedicated told) {
            return dedicated != null && (told == null || told.partition() != dedicated.partition());
        }

        /** Runs {@code dial} now, or once its turn has come. If that returns true, {@link #endLogon} must follow. */
        void dialInTurn(BooleanSupplier dial) {
            queue.add(dial);
            dialQueued();
        }

        /** The same for a client that waits for an answer, which goes ahead of those that do not. */
        void dialSooner(BooleanSupplier dial) {
            hurried.add(dial);
            dialQueued();
        }

        void endLogon() {
            logons--;
            dialQueued();
        }

        private void dialQueued() {
            while (logons < MOST_LOGONS && !(hurried.isEmpty() && queue.isEmpty())) {
                if ((hurried.isEmpty() ? queue : hurried).removeFirst().getAsBoolean()) {
                    logons++;
                }
            }
        }
    }

    private final Map<Address, View> views = new HashMap<>();

    View of(Address gateway) {
        return views.computeIfAbsent(gateway, _ -> new View());
    }
}
