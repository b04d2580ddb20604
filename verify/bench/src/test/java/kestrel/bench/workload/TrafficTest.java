package kestrel.bench.workload;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.ObjLongConsumer;
import java.util.function.Predicate;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;
import kestrel.protocol.Action;
import kestrel.protocol.Asset;
import kestrel.protocol.Listing;
import kestrel.protocol.Pair;
import kestrel.protocol.Request;
import kestrel.protocol.Side;
import kestrel.protocol.TimeInForce;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class TrafficTest {
    private static final long SECOND = 1_000_000_000;
    private static final Listing LISTING = new Listing(
            1,
            40,
            IntStream.range(0, 104).mapToObj(id -> new Asset(id, "A" + id, 8)).toList(),
            IntStream.range(0, 400)
                    .mapToObj(id -> new Pair(id, "P" + id, 4 + id / 4, id % 4, 1_000_000, 10_000, 1, 2, 1000, id % 40))
                    .toList());
    private static final Population POPULATION = new Population(LISTING, 2_000_000, 400);

    @ParameterizedTest
    @ValueSource(ints = {2, 10, 20})
    void aRangeIsDividedByItsMessages(int senders) {
        List<Long> weights = List.of(300L, 100L, 100L, 20L);
        List<Shares.Piece> pieces = IntStream.range(0, senders)
                .mapToObj(i -> POPULATION.accounts().part(i, senders))
                .flatMap(range -> new Shares(POPULATION, Workload.DEFAULT).divide(range, weights, 1).stream())
                .toList();
        long[] messages = new long[weights.size()];
        generate(Workload.DEFAULT, 520_000, 1, senders, 5, (message, _) -> {
            int piece = 0;
            while (!pieces.get(piece).range().contains(message.request.account)) {
                piece++;
            }
            messages[pieces.get(piece).weight()]++;
        });
        for (int i = 0; i < messages.length; i++) {
            assertThat(messages[i]).isCloseTo(weights.get(i) * 1000, withinPercentage(10));
        }
    }

    private static void generate(
            Workload workload, long rate, int seconds, int senders, long seed, ObjLongConsumer<Message> sink) {
        Message message = new Message();
        for (int i = 0; i < senders; i++) {
            AccountRange range = POPULATION.accounts().part(i, senders);
            Traffic traffic = new Traffic(POPULATION, range, new TrafficPlan(workload, rate, seed, 0));
            while (traffic.dueNanos() < seconds * SECOND) {
                long due = traffic.dueNanos();
                traffic.next(message);
                if (!range.contains(message.request.account)) {
                    throw new AssertionError("another sender's account: " + message.request);
                }
                sink.accept(message, due);
            }
        }
    }

    @Test
    void theDefaultHasTheStatedMixSkewAndBursts() {
        long[] byAction = new long[3];
        long[] byPair = new long[400];
        long[] byMillisecond = new long[4000];
        Map<Long, Long> byAccount = new HashMap<>();
        Set<String> types = new HashSet<>();
        generate(Workload.DEFAULT, 300_000, 4, 3, 1, (message, due) -> {
            Request request = message.request;
            byMillisecond[(int) (due / 1_000_000)]++;
            if (due >= 2 * SECOND) {
                byAction[request.action.ordinal()]++;
                byPair[request.pair]++;
                byAccount.merge(request.account, 1L, Long::sum);
                types.add(request.market ? "MARKET" : request.tif.name());
            }
        });

        double sent = Arrays.stream(byAction).sum();
        assertThat(sent).isCloseTo(600_000, withinPercentage(1));
        assertThat(byAction[0] / sent).isBetween(0.45, 0.475);
        assertThat(byAction[1] / sent).isBetween(0.445, 0.47);
        assertThat(byAction[2] / sent).isBetween(0.075, 0.085);
        assertThat(byPair[0] / sent).isBetween(0.18, 0.22);
        assertThat(byPair).doesNotContain(0);
        assertThat(types).containsExactlyInAnyOrder("GTC", "IOC", "FOK", "POST_ONLY", "MARKET");
        long topTen = byAccount.values().stream()
                .sorted((a, b) -> Long.compare(b, a))
                .limit(10)
                .reduce(0L, Long::sum);
        assertThat(topTen / sent).isBetween(0.65, 0.75);
        assertThat(byAccount).hasSizeGreaterThan(80_000);
        assertThat(Arrays.stream(byMillisecond).max().orElseThrow()).isBetween(2900L, 3300L);
    }

    @Test
    void accountsHoldFiveAssetsOnAverageAndTenHoldAll() {
        int[] held = new int[200_001];
        Population population = new Population(LISTING, held.length - 1, 400);
        for (long account = 1; account < held.length; account++) {
            population.holdings(account, (holder, _, _) -> held[(int) holder]++);
        }
        assertThat(Arrays.stream(held).average().orElseThrow()).isBetween(4.95, 5.05);
        assertThat(Arrays.stream(held).filter(count -> count == 104)).hasSize(10);
    }

    @ParameterizedTest
    @EnumSource(
            mode = EnumSource.Mode.EXCLUDE,
            names = {"CRASH", "PANIC"})
    void everyShapeKeepsItsRateAndCancelsWhatItPlaces(Workload workload) {
        Set<List<Long>> open = new HashSet<>();
        long[] sent = {0};
        generate(workload, 10_000, 5, 4, 2, (message, _) -> {
            Request request = message.request;
            sent[0]++;
            if (message.kind == Message.Kind.READ || request.isOfLadder()) {
                return;
            }
            List<Long> order = List.of(request.account, request.order());
            boolean mayRest = request.tif == TimeInForce.GTC || request.tif == TimeInForce.POST_ONLY;
            if (request.action == Action.CANCEL) {
                assertThat(open.remove(order)).isTrue();
            } else if (request.action == Action.REPLACE) {
                assertThat(open.contains(order)).isTrue();
            } else if (mayRest && Math.abs(request.price - Population.MID) >= 3) {
                assertThat(open.add(order)).isTrue();
            }
        });
        assertThat(sent[0]).isCloseTo(50_000, withinPercentage(5));
        assertThat(open).hasSizeBetween(1500, 4500);
    }

    @Test
    void aListingCrowdsOnePairWithTakersWhoHoldItsAssets() {
        Request[] uncapped = listing(Workload.LISTING);
        Request[] capped = listing(Workload.LISTING_CAPPED);
        ToDoubleFunction<Predicate<Request>> share =
                kind -> Arrays.stream(uncapped).filter(kind).count() / (double) uncapped.length;
        Predicate<Request> buysWithAll = order -> order.market && order.side == Side.BUY && order.maxSpend == 0;
        Predicate<Request> crosses =
                order -> order.side == Side.BUY ? order.price > Population.MID : order.price < Population.MID;
        Predicate<Request> isNew = request -> request.action != Action.CANCEL && request.action != Action.REPLACE;

        assertThat(share.applyAsDouble(request -> request.pair == 0)).isBetween(0.72, 0.8);
        assertThat(share.applyAsDouble(isNew.and(crosses.or(order -> order.market))))
                .isBetween(0.24, 0.26);
        assertThat(share.applyAsDouble(isNew.and(buysWithAll))).isCloseTo(1.0 / 17, withinPercentage(5));
        assertThat(capped).noneMatch(isNew.and(buysWithAll));
        assertThat(Arrays.stream(capped).map(request -> request.account))
                .isEqualTo(
                        Arrays.stream(uncapped).map(request -> request.account).toList());
        for (Request request : uncapped) {
            Pair pair = LISTING.pairs().get(request.pair);
            List<Integer> held = new ArrayList<>();
            POPULATION.holdings(request.account, Workload.LISTING, (_, asset, _) -> held.add(asset));
            assertThat(Collections.frequency(held, pair.base()) * Collections.frequency(held, pair.quote()))
                    .isOne();
        }
    }

    private static Request[] listing(Workload workload) {
        List<Request> requests = new ArrayList<>();
        generate(workload, 30_000, 3, 2, 4, (message, due) -> {
            if (due > SECOND) {
                requests.add(new Request().copyFrom(message.request));
            }
        });
        return requests.toArray(Request[]::new);
    }

    @Test
    void aPanicSellsTheSmallBidsInTwentyWavesOfWhichOnePairGetsAQuarter() {
        Map<Long, Long> lotsByWave = new HashMap<>();
        long[] largest = {0};
        generate(Workload.PANIC, 30_000, 25, 1, 5, (message, due) -> {
            if (due >= 15 * SECOND && message.request.market && message.request.side == Side.SELL) {
                lotsByWave.merge(due, message.request.quantity, Long::sum);
                largest[0] = Math.max(largest[0], message.request.quantity);
            }
        });
        List<Long> waves =
                lotsByWave.values().stream().filter(lots -> lots > 1000).toList();
        assertThat(waves).hasSize(20);
        assertThat(waves.stream().mapToLong(Long::longValue).sum()).isCloseTo(250_000, withinPercentage(1));
        assertThat(largest[0]).isCloseTo(250_000 / 20 * 13 / 10 / 4, withinPercentage(5));
    }

    @Test
    void aCrashPullsTheQuotesAndThenSellsIntoEverySmallBid() {
        Set<Long> quotes = new HashSet<>();
        long[] smallBids = {0};
        Map<Long, Long> lotsByWave = new HashMap<>();
        generate(Workload.CRASH, 30_000, 25, 1, 5, (message, due) -> {
            Request request = message.request;
            boolean bid = request.side == Side.BUY && request.action != Action.REPLACE;
            if (request.action == Action.CANCEL) {
                quotes.remove(request.order());
            } else if (due < 14 * SECOND && bid && request.quantity == 1 && request.price <= Population.MID - 100) {
                smallBids[0]++;
            } else if (due < 14 * SECOND && request.tif == TimeInForce.POST_ONLY) {
                quotes.add(request.order());
            } else if (due >= 15 * SECOND && request.market && request.side == Side.SELL) {
                assertThat(quotes).isEmpty();
                lotsByWave.merge(due, request.quantity, Long::sum);
            }
        });
        List<Long> waves =
                lotsByWave.values().stream().filter(lots -> lots > 1000).toList();
        assertThat(waves).hasSize(100);
        assertThat(smallBids[0]).isCloseTo(250_000, withinPercentage(1));
        assertThat(waves.stream().mapToLong(Long::longValue).sum()).isCloseTo(smallBids[0], withinPercentage(1));
    }

    @Test
    void aSeedFixesTheTraffic() {
        List<List<String>> runs = new ArrayList<>();
        for (long seed : new long[] {7, 7, 8}) {
            List<String> run = new ArrayList<>();
            generate(Workload.DEFAULT, 1000, 1, 2, seed, (message, due) -> run.add(due + " " + message.request));
            runs.add(run);
        }
        assertThat(runs.get(0)).isEqualTo(runs.get(1)).isNotEqualTo(runs.get(2));
    }

    @Test
    void aStockChangesNeitherTheMessagesNorTheirTimes() {
        TrafficPlan plan = new TrafficPlan(Workload.READS, 300_000, 3, 0);
        Traffic direct = new Traffic(POPULATION, POPULATION.accounts(), plan);
        Stock stock = new Stock(new Traffic(POPULATION, POPULATION.accounts(), plan));
        Message expected = new Message();
        Message taken = new Message();

        for (int i = 0; i < 30_000; i++) {
            // It fills up, and then runs dry.
            if (i % 6000 < 1000) {
                stock.topUp();
            }
            assertThat(stock.dueNanos()).isEqualTo(direct.dueNanos());
            direct.next(expected);
            stock.next(taken);
            assertThat(taken.kind + " " + taken.request).isEqualTo(expected.kind + " " + expected.request);
        }
    }

    @Test
    void generatingAllocatesNothing() {
        Traffic traffic =
                new Traffic(POPULATION, POPULATION.accounts(), new TrafficPlan(Workload.READS, 300_000, 3, 0));
        Message message = new Message();
        ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        long before = threads.getCurrentThreadAllocatedBytes();
        for (int i = 0; i < 1_000_000; i++) {
            traffic.next(message);
        }
        assertThat(threads.getCurrentThreadAllocatedBytes() - before).isLessThan(200_000);
    }

    @Test
    void anAccountIsFoundInThePartThatHoldsIt() {
        AccountRange range = new AccountRange(5, 1004);
        for (int parts : new int[] {1, 3, 7, 1000}) {
            for (long account = 5; account <= 1004; account++) {
                assertThat(range.part(range.partOf(account, parts), parts).contains(account))
                        .isTrue();
            }
        }
    }
}
