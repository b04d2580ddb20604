package kestrel.pipeline.spec;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import kestrel.log.Cursor;
import kestrel.log.SnapshotHeader;
import kestrel.pipeline.stream.LaneCursors;
import kestrel.pipeline.stream.PreferredReplicas;
import kestrel.pipeline.stream.StreamSpec;
import kestrel.pipeline.stream.Upstreams;
import kestrel.protocol.Split;
import kestrel.protocol.Venue;

/** Who consumes what. The whole chain is here: funds, then the lanes, then settlement, with feedback to funds. */
public record Wiring(ClusterSpec spec, Venue venue) {

    /** Only reads and settlement wait for the order log's progress. */
    private static final long ORDER_PROGRESS_NANOS = 1_000_000;

    /** On one host, packets from this many processes cost a consumer little. */
    private static final int FEW_SUPPLIERS = 8;

    private static final int UNWATCHED_PACES = 5;

    /** The placement may name processes that the cluster file does not. */
    public Wiring {
        spec = spec.with(venue.placement());
    }

    /** One stream, and the processes that hold it with the preferred one first. */
    public record Input(StreamSpec stream, List<String> copies) {}

    public int shards() {
        return venue.listing().shards();
    }

    /** Those that write to the lanes. One that is being added counts a moment before clients hear of it. */
    public int partitions() {
        return venue.ownership().partitions();
    }

    /** A venue of one partition has none, even if its cluster has the members for one. */
    public boolean hasOrderLog() {
        return partitions() > 1;
    }

    /** The replicated logs: the listed partitions, and then any {@link ClusterSpec#ORDER}. */
    public List<Integer> groups() {
        return ClusterSpec.groups(venue.listing().partitions(), hasOrderLog());
    }

    public String service(int index) {
        return ServiceNames.derived(index, shards());
    }

    public List<String> twins(int index) {
        return venue.placement().twins().get(index);
    }

    public boolean isSettlement(int index) {
        return index == venue.placement().settlementIndex();
    }

    /** The upstream logs of a derived service: the {@link #groups} for a lane, and the lanes for settlement. */
    public List<Input> inputs(int index, String process) {
        if (isSettlement(index)) {
            int turn = spec.processes().indexOf(spec.process(process));
            long pace = spec.tuning().nanos(Setting.SETTLEMENT_PACE_US);
            List<List<String>> copies = laneCopies(turn);
            return IntStream.rangeClosed(0, shards())
                    .mapToObj(lane -> {
                        int part = lane < shards() ? StreamSpec.TRADES : StreamSpec.WHOLE;
                        return new Input(new StreamSpec(service(lane), part, pace, pace), copies.get(lane));
                    })
                    .toList();
        }
        return groups().stream().map(group -> fundsInput(index, process, group)).toList();
    }

    /** A lane's slices of one funds log. It has no copies if this venue is too old to know of the partition. */
    public Input fundsInput(int lane, String process, int partition) {
        long progress = partition == ClusterSpec.ORDER
                ? ORDER_PROGRESS_NANOS
                : spec.tuning().nanos(Setting.SETTLEMENT_PACE_US);
        return new Input(
                new StreamSpec(ServiceNames.funds(partition), lane, 0, progress),
                members(partition, spec.processes().indexOf(spec.process(process))));
    }

    /** What the order log's leader follows of a partition. */
    public Input orderInput(int partition) {
        return new Input(
                new StreamSpec(ServiceNames.funds(partition), StreamSpec.WHOLE, 0, StreamSpec.TIP_NANOS),
                members(partition, partition));
    }

    /** How many inputs a service has from its start. A lane meets each later funds log at the entry where that forks. */
    public int firstInputs(int index) {
        long forked = venue.placement().splits().stream()
                .filter(split -> split.stage() == Split.Stage.DONE)
                .count();
        return isSettlement(index) ? shards() + 1 : venue.listing().partitions() - (int) forked;
    }

    /** For tools: where a snapshot leaves one of its {@link #inputs}, which may be a funds log that forked after it. */
    public Cursor inputCursor(int index, SnapshotHeader header, int input) {
        boolean ofOrderLog =
                !isSettlement(index) && (input == venue.listing().partitions() || input == ClusterSpec.ORDER);
        if (LaneCursors.isOrdered(header)) {
            return ofOrderLog ? header.inputs().getLast() : LaneCursors.HANDED_OVER;
        } else if (ofOrderLog) {
            return Cursor.START;
        }
        Split split = isSettlement(index) ? null : venue.placement().split(input);
        return split != null && header.input(input).position() < split.start().position()
                ? new Cursor(split.start().position(), split.start().chain())
                : header.input(input);
    }

    /**
     * The least time between two sends to a twin that no gateway follows. Among separate machines funds may follow it, and
     * its progress is what shows that the other twin is slow.
     */
    public long standbyPaceNanos(int index) {
        long pace = spec.tuning().nanos(Setting.STANDBY_PACE_US);
        return isSettlement(index) || !hasOneFeeder() ? pace : UNWATCHED_PACES * pace;
    }

    /** Such a twin leaves alone the funds member that feeds all the awaited ones. */
    public List<String> forStandby(int index, List<String> copies) {
        return isSettlement(index) || !hasOneFeeder() ? copies : copies.reversed();
    }

    /** Shards must search their logs for a settlement that is catching up, which is left to the twins that no client waits for. */
    public List<String> forCatchingUp(int index, List<String> copies) {
        return isSettlement(index) && !spec.isSpread() ? copies.reversed() : copies;
    }

    /** Each lane's twins, with the one first that the {@code turn}th consumer prefers. */
    public List<List<String>> laneCopies(int turn) {
        List<List<String>> lanes = venue.placement().twins().subList(0, shards() + 1);
        if (spec.isSpread()) {
            return PreferredReplicas.few(lanes, turn);
        }
        // On one host all prefer the same twins, so that the others can work at leisure.
        return supplierCount(lanes) > FEW_SUPPLIERS ? PreferredReplicas.few(lanes, 0) : lanes;
    }

    /** The input that comes first within a stamp: deposits go before the orders that spend them. */
    public int firstInput(int index) {
        return isSettlement(index) ? venue.listing().transferLane() : 0;
    }

    /** What a funds leader follows: each shard's log, cut down for it unless {@code whole}, and last the ledger. */
    public List<Input> feedback(int partition, boolean whole) {
        List<List<String>> copies = laneCopies(partition);
        long perPace = spec.isSpread() ? 2 : FEW_SUPPLIERS;
        long pace = (long) (kestrel.platform.Knobs.FEEDBACK * spec.tuning().nanos(Setting.FEEDBACK_PACE_US)) * Math.max(1, supplierCount(copies) / perPace);
        long slow = spec.tuning().nanos(Setting.SETTLEMENT_PACE_US);
        long progress = partitions() > 1 ? pace : StreamSpec.TIP_NANOS;
        List<Input> inputs = new ArrayList<>();
        for (int shard = 0; shard < shards(); shard++) {
            StreamSpec results = new StreamSpec(service(shard), StreamSpec.WHOLE, pace, progress)
                    .only(whole ? StreamSpec.ALL_PARTITIONS : 1L << partition, partitions());
            inputs.add(new Input(results, copies.get(shard)));
        }
        int ledger = venue.placement().settlementIndex();
        inputs.add(derivedInput(ledger, slow, StreamSpec.TIP_NANOS, Upstreams.preferring(twins(ledger), partition)));
        return inputs;
    }

    /** Those who pin a derived service's log. A funds partition counts once, since it logs what it took. */
    public List<String> consumers(int index) {
        List<String> names = new ArrayList<>();
        if (!isSettlement(index)) {
            names.addAll(twinNames(venue.placement().settlementIndex()));
        }
        if (index != venue.listing().transferLane()) {
            IntStream.range(0, partitions()).mapToObj(this::feedbackConsumer).forEach(names::add);
        }
        return names;
    }

    /**
     * The name under which a funds partition pins. It changes with each split, since a twin that has not heard of the new
     * partition must go on keeping all that the old one had yet to take.
     */
    public String feedbackConsumer(int partition) {
        return ServiceNames.funds(partition) + "/" + partitions();
    }

    /** Those who pin a funds log: the lanes or else the order log, and the members of a partition that is being split from it. */
    public List<String> fundsConsumers(int partition) {
        List<String> names = new ArrayList<>();
        if (hasOrderLog() && partition != ClusterSpec.ORDER) {
            names.add(ServiceNames.ORDER);
        } else {
            IntStream.rangeClosed(0, shards()).forEach(lane -> names.addAll(twinNames(lane)));
        }
        Split split = venue.placement().pendingSplit();
        if (split != null && split.from() == partition) {
            split.members()
                    .forEach(member -> names.add(ServiceNames.twin(ServiceNames.funds(split.partition()), member)));
        }
        return names;
    }

    /** Consumers pass over the leader, and those who would prefer it split evenly between the followers. */
    private List<String> members(int partition, int turn) {
        List<String> members = spec.members(partition);
        if (members.isEmpty() || hasOneFeeder()) {
            // One follower can feed them all, and the other then leaves the shared disk alone most of the time.
            return members;
        }
        return Upstreams.preferring(turn / members.size() % 2 == 0 ? members : members.reversed(), turn);
    }

    private boolean hasOneFeeder() {
        return !spec.isSpread() && supplierCount(venue.placement().twins()) <= FEW_SUPPLIERS;
    }

    private static long supplierCount(List<List<String>> copies) {
        return copies.stream().map(List::getFirst).distinct().count();
    }

    private Input derivedInput(int index, long paceNanos, long progressNanos, List<String> copies) {
        return new Input(new StreamSpec(service(index), StreamSpec.WHOLE, paceNanos, progressNanos), copies);
    }

    private List<String> twinNames(int index) {
        return twins(index).stream()
                .map(process -> ServiceNames.twin(service(index), process))
                .toList();
    }
}
