package kestrel.simulator;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import kestrel.client.Client;
import kestrel.client.ClientException;
import kestrel.client.ClientOptions;
import kestrel.client.Report;
import kestrel.client.ReportListener;
import kestrel.client.TransferBatch;
import kestrel.platform.Address;
import kestrel.platform.Agent;
import kestrel.protocol.Pair;
import kestrel.protocol.Request;
import kestrel.protocol.Side;
import kestrel.protocol.TimeInForce;
import kestrel.protocol.Words;
import kestrel.protocol.client.Accounts;
import kestrel.protocol.client.Closure;
import kestrel.protocol.funds.Balance;
import kestrel.protocol.funds.Call.Transfers.Row;
import kestrel.simworld.Host;
import kestrel.simworld.World;
import org.jspecify.annotations.Nullable;

/**
 * A client of both sites that trades, cancels, withdraws and reads in a pair of its own, with the independent checker listening. The
 * checker knows one history, so it hears nothing after a forced promotion.
 */
final class SiteTrader implements Agent, ReportListener {
    /** It does not trade, so its balance counts the withdrawals. */
    private static final long VAULT = 900_000;

    private static final long LAST_ACCOUNT = VAULT + 3;
    private static final long FUNDS = 1L << 40;
    private static final Duration GAP = Duration.ofMillis(40);

    private record Order(long account, long id) {}

    private final Pair pair;
    private final Host host;
    private final RandomGenerator random;
    private final Evidence evidence;
    private final List<Order> uncancelled = new ArrayList<>();
    /** The deposits, and then the withdrawals. Only the last can be unconfirmed. */
    private final List<List<Row>> batches = new ArrayList<>();

    private @Nullable Client client;
    private int confirmed;
    private long token;
    private boolean transferring;
    private boolean sending = true;
    private long lastId;
    private long sendAt;

    SiteTrader(World world, Blueprint blueprint, List<Address> gateways, Lateness lateness) {
        pair = blueprint.listing().pairs().getLast();
        host = world.host("trader");
        random = world.newRandom();
        evidence = new Evidence(world, blueprint, lateness, false, false);
        begin(LongStream.rangeClosed(VAULT, LAST_ACCOUNT)
                .boxed()
                .flatMap(account ->
                        Stream.of(new Row(account, pair.base(), FUNDS), new Row(account, pair.quote(), FUNDS)))
                .toList());
        ClientOptions options = new ClientOptions(gateways, Blueprint.KEY, Blueprint.SECRET)
                .accounts(Accounts.range(VAULT, LAST_ACCOUNT))
                .callTimeout(Duration.ofSeconds(5));
        var _ = host.start(platform -> {
            client = new Client(platform, options, this);
            return this;
        });
    }

    @Override
    public long step(long nowNanos) {
        Client own = Objects.requireNonNull(client);
        if (nowNanos >= sendAt) {
            sendAt = nowNanos + Dice.gapNanos(random, GAP);
            if (own.isReady() && own.failure() == null) {
                if (sending && confirmed > 0) {
                    act(own, random.nextLong(VAULT + 1, LAST_ACCOUNT + 1));
                }
                transfer(own);
            }
        }
        return Math.min(sendAt, own.step(nowNanos));
    }

    @Override
    public void onReport(Report report) {
        evidence.heard(host, report);
        evidence.judge(report);
    }

    @Override
    public void onFailure(ClientException failure) {
        if (!failure.code().equals(Words.of(Closure.HISTORY_ENDED))) {
            throw failure;
        }
    }

    boolean hasTradedAndWithdrawn() {
        return confirmed > 1 && evidence.fills() > 0;
    }

    /** @param reader a client of the site that is live in the end */
    void reckon(TwoSites sites, SiteClient reader, boolean isSameHistory) {
        sending = false;
        if (isSameHistory) {
            sites.await("the trader's last answers", () -> client().outstanding() == 0 && confirmed == batches.size());
            sites.answer(() -> client().sync());
            LongStream.rangeClosed(VAULT, LAST_ACCOUNT).forEach(account -> evidence.read(client(), account));
            sites.await("the trader's balances", () -> !evidence.hasOpenReads());
            Evidence.require(evidence.finish().historyVerdict());
        } else {
            evidence.missedReports();
        }
        for (int index = 0; index < batches.size(); index++) {
            TransferBatch batch = batch(index);
            long repeated =
                    sites.answer(() -> reader.client().transfer(batch, _ -> {})).repeated();
            if (index < confirmed && repeated != batches.get(index).size()) {
                throw new Failure("the live site lacks the trader's confirmed batch " + index);
            }
        }
        long left = sites.answer(() -> reader.client().balances(VAULT)).stream()
                .filter(balance -> balance.asset() == pair.quote())
                .mapToLong(Balance::total)
                .sum();
        if (FUNDS - left != batches.size() - 1) {
            throw new Failure((batches.size() - 1) + " withdrawals have paid out " + (FUNDS - left));
        }
    }

    private Client client() {
        host.post(() -> {});
        return Objects.requireNonNull(client);
    }

    private void act(Client own, long account) {
        int choice = random.nextInt(10);
        if (choice == 0 && confirmed == batches.size()) {
            begin(List.of(new Row(VAULT, pair.quote(), -1), new Row(account, pair.quote(), -random.nextLong(1, 1000))));
        } else if (choice == 1) {
            evidence.read(own, account);
        } else if (choice < 5 && !uncancelled.isEmpty()) {
            Order order = uncancelled.remove(random.nextInt(uncancelled.size()));
            send(own, new Request().cancel(order.account, ++lastId, pair.id(), order.id));
        } else {
            Side side = Dice.pick(random, List.of(Side.values()));
            long ticks = RequestMix.MIDDLE_TICKS + random.nextInt(-2, 3);
            send(
                    own,
                    new Request()
                            .limit(account, ++lastId, pair.id(), side, TimeInForce.GTC, ticks, random.nextInt(1, 5)));
            uncancelled.add(new Order(account, lastId));
        }
    }

    private void send(Client own, Request request) {
        if (own.offer(request, 0)) {
            evidence.sent(host, request);
        }
    }

    private void begin(List<Row> rows) {
        batches.add(rows);
        token = evidence.transferring();
    }

    private void transfer(Client own) {
        if (!transferring && confirmed < batches.size()) {
            transferring = true;
            var _ = own.transfer(batch(confirmed), _ -> {}).whenComplete((result, failure) -> {
                transferring = false;
                if (failure == null) {
                    evidence.transferred(token, batches.get(confirmed++), result);
                }
            });
        }
    }

    private TransferBatch batch(int index) {
        return new TransferBatch("trader-" + index, batches.get(index));
    }
}
