package kestrel.system.apis;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutionException;
import java.util.function.Consumer;
import kestrel.apis.ApiServers;
import kestrel.cli.gateway.GatewayApis;
import kestrel.cli.gateway.GatewaySite;
import kestrel.cluster.ClusterFolder;
import kestrel.cluster.ClusterPlan;
import kestrel.cluster.Layout;
import kestrel.node.Node;
import kestrel.pipeline.spec.Endpoints;
import kestrel.pipeline.spec.ProcessSpec;
import kestrel.platform.Address;
import kestrel.platform.MemoryBudget;
import kestrel.protocol.Asset;
import kestrel.protocol.Listing;
import kestrel.protocol.Pair;
import kestrel.protocol.Placement;
import kestrel.protocol.Venue;
import kestrel.runtime.LoopThread;
import kestrel.system.FailureNotes;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(60)
class BrokenApiTest {
    static final Listing LISTING = new Listing(
            1,
            1,
            List.of(new Asset(0, "BTC", 8), new Asset(1, "USD", 8)),
            List.of(new Pair(0, "BTC-USD", 0, 1, 100_000, 1000, 0, 100, 1000, 0)));

    @Test
    void aApiThatCannotLoadStopsItsGateway(@TempDir Path dir)
            throws IOException, InterruptedException, ExecutionException {
        ClusterFolder folder = ClusterFolder.create(dir.resolve("cluster"), new ClusterPlan(Layout.SMALL), LISTING);
        Address address =
                Objects.requireNonNull(folder.member("gateway-0").endpoints().http());
        Error broken = new NoClassDefFoundError("the API");
        CompletableFuture<Throwable> failure = new CompletableFuture<>();
        // Its only thread ends by itself, and closes the port.
        ApiServers apis = apisOf(folder, failure::complete);
        apis.listen("http", address, 1, () -> {
            throw broken;
        });
        apis.onVenue(new Venue(1, LISTING, List.of(), new Placement(List.of())));
        try (Socket socket = new Socket(address.host(), address.port())) {
            assertThat(socket.getInputStream().read()).isEqualTo(-1);
        }
        assertThat(failure.get()).hasRootCause(broken);
    }

    @Test
    void aGatewayThatNeverReachesFundsSaysSoOverHttpAndClosesFixConnections(@TempDir Path dir) throws IOException {
        ClusterFolder folder = ClusterFolder.create(dir.resolve("cluster"), new ClusterPlan(Layout.SMALL), LISTING);
        Endpoints endpoints = folder.member("gateway-0").endpoints();
        Address fix = Objects.requireNonNull(endpoints.fix());
        List<ApiServers> apis = new CopyOnWriteArrayList<>();
        try (LoopThread _ = LoopThread.start("gateway", FailureNotes.keptFor(folder, "gateway-0"), loop -> {
                    Node node = folder.newNode("gateway-0", loop);
                    apis.add(GatewayApis.open(folder, "gateway-0", loop, node, _ -> {}));
                    return node;
                });
                WebClient web = new WebClient(
                        URI.create(folder.url(Objects.requireNonNull(endpoints.http()))), "Bearer a:b", null);
                Socket engine = new Socket(fix.host(), fix.port())) {
            web.get("/v1/listing").is(503, "{'error':'not_ready'}");
            assertThat(engine.getInputStream().read()).isEqualTo(-1);
        } finally {
            apis.forEach(ApiServers::close);
        }
    }

    @Test
    void theApisFindFundsWhereTheVenueHasMovedIt(@TempDir Path dir) {
        ClusterFolder folder = ClusterFolder.create(dir.resolve("cluster"), new ClusterPlan(Layout.SMALL), LISTING);
        Address elsewhere = new Address("127.0.0.2", 7000);
        ProcessSpec member = folder.member("funds-0");
        Placement moved = new Placement(List.of())
                .withEnrolled(List.of(member.movedTo(elsewhere, member.zone()).enrolment()));
        try (ApiServers apis = apisOf(folder, _ -> {})) {
            apis.onVenue(new Venue(2, LISTING, List.of(), moved));

            assertThat(apis.spec().process("funds-0").address()).isEqualTo(elsewhere);
        }
    }

    static ApiServers apisOf(ClusterFolder folder, Consumer<Throwable> onFailure) {
        return new ApiServers(
                new GatewaySite(folder, "gateway-0"),
                new MemoryBudget(1 << 30, false),
                _ -> {},
                _ -> {},
                () -> true,
                _ -> false,
                onFailure,
                _ -> {});
    }
}
