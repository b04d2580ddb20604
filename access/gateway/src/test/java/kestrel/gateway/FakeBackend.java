package kestrel.gateway;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;
import kestrel.history.Page;
import kestrel.history.Search;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import kestrel.protocol.Key;
import kestrel.protocol.Venue;
import kestrel.protocol.client.GatewayMessage.Dedicated;
import kestrel.protocol.funds.Envelope;
import kestrel.protocol.funds.KeyHold;
import kestrel.protocol.funds.RequestRun;
import org.jspecify.annotations.Nullable;

/** One gateway's view of a {@link FakeVenue}, which a test can cut or hold back. */
final class FakeBackend implements Backend {
    private static final long TICK_NANOS = 1_000_000;

    private record Parcel(int partition, Encoder bytes) {}

    private record Queued(long dueNanos, Parcel message) {}

    final Set<Integer> lostShards = new HashSet<>();
    /** The next message to funds throws. */
    boolean broken;

    List<FakeBackend> others = List.of();
    boolean fundsCut;
    int absentPartition = -1;
    boolean ledgerCut;
    boolean repliesHeld;
    boolean venueHeld;
    /** As when the shards' copies answer, but are not live yet. */
    boolean stampsUnknown;

    final List<Consumer<@Nullable Page>> heldSearches = new ArrayList<>();
    boolean holdsSearches;
    int stalledLedgerTwin = -1;
    boolean reportsHeld;
    long unsentBytes;
    int fullPartition = -1;
    /** How long requests wait in funds. Calls pass them. */
    long queueNanos;

    int dedicatedTo = Dedicated.NONE;
    long wantedPartitions = -1;
    int catchUpStreams;
    int forwarded;
    /** Messages to funds vanish, and nobody is told. */
    boolean losesMessages;

    @Nullable
    Key heldKey;

    /** How much more of the held key it takes. */
    long grantedBytes;

    List<Integer> holders = List.of(0, 1);

    int partitionsWithLeaders = FakeVenue.PARTITIONS;

    private final FakeVenue venue;
    private Supplier<Standing> reached = Standing::unfit;
    private final ArrayDeque<Parcel> replies = new ArrayDeque<>();
    private final ArrayDeque<Queued> queued = new ArrayDeque<>();
    private long latestNanos;
    private Object origin = new Object();
    private boolean leaderChanged;
    private @Nullable Venue heard;
    private @Nullable Listener listener;

    FakeBackend(FakeVenue venue) {
        this.venue = venue;
    }

    void cutOff(long connection) {
        Encoder closing = new Encoder();
        KeyHold.write(connection, KeyHold.CLOSING, closing);
        Objects.requireNonNull(listener).onReply(0, new Decoder().wrap(closing));
    }

    private void sendHold() {
        if (listener != null && heldKey != null) {
            Encoder hold = new Encoder();
            KeyHold.write(Envelope.keyTagOf(heldKey), grantedBytes, hold);
            for (int partition : holders) {
                listener.onReply(partition, new Decoder().wrap(hold));
            }
        }
    }

    /** Stops repeating the hold, after a last one with these bytes. */
    void endHold(long bytes) {
        grantedBytes = bytes;
        sendHold();
        heldKey = null;
    }

    /** Loses the replies under way. */
    void changeLeader() {
        origin = new Object();
        replies.clear();
        leaderChanged = true;
    }

    @Override
    public void start(Listener started) {
        listener = started;
    }

    @Override
    public Venue venue() {
        heard = (fundsCut || venueHeld) && heard != null ? heard : venue.venue;
        return heard;
    }

    @Override
    public boolean reachesFunds(int partition) {
        return !fundsCut && partition != absentPartition;
    }

    @Override
    public int dedicatedPartition(int partitions) {
        return dedicatedTo;
    }

    @Override
    public void wantPartitions(long partitions) {
        wantedPartitions = partitions;
    }

    @Override
    public boolean reachesLedger() {
        return !ledgerCut;
    }

    @Override
    public void askOtherGateways(BiConsumer<String, Standing> onAnswer) {
        others.forEach(other -> onAnswer.accept(
                "other", Standing.read(new Decoder().wrap(other.reached.get().write(new Encoder())))));
    }

    @Override
    public void answerOtherGateways(Supplier<Standing> logs) {
        reached = logs;
    }

    @Override
    public void askToVouch(Runnable vouched) {
        if (!fundsCut) {
            vouched.run();
        }
    }

    @Override
    public void send(int partition, Encoder message) {
        if (broken) {
            broken = false;
            throw new IllegalStateException("a bug");
        }
        forwarded++;
        Decoder in = Decoder.of(message.toArray());
        new Envelope().read(in);
        int length = in.remaining();
        int requests = new RequestRun().checkMessage(new Decoder().wrap(in.array(), in.offset(), length));
        grantedBytes = Math.max(0, grantedBytes - KeyHold.weight(length, requests));
        if (queueNanos > 0 && RequestRun.isNext(in)) {
            queued.add(new Queued(latestNanos + queueNanos, new Parcel(partition, new Encoder().raw(message))));
        } else {
            deliver(new Parcel(partition, message));
        }
    }

    private void deliver(Parcel message) {
        if (reachesFunds(message.partition) && !losesMessages) {
            venue.onMessage(origin, message.partition, Decoder.of(message.bytes.toArray()))
                    .forEach(reply -> replies.add(new Parcel(message.partition, reply)));
        }
    }

    @Override
    public long unsentBytes(int partition) {
        return partition == fullPartition ? Forwarder.PAUSE_BYTES + 1 : unsentBytes;
    }

    @Override
    public void searchLedger(Search search, int failures, Consumer<@Nullable Page> page) {
        if (holdsSearches) {
            heldSearches.add(failures % 2 == stalledLedgerTwin ? _ -> page.accept(null) : page);
        } else {
            page.accept(null);
        }
    }

    @Override
    public void hangUpOnLeader(int partition) {
        fullPartition = -1;
    }

    @Override
    public ShardStream openAtEnd(int shard) {
        return new Stream(shard, -1, 0);
    }

    @Override
    public ShardStream openAt(int shard, long position, int chain) {
        catchUpStreams++;
        return new Stream(shard, position, chain);
    }

    @Override
    public long step(long nowNanos) {
        latestNanos = nowNanos;
        while (!queued.isEmpty() && queued.element().dueNanos <= nowNanos) {
            deliver(queued.remove().message);
        }
        sendHold();
        for (int partition = 0; listener != null && leaderChanged && partition < partitionsWithLeaders; partition++) {
            listener.onLeader(partition);
        }
        leaderChanged = false;
        while (listener != null && !repliesHeld && !replies.isEmpty()) {
            Parcel reply = replies.remove();
            listener.onReply(reply.partition, new Decoder().wrap(reply.bytes));
        }
        return nowNanos + TICK_NANOS;
    }

    private final class Stream implements ShardStream {
        private final int shard;
        private final FakeVenue.ShardLog log;
        private long position;
        private int chain;
        private long watermark;
        private long stamp;

        Stream(int shard, long position, int chain) {
            this.shard = shard;
            this.position = position;
            this.chain = chain;
            log = venue.logs.get(shard);
        }

        @Override
        public boolean isOpen() {
            return position >= 0;
        }

        @Override
        public boolean isReachable() {
            return !lostShards.contains(shard);
        }

        @Override
        public boolean isExpired() {
            return isOpen()
                    && ((position < log.end && !log.entries.containsKey(position))
                            || chain != FakeVenue.ShardLog.chainAt(position));
        }

        @Override
        public long waitingBytes() {
            return isOpen() && isReachable() && !reportsHeld ? log.end - position : 0;
        }

        @Override
        public @Nullable Decoder next() {
            if (!isReachable() || isExpired() || (reportsHeld && isOpen())) {
                return null;
            }
            FakeVenue.Logged entry = log.entries.get(position);
            position = entry == null ? log.end : entry.end();
            watermark = entry == null ? log.lastStamp : entry.stamp();
            stamp = entry == null ? venue.stamp() : entry.stamp();
            chain = FakeVenue.ShardLog.chainAt(position);
            return entry == null ? null : new Decoder().wrap(entry.payload());
        }

        @Override
        public long stamp() {
            return stampsUnknown ? 0 : stamp;
        }

        @Override
        public long position() {
            return position;
        }

        @Override
        public int chain() {
            return chain;
        }

        @Override
        public long watermark() {
            return watermark;
        }

        @Override
        public void close() {}
    }
}
