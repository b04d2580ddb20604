package kestrel.pipeline.mesh;

import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import kestrel.pipeline.spec.ClusterSpec;
import kestrel.pipeline.spec.ConfigurationException;
import kestrel.protocol.Decoder;
import kestrel.protocol.History;
import kestrel.protocol.Placement;
import kestrel.protocol.Rulebook;
import kestrel.protocol.Venue;
import kestrel.protocol.VenueReader;
import kestrel.protocol.operate.Stopgaps;
import org.jspecify.annotations.Nullable;

/**
 * Each process's view of the cluster, as the funds members announce it: who leads each partition, the venue's latest
 * committed configuration, and where replaced members now run.
 */
public final class Leaders {
    private final Map<Link, Member> members = new LinkedHashMap<>();
    private Partition[] partitions = {};
    private @Nullable Partition orderLog;
    private final Mesh mesh;
    private final VenueReader venues = new VenueReader();
    private @Nullable Venue venue;
    private long venueStamp;
    private long history = History.UNKNOWN;
    private Runnable venueListener = () -> {};
    private Consumer<Rulebook> activeListener = _ -> {};
    private boolean needsEveryPartition;
    private Placement placement = new Placement(List.of());
    private Runnable moveListener = () -> {};
    private Map<Integer, Long> takenVersions = Map.of();

    private static final class Member {
        final int partition;
        long term;
        boolean leads;
        boolean stalled;
        boolean shortOfDisk;

        Member(int partition) {
            this.partition = partition;
        }
    }

    private static final class Partition {
        @Nullable
        Link leader;

        long term;
        long tenure;
        boolean shortOfDisk;
    }

    public Leaders(Mesh mesh) {
        this.mesh = mesh;
        watchNewPartitions();
        mesh.onLinkChange(this::onLinkChange);
        mesh.on(MessageType.LEADER, this::onLeader);
        mesh.on(MessageType.WHEREABOUTS, (_, message) -> learn(MemberAddresses.read(message)));
        mesh.on(MessageType.VENUE_TAKEN, (_, message) -> {
            Map<Integer, Long> next = new HashMap<>(takenVersions);
            next.merge(message.count(), message.varint(), Math::max);
            takenVersions = Map.copyOf(next);
        });
        mesh.on(MessageType.VENUE, (_, message) -> offer(message.i64(), venues.read(message)));
    }

    /** The open link to the leader of a partition or of the order log, or null while none is known. */
    public @Nullable Link leader(int partition) {
        Partition watched = partition == ClusterSpec.ORDER
                ? orderLog
                : partition < partitions.length ? partitions[partition] : null;
        return watched == null ? null : watched.leader;
    }

    /** How many it watches. One that is being added counts. */
    public int partitions() {
        return partitions.length;
    }

    /** The listener hears of each later venue before any message that followed it on its link. */
    public void onVenue(Runnable listener) {
        venueListener = listener;
    }

    /** The listener hears which rulebook is active as soon as that is known, and of each change before the process acts on it. */
    public void onActive(Consumer<Rulebook> listener) {
        activeListener = listener;
        if (venue != null) {
            listener.accept(venue.rulebook());
        }
    }

    /** Changes whenever messages sent to the partition's leader may have been lost: a new link, member or term. */
    public long tenure(int partition) {
        return group(partition).tenure;
    }

    /** The partition of the member at the other end of a link that this process dialled, or -1. */
    public int partitionOf(Link link) {
        Member member = members.get(link);
        return member == null ? -1 : member.partition;
    }

    /** The latest version heard of, or null before the first. */
    public @Nullable Venue venue() {
        return venue;
    }

    /** A stamp at or after that of the batch which logged {@link #venue}. */
    public long venueStamp() {
        return venueStamp;
    }

    /** By partition, a version of the venue that it has committed. Only a leader of the first is told. The map never changes. */
    public Map<Integer, Long> takenVersions() {
        return takenVersions;
    }

    /** For a process, which must stop rather than work without a partition that its cluster file lacks. */
    public void requireEveryPartition() {
        needsEveryPartition = true;
    }

    /** Venues of any other history are ignored, such as those that a restored log leads through. */
    public void keepTo(long onlyHistory) {
        history = onlyHistory;
    }

    /** Takes a committed version that this process already had. */
    public void offer(long stamp, Venue committed) {
        boolean ended = history != History.UNKNOWN && committed.listing().history() != history;
        if (!ended && (venue == null || committed.version() > venue.version())) {
            placement = committed.placement();
            enrol(MemberAddresses.of(committed));
            watchNewPartitions();
            if (needsEveryPartition && committed.listing().partitions() > partitions.length) {
                throw new ConfigurationException(
                        "the venue has " + committed.listing().partitions()
                                + " funds partitions, and this cluster file has fewer; copy the current one here");
            }
            if (needsEveryPartition && committed.listing().partitions() > 1 && orderLog == null) {
                throw new ConfigurationException(
                        "the venue has several funds partitions, and this cluster file has no order log; copy the current one here");
            }
            if (venue == null || venue.rulebook() != committed.rulebook()) {
                mesh.speak(VersionRange.from(committed.rulebook()));
                activeListener.accept(committed.rulebook());
            }
            venue = venue == null ? committed : Stopgaps.carryOver(venue, committed);
            venueStamp = stamp;
            venueListener.run();
        } else if (!ended && venue != null && committed.version() == venue.version()) {
            // The earliest is the likeliest to have been ordered, whichever partition fails.
            venueStamp = Math.min(venueStamp, stamp);
        }
        if (venue != null
                && committed.listing().history() == venue.listing().history()
                && committed.stopgaps().latest() > venue.stopgaps().latest()) {
            Venue known = venue;
            venue = Stopgaps.carryOver(committed, known);
            if (venue.isLaterThan(known)) {
                venueListener.run();
            }
        }
    }

    /** Until a venue is known, processes are dialled where a placement says, which may be newer than the cluster file. */
    public void presume(Placement stored) {
        if (venue == null) {
            placement = stored;
            enrol(MemberAddresses.NONE);
        }
    }

    /** Those that the latest venue has not settled. */
    public List<Relocation> relocations() {
        return mesh.memberAddresses().relocations();
    }

    /** From now on the member is dialled at its successor's address, and no other machine is taken for it. */
    public void relocate(Relocation given) {
        learn(MemberAddresses.of(List.of(given)));
    }

    /** Takes what another process knows, or this one knew before its start. */
    public void learn(MemberAddresses told) {
        if (history == History.UNKNOWN || told.history() == History.UNKNOWN || told.history() == history) {
            enrol(told);
        }
    }

    /** The listener hears that a process has moved before anything is said or done on the strength of that. */
    public void onMove(Runnable listener) {
        moveListener = listener;
    }

    private void enrol(MemberAddresses told) {
        MemberAddresses before = mesh.memberAddresses();
        mesh.enrol(placement, before.and(told));
        if (!mesh.memberAddresses().placesAllAs(before)) {
            moveListener.run();
        }
    }

    /** Whether some process is short of disk, so that everyone should let go of logs soon. */
    public boolean isShortOfDisk() {
        for (Partition partition : partitions) {
            if (partition.shortOfDisk) {
                return true;
            }
        }
        return false;
    }

    /** Whether a leader says that another partition has none, which is then no fault of this process's links. */
    public boolean isStalled() {
        return members.values().stream().anyMatch(member -> member.leads && member.stalled);
    }

    /** The links to every funds member. */
    public Set<Link> links() {
        return members.keySet();
    }

    /** Has every funds leader commit a later stamp, even if it is idle. */
    public void demand(long stamp) {
        for (Link member : links()) {
            member.begin(MessageType.DEMAND).i64(stamp);
            member.send();
        }
    }

    private Partition group(int number) {
        return number == ClusterSpec.ORDER ? Objects.requireNonNull(orderLog) : partitions[number];
    }

    private void watchNewPartitions() {
        while (partitions.length < mesh.spec().partitions()) {
            int added = partitions.length;
            partitions = Arrays.copyOf(partitions, added + 1);
            partitions[added] = new Partition();
            watch(added);
        }
        if (orderLog == null && mesh.spec().hasOrderLog()) {
            orderLog = new Partition();
            watch(ClusterSpec.ORDER);
        }
    }

    private void watch(int group) {
        for (String name : mesh.spec().members(group)) {
            if (!name.equals(mesh.self())) {
                Link link = mesh.link(name);
                members.put(link, new Member(group));
                if (link.isOpen()) {
                    onLinkChange(link);
                }
            }
        }
    }

    private void onLinkChange(Link link) {
        Member member = members.get(link);
        if (member != null) {
            member.leads = false;
            link.begin(MessageType.WATCH);
            link.send();
            choose(member.partition);
        }
    }

    private void onLeader(Link from, Decoder message) {
        Member member = Objects.requireNonNull(members.get(from));
        member.term = message.varint();
        member.leads = message.flag();
        member.shortOfDisk = message.flag();
        member.stalled = message.flag();
        choose(member.partition);
    }

    private void choose(int index) {
        Link leader = null;
        long term = 0;
        boolean shortOfDisk = false;
        for (Map.Entry<Link, Member> entry : members.entrySet()) {
            Member member = entry.getValue();
            if (member.partition == index && member.leads && member.term > term) {
                leader = entry.getKey();
                term = member.term;
                shortOfDisk = member.shortOfDisk;
            }
        }
        Partition partition = group(index);
        if (term != partition.term) {
            partition.tenure++;
        }
        partition.leader = leader;
        partition.term = term;
        partition.shortOfDisk = shortOfDisk;
    }
}
