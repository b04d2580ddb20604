package kestrel.bench.stages;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import kestrel.bench.load.SampledRequests.Journey;
import kestrel.pipeline.health.StageMarks.Mark;
import kestrel.pipeline.health.StageMarks.Point;
import kestrel.protocol.Stamp;

/**
 * Joins the timestamps that the processes record for sampled batches, so that {@code bench --stages} can follow a
 * request from client to shard and back, and say how long each stage took.
 */
final class Passages {
    /** A stage of one request, and the process in which it ended. */
    record Leg(String stage, String process, long micros) {}

    private record Place(Point point, int shard, boolean isResult, long stamp) {}

    private record Passage(String process, long atMicros) {}

    private record End(String stage, Place place) {}

    private final Map<Place, Passage> first = new HashMap<>();
    /** By the microseconds of a stamp in the order log, which is all of it that a client is told. */
    private final Map<Long, Mark> ordered = new HashMap<>();

    void add(String process, Mark mark, long clockAheadMicros) {
        if (mark.point() == Point.ORDERED) {
            ordered.put(Stamp.micros(mark.stamp()), mark);
        }
        first.merge(
                new Place(mark.point(), mark.shard(), mark.isResult(), mark.stamp()),
                new Passage(process, mark.atMicros() - clockAheadMicros),
                (one, two) -> one.atMicros <= two.atMicros ? one : two);
    }

    /** Empty if a mark is missing, as it is when a process was away. */
    Stream<List<Leg>> follow(Journey journey) {
        List<Leg> legs = new ArrayList<>();
        long beforeMicros = journey.dueNanos() / 1000;
        for (End end : ends(journey)) {
            Passage passage = first.get(end.place);
            if (passage == null) {
                return Stream.empty();
            }
            legs.add(new Leg(end.stage, passage.process, passage.atMicros - beforeMicros));
            beforeMicros = passage.atMicros;
        }
        legs.add(new Leg("reporting", "client", journey.heardNanos() / 1000 - beforeMicros));
        return Stream.of(legs);
    }

    private List<End> ends(Journey journey) {
        Mark order = ordered.get(journey.stampMicros());
        long stamp = order == null ? Stamp.at(journey.stampMicros()) : order.stamp();
        long source = order == null ? stamp : order.sourceStamp();
        List<End> ends = new ArrayList<>();
        ends.add(new End("arriving", new Place(Point.SEALED, -1, false, source)));
        ends.add(new End("deciding", new Place(Point.DECIDED, -1, false, source)));
        if (order != null) {
            ends.add(new End("committing", new Place(Point.SENT, -1, false, source)));
            ends.add(new End("to_order_log", new Place(Point.ORDERED, -1, false, stamp)));
        }
        int shard = journey.shard();
        ends.add(new End(order == null ? "committing" : "ordering", new Place(Point.SENT, shard, false, stamp)));
        ends.add(new End("to_shard", new Place(Point.TAKEN, shard, false, stamp)));
        ends.add(new End("matching", new Place(Point.SENT, shard, true, stamp)));
        ends.add(new End("to_gateway", new Place(Point.TAKEN, shard, true, stamp)));
        return ends;
    }
}
