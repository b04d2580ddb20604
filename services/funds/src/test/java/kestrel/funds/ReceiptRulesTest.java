package kestrel.funds;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import kestrel.protocol.Action;
import kestrel.protocol.Ladder;
import kestrel.protocol.OrderField;
import kestrel.protocol.OrderState;
import kestrel.protocol.Quotes;
import kestrel.protocol.Request;
import kestrel.protocol.RequestOptions;
import kestrel.protocol.Rulebook;
import kestrel.protocol.Side;
import kestrel.protocol.TimeInForce;
import kestrel.protocol.funds.AccountCall;
import kestrel.protocol.funds.AccountReply;
import kestrel.protocol.funds.Call;
import kestrel.protocol.funds.Fate;
import kestrel.protocol.operate.FinalizeUpgrade;
import org.junit.jupiter.api.Test;

/** The receipts of 0.6.0 are the model: the same traffic must get the same answers and fates, whenever the later rules begin. */
class ReceiptRulesTest {
    private static final int ACCOUNTS = 4;
    private static final int STEPS = 240;
    private static final int NEVER = -1;
    private static final Ladder LADDER = Ladder.builder().bid(7, 2).build();

    private final Set<String> seen = new TreeSet<>();

    @Test
    void answersAndFatesAreTheSameUnderBothRulesAndAcrossTheirChange() {
        for (long seed = 0; seed < 24; seed++) {
            List<String> expected = new Play(seed).run(NEVER);
            assertThat(new Play(seed).run(0)).as("seed %d", seed).isEqualTo(expected);
            assertThat(new Play(seed).run(1 + new Random(seed).nextInt(STEPS - 1)))
                    .as("seed %d, upgraded", seed)
                    .isEqualTo(expected);
        }
        assertThat(seen)
                .contains("locked", "repeated", "duplicate_id", "not_received", "overtaken", "too_old", "bad_id")
                .contains("UNKNOWN", "REJECTED", "OPEN", "DONE", "ACCEPTED");
    }

    private final class Play {
        private final Random random;
        private final FakeVenue venue = new FakeVenue(1, Limits.DEFAULT, Rulebook.V0_6_0);
        private final FakeGroup group = venue.groups.getFirst();
        private final FakeClient client = FakeClient.attached(venue, 0, FakeVenue.OPERATOR, 1);
        private final List<Request> sent = new ArrayList<>();
        private final List<String> transcript = new ArrayList<>();
        private final long firstAccount;
        private final long priceStep;
        private final boolean outlastsWindow;
        private long lastId;

        Play(long seed) {
            random = new Random(seed);
            firstAccount = seed % 3 == 0 ? 1L << 40 : 1;
            priceStep = seed % 4 == 0 ? 1L << 33 : 1;
            outlastsWindow = seed % 4 == 1;
            lastId = seed % 2 == 0 ? 1L << 52 : 0;
            List<Call.Transfers.Row> rows = new ArrayList<>();
            for (long account = firstAccount; account < firstAccount + ACCOUNTS; account++) {
                rows.add(new Call.Transfers.Row(account, FakeVenue.USD, 1500 * priceStep));
                rows.add(new Call.Transfers.Row(account, FakeVenue.BTC, 2000));
                rows.add(new Call.Transfers.Row(account, FakeVenue.ETH, 2000));
            }
            client.ask(new Call.Transfers(1, "opening", "hash", 0, rows));
        }

        List<String> run(int upgradeAt) {
            for (int step = 0; step < STEPS; step++) {
                if (step == upgradeAt) {
                    client.ask(new Call.Operate(1, 1, new FinalizeUpgrade(Rulebook.LATEST.version())));
                    group.leadership.onEmptyBatch();
                    venue.run();
                    assertThat(group.machine().state().rules.active()).isEqualTo(Rulebook.LATEST);
                }
                for (int left = random.nextInt(6); left >= 0; left--) {
                    client.send(next());
                }
                venue.advanceMillis(100);
                venue.run();
                disturb();
                if (outlastsWindow && step == STEPS / 2) {
                    outlastWindow();
                }
                noteFate(earlier(), true);
            }
            venue.assertConsistent();
            client.sent.keySet().forEach(number -> note(client.answer(number)));
            sent.forEach(request -> noteFate(request, random.nextBoolean()));
            group.machine().forEachOpenOrder(order -> transcript.add(order.toString()));
            return transcript;
        }

        private void disturb() {
            if (random.nextInt(12) == 0) {
                group.deadShards.set(0, random.nextInt(3) == 0);
                venue.run();
            }
            if (random.nextInt(40) == 0) {
                group.failOver();
                client.reattach();
                venue.run();
            }
        }

        /** A shard may be down throughout, with cancels that it has yet to answer. */
        private void outlastWindow() {
            for (long millis = 0; millis < (Fate.MAX_WINDOW_SECONDS + 5) * 1000; millis += 50) {
                venue.advanceMillis(50);
                venue.turn(0);
            }
        }

        private Request next() {
            Request request = new Request();
            if (!sent.isEmpty() && random.nextInt(5) == 0) {
                request.copyFrom(earlier()).resent = random.nextBoolean();
                request.quantity += request.isPriced() && random.nextInt(6) == 0 ? 1 : 0;
                return request;
            }
            Request other = earlier();
            long account = firstAccount + random.nextInt(ACCOUNTS);
            int pair = random.nextInt(2);
            long price = (8L + random.nextInt(5)) * priceStep;
            long lots = 1L + random.nextInt(9);
            long id = random.nextInt(20) == 0 ? other.clientOrderId : ++lastId;
            long target = random.nextInt(8) == 0 ? lastId + 1 : other.order();
            switch (random.nextInt(20)) {
                case 0, 1, 2, 3 -> request.cancel(other.account, id, other.pair, target);
                case 4, 5, 6, 7 -> request.replace(other.account, id, other.pair, target, price, lots);
                case 8 -> request.massCancel(account, id, pair);
                case 9, 10 -> request.quote(account, id, pair, random.nextBoolean() ? Ladder.EMPTY : LADDER);
                default ->
                    request.limit(
                            random.nextInt(4) == 0 ? other.account : account,
                            id,
                            pair,
                            random.nextBoolean() ? Side.BUY : Side.SELL,
                            random.nextInt(6) == 0 ? TimeInForce.IOC : TimeInForce.GTC,
                            price,
                            lots);
            }
            identify(request);
            sent.add(new Request().copyFrom(request));
            return request;
        }

        private void identify(Request request) {
            String label = ("L" + request.clientOrderId).repeat(30).substring(0, random.nextInt(49));
            RequestOptions options = RequestOptions.NONE.withLabel(random.nextInt(3) == 0 ? "" : label);
            boolean expires = request.action == Action.NEW && request.tif.canRest() && random.nextInt(8) == 0;
            options = options.withExpiry(expires ? group.micros + 2_000_000 : 0);
            if (random.nextInt(8) == 0) {
                request.with(options);
                return;
            }
            request.with(options.withOnce()).resent = random.nextInt(30) == 0;
            if (random.nextBoolean()) {
                request.withOrigin(Integer.MIN_VALUE + sent.size());
                request.withNameCheck(random.nextInt(10) == 0 ? 3 : 1);
                request.with(OrderField.ID_APART, request.action == Action.QUOTE ? Quotes.APART : 0);
            }
        }

        private Request earlier() {
            return sent.isEmpty()
                    ? new Request().cancel(firstAccount, lastId + 1, 0, 1)
                    : sent.get(
                            sent.size() - 1 - random.nextInt(Math.min(sent.size(), random.nextBoolean() ? 20 : 500)));
        }

        private void noteFate(Request request, boolean ofRepeat) {
            int origin = random.nextBoolean() ? request.origin() : 0;
            Call read = new AccountCall.ReadFate(
                    1, request.account, request.clientOrderId, ofRepeat, origin, 0, Quotes.pairOf(request));
            Fate fate = ((AccountReply.FateOf) client.ask(read)).fate();
            // Only the later rules keep an ended order's label. A question with an origin is only for the state.
            OrderState order = fate.state() == Fate.State.PENDING ? OrderState.NONE : fate.order();
            note("%s %s %s %s %s %s %s %s %s %s %s %s"
                    .formatted(
                            fate.state(),
                            fate.reason(),
                            fate.outcome(),
                            fate.action(),
                            fate.pair(),
                            fate.side(),
                            fate.target(),
                            fate.state() == Fate.State.OPEN ? order.label() : "",
                            order.price(),
                            order.total(),
                            order.filled(),
                            order.filledValue()));
        }

        private void note(String line) {
            transcript.add(line);
            seen.add(line.split(" ", -1)[0]);
        }
    }
}
