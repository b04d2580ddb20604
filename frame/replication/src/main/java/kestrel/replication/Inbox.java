package kestrel.replication;

import java.util.ArrayDeque;
import java.util.function.LongConsumer;
import kestrel.platform.Agent;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import kestrel.protocol.funds.Call;
import kestrel.protocol.funds.Envelope;
import kestrel.protocol.funds.KeyHold;
import org.agrona.collections.LongHashSet;
import org.jspecify.annotations.Nullable;

/**
 * Gateways' messages that a leader has read and not yet decided. They go oldest first, until there is a backlog. Those that come
 * behind one go through a {@link FairQueue}, and the gateways hold each key to its part of that ({@link KeyShares}).
 * So overload makes the heavy sender wait, and refuses nobody.
 */
final class Inbox {
    private static final int PAGE_BYTES = 64 * 1024;
    /** Under a log quota a connection is held with this much waiting. */
    private static final long QUOTA_SHARE_BYTES = 16 << 10;

    /** Holds keep the queue well below this, unless a crowd's first messages come together. */
    static final long MAX_BYTES = 32 << 20;

    /** Enough for a connection to attach, cancel and renew its timers, however much its key has waiting. */
    private static final long UNCUT_BYTES = 1024;

    // A queue that stays this long for this time is a flood, and not a burst or the resends after a failover.
    static final long FLOOD_BYTES = 512 << 10;
    private static final long FLOOD_NANOS = 500_000_000;

    private final ArrayDeque<Encoder> pages = new ArrayDeque<>();
    private final ArrayDeque<Encoder> spares = new ArrayDeque<>();
    private final Decoder reader = new Decoder();
    private final Decoder message = new Decoder();
    private final FairQueue behind = new FairQueue();
    private final EarlyMessages early = new EarlyMessages();
    private final LongHashSet takenOutOfTurn = new LongHashSet();
    /** The connections whose messages are dropped until they close, as {@link FairQueue#idOf} names them. */
    private final LongHashSet cutOff = new LongHashSet();

    private final Envelope sender = new Envelope();
    private final MessageCosts costs = new MessageCosts();
    private final KeyShares shares = new KeyShares(behind);
    private final long backlogBytes;
    private long lastSerial;
    private long takenUpTo;
    private long holdAtNanos = Long.MIN_VALUE;
    private long longSinceNanos = Long.MAX_VALUE;
    private boolean flooded;
    private boolean isUnderQuota;
    private int taken;
    private int origin;
    private int takenCost;
    private long bytes;
    private long cost;

    Inbox(long backlogBytes) {
        this.backlogBytes = backlogBytes;
    }

    long bytes() {
        return bytes + behind.bytes();
    }

    /** Of all that waits. See {@link MessageCosts}. */
    long cost() {
        return cost;
    }

    boolean hasBacklog() {
        return isUnderQuota
                || cost >= backlogBytes
                || bytes >= Math.max(backlogBytes, FLOOD_BYTES)
                || behind.bytes() > 0;
    }

    /** While {@link LogQuota} hold, every message waits by key. */
    void setUnderQuota(boolean underQuota) {
        isUnderQuota = underQuota;
    }

    /** Whether some came before the backlog, and must go before {@link #takeOf} is used. */
    boolean hasAnyAhead() {
        return bytes > 0;
    }

    long[] keys() {
        return behind.keys();
    }

    long[] connectionsOf(long keyTag) {
        return behind.connectionsOf(keyTag);
    }

    boolean has(long keyTag, long connection) {
        return behind.has(keyTag, connection);
    }

    Decoder takeOf(long keyTag, long connection) {
        return noteTaken(behind.takeOf(keyTag, connection));
    }

    LogQuota.Claim claimOf(long keyTag, long connection) {
        return behind.claimOf(keyTag, connection);
    }

    /** If the connection has closed, its messages are lost as they would be with its link. Only the news of its end stays. */
    void dropIfAbandoned(long keyTag, long connection) {
        while (behind.has(keyTag, connection) && behind.isAbandoned(keyTag, connection)) {
            takeOf(keyTag, connection);
        }
    }

    /**
     * Call it after each {@link #add} under a log quota, when nothing may be decided to make room. Holds come too late for a crowd, so
     * a heavy sender loses what it has waiting and all that follows, as if its connection had broken, and that must then be closed.
     */
    void cutOffIfOverflowing(LongConsumer close) {
        long key = behind.lastKey();
        long connection = behind.lastConnection();
        if (bytes() > MAX_BYTES && behind.isHeavy(key, connection, UNCUT_BYTES, MAX_BYTES)) {
            while (behind.has(key, connection)) {
                takeOf(key, connection);
            }
            cutOff.add(connection);
            close.accept(connection);
        }
    }

    void onOriginClosed(int closed) {
        cutOff.removeIfLong(connection -> FairQueue.originOf(connection) == closed);
    }

    private boolean isCutOff(int from, Decoder received) {
        sender.read(message.wrap(received.array(), received.offset(), received.remaining()));
        long connection = FairQueue.idOf(from, sender.connection);
        if (Call.Hangup.isNext(message)) {
            cutOff.remove(connection);
        }
        return cutOff.contains(connection);
    }

    void passTurn(long keyTag, long connection) {
        behind.passTurn(keyTag, connection);
    }

    boolean isFlooded() {
        return flooded;
    }

    /** Messages are numbered from one, as they are added. Every one up to this number has been taken. */
    long takenUpTo() {
        return takenUpTo;
    }

    /**
     * Call it every turn, and by the time that it returns. It names whom the gateways must hold, as often as that has to be
     * repeated. Under a log quota a queue hardly moves, and a key that was held could not cancel, so its connections are held first.
     */
    long tend(long nowNanos, KeyShares.Grants holdKey, LongConsumer holdConnection) {
        shares.measure(isUnderQuota, nowNanos);
        boolean isLong = bytes() > Math.min(FLOOD_BYTES, shares.roomBytes() / 2);
        longSinceNanos = isLong ? Math.min(longSinceNanos, nowNanos) : Long.MAX_VALUE;
        flooded = nowNanos - FLOOD_NANOS >= longSinceNanos;
        boolean holdsConnections = isUnderQuota && behind.bytes() > FLOOD_BYTES;
        if (!holdsConnections && !shares.isRationing()) {
            return Agent.IDLE;
        }
        if (nowNanos >= holdAtNanos) {
            holdAtNanos = nowNanos + KeyHold.REPEAT_NANOS;
            shares.ration(nowNanos, holdKey);
            if (holdsConnections) {
                behind.forEachConnectionOver(QUOTA_SHARE_BYTES, key -> !shares.isRationed(key), holdConnection);
            }
        }
        return holdAtNanos;
    }

    boolean isEmpty() {
        return bytes() == 0;
    }

    /** Returns the part of the message that may go ahead of a backlog, if there is one. See {@link EarlyMessages}. */
    @Nullable
    Encoder add(int from, Decoder received) {
        if (!cutOff.isEmpty() && isCutOff(from, received)) {
            return null;
        }
        lastSerial++;
        boolean waitsBehind = hasBacklog();
        int itsCost = costs.of(received);
        cost += itsCost;
        if (waitsBehind) {
            early.start(lastSerial, takenUpTo);
            behind.add(from, lastSerial, itsCost, received, early);
            if (isUnderQuota) {
                // A cancel that went ahead would be charged to nobody, even if it were refused.
                early.forget();
            }
            return early.found();
        }
        Encoder page = pages.peekLast();
        if (page == null || page.size() >= PAGE_BYTES) {
            page = spares.isEmpty() ? new Encoder() : spares.pop();
            pages.add(page);
        }
        bytes -= page.size();
        bytes += page.varint(from)
                .varint(itsCost)
                .varint(received.remaining())
                .raw(received)
                .size();
        return null;
    }

    /** Removes the message whose turn it is, which is valid until the next call to this object. */
    Decoder take() {
        if (bytes == 0) {
            return noteTaken(behind.take());
        }
        takenUpTo++;
        Encoder page = pages.getFirst();
        reader.wrap(page.array(), taken, page.size() - taken);
        origin = reader.count();
        takenCost = reader.count();
        cost -= takenCost;
        reader.blob(message);
        bytes -= reader.offset() - taken;
        taken = reader.offset();
        if (taken == page.size()) {
            taken = 0;
            pages.removeFirst();
            // A dropped page would be garbage too large for any routine collection, after every burst.
            spares.push(page.clear());
        }
        return message;
    }

    private Decoder noteTaken(FairQueue.Message next) {
        origin = next.origin;
        takenCost = next.cost;
        cost -= takenCost;
        shares.onTaken(next.weight);
        takenOutOfTurn.add(next.serial);
        while (takenOutOfTurn.remove(takenUpTo + 1)) {
            takenUpTo++;
        }
        return message.wrap(next.bytes, 0, next.length);
    }

    /** Of the message taken last. */
    int takenCost() {
        return takenCost;
    }

    /** Where the message taken last came from. */
    int origin() {
        return origin;
    }
}
