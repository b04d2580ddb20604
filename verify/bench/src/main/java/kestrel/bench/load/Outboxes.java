package kestrel.bench.load;

import java.util.ArrayDeque;
import java.util.Objects;
import kestrel.protocol.Request;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.collections.IntArrayQueue;

/**
 * The requests that a sender's connections cannot take yet. Each connection's wait in order, and apart from the others', since a
 * trader whose connection is full or down does not hold up another trader.
 */
final class Outboxes {
    interface Outlet {
        /** Called once for a request, just before it is first offered. */
        void onTurn(Request request, long flight);

        boolean offer(int connection, Request request, long flight);
    }

    private record Held(Request request, long flight) {}

    private final int connections;
    private final Outlet outlet;

    /** The first of each queue has been offered before. */
    private final Int2ObjectHashMap<ArrayDeque<Held>> held = new Int2ObjectHashMap<>();

    private final IntArrayQueue turns = new IntArrayQueue(-1);

    Outboxes(int connections, Outlet outlet) {
        this.connections = connections;
        this.outlet = outlet;
    }

    boolean isEmpty() {
        return turns.isEmpty();
    }

    /** Whether no connection takes requests, so that there is no use in making more. */
    boolean areAllBlocked() {
        return turns.size() == connections;
    }

    /** Copies the request if it must wait. */
    void send(int connection, Request request, long flight) {
        ArrayDeque<Held> queue = isEmpty() ? null : held.get(connection);
        if (queue == null) {
            outlet.onTurn(request, flight);
            if (outlet.offer(connection, request, flight)) {
                return;
            }
            queue = new ArrayDeque<>();
            held.put(connection, queue);
            turns.addInt(connection);
        }
        queue.add(new Held(new Request().copyFrom(request), flight));
    }

    /** Offers each connection what waits for it, in turn. Returns false if it stopped because {@code most} had been taken. */
    boolean offerAgain(int most) {
        int left = most;
        for (int untried = turns.size(); untried > 0 && left > 0; untried--) {
            int connection = turns.pollInt();
            ArrayDeque<Held> queue = Objects.requireNonNull(held.get(connection));
            Held next = queue.peek();
            while (next != null && left > 0 && outlet.offer(connection, next.request, next.flight)) {
                left--;
                queue.remove();
                next = queue.peek();
                if (next != null) {
                    outlet.onTurn(next.request, next.flight);
                }
            }
            if (next == null) {
                held.remove(connection);
            } else {
                turns.addInt(connection);
            }
        }
        return left > 0;
    }
}
