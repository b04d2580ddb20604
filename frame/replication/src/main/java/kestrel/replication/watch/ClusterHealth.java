package kestrel.replication.watch;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import kestrel.pipeline.Host;
import kestrel.pipeline.MaintenanceSchedule;
import kestrel.pipeline.health.Degradation;
import kestrel.pipeline.health.DiskUse;
import kestrel.pipeline.health.Health;
import kestrel.pipeline.health.MemoryUse;
import kestrel.pipeline.mesh.Leaders;
import kestrel.pipeline.mesh.Link;
import kestrel.pipeline.mesh.MessageType;
import kestrel.pipeline.spec.ClusterSpec;
import kestrel.pipeline.spec.Setting;
import kestrel.protocol.Venue;
import kestrel.state.Heaps;
import org.jspecify.annotations.Nullable;

/** What a funds member has heard of every other process's {@link Health}. Followers keep it too, ready to lead. */
public final class ClusterHealth {
    private record Spell(long since, long lastAt) {}

    private final Host host;
    private final Leaders leaders;
    private final long silenceNanos;
    private final long respiteNanos;
    private final Map<Link, Health> reports = new LinkedHashMap<>();
    private final Map<String, Long> seenAt = new HashMap<>();
    private final Map<String, Long> backAt = new HashMap<>();
    private final Map<String, Spell> spells = new HashMap<>();
    private final Map<String, Health> present = new TreeMap<>();
    private final Map<String, Long> rooms = new HashMap<>();
    private final ClusterMemory memory = new ClusterMemory();

    private final BitSet live = new BitSet();
    private final long startedAt;
    private Heaps heaps = Heaps.UNKNOWN;
    private @Nullable Health own;
    private Optional<String> shortage = Optional.empty();
    private long othersRoom = DiskUse.AMPLE;
    private boolean matchingStalled;
    /** Reports come in crowds, and each count goes through all processes, so it is made once a turn. */
    private boolean hasNews;

    private List<Link> heard = List.of();
    private @Nullable Venue countedVenue;
    private @Nullable ClusterSpec countedSpec;

    private long placedAt;
    private List<List<String>> placed = List.of();
    private long tickAt;

    public ClusterHealth(Host host, Leaders leaders) {
        this.leaders = leaders;
        this.host = host;
        startedAt = host.platform().nanos();
        respiteNanos = host.tuning().nanos(Setting.REPLACE_TWIN_MS) / 4;
        silenceNanos = host.tuning().nanos(Setting.LINK_TIMEOUT_MS) / 2;
        host.mesh().on(MessageType.HEALTH, (from, message) -> {
            reports.put(from, Health.read(message));
            memory.onReport(from.peer(), MemoryUse.read(message));
            // Release 0.7.0 does not say.
            rooms.put(from.peer(), message.hasRemaining() ? message.varint() : DiskUse.AMPLE);
            hasNews = true;
        });
        host.mesh().onLinkChange(link -> {
            hasNews |= reports.remove(link) != null;
        });
    }

    /** The placement index of every service that has a live twin, is not set aside, and can merge every partition. */
    public void copyLive(BitSet into) {
        into.clear();
        if (!matchingStalled) {
            into.or(live);
        }
    }

    private boolean isLive(String process, int service) {
        Health health = present.get(process);
        return health != null && health.liveServices().contains(service);
    }

    boolean isVerified(int service, String process) {
        Health health = present.get(process);
        return health != null && health.wholeServices().contains(service);
    }

    boolean lacksOnlyArchive(String process) {
        Health health = present.get(process);
        return health != null && health.lacksOnlyArchive();
    }

    public Map<String, Health> present() {
        return Map.copyOf(present);
    }

    boolean isPresent(String process) {
        return present.containsKey(process);
    }

    /** For one that is absent now: how long it has been so, short returns included, as of a process that keeps dying. */
    long absentNanos(String process, long nowNanos) {
        return isPresent(process) ? 0 : nowNanos - seenAt.getOrDefault(process, startedAt);
    }

    boolean isDegraded(String process) {
        Health health = present.get(process);
        return health != null && health.degradation() != null;
    }

    /** The time since any twin was last placed. */
    long unmovedNanos(long nowNanos) {
        return nowNanos - placedAt;
    }

    /** For one that is degraded now: how long it has been so, short respites included. */
    long degradedNanos(String process, long nowNanos) {
        Spell spell = spells.get(process);
        return spell == null || !isDegraded(process) ? 0 : nowNanos - spell.since;
    }

    boolean isDiskFull(String process) {
        Health health = present.get(process);
        return health != null && health.degradation() == Degradation.FULL_DISK;
    }

    public Heaps heaps() {
        return heaps;
    }

    public ClusterMemory clusterMemory() {
        return memory;
    }

    public boolean isShortOfDisk() {
        return shortage.isPresent();
    }

    /** While orders are refused for want of room, the least {@link DiskUse#roomForRefusals} of the processes that store this partition's batches. */
    public long roomForRefusals() {
        return isShortOfDisk() ? Math.min(host.roomForRefusals(), othersRoom) : DiskUse.AMPLE;
    }

    public void setOwn(Health health) {
        if (!health.equals(own)) {
            own = health;
            count(host.platform().nanos());
        }
    }

    public boolean isMatchingStalled() {
        return matchingStalled;
    }

    public void setMatchingStalled(boolean value) {
        matchingStalled = value;
    }

    /** Returns true at each tick. */
    public boolean step(long nowNanos) {
        boolean ticks = nowNanos >= tickAt;
        if (hasNews || (ticks && (callRoll(nowNanos) || hasVenueChanged()))) {
            count(nowNanos);
        }
        tickAt = ticks ? nowNanos + MaintenanceSchedule.TICK_NANOS : tickAt;
        return ticks;
    }

    private void reviewDisks(@Nullable Venue venue) {
        Map<String, Health> all = new TreeMap<>(present);
        if (own != null) {
            all.put(host.mesh().self(), own);
        }
        ClusterSpec spec = host.mesh().spec();
        List<List<String>> copies =
                new ArrayList<>(venue == null ? List.of() : venue.placement().twins());
        spec.groups().stream().map(spec::members).forEach(copies::add);
        Optional<String> found = DiskRoom.shortage(all, copies);
        if (!found.equals(shortage)) {
            shortage = found;
            found.ifPresent(host.platform()::note);
        }
        long inOrderLog = leastRoom(spec.members(ClusterSpec.ORDER));
        othersRoom = Math.min(
                leastRoom(spec.members(spec.process(host.mesh().self()).partition())),
                // The order log has a copy of every partition's batches.
                inOrderLog == DiskUse.AMPLE ? inOrderLog : inOrderLog / spec.partitions());
    }

    private long leastRoom(List<String> processes) {
        return processes.stream()
                .filter(present::containsKey)
                .mapToLong(name -> rooms.getOrDefault(name, DiskUse.AMPLE))
                .reduce(DiskUse.AMPLE, Math::min);
    }

    @SuppressWarnings("ReferenceEquality") // A change makes a new one, and comparing would cost more than a count.
    private boolean hasVenueChanged() {
        return leaders.venue() != countedVenue || host.mesh().spec() != countedSpec;
    }

    /** Notes who is there now, and returns whether those are others than before. A count takes too long for each tick between requests. */
    private boolean callRoll(long nowNanos) {
        List<Link> earlier = heard;
        heard = new ArrayList<>(reports.size());
        reports.forEach((link, health) -> {
            if (link.silentNanos(nowNanos) < silenceNanos) {
                heard.add(link);
                long back = backAt.computeIfAbsent(
                        link.peer(), peer -> seenAt.containsKey(peer) ? nowNanos : nowNanos - respiteNanos);
                if (nowNanos - back >= respiteNanos) {
                    seenAt.put(link.peer(), nowNanos);
                }
                if (health.degradation() != null) {
                    Spell before = spells.get(link.peer());
                    long since = before != null && nowNanos - before.lastAt <= respiteNanos ? before.since : nowNanos;
                    spells.put(link.peer(), new Spell(since, nowNanos));
                }
            }
        });
        return !heard.equals(earlier);
    }

    private void count(long nowNanos) {
        hasNews = false;
        live.clear();
        present.clear();
        callRoll(nowNanos);
        for (Link link : heard) {
            Health health = Objects.requireNonNull(reports.get(link));
            present.put(link.peer(), health);
            health.liveServices().forEach(live::set);
        }
        backAt.keySet().retainAll(present.keySet());
        Venue venue = leaders.venue();
        countedVenue = venue;
        countedSpec = host.mesh().spec();
        reviewDisks(venue);
        if (venue != null) {
            if (!placed.equals(venue.placement().twins())) {
                placed = venue.placement().twins();
                placedAt = nowNanos;
            }
            venue.placement().asides().stream()
                    .filter(aside -> !aside.ended())
                    .forEach(aside -> live.clear(aside.shard()));
            ClusterSpec spec = host.mesh().spec();
            heaps = memory.smallest(
                    spec.members(spec.process(host.mesh().self()).partition()),
                    venue.placement().twins(),
                    venue.listing().partitions(),
                    this::isLive);
        }
    }
}
