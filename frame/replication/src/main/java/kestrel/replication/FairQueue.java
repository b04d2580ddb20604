package kestrel.replication;

import java.util.ArrayDeque;
import java.util.List;
import java.util.function.LongConsumer;
import java.util.function.LongPredicate;
import java.util.stream.Stream;
import kestrel.protocol.Decoder;
import kestrel.protocol.funds.Call;
import kestrel.protocol.funds.Envelope;
import kestrel.protocol.funds.KeyHold;
import kestrel.protocol.funds.RequestRun;
import kestrel.protocol.funds.SessionStoreCall;
import org.agrona.BitUtil;
import org.agrona.collections.Long2ObjectHashMap;

/**
 * Messages that wait behind a backlog. Keys take turns with equal credits of bytes, and so do the connections of each key,
 * so whoever sends most waits longest. One connection's messages keep their order.
 */
final class FairQueue {
    private static final int CREDIT_BYTES = 4096;
    private static final int CONNECTION_BITS = 40;

    /** A FIX session's block with a few reports is shorter. */
    private static final int LARGE_CALL_BYTES = 1024;

    /** Reused, since one that waits outlives the young collections, and as garbage would then fill the heap. */
    static final class Message {
        final byte[] bytes;
        int length;
        int weight;
        int cost;
        int origin;
        long serial;
        LogQuota.Claim claim = LogQuota.Claim.ORDINARY;

        private Message(int capacity) {
            bytes = new byte[capacity];
        }
    }

    /** All that waits, one key's part of that, or one connection's. Only the last holds messages. */
    private static final class Line {
        final long id;
        final Long2ObjectHashMap<Line> parts = new Long2ObjectHashMap<>();
        final ArrayDeque<Line> turns = new ArrayDeque<>(1);
        final ArrayDeque<Message> messages = new ArrayDeque<>(1);
        long bytes;
        long creditBytes = CREDIT_BYTES;
        boolean hasHungUp;

        Line(long id) {
            this.id = id;
        }

        Line part(long partId) {
            Line part = parts.get(partId);
            if (part == null) {
                part = new Line(partId);
                parts.put(partId, part);
                turns.add(part);
            }
            return part;
        }

        Message take() {
            Message message = turns.isEmpty() ? messages.remove() : takeInTurn();
            bytes -= message.weight;
            creditBytes -= message.weight;
            return message;
        }

        private Message takeInTurn() {
            while (turns.element().creditBytes <= 0) {
                turns.element().creditBytes += CREDIT_BYTES;
                turns.add(turns.remove());
            }
            Message message = turns.element().take();
            if (turns.element().bytes == 0) {
                parts.remove(turns.remove().id);
            }
            return message;
        }
    }

    private final Line all = new Line(0);
    /** By the power of two that is their capacity. */
    private final List<ArrayDeque<Message>> spares =
            Stream.generate(ArrayDeque<Message>::new).limit(Integer.SIZE).toList();

    private long spareBytes;
    private long lastKey;
    private long lastConnection;
    private final Envelope sender = new Envelope();
    private final RequestRun run = new RequestRun();

    long bytes() {
        return all.bytes;
    }

    void add(int origin, long serial, int cost, Decoder message, EarlyMessages early) {
        Message copy = withRoomFor(message.remaining());
        copy.origin = origin;
        copy.serial = serial;
        copy.cost = cost;
        copy.length = message.remaining();
        System.arraycopy(message.array(), message.offset(), copy.bytes, 0, copy.length);
        sender.read(message);
        Line key = all.part(sender.keyTag());
        Line connection = key.part(idOf(origin, sender.connection));
        lastKey = key.id;
        lastConnection = connection.id;
        connection.hasHungUp = Call.Hangup.isNext(message);
        early.onEnvelope(connection.id, copy.bytes, copy.length - message.remaining());
        weigh(copy, message, early);
        connection.messages.add(copy);
        connection.bytes += copy.weight;
        key.bytes += copy.weight;
        all.bytes += copy.weight;
    }

    /** The key of the message that was added last. */
    long lastKey() {
        return lastKey;
    }

    /** Likewise, as {@link #idOf} names it. */
    long lastConnection() {
        return lastConnection;
    }

    /** Whether a connection that is open has over {@code leastBytes} waiting, and its key over an equal part of {@code allBytes}. */
    boolean isHeavy(long keyTag, long connection, long leastBytes, long allBytes) {
        Line key = all.parts.get(keyTag);
        Line line = key == null ? null : key.parts.get(connection);
        return line != null && !line.hasHungUp && line.bytes > leastBytes && key.bytes > allBytes / all.parts.size();
    }

    private void weigh(Message copy, Decoder message, EarlyMessages early) {
        int requests = 0;
        if (RequestRun.isNext(message)) {
            boolean onlyCancels = true;
            run.readHeader(message);
            early.onRun(run);
            for (; run.next(message); requests++) {
                early.onRequest(run.request);
                onlyCancels &= run.request.cancels();
            }
            copy.claim = onlyCancels ? LogQuota.Claim.CANCELS : LogQuota.Claim.ORDINARY;
        } else {
            early.onCall(message);
            boolean large = message.remaining() > LARGE_CALL_BYTES || SessionStoreCall.Open.isNext(message);
            copy.claim = large ? LogQuota.Claim.LARGE : LogQuota.Claim.ORDINARY;
        }
        copy.weight = KeyHold.weight(copy.length, requests);
    }

    /** The message is valid until the next {@link #add}. */
    Message take() {
        return recycled(all.take());
    }

    long[] keys() {
        return all.turns.stream().mapToLong(key -> key.id).toArray();
    }

    /** Those of a key that has something waiting, in turn, as {@link #idOf} names them. */
    long[] connectionsOf(long keyTag) {
        return all.parts.get(keyTag).turns.stream()
                .mapToLong(connection -> connection.id)
                .toArray();
    }

    static long idOf(int origin, long connection) {
        return (long) origin << CONNECTION_BITS ^ connection;
    }

    static int originOf(long id) {
        return (int) (id >>> CONNECTION_BITS);
    }

    /** The gateway's own number for it. */
    static long connectionOf(long id) {
        return id ^ idOf(originOf(id), 0);
    }

    boolean has(long keyTag, long connection) {
        Line key = all.parts.get(keyTag);
        return key != null && key.parts.containsKey(connection);
    }

    /** Of the next message of a connection that has some. */
    LogQuota.Claim claimOf(long keyTag, long connection) {
        return all.parts.get(keyTag).parts.get(connection).messages.element().claim;
    }

    /** Whether it has closed, and has messages ahead of the one that says so. */
    boolean isAbandoned(long keyTag, long connection) {
        Line line = all.parts.get(keyTag).parts.get(connection);
        return line.hasHungUp && line.messages.size() > 1;
    }

    /** As {@link #take}, for a connection that has some. */
    Message takeOf(long keyTag, long connection) {
        Line key = all.parts.get(keyTag);
        Line line = key.parts.get(connection);
        Message message = line.messages.remove();
        line.bytes -= message.weight;
        key.bytes -= message.weight;
        all.bytes -= message.weight;
        if (line.bytes == 0) {
            key.turns.remove(key.parts.remove(connection));
        }
        if (key.bytes == 0) {
            all.turns.remove(all.parts.remove(keyTag));
        }
        return recycled(message);
    }

    /** Puts the connection behind its key's others. */
    void passTurn(long keyTag, long connection) {
        if (has(keyTag, connection)) {
            Line key = all.parts.get(keyTag);
            key.turns.remove(key.parts.get(connection));
            key.turns.add(key.parts.get(connection));
        }
    }

    private Message recycled(Message message) {
        if (spareBytes < Inbox.MAX_BYTES) {
            spares.get(Integer.numberOfTrailingZeros(message.bytes.length)).push(message);
            spareBytes += message.bytes.length;
        }
        return message;
    }

    long bytesOf(long keyTag) {
        Line key = all.parts.get(keyTag);
        return key == null ? 0 : key.bytes;
    }

    void forEachKeyOver(long bytes, LongConsumer keyTags) {
        all.turns.stream().filter(key -> key.bytes > bytes).forEach(key -> keyTags.accept(key.id));
    }

    void forEachConnectionOver(long bytes, LongPredicate ofKey, LongConsumer connections) {
        all.turns.stream()
                .filter(key -> key.bytes > bytes && ofKey.test(key.id))
                .flatMap(key -> key.turns.stream())
                .filter(connection -> connection.bytes > bytes)
                .forEach(connection -> connections.accept(connection.id));
    }

    private Message withRoomFor(int length) {
        int capacity = BitUtil.findNextPositivePowerOfTwo(length);
        Message spare = spares.get(Integer.numberOfTrailingZeros(capacity)).poll();
        spareBytes -= spare == null ? 0 : capacity;
        return spare == null ? new Message(capacity) : spare;
    }
}
