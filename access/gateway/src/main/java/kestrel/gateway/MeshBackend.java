package kestrel.gateway;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;
import kestrel.history.Historian;
import kestrel.history.Page;
import kestrel.history.Search;
import kestrel.log.Cursor;
import kestrel.pipeline.mesh.Leaders;
import kestrel.pipeline.mesh.Link;
import kestrel.pipeline.mesh.Mesh;
import kestrel.pipeline.mesh.MessageType;
import kestrel.pipeline.spec.ProcessSpec;
import kestrel.pipeline.spec.Role;
import kestrel.pipeline.spec.ServiceNames;
import kestrel.pipeline.spec.Wiring;
import kestrel.pipeline.stream.StreamSpec;
import kestrel.pipeline.stream.Upstream;
import kestrel.pipeline.stream.Upstreams;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import kestrel.protocol.Rulebook;
import kestrel.protocol.Venue;
import kestrel.protocol.client.GatewayMessage;
import org.jspecify.annotations.Nullable;

/** The real cluster, reached through the process's links. */
final class MeshBackend implements Backend {
    private static final long CHECK_NANOS = 20_000_000;

    /** A stream that is behind its copies and brings nothing for this long is not getting its requests through. */
    private static final long STUCK_NANOS = 150_000_000;

    /** After an outage, a stream counts as reached again once it is no further behind its copies than this. */
    private static final long RECENT_NANOS = 200_000_000;

    private static final int GATEWAYS_ASKED = 3;

    private final Mesh mesh;
    private final Leaders leaders;
    private final Upstreams upstreams;
    private final int turn;
    private long[] tenures = {};
    private final Map<Link, LinkHeartbeat> pulses = new HashMap<>();
    private final Set<Link> askedToVouch = new HashSet<>();
    private final Set<Link> askedOfReach = new HashSet<>();
    private Supplier<Standing> standing = Standing::unfit;
    private final List<Stream> streams = new ArrayList<>();
    private @Nullable Listener listener;
    private List<List<String>> copies = List.of();
    private long copiesVersion = -1;
    private long placedVersion;
    private int gatewayCount;
    private long wantedPartitions = StreamSpec.ALL_PARTITIONS;
    private long checkNanos;

    /** Time counted in checks, so that this process's own long turns are not blamed on its peers. */
    private long watchedNanos;

    MeshBackend(Mesh mesh, Leaders leaders) {
        this.mesh = mesh;
        this.leaders = leaders;
        upstreams = new Upstreams(mesh);
        turn = mesh.spec().processes().indexOf(mesh.spec().process(mesh.self()));
        mesh.onCall(
                MessageType.ASK_REACH,
                (_, answer) -> answer.accept(standing.get().write(new Encoder())));
    }

    @Override
    public void start(Listener started) {
        listener = started;
        mesh.on(MessageType.CLIENT_TRAFFIC, (from, message) -> {
            pulse(from).prove();
            started.onReply(leaders.partitionOf(from), message);
        });
    }

    @Override
    public @Nullable Venue venue() {
        return leaders.venue();
    }

    @Override
    public boolean knowsPartition(int partition) {
        return partition < leaders.partitions();
    }

    @Override
    public boolean reachesFunds(int partition) {
        Link leader = leaders.leader(partition);
        return leader != null && pulse(leader).isBeating();
    }

    @Override
    public boolean reachesLedger() {
        // Each link is asked for, so that both stay dialled.
        return Objects.requireNonNull(leaders.venue()).placement().settlement().stream()
                        .map(mesh::link)
                        .filter(Link::isOpen)
                        .count()
                > 0;
    }

    @Override
    public void askOtherGateways(BiConsumer<String, Standing> onAnswer) {
        List<String> gateways = gateways();
        int own = gateways.indexOf(mesh.self());
        for (int step = 1; step < gateways.size() && step <= GATEWAYS_ASKED; step++) {
            Link other = mesh.link(gateways.get((own + step) % gateways.size()));
            if (other.isOpen() && askedOfReach.add(other)) {
                other.call(MessageType.ASK_REACH, new Encoder(0), answer -> {
                    askedOfReach.remove(other);
                    if (answer != null) {
                        onAnswer.accept(other.peer(), Standing.read(answer));
                    }
                });
            }
        }
    }

    @Override
    public int dedicatedPartition(int partitions) {
        List<String> gateways = gateways();
        return GatewayMessage.Dedicated.partitionOf(gateways.indexOf(mesh.self()), gateways.size(), partitions);
    }

    private List<String> gateways() {
        return mesh.spec().processes().stream()
                .filter(process -> process.role() == Role.GATEWAY)
                .map(ProcessSpec::name)
                .toList();
    }

    @Override
    public void answerOtherGateways(Supplier<Standing> own) {
        standing = own;
    }

    @Override
    public void askToVouch(Runnable vouched) {
        // Followers too, since the link to a flooded leader can hold seconds of requests.
        for (Link member : leaders.links()) {
            if (leaders.partitionOf(member) < listedPartitions() && askedToVouch.add(member)) {
                member.call(MessageType.VOUCH, new Encoder(0), answer -> {
                    askedToVouch.remove(member);
                    if (answer != null && answer.flag()) {
                        vouched.run();
                    }
                });
            }
        }
    }

    @Override
    public void send(int partition, Encoder message) {
        Link leader = leaders.leader(partition);
        if (leader != null) {
            leader.begin(MessageType.CLIENT_TRAFFIC).raw(message);
            leader.send();
        }
    }

    @Override
    public long unsentBytes(int partition) {
        Link leader = leaders.leader(partition);
        return leader == null ? 0 : leader.unsentBytes();
    }

    @Override
    public void hangUpOnLeader(int partition) {
        mesh.hangUpOn(Objects.requireNonNull(leaders.leader(partition)).peer());
    }

    @Override
    public void wantPartitions(long partitions) {
        wantedPartitions = partitions;
        streams.stream().filter(stream -> stream.isShard).forEach(Stream::narrow);
    }

    @Override
    public void searchLedger(Search search, int failures, Consumer<@Nullable Page> page) {
        List<String> twins = Objects.requireNonNull(leaders.venue()).placement().settlement();
        search(twins.get((turn + failures) % twins.size()), ServiceNames.SETTLEMENT, search, page);
    }

    /** The last twin is the one that clients are the least likely to wait for. */
    @Override
    public void searchShard(int shard, Search search, int failures, Consumer<@Nullable Page> page) {
        List<String> twins =
                Objects.requireNonNull(leaders.venue()).placement().twins().get(shard);
        search(twins.reversed().get(failures % twins.size()), ServiceNames.shard(shard), search, page);
    }

    private void search(String twin, String service, Search search, Consumer<@Nullable Page> page) {
        Link link = mesh.link(twin);
        if (search.topic() == Search.Topic.PLACE && link.isOpen() && !link.peerKnows(Rulebook.V0_8)) {
            page.accept(Page.NONE);
            return;
        }
        link.call(
                MessageType.SEARCH,
                Historian.question(service, search.toStamp() - 1, search),
                answer -> page.accept(Historian.pageIn(answer)));
    }

    @Override
    public ShardStream openAtEnd(int shard) {
        return new Stream(shard, null);
    }

    @Override
    public ShardStream openAt(int shard, long position, int chain) {
        return new Stream(shard, new Cursor(position, chain));
    }

    @Override
    public long step(long nowNanos) {
        if (tenures.length < leaders.partitions()) {
            tenures = Arrays.copyOf(tenures, leaders.partitions());
        }
        for (int partition = 0; listener != null && partition < tenures.length; partition++) {
            if (leaders.tenure(partition) != tenures[partition] && leaders.leader(partition) != null) {
                tenures[partition] = leaders.tenure(partition);
                listener.onLeader(partition);
            }
        }
        if (nowNanos >= checkNanos) {
            checkNanos = nowNanos + CHECK_NANOS;
            watchedNanos += CHECK_NANOS;
            check(nowNanos);
        }
        return Math.min(checkNanos, upstreams.step(nowNanos));
    }

    private void check(long nowNanos) {
        Venue venue = leaders.venue();
        if (venue != null && venue.version() != placedVersion) {
            placedVersion = venue.version();
            gatewayCount = gateways().size();
            streams.forEach(stream -> stream.upstream.useCopies(twins(stream.shard)));
        }
        for (int partition = 0; partition < tenures.length; partition++) {
            Link leader = leaders.leader(partition);
            if (leader != null) {
                pulse(leader).check(watchedNanos);
                leader.carryClients(gatewayCount / tenures.length);
            }
        }
        for (Stream stream : streams) {
            if (stream.isLive) {
                stream.check(nowNanos);
            }
        }
    }

    private StreamSpec narrowed(StreamSpec spec) {
        return spec.only(
                wantedPartitions,
                Objects.requireNonNull(leaders.venue()).listing().partitions());
    }

    /** An operator's change is done only once every partition has logged it, so any of them can vouch for the venue. */
    private int listedPartitions() {
        Venue venue = leaders.venue();
        return venue == null ? 1 : venue.listing().partitions();
    }

    private LinkHeartbeat pulse(Link link) {
        return pulses.computeIfAbsent(link, LinkHeartbeat::new);
    }

    private List<String> twins(int shard) {
        Venue venue = Objects.requireNonNull(leaders.venue());
        if (venue.version() != copiesVersion) {
            copiesVersion = venue.version();
            copies = new Wiring(mesh.spec(), venue).laneCopies(turn);
        }
        return copies.get(shard);
    }

    private final class Stream implements ShardStream {
        final int shard;
        final boolean isLive;
        /** Otherwise it is the transfer lane, which is always taken whole. */
        final boolean isShard;

        final Upstream upstream;
        private boolean reachable;
        private long checkedPosition;
        private long movedNanos;
        /** Where the copies ended at {@link #goalNanos}. */
        private long goal = Long.MAX_VALUE;

        private long goalNanos;
        private long takenStamp;
        private long knownStamp;
        private boolean atEntry;

        Stream(int shard, @Nullable Cursor from) {
            this.shard = shard;
            isLive = from == null;
            int shards = Objects.requireNonNull(leaders.venue()).listing().shards();
            isShard = shard < shards;
            StreamSpec whole = StreamSpec.prompt(ServiceNames.derived(shard, shards));
            StreamSpec spec = isShard ? narrowed(whole) : whole;
            upstream = from == null
                    ? upstreams.open(spec, twins(shard), null)
                    : upstreams.openClaimed(spec, twins(shard), from);
            streams.add(this);
        }

        void narrow() {
            var _ = stamp();
            upstream.want(narrowed(upstream.spec()));
        }

        void check(long nowNanos) {
            // Only a client's cursor can be false. A live stream that meets another history proves a loss.
            upstream.requireOneHistory();
            boolean answers = false;
            for (String twin : twins(shard)) {
                Link link = mesh.link(twin);
                LinkHeartbeat pulse = pulse(link);
                if (link.silentNanos(nowNanos) == 0) {
                    pulse.prove();
                }
                pulse.check(watchedNanos);
                answers |= pulse.isBeating();
            }
            if (upstream.isCaughtUp() || upstream.position() != checkedPosition) {
                checkedPosition = upstream.position();
                movedNanos = watchedNanos;
            }
            // A client that came back sooner would wait for all that the gateway has missed.
            boolean isRecent = upstream.isCaughtUp() || upstream.position() >= goal;
            boolean flows = answers && upstream.hasLiveCopy() && watchedNanos - movedNanos < STUCK_NANOS;
            reachable = flows && (reachable || isRecent);
            if (!flows || watchedNanos - goalNanos >= RECENT_NANOS) {
                goal = flows ? upstream.tip() : Long.MAX_VALUE;
                goalNanos = watchedNanos;
            }
        }

        @Override
        public boolean isOpen() {
            return upstream.hasCursor();
        }

        @Override
        public boolean isReachable() {
            return reachable;
        }

        @Override
        public boolean isExpired() {
            return upstream.isTrimmed() || upstream.isUnreadableEverywhere() || (!isLive && upstream.isDiverged());
        }

        @Override
        public boolean isTrimmed() {
            return upstream.isTrimmed();
        }

        /** A copy that is still recovering can have entries beyond its watermark. */
        @Override
        public long stamp() {
            if (atEntry) {
                // It is also the time of that entry's events, which the watermark may have passed.
                return takenStamp;
            }
            if (takenStamp != 0 || upstream.isCaughtUp()) {
                // The stream forgets its watermark when other partitions are wanted, but no entry has been passed.
                knownStamp = Math.max(knownStamp, Math.max(takenStamp, upstream.watermark()));
            }
            return knownStamp;
        }

        @Override
        public long waitingBytes() {
            return upstream.waitingBytes();
        }

        @Override
        public @Nullable Decoder next() {
            atEntry = upstream.hasNext();
            if (!atEntry) {
                return null;
            }
            // The bytes stay where they are until the next message arrives, which is in a later turn.
            Decoder payload = upstream.entry();
            takenStamp = upstream.stamp();
            upstream.advance();
            return payload;
        }

        @Override
        public long position() {
            return upstream.position();
        }

        @Override
        public int chain() {
            return upstream.chain();
        }

        @Override
        public long watermark() {
            return upstream.watermark();
        }

        @Override
        public void close() {
            upstream.close();
            streams.remove(this);
        }
    }
}
