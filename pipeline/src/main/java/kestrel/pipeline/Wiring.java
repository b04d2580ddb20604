package kestrel.pipeline;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import kestrel.protocol.Venue;

/** Who consumes what. The whole chain is here: funds, then the lanes, then settlement, with feedback to funds. */
public record Wiring(ClusterSpec spec, Venue venue) {
    private static final long MARK_NANOS = 200_000;

    /** One stream, and the processes that hold it with the preferred one first. */
    public record Input(StreamSpec stream, List<String> copies) {}

    public int shards() {
        return venue.listing().shards();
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

    /** The upstream logs of a derived service: the funds partitions for a lane, and the lanes for settlement. */
    public List<Input> inputs(int index, String process) {
        int turn = spec.processes().indexOf(spec.process(process));
        if (isSettlement(index)) {
            long pace = spec.tuning().nanos(Setting.SETTLEMENT_PACE_US);
            return IntStream.rangeClosed(0, shards())
                    .mapToObj(lane -> derivedInput(lane, pace, pace, turn))
                    .toList();
        }
        // With several partitions, one's progress releases another's orders.
        long progress = spec.partitions() > 1 ? MARK_NANOS : spec.tuning().nanos(Setting.SETTLEMENT_PACE_US);
        return IntStream.range(0, spec.partitions())
                .mapToObj(partition -> new Input(
                        new StreamSpec(ServiceNames.funds(partition), index, 0, progress),
                        Upstreams.preferring(spec.members(partition), turn)))
                .toList();
    }

    /** The input that comes first within a stamp: deposits go before the orders that spend them. */
    public int firstInput(int index) {
        return isSettlement(index) ? venue.listing().transferLane() : 0;
    }

    /** What a funds leader follows: each shard's log, and last the ledger. */
    public List<Input> feedback(int partition) {
        long pace = spec.tuning().nanos(Setting.FEEDBACK_PACE_US);
        long slow = spec.tuning().nanos(Setting.SETTLEMENT_PACE_US);
        long progress = spec.partitions() > 1 ? pace : StreamSpec.TIP_NANOS;
        List<Input> inputs = new ArrayList<>();
        for (int shard = 0; shard < shards(); shard++) {
            inputs.add(derivedInput(shard, pace, progress, partition));
        }
        inputs.add(derivedInput(venue.placement().settlementIndex(), slow, StreamSpec.TIP_NANOS, partition));
        return inputs;
    }

    /** Those who pin a derived service's log. A funds partition counts once, since it logs what it took. */
    public List<String> consumers(int index) {
        List<String> names = new ArrayList<>();
        if (!isSettlement(index)) {
            names.addAll(twinNames(venue.placement().settlementIndex()));
        }
        if (index != venue.listing().transferLane()) {
            IntStream.range(0, spec.partitions()).mapToObj(ServiceNames::funds).forEach(names::add);
        }
        return names;
    }

    /** Those who pin a funds log. */
    public List<String> fundsConsumers() {
        return IntStream.rangeClosed(0, shards())
                .boxed()
                .flatMap(lane -> twinNames(lane).stream())
                .toList();
    }

    private Input derivedInput(int index, long paceNanos, long progressNanos, int turn) {
        return new Input(
                new StreamSpec(service(index), StreamSpec.WHOLE, paceNanos, progressNanos),
                Upstreams.preferring(twins(index), turn));
    }

    private List<String> twinNames(int index) {
        return twins(index).stream()
                .map(process -> ServiceNames.twin(service(index), process))
                .toList();
    }
}
