package kestrel.funds;

import static kestrel.funds.FakeVenue.BTC;
import static kestrel.funds.FakeVenue.ETH;
import static kestrel.funds.FakeVenue.ETH_USD;
import static kestrel.funds.FakeVenue.OPERATOR;
import static kestrel.funds.FakeVenue.SHARDS;
import static kestrel.funds.FakeVenue.USD;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import kestrel.protocol.Decoder;
import kestrel.protocol.Ladder;
import kestrel.protocol.LaneRecord;
import kestrel.protocol.Listing;
import kestrel.protocol.Reason;
import kestrel.protocol.Request;
import kestrel.protocol.ResultReader;
import kestrel.protocol.Side;
import kestrel.protocol.SliceReader;
import kestrel.protocol.Stamp;
import kestrel.protocol.TimeInForce;
import kestrel.protocol.funds.Call;
import kestrel.protocol.funds.Call.Transfers.Row;
import kestrel.protocol.funds.Reply;
import kestrel.protocol.funds.Reply.Transferred.Failure;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Trades at random while stages lag, replies get lost and leaders die, and then checks what every client was told. */
@Tag("slow")
class RandomTradingTest {
    private static final int SEEDS = Integer.getInteger("funds.seeds", 25);
    private static final int STEPS = 6000;
    private static final int ACCOUNTS = 6;

    @ParameterizedTest
    @CsvSource({"1,false", "2,false", "1,true", "2,true"})
    void everyAnswerAndBalanceAgreesWithTheLogs(int partitions, boolean quotes) {
        for (long seed = 1; seed <= SEEDS; seed++) {
            try {
                new Run(partitions, seed, quotes).run();
            } catch (AssertionError | RuntimeException e) {
                throw new AssertionError("seed " + seed, e);
            }
        }
    }

    private static final class Run {
        private final SplittableRandom random;
        private final FakeVenue venue;
        private final int partitions;
        private final List<Request> orders = new ArrayList<>();
        private final List<Call.Transfers> chunks = new ArrayList<>();
        /** For each read, the fills that its account could have been told about: the last one's stamp in each shard. */
        private final List<long[]> readFloors = new ArrayList<>();

        private long nextId = 1;
        private int readsChecked;

        private final boolean quotes;

        Run(int partitions, long seed, boolean quotes) {
            this.quotes = quotes;
            this.partitions = partitions;
            random = new SplittableRandom(seed);
            venue = new FakeVenue(partitions, Limits.DEFAULT);
            for (int i = 0; i < 2 * partitions; i++) {
                FakeClient client = FakeClient.attached(venue, i % partitions, OPERATOR, i);
                client.onReply = reply -> checkRead(client, reply);
            }
            for (long account = 1; account <= ACCOUNTS; account++) {
                transfer(List.of(new Row(account, USD, 3000), new Row(account, BTC, 500), new Row(account, ETH, 600)));
            }
            venue.run();
        }

        void run() {
            for (int i = 0; i < STEPS; i++) {
                step(random.nextInt(partitions), random.nextInt(SHARDS));
            }
            for (FakeGroup group : venue.groups) {
                group.pressure = null;
                group.deadShards.clear();
            }
            venue.run();
            for (FakeClient client : venue.clients) {
                client.deaf = false;
                client.reattach();
            }
            venue.assertConsistent();
            checkAnswers();
            checkTransfers();
            assertThat(readsChecked).isPositive();
            assertThat(venue.settlement.lastTradeSeq(ETH_USD)).isPositive();
        }

        private void step(int partition, int shard) {
            FakeGroup group = venue.groups.get(partition);
            FakeClient client = venue.clients.get(random.nextInt(venue.clients.size()));
            int dice = random.nextInt(1000);
            if (dice < 450) {
                Request request = nextRequest();
                clientOf(request.account).send(request);
            } else if (dice < 650) {
                venue.advanceMillis(random.nextInt(30));
                venue.turn(partition);
            } else if (dice < 750) {
                venue.match(shard);
            } else if (dice < 900) {
                venue.feedResults(partition, shard, 1 + random.nextInt(8));
            } else if (dice < 930) {
                venue.settle();
                venue.feedLedger(partition);
            } else if (dice < 960) {
                read(random.nextInt(ACCOUNTS + 1));
            } else if (dice < 970) {
                transfer(List.of(new Row(random.nextInt(ACCOUNTS + 1), random.nextInt(3), random.nextInt(-300, 600))));
            } else if (dice < 980) {
                group.pressure = random.nextInt(10) == 0 ? Reason.DISK_FULL : null;
                group.deadShards.set(shard, random.nextInt(10) == 0);
            } else if (dice < 999) {
                disturb(client);
            } else {
                failOver(partition);
            }
        }

        private void disturb(FakeClient client) {
            switch (random.nextInt(5)) {
                case 0 -> client.deaf = true;
                case 1 ->
                    client.sendRun(client.sent.tailMap(client.nextNumber - 30).values());
                default -> {
                    if (random.nextBoolean()) {
                        venue.groups.get(client.partition).leadership.onOriginClosed(client.origin);
                    }
                    client.deaf = false;
                    client.answeredUpTo =
                            (client.unanswered.isEmpty() ? client.nextNumber : client.unanswered.firstKey()) - 1;
                    client.reattach();
                }
            }
        }

        private void failOver(int partition) {
            if (random.nextBoolean()) {
                venue.seal(partition);
                venue.groups.get(partition).assertCopiesEqual();
            }
            venue.groups.get(partition).failOver();
            venue.clients.stream()
                    .filter(client -> client.partition == partition)
                    .forEach(FakeClient::reattach);
        }

        private Request nextRequest() {
            long id = random.nextInt(25) == 0 ? Math.max(1, nextId - random.nextInt(40)) : nextId++;
            long price = 18L + random.nextInt(5);
            long quantity = 1L + random.nextInt(random.nextInt(20) == 0 ? 200 : 12);
            if (quotes && random.nextBoolean()) {
                return ofMaker(1L + random.nextInt(ACCOUNTS), id, price, quantity);
            }
            int dice = random.nextInt(100);
            if (dice < 50 && !orders.isEmpty()) {
                Request target = orders.get(Math.max(0, orders.size() - 1 - random.nextInt(15)));
                int pair = random.nextInt(30) == 0 ? random.nextInt(3) : target.pair;
                return dice < 28
                        ? new Request().cancel(target.account, id, pair, target.clientOrderId)
                        : new Request().replace(target.account, id, pair, target.clientOrderId, price, quantity);
            }
            long account = 1L + random.nextInt(ACCOUNTS);
            Side side = random.nextBoolean() ? Side.BUY : Side.SELL;
            TimeInForce tif = random.nextBoolean() ? TimeInForce.GTC : TimeInForce.values()[random.nextInt(4)];
            Request order = dice < 95
                    ? new Request().limit(account, id, random.nextInt(3), side, tif, price, quantity)
                    : new Request().market(account, id, random.nextInt(3), side, quantity, random.nextInt(3) * 90L);
            orders.add(order);
            return order;
        }

        private Request ofMaker(long account, long id, long middle, long lots) {
            if (random.nextInt(5) == 0) {
                return new Request().protect(account, id, random.nextInt(3), lots, 1L + random.nextInt(500));
            }
            if (random.nextInt(6) == 0) {
                return new Request()
                        .protectByValue(account, id, random.nextInt(3), 40 * (lots - 1), 1L + random.nextInt(500));
            }
            Ladder.Builder levels = Ladder.builder();
            for (int step = random.nextInt(4); step > 0; step--) {
                levels.bid(middle - step, 1 + random.nextLong(lots)).ask(middle + step, 1 + random.nextLong(lots));
            }
            return new Request().quote(account, id, random.nextInt(3), levels.build());
        }

        private FakeClient clientOf(long account) {
            return venue.clients.get(venue.listing.partitionOf(account) + partitions * random.nextInt(2));
        }

        private void transfer(List<Row> rows) {
            chunks.add(new Call.Transfers(0, "batch " + chunks.size(), "h", 0, rows));
            clientOf(rows.getFirst().account()).call(chunks.getLast());
        }

        private void read(long account) {
            long[] floors = new long[SHARDS];
            for (int shard = 0; shard < SHARDS; shard++) {
                floors[shard] = venue.shardLogs.get(shard).reversed().stream()
                        .filter(entry -> hasFill(entry, account))
                        .mapToLong(FakeVenue.Entry::stamp)
                        .findFirst()
                        .orElse(0);
            }
            readFloors.add(floors);
            clientOf(account).call(new Call.ReadBalances(readFloors.size() - 1, account));
        }

        private static boolean hasFill(FakeVenue.Entry entry, long account) {
            ResultReader results = new ResultReader().wrap(entry.read());
            while (results.hasNext()) {
                if (results.next() == LaneRecord.TRADE
                        && (account == Listing.FEE_ACCOUNT
                                || account == results.trade.makerAccount
                                || account == results.request.account)) {
                    return true;
                }
            }
            return false;
        }

        private void checkRead(FakeClient client, Reply reply) {
            if (reply instanceof Reply.Balances read) {
                readsChecked++;
                for (int shard = 0; shard < SHARDS; shard++) {
                    assertThat(venue.groups.get(client.partition).machine().appliedStamp(shard))
                            .as("a read reflects every earlier fill")
                            .isGreaterThanOrEqualTo(readFloors.get((int) read.callId())[shard]);
                }
            }
        }

        /** A request is in the log once if its client was told so, with that lock, and otherwise not at all. */
        private void checkAnswers() {
            Map<List<Number>, String> logged = new HashMap<>();
            SliceReader slice = new SliceReader();
            for (FakeVenue.Batch batch : venue.batches) {
                for (byte[] bytes : batch.slices()) {
                    for (slice.wrap(Decoder.of(bytes)); slice.hasNext(); ) {
                        if (slice.next() == LaneRecord.REQUEST) {
                            Request request = slice.request;
                            List<Number> name =
                                    List.of(Stamp.partition(batch.stamp()), request.session, request.number);
                            assertThat(logged.put(name, "locked " + request.locked))
                                    .isNull();
                        }
                    }
                }
            }
            Map<List<Number>, String> told = new HashMap<>();
            for (FakeClient client : venue.clients) {
                assertThat(client.unanswered).isEmpty();
                for (long number : client.sent.keySet()) {
                    assertThat(client.answer(number)).isNotEqualTo(FakeClient.TOO_OLD);
                    if (client.answer(number).startsWith("locked")) {
                        told.put(List.of(client.partition, client.shortSession, number), client.answer(number));
                    }
                }
            }
            assertThat(told).isEqualTo(logged);
        }

        /** Runs every batch again, some of them for the first time, and adds up the rows reported as moved. */
        private void checkTransfers() {
            long[] moved = new long[3];
            for (Call.Transfers chunk : chunks) {
                Reply.Transferred reply = (Reply.Transferred)
                        clientOf(chunk.rows().getFirst().account()).ask(chunk);
                for (int row = 0; row < chunk.rows().size(); row++) {
                    if (!reply.failures().stream().map(Failure::row).toList().contains((long) row)) {
                        moved[chunk.rows().get(row).asset()] +=
                                chunk.rows().get(row).units();
                    }
                }
            }
            venue.assertConsistent();
            for (int asset = 0; asset < moved.length; asset++) {
                assertThat(venue.settlement.netDeposits(asset)).isEqualTo(moved[asset]);
            }
        }
    }
}
