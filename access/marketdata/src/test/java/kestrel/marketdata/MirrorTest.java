package kestrel.marketdata;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.function.Consumer;
import kestrel.matching.BookPage;
import kestrel.matching.MatchingMachine;
import kestrel.protocol.Action;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import kestrel.protocol.LaneRecord;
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
import kestrel.protocol.market.Depth;
import kestrel.protocol.market.Indication;
import kestrel.protocol.market.Level;
import kestrel.protocol.market.PublicOrder;
import kestrel.state.Memory;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Holds a copy that follows a shard's log to the shard's own book, through icebergs, ocos and auctions, all in small pieces. */
class MirrorTest {
    private static final Pair PAIR = new Pair(0, "A-B", 0, 1, 1, 1, 0, 0, 1000, 0);

    private final MatchingMachine shard = new MatchingMachine(new Memory(), 8);
    private final Mirror mirror = new Mirror(1);
    private final List<Request> placed = new ArrayList<>();
    private final Set<Long> publicIds = new HashSet<>();
    private long micros;
    private long lastId;
    private long nextParts;
    private Indication uncrossed = Indication.NONE;

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4})
    void itShowsWhatTheShardShowsAndIndicatesWhatItUncrosses(long seed) {
        Random random = new Random(seed);
        mirror.merge(page(), 0);
        send(slice -> {
            slice.beginRules(Rulebook.LATEST);
            slice.pair(PAIR);
        });
        for (int step = 1; step <= 3000; step++) {
            if (step % 300 == 250) {
                setState(PairState.AUCTION);
            } else if (step % 300 == 0) {
                Indication indicated = depth(mirror).auction().indication();
                setState(PairState.OPEN);
                assertThat(List.of(uncrossed.price(), uncrossed.volume()))
                        .containsExactly(indicated.price(), indicated.volume());
            } else {
                send(slice -> slice.request(request(random)));
            }
            requireSameBook();
        }
        assertThat(nextParts).isGreaterThan(1000);
    }

    private void requireSameBook() {
        BookPage page = page();
        List<PublicOrder> shown = new ArrayList<>();
        mirror.scan(PAIR.id(), BookPage.FIRST_SLOT, shown);
        assertThat(shown.stream().sorted(Comparator.comparingLong(PublicOrder::publicId)))
                .isEqualTo(page.orders().stream()
                        .sorted(Comparator.comparingLong(BookPage.Order::publicId))
                        .map(order -> new PublicOrder(order.publicId(), order.side(), order.price(), order.shown(), 0))
                        .toList());
        Mirror fresh = new Mirror(2);
        fresh.merge(page, 0);
        assertThat(depth(mirror).bids()).isEqualTo(depth(fresh).bids());
        assertThat(depth(mirror).asks()).isEqualTo(depth(fresh).asks());
        assertThat(lots(depth(mirror).bids()) + lots(depth(mirror).asks()))
                .isEqualTo(shown.stream().mapToLong(PublicOrder::quantity).sum());
    }

    private static long lots(List<Level> levels) {
        return levels.stream().mapToLong(Level::quantity).sum();
    }

    private Depth depth(Mirror copy) {
        return copy.market(PAIR.id()).depth(100, new Market.Heading(0, 0, PairState.OPEN, micros * 1_000_000_000));
    }

    private Request request(Random random) {
        long lots = 1L + random.nextInt(random.nextInt(10) == 0 ? 400 : 20);
        long price = 98L + random.nextInt(5);
        if (!placed.isEmpty() && random.nextInt(3) == 0) {
            Request target = placed.get(placed.size() - 1 - random.nextInt(Math.min(20, placed.size())));
            Request replace = new Request()
                    .replace(
                            target.account,
                            ++lastId,
                            0,
                            target.clientOrderId,
                            random.nextBoolean() ? price : target.price,
                            lots);
            replace.side = target.side;
            replace.locked = 200 * lots;
            return replace;
        }
        Side side = random.nextBoolean() ? Side.BUY : Side.SELL;
        Request order = new Request().limit(1L + random.nextInt(30), ++lastId, 0, side, TimeInForce.GTC, price, lots);
        switch (random.nextInt(4)) {
            case 0, 1 -> order.withDisplay(1L + random.nextInt(3));
            case 2 -> order.orStopLimit(side == Side.BUY ? price + 2 : price - 2, 100);
            default -> {}
        }
        order.locked = order.lockOn(PAIR);
        placed.add(order);
        return order;
    }

    private void setState(PairState state) {
        send(slice -> {
            slice.pair(PAIR.withState(state));
            slice.prompt(new Prompt(PAIR.id(), true, 0));
        });
    }

    private void send(Consumer<SliceWriter> records) {
        for (boolean more = apply(records); more; ) {
            assertThat(depth(mirror).bids()).allMatch(level -> level.quantity() > 0);
            assertThat(depth(mirror).asks()).allMatch(level -> level.quantity() > 0);
            more = apply(SliceWriter::resume);
        }
    }

    /** Returns whether the shard has more to do. */
    private boolean apply(Consumer<SliceWriter> records) {
        Encoder slice = new Encoder();
        records.accept(new SliceWriter(slice));
        Encoder entry = new Encoder();
        shard.apply(0, Stamp.at(++micros), new Decoder().wrap(slice), entry);
        mirror.apply(Stamp.at(micros), new Decoder().wrap(entry));
        ResultReader results = new ResultReader().wrap(new Decoder().wrap(entry));
        while (results.hasNext()) {
            LaneRecord kind = results.next();
            if (kind == LaneRecord.TRADE && results.trade.nextPartId != 0) {
                nextParts++;
                assertThat(publicIds.add(results.trade.nextPartId))
                        .as("the id is new")
                        .isTrue();
            } else if (kind == LaneRecord.RESTING && results.request.action == Action.NEW) {
                assertThat(publicIds.add(results.publicId)).as("the id is new").isTrue();
            } else if (kind == LaneRecord.PHASE && results.phase().kind() == PhaseChange.Kind.UNCROSS) {
                uncrossed =
                        new Indication(results.phase().price(), results.phase().volume(), 0);
            }
        }
        return results.leavesWork();
    }

    private BookPage page() {
        Encoder bytes = new Encoder();
        BookPage.write(shard, BookPage.FIRST_SLOT, bytes);
        return BookPage.read(new Decoder().wrap(bytes));
    }
}
