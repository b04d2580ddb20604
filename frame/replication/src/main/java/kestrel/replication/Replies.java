package kestrel.replication;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import kestrel.pipeline.mesh.Link;
import kestrel.pipeline.mesh.MessageType;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import kestrel.protocol.Rulebook;
import kestrel.protocol.funds.KeyHold;
import org.jspecify.annotations.Nullable;

/** A leader's replies to gateways, each held until the batch in which it was made has committed. */
final class Replies {
    /** With this much yet to reach a gateway, long replies wait. */
    static final int CONGESTED_BYTES = 1 << 20;

    private static final int LASTING = 1;
    /** A standby or the order log may be away for hours. The oldest replies are then dropped, whose callers have long given up. */
    private static final int MOST_AWAITING_BYTES = 16 << 20;

    private record Lasting(long batchEnd, int origin, Encoder message) {
        private static final int OVERHEAD_BYTES = 100;

        int bytes() {
            return message.size() + OVERHEAD_BYTES;
        }
    }

    private static final class Held {
        final Encoder messages = new Encoder();
        long batchEnd;
    }

    private final Map<Link, Integer> origins = new LinkedHashMap<>();
    private final List<@Nullable Link> links = new ArrayList<>();
    private final ArrayDeque<Held> sealed = new ArrayDeque<>();
    private final ArrayDeque<Held> unused = new ArrayDeque<>();
    private final ArrayDeque<Lasting> awaitingCopies = new ArrayDeque<>();
    private long awaitingBytes;
    private long heldBytes;
    private final Decoder reader = new Decoder();
    private final Decoder message = new Decoder();

    int origin(Link link) {
        Integer known = origins.get(link);
        if (known != null) {
            return known;
        }
        origins.put(link, links.size());
        links.add(link);
        return links.size() - 1;
    }

    /** Returns the origin that the link was, or null. */
    @Nullable
    Integer forget(Link link) {
        Integer origin = origins.remove(link);
        if (origin != null) {
            links.set(origin, null);
        }
        return origin;
    }

    boolean isOpen(int origin) {
        return links.get(origin) != null;
    }

    /** Counts what is held for all gateways, and what each one's link has yet to send. */
    void findCongested(BitSet into) {
        into.clear();
        for (int origin = 0; origin < links.size(); origin++) {
            Link link = links.get(origin);
            into.set(origin, link != null && heldBytes + link.unsentBytes() > CONGESTED_BYTES);
        }
    }

    /** Needs no commit, as it says nothing of any request. */
    void holdKey(long keyTag, long bytes) {
        for (Link link : origins.keySet()) {
            if (bytes == 0 || link.peerKnows(Rulebook.V0_8)) {
                sendHold(link, keyTag, bytes);
            }
        }
    }

    /** One that {@link FairQueue#idOf} names. */
    void holdConnection(long id) {
        sendHold(links.get(FairQueue.originOf(id)), FairQueue.connectionOf(id), KeyHold.BRIEF);
    }

    /** Has its gateway close one that {@link FairQueue#idOf} names. */
    void closeConnection(long id) {
        sendHold(links.get(FairQueue.originOf(id)), FairQueue.connectionOf(id), KeyHold.CLOSING);
    }

    private static void sendHold(@Nullable Link link, long tag, long bytes) {
        if (link != null) {
            KeyHold.write(tag, bytes, link.begin(MessageType.CLIENT_TRAFFIC));
            link.send();
        }
    }

    /** @param lasting whether the reply must also wait for any order log and standby site */
    static void write(int origin, boolean lasting, Encoder message, Encoder to) {
        to.varint(origin << 1 | (lasting ? LASTING : 0)).blob(message);
    }

    /** Takes a batch's replies, as {@link #write} wrote them. */
    void hold(Encoder messages, long batchEnd) {
        if (!messages.isEmpty()) {
            Held held = unused.isEmpty() ? new Held() : unused.pop();
            held.messages.raw(messages);
            held.batchEnd = batchEnd;
            heldBytes += messages.size();
            sealed.add(held);
        }
    }

    /** @param lastingEnd the end of what any order log and standby site both have */
    void release(long commit, long lastingEnd) {
        while (!awaitingCopies.isEmpty() && awaitingCopies.getFirst().batchEnd <= lastingEnd) {
            Lasting due = awaitingCopies.removeFirst();
            awaitingBytes -= due.bytes();
            send(links.get(due.origin), message.wrap(due.message));
        }
        while (!sealed.isEmpty() && sealed.getFirst().batchEnd <= commit) {
            Held held = sealed.removeFirst();
            reader.wrap(held.messages);
            while (reader.hasRemaining()) {
                int address = reader.count();
                reader.blob(message);
                if ((address & LASTING) != 0 && held.batchEnd > lastingEnd) {
                    awaitCopies(
                            new Lasting(held.batchEnd, address >> 1, new Encoder(message.remaining()).raw(message)));
                } else {
                    send(links.get(address >> 1), message);
                }
            }
            heldBytes -= held.messages.size();
            held.messages.clear();
            unused.push(held);
        }
    }

    private void awaitCopies(Lasting reply) {
        awaitingCopies.add(reply);
        awaitingBytes += reply.bytes();
        while (awaitingBytes > MOST_AWAITING_BYTES) {
            awaitingBytes -= awaitingCopies.removeFirst().bytes();
        }
    }

    private static void send(@Nullable Link link, Decoder reply) {
        if (link != null) {
            link.begin(MessageType.CLIENT_TRAFFIC).raw(reply);
            link.send();
        }
    }
}
