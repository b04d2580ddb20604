package kestrel.audit;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.function.Function;
import kestrel.log.Cursor;
import kestrel.pipeline.spec.Wiring;
import kestrel.pipeline.stream.LaneCursors;
import kestrel.pipeline.stream.StreamSpec;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import kestrel.state.DerivedMachine;
import kestrel.state.Memory;
import org.jspecify.annotations.Nullable;

/** Rebuilds a lane or settlement at the cut from a snapshot and its upstream, which must regenerate its stored log. */
final class DerivedReplay {
    /** {@code turn} orders the inputs within one stamp. */
    private record Input(int source, int turn, Entries entries) {}

    private DerivedReplay() {}

    /** {@code index} is the service's place in the venue's placement. */
    static <M extends DerivedMachine> M run(
            Cut cut, Replay.Reach reach, Findings findings, int index, Function<Memory, M> factory) {
        Wiring wiring = cut.survey().wiring();
        List<StreamSpec> streams = wiring.inputs(index, wiring.twins(index).getFirst()).stream()
                .map(Wiring.Input::stream)
                .toList();
        List<String> upstream = streams.stream().map(StreamSpec::service).toList();
        List<Input> inputs = new ArrayList<>();
        try (Replay<M> replay = new Replay<>(
                cut,
                reach,
                findings,
                wiring.service(index),
                upstream,
                (header, input) -> wiring.inputCursor(index, header, input),
                factory)) {
            for (int source = 0; source < streams.size(); source++) {
                List<ClusterSurvey.Copy> copies = new ArrayList<>(cut.copies(upstream.get(source)));
                // Spreads the lanes' reads over the funds members.
                Collections.rotate(copies, index);
                Cursor from = wiring.inputCursor(index, replay.state.header(), source);
                if (LaneCursors.isHandedOver(from)) {
                    continue;
                }
                int lane = streams.get(source).lane();
                // Settlement is replayed from whole entries, so a trade that a shard failed to send it would show.
                Entries entries = lane == StreamSpec.TRADES
                        ? new SequencedEntries(
                                cut.evidence().read(copies, StreamSpec.WHOLE, from, cut.stamp()),
                                from,
                                cut.survey().listing().pairs())
                        : cut.evidence().read(copies, lane, from, cut.stamp());
                inputs.add(
                        new Input(source, Math.floorMod(source - wiring.firstInput(index), streams.size()), entries));
            }
            replay.state.machine().setAside(wiring.venue().placement().asideStamps(index));
            regenerate(
                    replay,
                    inputs,
                    wiring.isSettlement(index) ? null : new LaneSources(wiring, index, replay.state.header()));
            return replay.finish();
        } finally {
            inputs.forEach(input -> input.entries.close());
        }
    }

    private static void regenerate(
            Replay<? extends DerivedMachine> replay, List<Input> inputs, @Nullable LaneSources lane) {
        PriorityQueue<Input> merge = new PriorityQueue<>(
                Comparator.<Input>comparingLong(input -> input.entries.stamp()).thenComparingInt(Input::turn));
        inputs.stream().filter(input -> input.entries.next()).forEach(merge::add);
        Encoder out = new Encoder();
        Decoder written = new Decoder();
        StoredLog stored = replay.stored;
        for (Input input = merge.poll(); input != null; input = merge.poll()) {
            if (lane != null && !lane.isOpen(input.source)) {
                continue;
            } else if (lane != null) {
                lane.follow(input.source, input.entries.payload());
            }
            long stamp = input.entries.stamp();
            long position = stored.cursor().position();
            replay.before(stamp);
            replay.state.machine().apply(input.source, stamp, input.entries.payload(), out.clear());
            if (!out.isEmpty()
                    && !(stored.next()
                            && stored.stamp() == stamp
                            && StoredLog.sameBytes(stored.payload(), written.wrap(out)))) {
                throw new Violation("a replay regenerates other bytes than the log holds at position " + position);
            }
            if ((lane == null || lane.isOpen(input.source)) && input.entries.next()) {
                merge.add(input);
            }
        }
        long end = stored.cursor().position();
        if (stored.next()) {
            throw new Violation("the log holds an entry at position " + end + " that a replay does not regenerate");
        }
    }
}
