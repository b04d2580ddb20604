package kestrel.system;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Stream;
import kestrel.cli.input.OrderFile;
import kestrel.client.BlockingClient;
import kestrel.client.Checkpoint;
import kestrel.client.ClientOptions;
import kestrel.client.Event;
import kestrel.client.Report;
import kestrel.cluster.ClusterFolder;
import kestrel.cluster.Credential;
import kestrel.system.apis.FixPeer;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Each release's folder opens whole and trades on. */
class ReleasedFoldersTest extends ReleasedFixture {
    /** The sample's account with a timer of an hour. */
    private static final long TIMED = 22;

    private static final List<String> MONEY = List.of("trades", "balances", "orders");

    /** Written by {@code keep-partitions-sample}. Opening one gives it an order log. */
    private static final String PARTITIONS = "-partitions.zip";

    private static final String BEYOND_COLLAR = "999998," + ReleaseSample.COLLARED + ",buy,limit,ioc,200,1";

    @ParameterizedTest
    @MethodSource("releases")
    void opensWhole(Path release) throws IOException, InterruptedException {
        unpack(release);
        Path cluster = work.resolve("cluster");
        takeFreePorts(cluster);
        try {
            succeed("up", cluster);
            try (Stream<Path> files = Files.list(work)) {
                List<String> listings = files.map(file -> file.getFileName().toString())
                        .filter(name -> name.endsWith(ReleaseSample.EXPECTED))
                        .map(name -> name.replace(ReleaseSample.EXPECTED, ""))
                        .toList();
                assertThat(listings).containsAll(MONEY);
                assertListings(listings, cluster);
            }

            Path order = Files.writeString(work.resolve("order.csv"), """
                    time_us,account,action,client_order_id,pair,side,type,tif,price,quantity,target_client_order_id
                    0,2,new,999999,BTC-USD,sell,limit,ioc,1,0.01,
                    """);
            long before = succeed("trades", cluster).lines().count();
            succeed("send --file=" + order, cluster);
            assertThat(succeed("trades", cluster).lines().count()).isEqualTo(before + 1);
            if (!release.endsWith(FOLDER_ONLY)) {
                assertThat(succeed("deposit --batch=first --file=" + work.resolve(ReleaseSample.DEPOSITS), cluster))
                        .contains("an earlier run had decided 90");
                if (release.toString().endsWith(PARTITIONS)) {
                    findSessionsInEveryPartition(ClusterFolder.open(cluster));
                } else {
                    resumeSessions(ClusterFolder.open(cluster));
                }
            }
            if (Files.exists(ClusterFolder.open(cluster).keyFile(ReleaseSample.BANK))) {
                assertThat(ReleaseSample.wire(ClusterFolder.open(cluster))).contains("\"repeated\":true");
                Files.writeString(
                        order, Files.readString(order).replace("999999,BTC-USD,sell,limit,ioc,1,0.01", BEYOND_COLLAR));
                succeed("send --file=" + order, cluster);
                assertThat(succeed("history --account=2 --order=999998", cluster))
                        .contains("price_collar");
            }
            if (hasMakersRecords()) {
                endAuctions(cluster);
            }
            // What the release stored also goes on under the latest rules.
            succeed("upgrade finalize", cluster);
            before = succeed("trades", cluster).lines().count();
            Files.writeString(order, OrderFile.COLUMNS + "\n0,2,new,999997,BTC-USD,sell,limit,ioc,1,0.01,\n");
            succeed("send --file=" + order, cluster);
            assertThat(succeed("trades", cluster).lines().count()).isEqualTo(before + 1);
            succeed("audit", cluster);
        } finally {
            succeed("down", cluster);
        }
    }

    /** From 0.7.0 on. Its orders also have public ids. */
    private boolean hasMakersRecords() {
        return Files.exists(work.resolve("fees list" + ReleaseSample.EXPECTED));
    }

    /** The quote's bid fills, its protection pulls its other levels, and the stop sells to the next bid. */
    private static void endAuctions(Path cluster) {
        for (String pair : List.of(ReleaseSample.AUCTIONED + 1, ReleaseSample.AUCTIONED + 2)) {
            succeed("pair state " + pair + " open", cluster);
            TestCluster.await(() -> !succeed("orders", cluster).contains(pair));
            assertThat(succeed("trades", cluster))
                    .containsPattern(pair + ",2,.*,99,2,")
                    .containsPattern(pair + ",3,.*,90,1,");
        }
    }

    /** The FIX session resends its old report, and the checkpoint leads on to the one fill made since. */
    private void resumeSessions(ClusterFolder folder) throws IOException {
        try (FixPeer peer = ReleaseSample.fixPeer(folder)) {
            peer.nextOut = 3;
            peer.logOn(0, "|789=2").expect("34=2|43=Y|150=0|11=" + ReleaseSample.BID);
            Map<Integer, String> fill;
            do {
                fill = peer.expect("43=Y|150=F" + (hasMakersRecords() ? "" : "|198="));
            } while (!fill.containsKey(636));
        }
        List<Report> reports = new CopyOnWriteArrayList<>();
        ClientOptions options = ReleaseSample.watcher(folder)
                .resume(Checkpoint.fromBytes(Files.readAllBytes(work.resolve("checkpoint"))));
        try (BlockingClient client =
                BlockingClient.connect(options, Duration.ofMinutes(1), report -> reports.add(report.copy()))) {
            client.sync();
            assertThat(client.cancelAfter(TIMED, 0, Duration.ofHours(1)))
                    .as("the timer that send left runs on")
                    .isTrue();
        }
        assertThat(reports).map(report -> report.event).containsExactly(Event.FILL);
    }

    private static void findSessionsInEveryPartition(ClusterFolder folder) throws IOException {
        Credential key = Credential.readPrivate(folder.keyFile("bidder"));
        for (int session = 0; session < 6; session++) {
            try (FixPeer peer = new FixPeer(folder, key, "FIRM-" + session, "KESTREL")) {
                peer.nextOut = 3;
                peer.logOn(0, "|789=2").expect("34=2|43=Y|150=0|11=bid-" + session);
            }
        }
    }
}
