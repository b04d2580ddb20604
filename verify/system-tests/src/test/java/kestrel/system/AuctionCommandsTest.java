package kestrel.system;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.stream.Stream;
import kestrel.cli.Invocation;
import kestrel.cluster.ClusterFolder;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** An operator opens a listing, and sees a breaker trip, on a venue that is not a test cluster. */
@Timeout(300)
class AuctionCommandsTest {
    @TempDir
    Path temp;

    private Path dir = Path.of("");

    @Test
    void aRealVenuesPairsHaveBreakersAndANewOneOpensWithAnAuction() throws IOException {
        dir = temp.resolve("venue");
        Path pairs =
                write("pair,base,quote,tick_size,lot_size,breaker_bps", "A-USD,A,USD,0.01,1,", "B-USD,B,USD,1,1,0");
        Invocation.in(dir, "init", "--shards=2", "--matching=2", "--gateways=1", "--pairs=" + pairs)
                .output();
        try (TestCluster cluster = new TestCluster(ClusterFolder.open(dir))) {
            cluster.succeed("up");
            cluster.succeed(
                    "deposit", "--batch=first", "--file=" + write("account,asset,amount", "1,USD,9000", "2,A,9"));
            pair("add A-USD2 --base A --quote USD --tick-size 0.01 --lot-size 1 --state auction --reference-price 100");
            assertThat(listed()).containsExactly("open,1000,60000,30000", "open,0,0,0", "auction,1000,60000,30000");

            assertThat(send(cluster, "2,new,1,A-USD2,sell,limit,gtc,0.01,1", "1,new,2,A-USD2,buy,limit,gtc,102,1"))
                    .noneMatch(row -> row.contains("fill"));
            pair("state A-USD2 open");
            assertThat(cluster.succeed("trades")).contains("A-USD2,1,2,1,1,2,100,1,");

            pair("protect A-USD --breaker-pause-ms 86400000 --reference-price 2400");
            assertThat(send(cluster, "1,new,3,A-USD,buy,limit,gtc,0.01,1", "2,new,4,A-USD,sell,market,ioc,,1"))
                    .anyMatch(row -> row.contains(",2,4,done,breaker,A-USD,3,"))
                    .anyMatch(row -> row.contains(",0,0,phase,breaker,A-USD,4,"));
            TestCluster.await(() -> listed().getFirst().equals("auction,1000,60000,86400000"));
            TestCluster.await(() ->
                    cluster.succeed("status").contains("A-USD is in an auction: its breaker has paused it until"));

            pair("state A-USD open");
            pair("protect A-USD --breaker-bps 0");
            TestCluster.await(() -> listed().getFirst().equals("open,0,0,0"));
            for (String bad : List.of(
                    "--breaker-window-ms 5",
                    "--breaker-bps 5 --breaker-pause-ms 0",
                    "--breaker-bps 5 --reference-price 0.001")) {
                assertThat(run("protect A-USD " + bad).code()).as(bad).isNotZero();
            }
            assertThat(listed().getFirst()).isEqualTo("open,0,0,0");
            cluster.succeed("audit");

            Path desk = temp.resolve("desk");
            Files.createDirectories(desk.resolve("credentials"));
            for (String file : List.of("cluster.toml", "credentials/operator.toml")) {
                Files.copy(dir.resolve(file), desk.resolve(file), StandardCopyOption.COPY_ATTRIBUTES);
            }
            assertThat(Invocation.of("pair", "list", "--dir=" + desk).output()).isEqualTo(pair("list"));
        }
    }

    /** Each pair's state and breaker. */
    private List<String> listed() {
        return pair("list")
                .lines()
                .skip(1)
                .map(row -> List.of(row.split(",", -1)))
                .map(cells -> cells.get(8) + "," + String.join(",", cells.subList(13, 16)))
                .toList();
    }

    private String pair(String words) {
        return run(words).output();
    }

    private Invocation run(String words) {
        return Invocation.of(Stream.concat(Stream.of(("pair " + words).split(" ")), Stream.of("--dir=" + dir))
                .toArray(String[]::new));
    }

    private List<String> send(TestCluster cluster, String first, String second) throws IOException {
        Path reports = temp.resolve("reports.csv");
        Path orders = write(
                "time_us,account,action,client_order_id,pair,side,type,tif,price,quantity,target_client_order_id",
                "0," + first + ",",
                "0," + second + ",");
        cluster.succeed("send", "--file=" + orders, "--reports=" + reports);
        return Files.readAllLines(reports);
    }

    private Path write(String... lines) throws IOException {
        return Files.write(Files.createTempFile(temp, "input", ".csv"), List.of(lines));
    }
}
