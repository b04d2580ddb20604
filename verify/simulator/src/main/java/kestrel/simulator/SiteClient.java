package kestrel.simulator;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import kestrel.client.Client;
import kestrel.client.ClientException;
import kestrel.client.ClientOptions;
import kestrel.client.Event;
import kestrel.client.Gap;
import kestrel.client.Report;
import kestrel.client.ReportListener;
import kestrel.client.TransferBatch;
import kestrel.platform.Address;
import kestrel.platform.Agent;
import kestrel.protocol.Ladder;
import kestrel.protocol.Pair;
import kestrel.protocol.Request;
import kestrel.protocol.Side;
import kestrel.protocol.TimeInForce;
import kestrel.protocol.client.Accounts;
import kestrel.protocol.funds.Call.Transfers.Row;
import kestrel.protocol.operate.SetFrozen;
import kestrel.simworld.Host;
import kestrel.simworld.World;
import org.jspecify.annotations.Nullable;

/**
 * A simulated client for runs with a standby site, by which each lost or doubled request can be found after a
 * promotion. Every confirmed request leaves a trace of its own: each deposit and freeze has its own account, and each
 * bid rests. It also trades with itself, so that the standby has a ledger to derive.
 */
final class SiteClient implements Agent, ReportListener {
    static final long UNWATCHED_TICKS = 2;

    private static final long ACCOUNTS = 100_000;
    private static final Duration GAP = Duration.ofMillis(60);
    private static final long FUNDS = 1L << 40;

    /** By client order id, when each acknowledged bid was sent. */
    final SortedMap<Long, Long> bids = new TreeMap<>();
    /** The same by account. */
    final SortedMap<Long, Long> deposits = new TreeMap<>();

    final SortedMap<Long, Long> freezes = new TreeMap<>();
    final long bidder;
    final Host host;
    long accepted;
    long fills;
    /** With each request. They make the logs grow, and not the state. */
    int extraTrades;

    private final World world;
    private final Pair pair;
    private final RandomGenerator random;
    private final Map<Long, Long> sentAt = new HashMap<>();
    private @Nullable Client client;
    private boolean sending = true;
    private boolean funded;
    private boolean funding;
    private long lastId;
    private long sendAt;

    SiteClient(World world, Pair pair, List<Address> gateways, int index) {
        this.world = world;
        this.pair = pair;
        random = world.newRandom();
        bidder = 1 + index * ACCOUNTS;
        host = world.host("client-" + index);
        ClientOptions options = new ClientOptions(gateways, Blueprint.KEY, Blueprint.SECRET)
                .accounts(Accounts.range(bidder, bidder + 2))
                .callTimeout(Duration.ofSeconds(5));
        var _ = host.start(platform -> {
            client = new Client(platform, options, this);
            return this;
        });
    }

    Client client() {
        host.post(() -> {});
        return Objects.requireNonNull(client);
    }

    @Nullable
    ClientException failure() {
        return Objects.requireNonNull(client).failure();
    }

    /** Rests a quote for one account, and for another a bid that a timer guards. Nobody else has orders at that price. */
    CompletableFuture<Boolean> leaveUnwatchedOrders() {
        var _ = client().offer(
                        new Request()
                                .quote(
                                        bidder + 1,
                                        ++lastId,
                                        pair.id(),
                                        Ladder.builder().bid(UNWATCHED_TICKS, 1).build()),
                        0);
        var _ = client().offer(
                        new Request()
                                .limit(bidder + 2, ++lastId, pair.id(), Side.BUY, TimeInForce.GTC, UNWATCHED_TICKS, 1),
                        0);
        return client().cancelAfter(bidder + 2, 1, Duration.ofMinutes(10));
    }

    void stop() {
        sending = false;
    }

    /** Whether anything has been confirmed that was sent after this time. */
    boolean isServedSince(long nanos) {
        return Stream.of(bids, deposits, freezes).anyMatch(confirmed -> isAfter(confirmed, nanos));
    }

    static boolean isAfter(SortedMap<Long, Long> confirmed, long nanos) {
        return !confirmed.isEmpty() && confirmed.lastEntry().getValue() > nanos;
    }

    @Override
    public long step(long nowNanos) {
        Client own = Objects.requireNonNull(client);
        if (nowNanos >= sendAt) {
            sendAt = nowNanos + Dice.gapNanos(random, GAP);
            if (sending && own.isReady() && own.failure() == null) {
                send(own);
            }
        }
        return Math.min(sendAt, own.step(nowNanos));
    }

    @Override
    public void onReport(Report report) {
        accepted += report.event == Event.ACCEPTED ? 1 : 0;
        fills += report.event == Event.FILL ? 1 : 0;
        if (report.event == Event.ACCEPTED && report.account == bidder) {
            bids.put(report.clientOrderId, Objects.requireNonNull(sentAt.get(report.clientOrderId)));
        }
    }

    @Override
    public boolean onGap(Gap gap) {
        return true;
    }

    @Override
    public void onFailure(ClientException failure) {
        world.note(host.name(), "fails: " + failure.getMessage());
    }

    private void send(Client own) {
        long id = ++lastId;
        long now = world.nanos();
        long account = bidder + 2 + id;
        if (!funded) {
            fund(own);
        } else if (random.nextInt(4) == 0) {
            var _ = own.transfer(
                            new TransferBatch("deposit-" + account, List.of(new Row(account, pair.base(), 1))), _ -> {})
                    .thenRun(() -> deposits.put(account, now));
        } else if (random.nextInt(12) == 0) {
            var _ = own.operate(new SetFrozen(account, true)).thenRun(() -> freezes.put(account, now));
        } else if (random.nextBoolean()) {
            sentAt.put(id, now);
            var _ = own.offer(new Request().limit(bidder, id, pair.id(), Side.BUY, TimeInForce.GTC, 1, 1), 0);
        } else {
            cross(own, id, Dice.pick(random, List.of(Side.values())));
        }
        for (int order = 0; funded && order < 2 * extraTrades; order++) {
            cross(own, ++lastId, order % 2 == 0 ? Side.BUY : Side.SELL);
        }
    }

    private void cross(Client own, long id, Side side) {
        long account = bidder + 1 + side.ordinal();
        var _ = own.offer(
                new Request().limit(account, id, pair.id(), side, TimeInForce.GTC, RequestMix.MIDDLE_TICKS, 1), 0);
    }

    private void fund(Client own) {
        if (!funding) {
            funding = true;
            List<Row> rows = LongStream.rangeClosed(bidder, bidder + 2)
                    .boxed()
                    .flatMap(account ->
                            Stream.of(new Row(account, pair.base(), FUNDS), new Row(account, pair.quote(), FUNDS)))
                    .toList();
            var _ = own.transfer(new TransferBatch("funds-" + bidder, rows), _ -> {})
                    .whenComplete((_, failure) -> {
                        funding = false;
                        funded = failure == null;
                    });
        }
    }
}
