package kestrel.funds;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import kestrel.protocol.Action;
import kestrel.protocol.Allowance;
import kestrel.protocol.Key;
import kestrel.protocol.OrderField;
import kestrel.protocol.PairState;
import kestrel.protocol.Reason;
import kestrel.protocol.Request;
import kestrel.protocol.RequestOptions;
import kestrel.protocol.SelfTrade;
import kestrel.protocol.Side;
import kestrel.protocol.TimeInForce;
import kestrel.protocol.funds.Call;
import kestrel.protocol.operate.Operation;
import kestrel.protocol.operate.SetFrozen;
import kestrel.protocol.operate.SetPairState;
import kestrel.state.BookHolder;
import kestrel.state.BookUse;
import kestrel.state.Heaps;
import kestrel.state.Lookahead;
import org.junit.jupiter.api.Test;

/** Holds the fast path to the general one, byte for byte. A leader in doubt of the time takes only the general one. */
class FastPathTest {
    private static final int ACCOUNTS = 6;
    private static final int PAIRS = 3;

    private final Set<String> answersSeen = new TreeSet<>();
    private int tasksRun;

    @Test
    void bothPathsWriteTheSameBatchesAndAnswers() {
        for (long seed = 0; seed < 48; seed++) {
            assertThat(new Play(seed, 0).run()).as("seed %d", seed).isEqualTo(new Play(seed, 1).run());
        }
        assertThat(answersSeen)
                .contains("locked", "forbidden", "bad_price", "duplicate_id", "insufficient_funds", "too_many_orders")
                .contains("rate_limited", "overloaded", "at_capacity", "shard_recovering", "disk_full")
                .contains("not_received", "overtaken", "stale", "bad_id", "unsupported")
                .contains("account_frozen", "pair_halted", "pair_post_only", "unknown_account", "unknown_pair");
    }

    @Test
    void longRunsGiveTheSameBytesWhicheverThreadDecodesAndEncodesThem() {
        for (long seed = 0; seed < 8; seed++) {
            long alone = new Play(seed, 1).runLong(_ -> false);
            Random timing = new Random(seed);
            Predicate<BooleanSupplier> fitful = work -> {
                for (int left = timing.nextInt(4); left > 0; left--) {
                    tasksRun += work.getAsBoolean() ? 1 : 0;
                }
                return timing.nextInt(4) != 0;
            };
            assertThat(new Play(seed, 0).runLong(fitful)).as("seed %d", seed).isEqualTo(alone);
            try (ExecutorService thread = Executors.newSingleThreadExecutor()) {
                assertThat(new Play(seed, 0).runLong(work -> {
                            thread.execute(() -> {
                                var _ = work.getAsBoolean();
                            });
                            return true;
                        }))
                        .as("seed %d, on a real thread", seed)
                        .isEqualTo(alone);
            }
        }
        assertThat(tasksRun).isGreaterThan(100);
    }

    private final class Play {
        private final Random random;
        private final FakeVenue venue;
        private final FakeGroup group;
        private final List<FakeClient> clients = new ArrayList<>();
        private final List<Request> orders = new ArrayList<>();
        private long lastId;
        private int longestRun = 20;

        Play(long seed, long doubtMicros) {
            random = new Random(seed);
            int openOrders = seed % 4 == 0 ? 100 : 10_000;
            int balances = seed % 4 == 1 ? 2 * ACCOUNTS + 4 : 100;
            venue = new FakeVenue(
                    1,
                    new Limits(
                            openOrders, 10, balances, 10, 1 << 16, 10, seed % 4 == 3 ? 10 : 60, 1000, 2_000_000_000));
            group = venue.groups.getFirst();
            group.doubtMicros = doubtMicros;
            if (seed % 4 == 2) {
                Map<Integer, BookUse> shards = Map.of(0, BookUse.NONE, 1, BookUse.NONE);
                long matching = seed % 8 == 2 ? 8000 : Long.MAX_VALUE;
                group.heaps =
                        new Heaps(Long.MAX_VALUE, matching, Long.MAX_VALUE, 1, List.of(new BookHolder(8000, shards)));
            }
            clients.add(FakeClient.attached(venue, 0, FakeVenue.OPERATOR, 1));
            Key firm = new Key("firm", "", Key.Access.TRADE, 1, ACCOUNTS - 2, new Allowance(40, 12), false);
            clients.add(FakeClient.attached(venue, 0, firm, 2));
            FakeClient inOrder = new FakeClient(venue, 0, FakeVenue.OPERATOR, 3);
            inOrder.call(new Call.Attach(3, ++inOrder.epoch, false, true));
            clients.add(inOrder);
            if (seed % 3 == 0) {
                clients.add(FakeClient.attached(venue, 0, new Key("reader", "", Key.Access.READ, 1, ACCOUNTS), 4));
            }
            List<Call.Transfers.Row> rows = new ArrayList<>();
            for (long account = 1; account <= ACCOUNTS; account++) {
                rows.add(new Call.Transfers.Row(account, FakeVenue.USD, 100 * account * account * account));
                rows.add(new Call.Transfers.Row(account, 1 + (int) account % 2, 5000));
            }
            clients.getFirst().ask(new Call.Transfers(1, "opening", "hash", 0, rows));
        }

        long run() {
            return run(150);
        }

        /** Runs span several groups, and mass cancels add removals to them. */
        long runLong(Predicate<BooleanSupplier> spareThread) {
            group.machine().useSpareThread(spareThread);
            group.follower().useSpareThread(spareThread);
            longestRun = 600;
            return run(25);
        }

        private long run(int steps) {
            for (int step = 0; step < steps; step++) {
                sendRun(clients.get(random.nextInt(clients.size())));
                if (random.nextInt(4) == 0) {
                    disturb();
                }
                if (random.nextInt(4) == 0) {
                    venue.advanceMillis(100);
                    venue.run();
                }
            }
            venue.run();
            clients.forEach(client -> client.sent
                    .keySet()
                    .forEach(number -> answersSeen.add(client.answer(number).split(" ", -1)[0])));
            group.assertCopiesEqual();
            return group.written.getValue();
        }

        private void sendRun(FakeClient client) {
            // Some begin with a resend.
            List<Request> run = new ArrayList<>(client.sent
                    .tailMap(client.nextNumber - random.nextInt(8) / 7)
                    .values());
            for (int left = random.nextInt(longestRun); left > 0; left--) {
                Request request = next();
                request.number = client.nextNumber++;
                client.sent.put(request.number, request);
                run.add(request);
            }
            if (random.nextInt(4) == 0) {
                // As behind a backlog, the cancels are decided first.
                client.sendRun(run.stream().filter(Request::cancels).toList());
            }
            client.sendRun(run);
        }

        private Request next() {
            Request earlier = orders.isEmpty()
                    ? new Request()
                    : orders.get(orders.size() - 1 - random.nextInt(Math.min(orders.size(), 40)));
            long account = rarely() ? ACCOUNTS + 1 : 1L + random.nextInt(ACCOUNTS);
            int pair = rarely() ? PAIRS : random.nextInt(PAIRS);
            long price = rarely() ? 0 : 8L + random.nextInt(5);
            long lots = 1L + random.nextInt(9);
            Side side = random.nextBoolean() ? Side.BUY : Side.SELL;
            Request request = new Request();
            switch (random.nextInt(12)) {
                case 0, 1 -> request.cancel(earlier.account, ++lastId, earlier.pair, earlier.clientOrderId);
                case 2, 3 ->
                    request.replace(earlier.account, ++lastId, earlier.pair, earlier.clientOrderId, price, lots);
                case 4 -> request.market(account, ++lastId, pair, side, lots, side == Side.BUY && !rarely() ? 100 : 0);
                default -> {
                    TimeInForce tif = TimeInForce.values()[Math.max(0, random.nextInt(10) - 6)];
                    orders.add(request.limit(account, ++lastId, pair, side, tif, price, lots));
                }
            }
            if (longestRun > Lookahead.GROUP && rarely()) {
                request.massCancel(account, ++lastId, pair);
            }
            if (rarely()) {
                request.account = earlier.account;
                request.clientOrderId = earlier.clientOrderId;
            }
            if (rarely()) {
                // Fields that funds must not log for a cancel or replace.
                request.side = side;
                request.market = true;
            }
            if (random.nextInt(12) == 0) {
                spoil(request);
            }
            return random.nextBoolean() ? identify(request) : request;
        }

        private void spoil(Request request) {
            switch (random.nextInt(7)) {
                case 0 -> request.side = Side.SELL;
                case 1 -> request.tif = TimeInForce.IOC;
                case 2 -> request.account = 0;
                case 3 -> request.clientOrderId = 0;
                case 4 -> request.target = 0;
                case 5 -> request.with(RequestOptions.NONE.withSelfTrade(SelfTrade.CANCEL_MAKER));
                default -> request.quantity = Long.MAX_VALUE / 2;
            }
        }

        private Request identify(Request request) {
            request.with(RequestOptions.NONE
                    .withOnce()
                    .withLabel(random.nextBoolean() ? "" : "L" + request.clientOrderId)
                    .withValidUntil(rarely() ? 1 : 0));
            request.resent = rarely();
            if (request.action == Action.CANCEL && random.nextInt(4) == 0) {
                request.target = lastId + 1;
            }
            return request.withOrigin(Integer.MIN_VALUE + (int) lastId)
                    .withNameCheck(rarely() ? 2 : 1)
                    .withStatesSide(random.nextInt(2) == 1)
                    .with(OrderField.LOCKED_BASE, rarely() ? 1 : 0);
        }

        private boolean rarely() {
            return random.nextInt(60) == 0;
        }

        private void disturb() {
            boolean begins = random.nextInt(3) == 0;
            switch (random.nextInt(4)) {
                case 0 -> group.deadShards.set(0, begins);
                case 1 -> group.pressure = begins ? Reason.DISK_FULL : null;
                case 2 -> operate(new SetFrozen(1, begins));
                default ->
                    operate(new SetPairState(
                            0,
                            !begins ? PairState.OPEN : random.nextBoolean() ? PairState.HALTED : PairState.POST_ONLY));
            }
        }

        private void operate(Operation operation) {
            clients.getFirst().call(new Call.Operate(1, ++lastId, operation));
        }
    }
}
