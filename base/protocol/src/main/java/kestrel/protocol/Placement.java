package kestrel.protocol;

import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Which processes hold the twins of each derived service.
 *
 * @param twins process names for each lane in order, and last for settlement. While a twin is being moved there are
 *     three: the one that leaves, the one that stays, and the new one
 * @param enrolled what every process must add to its cluster file, or change in it
 * @param paused whether a release up to 0.3.0 had stopped trading to add a partition
 * @param backups for each of the latest backups, oldest first, the positions of its {@code NoteBackup}
 * @param splits the partitions that were or are being added while the venue trades, in order
 * @param isolated the shards that are to have their processes to themselves, in rising order
 * @param stopLeases at most one for each process. Those that have lapsed stay until the next is granted
 */
public record Placement(
        List<List<String>> twins,
        List<Enrolment> enrolled,
        List<Aside> asides,
        boolean paused,
        List<Origin> origins,
        List<List<Long>> backups,
        List<Split> splits,
        List<Integer> isolated,
        List<StopLease> stopLeases) {
    public static final int TWINS = 2;

    private static final int BACKUPS = 2;
    private static final int PAUSED = 1;
    private static final int HAS_BACKUPS = 2;
    private static final int HAS_SPLITS = 4;
    private static final int HAS_ISOLATED = 8;
    private static final int HAS_STOP_LEASES = 16;

    /** Settlement's share of a process, against one for a lane. */
    private static final int SETTLEMENT_LOAD = 20;

    public Placement(List<List<String>> twins) {
        this(twins, List.of(), List.of(), false, List.of(), List.of(), List.of(), List.of(), List.of());
    }

    public int settlementIndex() {
        return twins.size() - 1;
    }

    public List<String> settlement() {
        return twins.getLast();
    }

    public boolean holdsTwin(String process) {
        return twins.stream().anyMatch(holders -> holders.contains(process));
    }

    /** Whether the process holds a twin or is enrolled, so that every other knows it. */
    public boolean names(String process) {
        return holdsTwin(process)
                || enrolled.stream().anyMatch(known -> known.name().equals(process));
    }

    /** Whether the process holds a twin of an isolated shard, and so should be given nothing else. */
    public boolean isReserved(String process) {
        return isolated.stream().anyMatch(shard -> twins.get(shard).contains(process));
    }

    /** How much the process holds, in lanes. */
    public int load(String process) {
        int lanes = (int)
                twins.stream().filter(holders -> holders.contains(process)).count();
        return settlement().contains(process) ? lanes + SETTLEMENT_LOAD : lanes;
    }

    /** The stamp from which the shard is set aside now, or zero if it is not. */
    public long asideFrom(int shard) {
        for (Aside aside : asides) {
            if (aside.shard() == shard && !aside.ended()) {
                return aside.fromStamp();
            }
        }
        return 0;
    }

    /** Every stamp from which the shard has ever been set aside. */
    public List<Long> asideStamps(int shard) {
        return asides.stream()
                .filter(aside -> aside.shard() == shard)
                .map(Aside::fromStamp)
                .toList();
    }

    public Placement withTwins(List<List<String>> changed) {
        return new Placement(
                List.copyOf(changed), enrolled, asides, paused, origins, backups, splits, isolated, stopLeases);
    }

    public Placement withEnrolled(List<Enrolment> changed) {
        return new Placement(
                twins, List.copyOf(changed), asides, paused, origins, backups, splits, isolated, stopLeases);
    }

    public Placement withAsides(List<Aside> changed) {
        return new Placement(
                twins, enrolled, List.copyOf(changed), paused, origins, backups, splits, isolated, stopLeases);
    }

    public Placement withIsolated(Collection<Integer> shards) {
        return new Placement(
                twins, enrolled, asides, paused, origins, backups, splits, List.copyOf(shards), stopLeases);
    }

    public Placement withStopLeases(List<StopLease> changed) {
        return new Placement(twins, enrolled, asides, paused, origins, backups, splits, isolated, List.copyOf(changed));
    }

    public Placement withOrigins(List<Origin> changed) {
        return new Placement(
                twins, enrolled, asides, paused, List.copyOf(changed), backups, splits, isolated, stopLeases);
    }

    public Placement withBackup(List<Long> ends) {
        List<List<Long>> latest = Stream.concat(backups.stream(), Stream.of(List.copyOf(ends)))
                .skip(Math.max(0, backups.size() + 1 - BACKUPS))
                .toList();
        return new Placement(twins, enrolled, asides, paused, origins, latest, splits, isolated, stopLeases);
    }

    /** With the split begun, or at its next stage. */
    public Placement with(Split split) {
        List<Split> changed = Stream.concat(others(split), Stream.of(split)).toList();
        return new Placement(twins, enrolled, asides, paused, origins, backups, changed, isolated, stopLeases);
    }

    /** With the split called off, and its members forgotten. */
    public Placement without(Split split) {
        List<Enrolment> left = enrolled.stream()
                .filter(process -> !split.members().contains(process.name()))
                .toList();
        return new Placement(
                twins, left, asides, paused, origins, backups, others(split).toList(), isolated, stopLeases);
    }

    /** The one that adds this partition, if any does. */
    public @Nullable Split split(int partition) {
        for (Split split : splits) {
            if (split.partition() == partition) {
                return split;
            }
        }
        return null;
    }

    public @Nullable Split pendingSplit() {
        return splits.isEmpty() || splits.getLast().stage() == Split.Stage.DONE ? null : splits.getLast();
    }

    private Stream<Split> others(Split split) {
        return splits.stream().filter(other -> other.partition() != split.partition());
    }

    public Placement withoutBackups() {
        return new Placement(twins, enrolled, asides, paused, origins, List.of(), splits, isolated, stopLeases);
    }

    /**
     * Where a restore from each of the latest backups starts to need the partition's log, in rising order. For a backup from
     * before the partition, that is its fork.
     */
    public List<Long> backupEnds(int partition) {
        Split split = split(partition);
        boolean forked = split != null && split.stage() == Split.Stage.DONE;
        return backups.stream()
                .map(Placement::partitionsEnds)
                .filter(ends -> partition < ends.size() || forked)
                .map(ends -> partition < ends.size()
                        ? ends.get(partition)
                        : Objects.requireNonNull(split).start().position())
                .sorted()
                .toList();
    }

    /** The same for the order log. A backup from before it began needs all of it. */
    public List<Long> orderBackupEnds() {
        return backups.stream()
                .map(ends -> ends.contains(0L) ? ends.getLast() : 0L)
                .sorted()
                .toList();
    }

    /** Of a backup's positions, those of the partitions. */
    public static List<Long> partitionsEnds(List<Long> ends) {
        return ends.stream().takeWhile(end -> end != 0).toList();
    }

    public void write(Encoder out) {
        out.list(twins, (names, list) -> list.list(names, (name, item) -> item.text(name)));
        out.list(enrolled, Enrolment::write)
                .list(asides, Aside::write)
                .u8((paused ? PAUSED : 0)
                        | (backups.isEmpty() ? 0 : HAS_BACKUPS)
                        | (splits.isEmpty() ? 0 : HAS_SPLITS)
                        | (isolated.isEmpty() ? 0 : HAS_ISOLATED)
                        | (stopLeases.isEmpty() ? 0 : HAS_STOP_LEASES))
                .list(origins, Origin::write);
        if (!backups.isEmpty()) {
            out.list(backups, (ends, list) -> list.list(ends, (end, item) -> item.varint(end)));
        }
        if (!splits.isEmpty()) {
            out.list(splits, Split::write);
        }
        if (!isolated.isEmpty()) {
            out.list(isolated, (shard, to) -> to.varint(shard));
        }
        if (!stopLeases.isEmpty()) {
            out.list(stopLeases, StopLease::write);
        }
    }

    public static Placement read(Decoder in) {
        List<List<String>> twins = in.list(names -> names.list(Decoder::text));
        List<Enrolment> enrolled = in.list(Enrolment::read);
        List<Aside> asides = in.list(Aside::read);
        int flags = in.u8();
        if (flags > (PAUSED | HAS_BACKUPS | HAS_SPLITS | HAS_ISOLATED | HAS_STOP_LEASES)) {
            throw new MalformedException("a placement has unknown flags");
        }
        return new Placement(
                twins,
                enrolled,
                asides,
                (flags & PAUSED) != 0,
                in.list(Origin::read),
                (flags & HAS_BACKUPS) == 0 ? List.of() : in.list(ends -> ends.list(Decoder::varint)),
                (flags & HAS_SPLITS) == 0 ? List.of() : in.list(Split::read),
                (flags & HAS_ISOLATED) == 0 ? List.of() : in.list(Decoder::count),
                (flags & HAS_STOP_LEASES) == 0 ? List.of() : in.list(StopLease::read));
    }
}
