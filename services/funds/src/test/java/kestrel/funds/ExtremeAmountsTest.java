package kestrel.funds;

import static kestrel.funds.FakeVenue.BTC;
import static kestrel.funds.FakeVenue.ETH;
import static kestrel.funds.FakeVenue.OPERATOR;
import static kestrel.funds.FakeVenue.SHARDS;
import static kestrel.funds.FakeVenue.USD;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import kestrel.protocol.Pair;
import kestrel.protocol.Reason;
import kestrel.protocol.Request;
import kestrel.protocol.RequestOptions;
import kestrel.protocol.Rulebook;
import kestrel.protocol.Side;
import kestrel.protocol.TimeInForce;
import kestrel.protocol.funds.Balance;
import kestrel.protocol.funds.Call;
import kestrel.protocol.funds.Call.Transfers.Row;
import kestrel.protocol.funds.Reply;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Passes all that a venue can hold back and forth, at any price, while each stage lags. No machine may throw. */
class ExtremeAmountsTest {
    private static final int SEEDS = Integer.getInteger("funds.seeds", 40);
    private static final int STEPS = 3000;
    private static final int ASSETS = 3;
    private static final long LOT = 1L << 20;
    /** So few orders, accounts, balances, answers, batches and waiting requests that runs meet each limit. */
    private static final Limits TINY = new Limits(16, 3, 10, 2, 256, 8, 8, 16, Limits.DEFAULT.waitNanos());
    /** ETH is cheap, so that all of it can change hands many times. */
    private static final List<Pair> PAIRS = List.of(
            new Pair(0, "ETH-USD", ETH, USD, LOT, 1, 0, 0, 1000, 0),
            new Pair(1, "ETH-BTC", ETH, BTC, LOT, 1, 0, 1, Pair.MAX_MARKET_BAND_BPS, 1),
            new Pair(2, "BTC-USD", BTC, USD, 1, 1, 1, 0, 1000, 1));

    @Test
    void aHoldingThatIsCountedThreeTimesIsReadOnlyOnceItFits() {
        FakeVenue venue = new FakeVenue(2, Limits.DEFAULT, PAIRS);
        FakeClient bob = FakeClient.attached(venue, 0, OPERATOR, 1);
        FakeClient ann = FakeClient.attached(venue, 1, OPERATOR, 2);
        long lots = Long.MAX_VALUE / 2 / LOT;
        bob.ask(new Call.Transfers(1, "bob", "", 0, List.of(new Row(2, ETH, lots * LOT), new Row(2, BTC, 9 * lots))));
        ann.ask(new Call.Transfers(1, "ann", "", 0, List.of(new Row(1, USD, 9 * lots))));

        // Bob sells on shard 0 and buys back on shard 1, and his partition hears only of the purchases.
        for (long id = 2; id <= 8; id += 2) {
            bob.send(new Request().limit(2, id, 0, Side.SELL, TimeInForce.GTC, 1, lots));
            bob.send(new Request().limit(2, id + 1, 1, Side.BUY, TimeInForce.GTC, 1, lots));
            venue.turn(0);
            ann.send(new Request().limit(1, id, 0, Side.BUY, TimeInForce.GTC, 1, lots));
            venue.turn(1);
            venue.match(0);
            venue.feedResults(1, 0, Integer.MAX_VALUE);
            ann.send(new Request().limit(1, id + 1, 1, Side.SELL, TimeInForce.GTC, 1, lots));
            venue.turn(1);
            venue.match(1);
            venue.feedResults(0, 1, Integer.MAX_VALUE);
        }
        assertThat(bob.unanswered).isEmpty();
        bob.replies.clear();
        bob.call(new Call.ListBalances(1, 1));
        venue.turn(0);
        assertThat(bob.replies).containsExactly(new Reply.Failed(1, Reason.RESULTS_PENDING));

        venue.assertConsistent();
        assertThat(venue.settlement.lastTradeSeq(0)).isEqualTo(4);
        assertThat(((Reply.Balances) bob.ask(new Call.ReadBalances(2, 2))).rows())
                .contains(new Balance(2, ETH, lots * LOT, 0, 0));
    }

    /** The leaders of 0.4.0 stopped at these postings, and so left them to the next release. */
    @Test
    void aNewReleaseTakesThePostingsThatOverflowedAnEarlierOne() {
        FakeVenue venue = new FakeVenue(1, Limits.DEFAULT, PAIRS);
        FakeGroup group = venue.groups.getFirst();
        FakeClient client = FakeClient.attached(venue, 0, OPERATOR, 1);
        group.goBackTo(Rulebook.V0_4);
        long half = Long.MAX_VALUE / 5 * 2 / LOT;
        long lots = 2 * half;
        List<Row> rows = List.of(new Row(1, ETH, lots * LOT), new Row(1, BTC, 9 * lots), new Row(2, USD, 9 * lots));
        client.ask(new Call.Transfers(1, "opening", "", 0, rows));

        // The holding leaves by one lane and comes back by two, whose sums therefore reach funds later.
        venue.settlementStopped = true;
        long id = 0;
        for (int round = 0; round < 4; round++) {
            client.send(new Request().limit(1, ++id, 0, Side.SELL, TimeInForce.GTC, 1, lots));
            client.send(new Request().limit(2, ++id, 0, Side.BUY, TimeInForce.GTC, 1, lots));
            for (int pair = 0; pair < SHARDS; pair++) {
                venue.run();
                client.send(new Request().limit(1, ++id, pair, Side.BUY, TimeInForce.GTC, 1, half));
                client.send(new Request().limit(2, ++id, pair, Side.SELL, TimeInForce.GTC, 1, half));
            }
            venue.run();
        }
        venue.settle();
        group.failOver();

        venue.assertConsistent();
        assertThat(venue.settlement.lastTradeSeq(1)).isEqualTo(4);
        assertThat(venue.balance(1, ETH)).isEqualTo(new Balance(1, ETH, lots * LOT, 0, 0));
    }

    @ParameterizedTest
    @CsvSource({"1, false", "2, false", "1, true", "2, true"})
    void everyBalanceEndsAsInTheLedger(int partitions, boolean fillsTables) {
        long trades = 0;
        for (long seed = 1; seed <= SEEDS; seed++) {
            try {
                trades += new Run(partitions, fillsTables ? TINY : Limits.DEFAULT, seed).run();
            } catch (AssertionError | RuntimeException e) {
                throw new AssertionError("seed " + seed, e);
            }
        }
        assertThat(trades).isGreaterThan(20L * SEEDS);
    }

    private static final class Run {
        private final SplittableRandom random;
        private final FakeVenue venue;
        private final int partitions;
        private final int accounts;
        private final List<Request> orders = new ArrayList<>();
        private long lastId;

        Run(int partitions, Limits limits, long seed) {
            this.partitions = partitions;
            random = new SplittableRandom(seed);
            accounts = 2 + random.nextInt(2);
            venue = new FakeVenue(partitions, limits, PAIRS);
            for (int partition = 0; partition < partitions; partition++) {
                FakeClient.attached(venue, partition, OPERATOR, 1).onReply = Run::checkRead;
            }
            for (int asset = 0; asset < ASSETS; asset++) {
                for (long account = 1; account <= 2; account++) {
                    transfer(account, asset, Long.MAX_VALUE / 2);
                }
            }
            venue.run();
        }

        long run() {
            for (int i = 0; i < STEPS; i++) {
                step(random.nextInt(partitions), random.nextInt(SHARDS), 1L + random.nextInt(accounts));
                returnIfSentBack();
            }
            venue.run();
            venue.clients.forEach(FakeClient::reattach);
            do {
                venue.run();
            } while (returnIfSentBack());
            venue.assertConsistent();
            venue.clients.forEach(client -> assertThat(client.unanswered).isEmpty());
            return venue.listing.pairs().stream()
                    .mapToLong(pair -> venue.settlement.lastTradeSeq(pair.id()))
                    .sum();
        }

        /** As a client does when funds is short of room for its answers. */
        private boolean returnIfSentBack() {
            boolean any = false;
            for (FakeClient client : venue.clients) {
                if (client.replies.stream()
                        .anyMatch(reply -> reply instanceof Reply.Attached told
                                && told.epoch() == client.epoch
                                && told.status() == Reply.Attached.Status.NOT_ATTACHED)) {
                    client.answeredUpTo =
                            (client.unanswered.isEmpty() ? client.nextNumber : client.unanswered.firstKey()) - 1;
                    client.reattach();
                    any = true;
                }
                client.replies.clear();
            }
            return any;
        }

        private void step(int partition, int shard, long account) {
            int dice = random.nextInt(1000);
            if (dice < 200) {
                passHolding(account, 1L + random.nextInt(accounts), PAIRS.get(shard));
            } else if (dice < 400) {
                Request request = nextRequest(account);
                clientOf(request.account)
                        .send(random.nextBoolean() ? request : request.with(RequestOptions.NONE.withOnce()));
                venue.turn(clientOf(request.account).partition);
            } else if (dice < 450) {
                venue.advanceMillis(random.nextInt(100));
                venue.turn(partition);
            } else if (dice < 700) {
                venue.match(shard);
            } else if (dice < 930) {
                venue.feedResults(partition, shard, 1 + random.nextInt(8));
            } else if (dice < 934) {
                venue.settle();
                venue.feedLedger(partition);
            } else if (dice < 970) {
                clientOf(account).call(new Call.ReadBalances(1, account));
            } else if (dice < 998) {
                int asset = random.nextInt(ASSETS);
                long held = venue.balance(account, asset).available();
                transfer(account, asset, random.nextBoolean() ? -partOf(held) : partOf(Long.MAX_VALUE));
            } else {
                venue.groups.get(partition).failOver();
                venue.clients.get(partition).reattach();
            }
        }

        private void passHolding(long seller, long buyer, Pair pair) {
            long lots = partOf(venue.balance(seller, ETH).available() / LOT);
            clientOf(buyer).send(new Request().massCancel(buyer, ++lastId, Request.ALL_PAIRS));
            clientOf(buyer).send(new Request().limit(buyer, ++lastId, pair.id(), Side.BUY, TimeInForce.GTC, 1, lots));
            venue.turn(clientOf(buyer).partition);
            clientOf(seller)
                    .send(new Request().limit(seller, ++lastId, pair.id(), Side.SELL, TimeInForce.IOC, 1, lots));
            venue.turn(clientOf(seller).partition);
        }

        private Request nextRequest(long account) {
            long price = random.nextInt(10) > 0 ? 1L + random.nextInt(3) : partOf(Long.MAX_VALUE >> random.nextInt(63));
            int dice = random.nextInt(100);
            if (dice < 25 && !orders.isEmpty()) {
                Request target = orders.get(Math.max(0, orders.size() - 1 - random.nextInt(10)));
                return dice < 10
                        ? new Request().cancel(target.account, ++lastId, target.pair, target.clientOrderId)
                        : new Request()
                                .replace(
                                        target.account,
                                        ++lastId,
                                        target.pair,
                                        target.clientOrderId,
                                        price,
                                        partOf(Long.MAX_VALUE / price));
            }
            if (dice < 30) {
                return new Request().massCancel(account, ++lastId, Request.ALL_PAIRS);
            }
            Pair pair = venue.listing
                    .pairs()
                    .get(random.nextInt(venue.listing.pairs().size()));
            Side side = random.nextBoolean() ? Side.BUY : Side.SELL;
            long held = venue.balance(account, pair.paidAsset(side)).available();
            long most = Long.MAX_VALUE / Math.max(price, pair.lotUnits());
            long lots = partOf(Math.min(most, held / pair.paid(side, price, 1)));
            TimeInForce tif = random.nextInt(4) > 0 ? TimeInForce.GTC : TimeInForce.values()[random.nextInt(4)];
            orders.add(
                    dice < 95
                            ? new Request().limit(account, ++lastId, pair.id(), side, tif, price, lots)
                            : new Request().market(account, ++lastId, pair.id(), side, most, 0));
            return orders.getLast();
        }

        private long partOf(long whole) {
            return Math.max(1, random.nextBoolean() ? whole : whole / (2 + random.nextInt(4)));
        }

        private void transfer(long account, int asset, long units) {
            clientOf(account)
                    .call(new Call.Transfers(1, "batch " + ++lastId, "", 0, List.of(new Row(account, asset, units))));
        }

        private FakeClient clientOf(long account) {
            return venue.clients.get(venue.listing.partitionOf(account));
        }

        private static void checkRead(Reply reply) {
            if (reply instanceof Reply.Balances read) {
                for (Balance row : read.rows()) {
                    assertThat(row.available()).isNotNegative();
                    assertThat(row.locked()).isBetween(0L, row.total());
                }
            }
        }
    }
}
