package kestrel.pipeline.stream;

import kestrel.log.Cursor;
import kestrel.pipeline.mesh.Link;
import kestrel.pipeline.mesh.MessageType;
import kestrel.platform.Agent;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import kestrel.protocol.Stamp;
import org.jspecify.annotations.Nullable;

/** A consumer's subscription to one replica of a log. An active one brings entries; a standby only says where it ends. */
final class UpstreamReplica {
    private static final long RETRY_NANOS = 100_000_000;

    final PeerProbe peer;
    final Link link;
    /** The end of the replica's log and its watermark, as last heard. */
    long tipPosition;

    long tipWatermark;
    /** Until when it is not preferred, because it was slow. */
    long shunnedUntil = Long.MIN_VALUE;
    /** Until when it is not taken back from a sound replica, because it was away or behind. */
    long onProbationUntil = Long.MIN_VALUE;

    boolean answered;
    boolean hasEverAnswered;
    boolean live;
    boolean busy;
    boolean repairing;

    @Nullable
    StreamEnd ended;

    private final Upstream stream;
    private final int slot;
    private long serial;
    private int generation;
    private long retryAt;
    private final PinSender pins = new PinSender();

    UpstreamReplica(Upstream stream, PeerProbe peer, int slot) {
        this.stream = stream;
        this.peer = peer;
        link = peer.link;
        this.slot = slot;
    }

    int slot() {
        return slot;
    }

    boolean isCurrent(long messageSerial) {
        return serial == messageSerial && isSubscribed();
    }

    boolean isSubscribed() {
        return serial != 0 && link.isOpen() && link.generation() == generation;
    }

    /** Subscribed and known to serve the stream. */
    boolean isServing() {
        return answered && isSubscribed();
    }

    /** How far it was behind another when both were last heard, in the log's own time. */
    long nanosBehind(UpstreamReplica other) {
        return tipPosition >= other.tipPosition
                ? 0
                : Stamp.micros(other.tipWatermark - Math.min(tipWatermark, other.tipWatermark)) * 1000;
    }

    /** Whether there is nothing against taking entries from it. */
    boolean isSound() {
        return isServing() && live && !busy && ended == null && !peer.isSuspect();
    }

    /** When to subscribe again, if it is not subscribed. */
    long retryAt() {
        return link.isOpen() ? retryAt : Agent.IDLE;
    }

    /** A window of zero makes it a standby. */
    void subscribe(long newSerial, StreamSpec spec, @Nullable Cursor from, long window) {
        answered &= isSubscribed();
        serial = newSerial;
        generation = link.generation();
        Encoder out =
                link.begin(MessageType.SUBSCRIBE).varint(slot).varint(serial).varint(window);
        spec.write(out);
        out.flag(from != null);
        if (from != null) {
            from.write(out);
        }
        out.flag(stream.isUnproven(from));
        link.send();
    }

    void grant(long totalBytes) {
        link.begin(MessageType.CREDIT).varint(slot).varint(totalBytes);
        link.send();
    }

    void checkChain(Cursor cursor) {
        cursor.write(link.begin(MessageType.CHECK_CHAIN).varint(slot));
        link.send();
    }

    void pin(String service, String consumer, long position) {
        pins.send(link, service, consumer, position);
    }

    void unsubscribe() {
        if (isSubscribed()) {
            link.begin(MessageType.UNSUBSCRIBE).varint(slot);
            link.send();
        }
        serial = 0;
    }

    void onData(Decoder message) {
        int flags = message.u8();
        live = (flags & Subscription.LIVE) != 0;
        busy = (flags & Subscription.BUSY) != 0;
        tipPosition = message.varint();
        tipWatermark = message.i64();
        answered = true;
        hasEverAnswered = true;
        stream.stir();
        boolean reads = message.hasRemaining() && stream.onEntries(this, message);
        if (ended != StreamEnd.UNREADABLE || reads) {
            ended = null;
        }
    }

    void onEnd(StreamEnd why, long nowNanos) {
        serial = 0;
        answered = false;
        repairing = why == StreamEnd.REPAIRING;
        ended = repairing ? StreamEnd.UNREADABLE : why;
        retryAt = nowNanos + RETRY_NANOS;
        stream.onCopyEnded();
    }
}
