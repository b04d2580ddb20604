package kestrel.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import kestrel.client.Checkpoint;
import kestrel.client.Client;
import kestrel.client.ClientException;
import kestrel.client.ClientOptions;
import kestrel.client.Event;
import kestrel.client.Report;
import kestrel.client.ReportListener;
import kestrel.platform.Address;
import kestrel.platform.MemoryBudget;
import kestrel.protocol.Request;
import kestrel.protocol.Side;
import kestrel.protocol.TimeInForce;
import kestrel.protocol.Words;
import kestrel.protocol.client.Notice;
import kestrel.simworld.Host;
import kestrel.simworld.World;

/** Two real gateways on a fake venue, with real clients, in simulated time. */
final class Rig {
    static final List<Address> ADDRESSES = List.of(new Address("gateway-0", 1), new Address("gateway-1", 1));

    static final int FLOOD = 150;

    final World world;
    final FakeVenue venue = new FakeVenue();
    final FakeBackend[] backends = new FakeBackend[2];
    final Gateway[] gateways = new Gateway[2];

    private final Limits limits;
    private final long heapBytes;
    private int hosts;

    Rig() {
        this(1, Limits.DEFAULT);
    }

    Rig(long seed, Limits limits) {
        this(seed, limits, 6L << 30);
    }

    Rig(long seed, Limits limits, long heapBytes) {
        this.heapBytes = heapBytes;
        world = new World(seed);
        this.limits = limits;
        startGateway(0);
        startGateway(1);
        run(50);
    }

    static Request buy(long account, long id, int pair) {
        return new Request().limit(account, id, pair, Side.BUY, TimeInForce.GTC, 100, 5);
    }

    static Request sell(long account, long id, int pair) {
        return new Request().limit(account, id, pair, Side.SELL, TimeInForce.IOC, 90, 5);
    }

    static ClientOptions options() {
        return new ClientOptions(ADDRESSES, "trader", "secret");
    }

    static ClientOptions optionsFor(int gateway) {
        return new ClientOptions(List.of(ADDRESSES.get(gateway)), "trader", "secret");
    }

    Host gatewayHost(int index) {
        return world.host(ADDRESSES.get(index).host());
    }

    void startGateway(int index) {
        backends[index] = new FakeBackend(venue);
        if (backends[1 - index] != null) {
            backends[0].others = List.of(backends[1]);
            backends[1].others = List.of(backends[0]);
        }
        gateways[index] = gatewayHost(index)
                .start(platform -> new Gateway(
                        platform,
                        platform.network(),
                        backends[index],
                        ADDRESSES.get(index),
                        limits,
                        new MemoryBudget(heapBytes, false)));
    }

    /** One more, which knows nothing of the first two. */
    Gateway startGateway(Address address) {
        return startGateway(address, new FakeBackend(venue));
    }

    Gateway startGateway(Address address, FakeBackend backend) {
        return world.host(address.host())
                .start(platform -> new Gateway(
                        platform, platform.network(), backend, address, limits, new MemoryBudget(heapBytes, false)));
    }

    Host newHost() {
        return world.host("client-" + hosts++);
    }

    void run(long millis) {
        world.runFor(Duration.ofMillis(millis));
    }

    void await(BooleanSupplier condition) {
        assertThat(world.runUntil(condition, Duration.ofSeconds(20))).isTrue();
    }

    /** Returns once the client is ready or has failed. */
    User connect(ClientOptions options) {
        User user = new User(options);
        await(() -> user.client.isReady() || user.client.failure() != null);
        return user;
    }

    final class User {
        final Host host = newHost();
        final List<Report> reports = new ArrayList<>();
        final List<Notice> notices = new ArrayList<>();
        Consumer<Supplier<Checkpoint>> onCheckpoint = _ -> {};
        final Client client;

        User(ClientOptions options) {
            client = host.start(platform -> new Client(platform, options, new ReportListener() {
                @Override
                public void onReport(Report report) {
                    reports.add(report.copy());
                }

                @Override
                public void onNotice(Notice notice) {
                    notices.add(notice);
                }

                @Override
                public void onCheckpoint(Supplier<Checkpoint> now) {
                    onCheckpoint.accept(now);
                }

                @Override
                public void onFailure(ClientException failure) {}
            }));
        }

        /** The tag is the client order id. */
        boolean offer(Request request) {
            host.post(() -> {});
            return client.offer(request, request.clientOrderId);
        }

        void send(Request... requests) {
            for (Request request : requests) {
                await(() -> client.outstanding() < 1000);
                assertThat(offer(request)).isTrue();
            }
        }

        /** In one message, which is more than a hold spares. */
        void flood(long account, long firstId) {
            for (long id = firstId; id < firstId + FLOOD; id++) {
                assertThat(offer(buy(account, id, 0))).isTrue();
            }
        }

        <T> T get(CompletableFuture<T> future) {
            host.post(() -> {});
            await(future::isDone);
            return future.join();
        }

        void finish() {
            await(() -> client.outstanding() == 0);
            get(client.sync());
        }

        String failure() {
            await(() -> client.failure() != null);
            return Objects.requireNonNull(client.failure()).code();
        }

        List<String> story() {
            return reports.stream()
                    .map(report ->
                            (report.clientOrderId + " " + Words.of(report.event) + " " + report.reasonText()).strip())
                    .toList();
        }

        List<Report> of(Event event) {
            return reports.stream().filter(report -> report.event == event).toList();
        }
    }
}
