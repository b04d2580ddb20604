package kestrel.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import kestrel.pipeline.spec.ProcessSpec;
import kestrel.platform.Address;
import kestrel.protocol.Listing;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StandbyFolderTest {
    private final Path files;
    private final ClusterFolder east;
    private final ClusterFolder west;

    StandbyFolderTest(@TempDir Path files) {
        this.files = files;
        ClusterPlan plan = new ClusterPlan(Layout.SMALL);
        plan.matching = 4;
        plan.basePort = 20_000;
        east = ClusterFolder.create(files.resolve("east"), plan, new Listing(1, 4, List.of(), List.of()));
        west = standbyOf(east, files.resolve("west"), 21_000);
    }

    @Test
    void aRunThatWasCutShortAsItMovedTheOldSiteIsFinished() throws IOException {
        Path kept = Files.createDirectory(east.path().resolve("before-site-1"));
        Files.move(east.path().resolve("credentials"), kept.resolve("credentials"));

        assertThat(standbyOf(west, east.path(), 20_000).file().site()).isEqualTo(2);
        assertThat(StandbyFolder.before(west, east.path()).path()).isEqualTo(kept);
    }

    @Test
    void anOldSiteKeepsItsAddressesAndGetsTheProcessesThatTheVenueHasGained() {
        ClusterPlan grown = new ClusterPlan(Layout.SMALL);
        grown.basePort = 21_000;
        grown.matching = 5;
        grown.gateways = 3;
        List<ProcessSpec> live = grown.members(2);
        // Its replacement has the name that a second partition's member would get.
        List<ProcessSpec> old = east.members().stream()
                .map(process -> process.name().equals("funds-1")
                        ? new ProcessSpec("funds-3", process.role(), process.address(), 0, null)
                        : process)
                .toList();
        FolderEdits.setMembers(east, old);

        ClusterFolder again = new StandbyFolder(west, live, 2, east.path(), null)
                .write(live, 7, WitnessPlace.of(files.resolve("witness"), List.of()), _ -> {});

        assertThat(again.members()).containsAll(old);
        assertThat(again.names()).doesNotHaveDuplicates();
        assertThat(again.members().stream().map(process -> process.roleName() + process.partition()))
                .containsExactlyInAnyOrderElementsOf(live.stream()
                        .map(process -> process.roleName() + process.partition())
                        .toList());
    }

    @Test
    void anOldSiteKeepsItsBucketUnderANewPrefixAlsoAfterARunThatFailed() throws IOException {
        try (FakeBucket server = new FakeBucket()) {
            new ArchivePlace(east).use(server.spec("venues/east"));
            server.isRefusing = true;
            assertThatThrownBy(() -> standbyOf(west, east.path(), 20_000)).hasMessageContaining("old site's bucket");
            server.isRefusing = false;

            ClusterFolder again = standbyOf(west, east.path(), 20_000);

            assertThat(new ArchivePlace(again).bucket()).contains(server.spec("venues/" + again.defaultPrefix()));
            assertThat(server.objects.keySet()).anyMatch(key -> key.contains("/owner/site-2-"));
        }
    }

    @Test
    void itsPlacementDoesNotChangeWithItsZones() {
        List<List<String>> first = StandbyFolder.twins(west);
        String moved = first.getFirst().getFirst();
        String partner = first.getFirst().getLast();
        List<ProcessSpec> members = west.members().stream()
                .map(process -> process.movedTo(
                        new Address(process.name(), 1), process.name().equals(moved) ? partner : process.name()))
                .toList();

        west.setMembers(members);

        assertThat(StandbyFolder.twins(west)).isNotEqualTo(first);
        assertThat(Objects.requireNonNull(FollowedFile.siteOf(west, west.spec()).standby())
                        .twins())
                .isEqualTo(first);
    }

    @Test
    void itDoesNotStartWithoutTheLedgerThatItWasGiven() throws IOException {
        Path log = Files.createDirectories(west.dataDir("settlement-0").resolve("log/settlement"));
        Files.createFile(log.resolve("%020d.segment".formatted(4096)));
        assertThat(HistoryFolders.missingLedger(west, west.names()).orElseThrow())
                .contains("standby init");

        Files.createDirectories(west.archiveDir().resolve(ArchivePlace.LEDGER));

        assertThat(HistoryFolders.missingLedger(west, west.names())).isEmpty();
    }

    @Test
    void aServerThatOverwritesCannotBeItsWitness() throws IOException {
        HttpServer server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        server.createContext("/", exchange -> {
            try (exchange) {
                var _ = exchange.getRequestBody().readAllBytes();
                exchange.sendResponseHeaders(200, 0);
                exchange.getResponseBody()
                        .write("<ListBucketResult><IsTruncated>false</IsTruncated></ListBucketResult>"
                                .getBytes(StandardCharsets.UTF_8));
            }
        });
        server.start();
        try {
            Path named = Files.writeString(files.resolve("witness.toml"), """
                    version = 1
                    endpoint = "http://127.0.0.1:%d"
                    region = "here"
                    bucket = "venue"
                    prefix = "witness"
                    access_key = "key"
                    secret_key = "secret"
                    """.formatted(
                            server.getAddress().getPort()));

            assertThatThrownBy(() -> WitnessPlace.of(named, List.of()).probe(east))
                    .hasMessageContaining("ignores If-None-Match");
        } finally {
            server.stop(0);
        }
    }

    private ClusterFolder standbyOf(ClusterFolder live, Path path, int basePort) {
        ClusterPlan plan = new ClusterPlan(Layout.SMALL);
        plan.basePort = basePort;
        return new StandbyFolder(live, live.members(), live.file().site() + 1, path, plan)
                .write(live.members(), 7, WitnessPlace.of(files.resolve("witness"), List.of()), _ -> {});
    }
}
