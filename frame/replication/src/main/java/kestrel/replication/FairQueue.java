package kestrel.replication;

import java.util.ArrayDeque;
import java.util.function.LongConsumer;
import kestrel.protocol.Decoder;
import kestrel.protocol.funds.Envelope;
import kestrel.protocol.funds.RequestRun;
import org.agrona.collections.Long2ObjectHashMap;

/**
 * Messages that wait behind a backlog. Keys take turns with equal credits of bytes, and so do the connections of each key,
 * so whoever sends most waits longest. One connection's messages keep their order.
 */
final class FairQueue {
    private static final int CREDIT_BYTES = 4096;
    /** A request that is like the one before it takes a few bytes, and costs as much as any other. */
    private static final int LEAST_REQUEST_BYTES = 20;

    record Message(int origin, long serial, Decoder bytes, int weight) {}

    /** All that waits, one key's part of that, or one connection's. Only the last holds messages. */
    private static final class Line {
        final long id;
        final Long2ObjectHashMap<Line> parts = new Long2ObjectHashMap<>();
        final ArrayDeque<Line> turns = new ArrayDeque<>(1);
        final ArrayDeque<Message> messages = new ArrayDeque<>(1);
        long bytes;
        long creditBytes = CREDIT_BYTES;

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
    private final Envelope sender = new Envelope();
    private final RequestRun run = new RequestRun();

    long bytes() {
        return all.bytes;
    }

    void add(int origin, long serial, Decoder message) {
        byte[] bytes = new byte[message.remaining()];
        System.arraycopy(message.array(), message.offset(), bytes, 0, bytes.length);
        sender.read(message);
        int requests = RequestRun.isNext(message) ? run.checkMessage(message) : 0;
        int weight = Math.max(bytes.length, requests * LEAST_REQUEST_BYTES);
        Line key = all.part(sender.keyTag());
        Line connection = key.part((long) origin << 40 ^ sender.connection);
        connection.messages.add(new Message(origin, serial, Decoder.of(bytes), weight));
        connection.bytes += weight;
        key.bytes += weight;
        all.bytes += weight;
    }

    Message take() {
        return all.take();
    }

    void forEachKeyOver(long bytes, LongConsumer keyTags) {
        all.turns.stream().filter(key -> key.bytes > bytes).forEach(key -> keyTags.accept(key.id));
    }
}
