package kestrel.funds;

import static kestrel.funds.FakeVenue.BTC;
import static kestrel.funds.FakeVenue.BTC_USD;
import static kestrel.funds.FakeVenue.ETH;
import static kestrel.funds.FakeVenue.ETH_USD;
import static kestrel.funds.FakeVenue.USD;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import kestrel.protocol.FeeClass;
import kestrel.protocol.Key;
import kestrel.protocol.MalformedException;
import kestrel.protocol.Pair;
import kestrel.protocol.PairState;
import kestrel.protocol.Protection;
import kestrel.protocol.Request;
import kestrel.protocol.RequestOptions;
import kestrel.protocol.SelfTrade;
import kestrel.protocol.Side;
import kestrel.protocol.TimeInForce;
import kestrel.protocol.funds.AccountCall;
import kestrel.protocol.funds.AccountCall.Timer.Step;
import kestrel.protocol.funds.Call;
import kestrel.protocol.funds.Call.Transfers.Row;
import kestrel.protocol.funds.Envelope;
import kestrel.protocol.funds.FillsMark;
import kestrel.protocol.funds.RequestRun;
import kestrel.protocol.funds.SessionStoreCall;
import kestrel.protocol.legacy.SplitPartition;
import kestrel.protocol.operate.AddPartition;
import kestrel.protocol.operate.BringBack;
import kestrel.protocol.operate.CallOffPartition;
import kestrel.protocol.operate.DelistPair;
import kestrel.protocol.operate.Dismiss;
import kestrel.protocol.operate.IssueKey;
import kestrel.protocol.operate.ListAsset;
import kestrel.protocol.operate.ListPair;
import kestrel.protocol.operate.MoveTwin;
import kestrel.protocol.operate.Operation;
import kestrel.protocol.operate.RelistPair;
import kestrel.protocol.operate.Remark;
import kestrel.protocol.operate.RevokeKey;
import kestrel.protocol.operate.SetAccounts;
import kestrel.protocol.operate.SetFeeClass;
import kestrel.protocol.operate.SetFees;
import kestrel.protocol.operate.SetFrozen;
import kestrel.protocol.operate.SetHalted;
import kestrel.protocol.operate.SetIsolated;
import kestrel.protocol.operate.SetPairState;
import kestrel.protocol.operate.SetProtection;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;

/**
 * Damaged copies of valid messages, as far as a gateway would forward them, into funds with its follower, real shards and
 * real settlement. None of them may throw, since that would stop its process, and again at each replay.
 */
class HostileClientTest {
    private static final int MESSAGES = 3000;
    private static final long[] EXTREMES = {
        0, 1, -1, -2, 1 << 16, Integer.MAX_VALUE, Integer.MIN_VALUE, 1L << 32, 1L << 62, Long.MAX_VALUE, Long.MIN_VALUE
    };

    @Property(tries = 30, shrinking = ShrinkingMode.OFF)
    void aTraderBreaksNothing(@ForAll long seed) {
        Attack attack = new Attack(seed, new Key("trader", "", Key.Access.TRADE, 0, Long.MAX_VALUE));
        attack.run(attack::tradersMessage);
        attack.venue.assertConsistent();
    }

    @Property(tries = 30, shrinking = ShrinkingMode.OFF)
    void anOperatorStopsNoProcess(@ForAll long seed) {
        Attack attack = new Attack(seed, FakeVenue.OPERATOR);
        attack.run(() -> attack.random.nextInt(4) == 0 ? attack.operatorsMessage() : attack.tradersMessage());
        attack.venue.groups.getFirst().assertCopiesEqual();
    }

    private static final class Attack {
        final FakeVenue venue = new FakeVenue(1, Limits.DEFAULT);
        final SplittableRandom random;
        private final Key key;
        private FakeClient client;
        private long lastId;

        Attack(long seed, Key key) {
            random = new SplittableRandom(seed);
            this.key = key;
            List<Row> rows = List.of(
                    new Row(1, USD, 1L << 40),
                    new Row(1, ETH, 1L << 40),
                    new Row(2, USD, 1L << 61),
                    new Row(2, BTC, 1L << 61),
                    new Row(2, ETH, 1L << 61));
            FakeClient.attached(venue, 0, FakeVenue.OPERATOR, 0).ask(new Call.Transfers(1, "opening", "", 0, rows));
            client = attach();
        }

        void run(Supplier<Encoder> messages) {
            FakeGroup group = venue.groups.getFirst();
            int forwarded = 0;
            for (int i = 1; i <= MESSAGES; i++) {
                Encoder message = random.nextBoolean() ? damage(messages.get()) : messages.get();
                if (isForwarded(message)) {
                    forwarded++;
                    Encoder enveloped =
                            Envelope.write(client.origin, key, new Encoder()).raw(message);
                    group.leadership.onMessage(client.origin, new Decoder().wrap(enveloped));
                }
                if (random.nextInt(4) == 0) {
                    venue.advanceMillis(random.nextInt(400));
                    venue.run();
                }
                if (i % 500 == 0) {
                    venue.run();
                    group.failOver();
                }
                // A damaged number or attach may have spoilt the session.
                client = i % 20 == 0 ? attach() : client;
            }
            venue.run();
            assertThat(forwarded).isGreaterThan(MESSAGES / 2);
        }

        Encoder tradersMessage() {
            Encoder out = new Encoder();
            if (random.nextInt(3) > 0) {
                RequestRun run = new RequestRun();
                run.start(client.session, client.epoch, random.nextLong(client.nextNumber), out);
                for (int left = 1 + random.nextInt(3); left > 0; left--) {
                    run.write(request(), out);
                }
                return out;
            }
            long account = number(3);
            pick(List.<Call>of(
                            new Call.ReadBalances(1, account),
                            new Call.ListBalances(1, (int) number(9)),
                            new Call.ListOrders(1, (int) number(9)),
                            new Call.ReadProgress(1),
                            new Call.Close(client.session + number(2), client.epoch - 1),
                            new Call.Attach(number(9), number(9), random.nextBoolean()),
                            new AccountCall.ReadFate(1, account, number(lastId + 1)),
                            new AccountCall.ReadOrders(1, account, (int) number(3)),
                            new AccountCall.ReadFills(1, account, (int) number(9), FillsMark.NEWEST),
                            new AccountCall.Timer(
                                    Step.START, 1, account, number(2), number(9), 100 * number(9), client.session),
                            new AccountCall.Timer(
                                    random.nextBoolean() ? Step.RENEW : Step.STOP,
                                    1,
                                    account,
                                    number(2),
                                    number(9),
                                    0,
                                    0),
                            new Call.LiftFence(client.session, client.epoch, number(3)),
                            new Call.CancelKeyOrders(1, key.id()),
                            new SessionStoreCall.Open(1, number(2), number(2), number(2), 0),
                            new SessionStoreCall.Read(1, number(2), number(9), number(9))))
                    .write(out);
            return out;
        }

        Encoder operatorsMessage() {
            int pair = (int) number(4);
            Operation operation = pick(List.of(
                    new ListAsset("A" + random.nextInt(9), (int) number(9)),
                    new ListPair(new Pair(
                            pair,
                            "P" + random.nextInt(9),
                            (int) number(4),
                            (int) number(4),
                            number(99),
                            number(99),
                            (int) number(9),
                            (int) number(9),
                            (int) number(999),
                            (int) number(3))),
                    new SetFees(pair, (int) number(99), (int) number(99)),
                    new SetPairState(pair, pick(PairState.SETTABLE)),
                    new RelistPair(pair, number(99), number(99)),
                    new DelistPair(pair),
                    new SetFeeClass(new FeeClass("c", (int) -number(99), (int) number(99))),
                    new SetAccounts(number(3), number(9), "c", "f" + random.nextInt(2)),
                    new SetFrozen(number(3), random.nextInt(4) == 0),
                    new SetHalted(random.nextInt(4) == 0),
                    new SetProtection(pair, Protection.NONE),
                    new IssueKey(new Key(
                            "k" + random.nextInt(9), Key.hash("secret"), Key.Access.TRADE, number(3), number(9))),
                    new RevokeKey("k" + random.nextInt(9)),
                    new MoveTwin((int) number(4), "a", "b"),
                    new Dismiss("a"),
                    new BringBack((int) number(3)),
                    new SplitPartition((int) number(2), (int) number(2)),
                    new AddPartition((int) number(2), (int) number(2), List.of()),
                    new CallOffPartition((int) number(2)),
                    new SetIsolated((int) number(3), true),
                    new Remark("a remark")));
            List<Row> rows =
                    List.of(new Row(number(4), (int) number(4), number(999)), new Row(number(4), USD, -number(99)));
            Encoder out = new Encoder();
            (random.nextBoolean()
                            ? new Call.Operate(1, random.nextLong(), operation)
                            : new Call.Transfers(1, "b" + random.nextInt(200), "", number(1), rows))
                    .write(out);
            return out;
        }

        private Request request() {
            long account = random.nextInt(20) == 0 ? number(4) : 1 + random.nextInt(2);
            long id = random.nextInt(20) == 0 ? number(lastId + 1) : ++lastId;
            long target = random.nextInt(20) == 0 ? number(9) : lastId - random.nextInt(20);
            int pair = random.nextInt(20) == 0 ? (int) number(4) : pick(List.of(BTC_USD, ETH_USD));
            Side side = pick(List.of(Side.values()));
            Request request = new Request();
            switch (random.nextInt(12)) {
                case 0, 1 -> request.cancel(account, id, pair, target);
                case 2, 3 -> request.replace(account, id, pair, target, number(20), number(20));
                case 4 -> request.massCancel(account, id, random.nextBoolean() ? pair : Request.ALL_PAIRS);
                case 5 -> request.market(account, id, pair, side, number(20), side == Side.BUY ? number(99) : 0);
                default ->
                    request.limit(account, id, pair, side, pick(List.of(TimeInForce.values())), number(20), number(20));
            }
            if (random.nextBoolean()) {
                long micros = venue.groups.getFirst().micros;
                request.with(new RequestOptions(
                        random.nextBoolean(),
                        pick(List.of("", "label")),
                        random.nextInt(4) == 0 ? micros + number(1_000_000) : 0,
                        random.nextInt(4) == 0 ? micros + number(1_000_000) : 0,
                        pick(List.of(SelfTrade.values()))));
                request.resent = random.nextInt(4) == 0;
                request.firstSentMicros = number(micros + 1);
            }
            request.number = client.nextNumber++;
            return request;
        }

        /** Changes a byte, or puts an extreme number in its place. */
        private Encoder damage(Encoder message) {
            int at = random.nextInt(message.size());
            Encoder out = new Encoder().raw(message.array(), 0, at);
            switch (random.nextInt(3)) {
                case 0 -> out.u8(message.array()[at] ^ 1 << random.nextInt(Byte.SIZE));
                case 1 -> out.u8(random.nextInt(256));
                default -> out.varint(EXTREMES[random.nextInt(EXTREMES.length)]);
            }
            return out.raw(message.array(), at + 1, message.size() - at - 1);
        }

        private long number(long usualLimit) {
            return random.nextInt(12) == 0 ? EXTREMES[random.nextInt(EXTREMES.length)] : random.nextLong(usualLimit);
        }

        private <T> T pick(List<T> choices) {
            return choices.get(random.nextInt(choices.size()));
        }

        private FakeClient attach() {
            FakeClient next = FakeClient.attached(venue, 0, key, random.nextLong());
            next.deaf = true;
            return next;
        }

        private static boolean isForwarded(Encoder message) {
            try {
                new RequestRun().checkMessage(new Decoder().wrap(message));
                return true;
            } catch (MalformedException _) {
                return false;
            }
        }
    }
}
