package kestrel.matching;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import kestrel.protocol.LaneRecord;
import kestrel.protocol.Outcome;
import kestrel.protocol.Pair;
import kestrel.protocol.Request;
import kestrel.protocol.ResultReader;
import kestrel.protocol.Rulebook;
import kestrel.protocol.SliceWriter;
import kestrel.protocol.TradeExtract;
import kestrel.state.Memory;
import kestrel.state.MemoryImage;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;

/** Holds the fast book to the plain one, byte for byte. */
class MatchingMachineTest {
    private record Step(Encoder slice, Encoder results) {}

    private static final int SLICES = 120;

    @Property(tries = 150)
    void writesWhatTheReferenceWrites(
            @ForAll long seed,
            @ForAll @IntRange(min = 1, max = 12) int accounts,
            @ForAll @IntRange(min = 1, max = 200) int priceRange) {
        ReferenceShard reference = new ReferenceShard();
        MatchingMachine machine = new MatchingMachine(new Memory());

        script(new Random(seed), accounts, priceRange, reference).forEach(step -> check(machine, step));

        List<OpenOrder> open = new ArrayList<>();
        machine.forEachOrder(open::add);
        assertThat(open).containsExactlyInAnyOrderElementsOf(reference.openOrders());
    }

    @Property(tries = 40)
    void aSnapshotTakenWhileTradingReplaysToTheSameBytes(@ForAll long seed) {
        Random random = new Random(seed);
        List<Step> steps = script(random, 8, 60, new ReferenceShard());
        Memory memory = new Memory();
        MatchingMachine machine = new MatchingMachine(memory);

        for (int at = 0; at < SLICES; at += SLICES / 4) {
            MemoryImage image = new MemoryImage(memory, machine);
            List<Step> part = steps.subList(at, at + SLICES / 4);
            for (Step step : part) {
                check(machine, step);
                if (random.nextInt(20) == 0) {
                    image.sweepChunk();
                }
            }
            memory = new Memory();
            machine = new MatchingMachine(memory);
            image.restore(memory, machine);
            for (Step step : part) {
                check(machine, step);
            }
        }
    }

    @Example
    void theRandomFlowReachesEveryOutcome() {
        Set<Outcome> seen = EnumSet.noneOf(Outcome.class);
        for (Step step : script(new Random(1), 5, 20, new ReferenceShard())) {
            ResultReader results = new ResultReader().wrap(new Decoder().wrap(step.results));
            while (results.hasNext()) {
                if (results.next() == LaneRecord.DONE) {
                    seen.add(results.outcome);
                }
            }
        }
        // The limit of work needs a size that has tests of its own.
        assertThat(seen).containsExactlyElementsOf(EnumSet.complementOf(EnumSet.of(Outcome.WORK_LIMIT, Outcome.OTHER)));
    }

    @Example
    void theTransferLaneCopiesItsInput() {
        Encoder out = new Encoder();
        new TransferLane().apply(0, 1, Decoder.of(new byte[] {20, 1, 2, 3}), out);
        assertThat(out.toArray()).containsExactly(20, 1, 2, 3);
    }

    private static void check(MatchingMachine machine, Step step) {
        Encoder out = new Encoder();
        machine.apply(0, 0, new Decoder().wrap(step.slice), out);
        assertThat(out.toArray()).isEqualTo(step.results.toArray());
        assertThat(machine.lastTrades().bytes().toArray())
                .isEqualTo(
                        new TradeExtract().of(new Decoder().wrap(out)).bytes().toArray());
    }

    private static List<Step> script(Random random, int accounts, int priceRange, ReferenceShard reference) {
        RandomFlow flow = new RandomFlow(random, accounts, priceRange);
        List<Step> steps = new ArrayList<>();
        while (steps.size() < SLICES) {
            Encoder slice = new Encoder();
            Encoder results = new Encoder();
            SliceWriter writer = new SliceWriter(slice);
            reference.startEntry(results);
            if (steps.isEmpty()) {
                writer.beginRules(Rulebook.LATEST);
            }
            for (Pair pair : steps.isEmpty() ? flow.pairs() : List.of(flow.changedPair())) {
                writer.pair(pair);
                reference.list(pair);
            }
            for (int left = random.nextInt(20); left > 0; left--) {
                Request request = flow.next();
                writer.request(request);
                reference.process(request);
            }
            steps.add(new Step(slice, results));
        }
        return steps;
    }
}
