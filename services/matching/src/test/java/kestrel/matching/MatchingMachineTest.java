package kestrel.matching;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import kestrel.protocol.LaneRecord;
import kestrel.protocol.Outcome;
import kestrel.protocol.Pair;
import kestrel.protocol.PairState;
import kestrel.protocol.PhaseChange;
import kestrel.protocol.Prompt;
import kestrel.protocol.Request;
import kestrel.protocol.ResultReader;
import kestrel.protocol.Rulebook;
import kestrel.protocol.Side;
import kestrel.protocol.SliceWriter;
import kestrel.protocol.Stamp;
import kestrel.protocol.TimeInForce;
import kestrel.protocol.TradeExtract;
import kestrel.protocol.ValueLimit;
import kestrel.state.Memory;
import kestrel.state.MemoryImage;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;

/** Holds the fast book to the plain one, byte for byte. */
class MatchingMachineTest {
    private record Step(long stamp, Encoder slice, Encoder results) {}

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

    /** With so small a budget, every uncross, price search and joining order is cut short, and the shard restarts there. */
    @Property(tries = 30)
    void piecesAddUpToTheWholeWhereverTheShardRestarts(@ForAll long seed) {
        Random random = new Random(seed);
        checkInPieces(script(random, 8, 60, new ReferenceShard()), random);
    }

    @Example
    void noOrdersValueOverflowsInAnyPhase() {
        Set<String> seen = new TreeSet<>();
        for (int seed = 0; seed < 40; seed++) {
            List<Step> steps = giantScript(new Random(seed));
            MatchingMachine machine = new MatchingMachine(new Memory());
            for (Step step : steps) {
                check(machine, step);
                noteOverflows(step, seen);
            }
            checkInPieces(steps, new Random(seed));
        }
        assertThat(seen).containsExactly("MAKER of NEW", "MAKER of REPLACE", "TARGET of REMOVE", "TARGET of REPLACE");
    }

    private static void noteOverflows(Step step, Set<String> seen) {
        ResultReader results = new ResultReader().wrap(new Decoder().wrap(step.results));
        while (results.hasNext()) {
            LaneRecord kind = results.next();
            if (kind == LaneRecord.TRADE) {
                assertThat(List.of(results.trade.totals.makerValue, results.trade.totals.takerValue))
                        .allMatch(value -> value > 0 && value < Long.MAX_VALUE);
            } else if (kind == LaneRecord.DONE && results.outcome == Outcome.OVERFLOW) {
                seen.add(results.subject + " of " + results.request.action);
            }
        }
    }

    /** Orders of nearly all the money that there can be, which replaces keep alive, in and out of auctions. */
    private static List<Step> giantScript(Random random) {
        Pair pair = new Pair(0, "A-B", 1, 0, 1, 1, 0, 0, 1000, 0);
        ReferenceShard reference = new ReferenceShard();
        List<Step> steps = new ArrayList<>();
        for (long id = 1; id <= 200; id++) {
            Encoder slice = new Encoder();
            Encoder results = new Encoder();
            SliceWriter writer = new SliceWriter(slice);
            reference.startEntry(results, id);
            if (id == 1) {
                writer.beginRules(Rulebook.LATEST);
            }
            if (id % 5 == 1) {
                pair = pair.withState(random.nextBoolean() ? PairState.OPEN : PairState.AUCTION);
                writer.pair(pair);
                reference.list(pair);
            }
            Request request = giantRequest(random, id, reference.openOrders());
            writer.request(request);
            reference.process(request);
            steps.add(new Step(Stamp.at(id), slice, results));
        }
        return steps;
    }

    private static Request giantRequest(Random random, long id, List<OpenOrder> open) {
        long price = random.nextLong(100, 400);
        Request request = new Request();
        OpenOrder target = open.isEmpty() ? null : open.get(random.nextInt(open.size()));
        // A replace holds its order's lock and its own, and both together are money that exists.
        long held = target == null || target.side() == Side.SELL ? 0 : target.price() * target.open();
        if (target != null && random.nextBoolean()) {
            request.replace(
                    target.account(), id, 0, target.clientOrderId(), price, random.nextLong(1, Long.MAX_VALUE / price));
            request.side = target.side();
        } else {
            held = 0;
            request.limit(
                    id,
                    id,
                    0,
                    random.nextBoolean() ? Side.BUY : Side.SELL,
                    random.nextInt(8) == 0 ? TimeInForce.FOK : TimeInForce.GTC,
                    price,
                    random.nextLong(1, Long.MAX_VALUE / 400));
        }
        request.locked = request.side == Side.SELL ? request.quantity : Math.max(0, price * request.quantity - held);
        return request;
    }

    private static void checkInPieces(List<Step> steps, Random random) {
        Memory memory = new Memory();
        MatchingMachine machine = new MatchingMachine(memory, 1);
        Encoder resume = new Encoder();
        new SliceWriter(resume).resume();
        for (Step step : steps) {
            Records pieces = new Records();
            for (Encoder input = step.slice; pieces.add(apply(machine, step.stamp, input)); input = resume) {
                if (random.nextInt(20) == 0) {
                    MemoryImage image = new MemoryImage(memory, machine);
                    memory = new Memory();
                    machine = new MatchingMachine(memory, 1);
                    image.restore(memory, machine);
                }
            }
            assertThat(pieces.lines).isEqualTo(Records.of(step.results));
        }
    }

    /** The records of some entries, without what only says where each entry ends. */
    private static final class Records {
        final List<String> lines = new ArrayList<>();

        static List<String> of(Encoder entry) {
            Records whole = new Records();
            whole.add(entry);
            return whole.lines;
        }

        /** Returns whether the entry leaves work. */
        boolean add(Encoder entry) {
            Decoder in = new Decoder().wrap(entry);
            ResultReader results = new ResultReader().wrap(in);
            LaneRecord kind = null;
            while (results.hasNext()) {
                int start = in.offset();
                kind = results.next();
                lines.add(
                        kind == LaneRecord.REQUEST
                                ? results.request + " " + results.pairSeq
                                : HexFormat.of().formatHex(in.array(), start, in.offset()));
            }
            assertThat(kind).as("a request comes with an event").isNotEqualTo(LaneRecord.REQUEST);
            return results.leavesWork();
        }
    }

    @Example
    void theRandomFlowReachesEveryOutcomeAndPhase() {
        Set<PhaseChange.Kind> changes = EnumSet.noneOf(PhaseChange.Kind.class);
        Set<Outcome> seen = EnumSet.noneOf(Outcome.class);
        Random random = new Random(1);
        for (Step step : Stream.generate(() -> script(random, 5, 20, new ReferenceShard()))
                .limit(12)
                .flatMap(List::stream)
                .toList()) {
            ResultReader results = new ResultReader().wrap(new Decoder().wrap(step.results));
            while (results.hasNext()) {
                LaneRecord kind = results.next();
                if (kind == LaneRecord.DONE) {
                    seen.add(results.outcome);
                } else if (kind == LaneRecord.PHASE) {
                    changes.add(results.phase().kind());
                }
            }
        }
        assertThat(changes).containsExactly(PhaseChange.Kind.values());
        // The limit of work needs a size that has tests of its own.
        // A shard passes on all the causes of a failed quote alike, so the first stands for them.
        Set<Outcome> expected = EnumSet.range(Outcome.FILLED, Outcome.BAD_PRICE);
        expected.remove(Outcome.WORK_LIMIT);
        expected.add(Outcome.STALE);
        expected.addAll(EnumSet.range(Outcome.WOULD_TRIGGER, Outcome.PAIR_RELISTED));
        assertThat(seen).containsExactlyElementsOf(expected);
    }

    @Example
    void theTransferLaneCopiesItsInput() {
        Encoder out = new Encoder();
        new TransferLane().apply(0, 1, Decoder.of(new byte[] {20, 1, 2, 3}), out);
        assertThat(out.toArray()).containsExactly(20, 1, 2, 3);
    }

    private static void check(MatchingMachine machine, Step step) {
        Encoder written = apply(machine, step.stamp, step.slice);
        // As records first, which says where they differ.
        assertThat(Records.of(written)).isEqualTo(Records.of(step.results));
        assertThat(written.toArray()).isEqualTo(step.results.toArray());
    }

    private static Encoder apply(MatchingMachine machine, long stamp, Encoder slice) {
        Encoder out = new Encoder();
        machine.apply(0, stamp, new Decoder().wrap(slice), out);
        assertThat(machine.lastTrades().bytes().toArray())
                .isEqualTo(
                        new TradeExtract().of(new Decoder().wrap(out)).bytes().toArray());
        return out;
    }

    private static List<Step> script(Random random, int accounts, int priceRange, ReferenceShard reference) {
        RandomFlow flow = new RandomFlow(random, accounts, priceRange);
        List<Step> steps = new ArrayList<>();
        while (steps.size() < SLICES) {
            Encoder slice = new Encoder();
            Encoder results = new Encoder();
            SliceWriter writer = new SliceWriter(slice);
            long micros = 1000L * (steps.size() + 1);
            reference.startEntry(results, micros);
            if (steps.isEmpty()) {
                writer.beginRules(Rulebook.LATEST);
            }
            for (Pair pair : steps.isEmpty() ? flow.pairs() : flow.changedPairs()) {
                writer.pair(pair);
                reference.list(pair);
            }
            for (int left = random.nextInt(20); left > 0; left--) {
                if (random.nextInt(30) == 0) {
                    Prompt prompt = flow.prompt();
                    writer.prompt(prompt);
                    reference.prompt(prompt);
                }
                if (random.nextInt(30) == 0) {
                    ValueLimit limit = flow.valueLimit();
                    writer.valueLimit(limit, 0);
                    reference.take(limit);
                }
                Request request = flow.next();
                writer.request(request);
                reference.process(request);
            }
            steps.add(new Step(Stamp.at(micros), slice, results));
        }
        return steps;
    }
}
