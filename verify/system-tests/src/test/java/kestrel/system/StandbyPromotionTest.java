package kestrel.system;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import kestrel.bucket.BucketSpec;
import kestrel.cluster.ClusterFolder;
import kestrel.pipeline.Store;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Promotions by force. */
class StandbyPromotionTest extends StandbyFixture {
    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void aForcedPromotionKeepsTransfersAndListsTheOrdersThatItLost(int partitions) throws IOException {
        try (TestCluster first = new TestCluster(files.resolve("first"), "--partitions=" + partitions)) {
            first.upAndFund();
            try (TestCluster second = addStandby(first, files.resolve("second"))) {
                first.succeed("send", "--file=" + orders("0,1,new,1,BTC-USD,buy,limit,gtc,100,1,"));
                first.succeed("withdraw", "--batch=out", "--file=" + money());
                String kept = holdings(first);
                second.succeed("down");
                first.succeed("send", "--file=" + orders("0,2,new,7,BTC-USD,sell,limit,gtc,100,1,"));
                first.handle.processes().pause(first.folder.names());

                second.succeed("up");
                assertThat(second.run("standby promote").err()).contains("add --force");
                assertThat(second.succeed("standby promote", "--force")).contains("new history");
                first.handle.processes().resume(first.folder.names());
                TestCluster.await(() -> first.succeed("status").contains("confirms nothing more"));

                assertThat(holdings(second)).isEqualTo(kept);
                assertThat(second.succeed("standby losses", "--old=" + first.folder.path())
                                .lines()
                                .skip(1))
                        .satisfiesExactly(
                                row -> assertThat(row).startsWith("request,").contains(",2,7,BTC-USD,"),
                                row -> assertThat(row).startsWith("trade,").contains(",2,7,BTC-USD,1,100"));
                assertThat(second.run("withdraw", "--batch=more", "--file=" + money())
                                .err())
                        .contains("venue_halted");
                assertThat(second.succeed("operations")).contains("promote the standby site by force, as history");
                assertThat(get(second, "listing")).contains("\"history_begun_by\":\"forced_promotion\"");
                assertThat(get(second, "listing?history=0"))
                        .contains("a forced promotion of the standby site has begun");
                second.succeed("venue open");
                second.succeed("withdraw", "--batch=out", "--file=" + money());
                assertThat(holdings(second)).as("after the same batch again").isEqualTo(kept);
                second.succeed("partition add");
                assertThat(second.folder.reload().spec().partitions()).isEqualTo(partitions + 1);
                second.succeed("audit");
            }
        }
    }

    @Test
    void lostTradesAreMadeAgainFromABackupIfTheArchiveHasNoCheckpoints() throws IOException {
        try (TestCluster first = new TestCluster(
                files.resolve("first"),
                "--set=archive_funds_days=0",
                "--set=funds_segment_bytes=65536",
                "--set=snapshot_interval_ms=1000")) {
            first.upAndFund();
            try (TestCluster second = addStandby(first, files.resolve("second"))) {
                first.succeed("pair add FRESH --base=ETH --quote=USD --tick-size=1 --lot-size=1");
                do {
                    first.trade(4000);
                    first.succeed("backup");
                } while (hasStartOfFundsLog(first.folder));
                first.succeed("send", "--file=" + orders("0,1,new,9000001,FRESH,buy,limit,gtc,100,1,"));
                first.succeed("withdraw", "--batch=out", "--file=" + money());
                second.succeed("down");
                first.succeed("send", "--file=" + orders("0,2,new,9000007,FRESH,sell,limit,gtc,100,1,"));
                first.succeed("down");
                // As if every twin had taken two more snapshots since the standby's last entry.
                first.folder.names().stream()
                        .map(process -> first.folder.dataDir(process).resolve(Store.snapshotPath("")))
                        .filter(Files::exists)
                        .forEach(ClusterFolder::deleteTree);
                second.succeed("up");
                second.succeed("standby promote", "--force");

                assertThat(second.succeed("standby losses", "--old=" + first.folder.path())
                                .lines()
                                .skip(1))
                        .satisfiesExactly(
                                row -> assertThat(row).startsWith("request,").contains(",2,9000007,FRESH,"),
                                row -> assertThat(row).startsWith("trade,").contains(",2,9000007,FRESH,1,100"));
            }
        }
    }

    private static boolean hasStartOfFundsLog(ClusterFolder site) {
        return Stream.concat(
                        Stream.of(site.archiveDir().resolve("funds-0")),
                        site.names().stream().map(name -> site.dataDir(name).resolve(Store.logPath("funds-0"))))
                .anyMatch(log -> Files.exists(log.resolve("%020d.segment".formatted(0))));
    }

    @Test
    @Tag("external")
    void aBucketCanBeTheWitness() throws IOException {
        try (Seaweed server = new Seaweed(Files.createDirectory(files.resolve("weed")));
                TestCluster first = new TestCluster(files.resolve("first"))) {
            BucketSpec bucket = server.spec("witness");
            witness = "witness.toml";
            Files.writeString(files.resolve(witness), """
                    version = 1
                    endpoint = "%s"
                    region = "%s"
                    bucket = "%s"
                    prefix = "%s"
                    access_key = "%s"
                    secret_key = "%s"
                    """.formatted(
                            bucket.endpoint(),
                            bucket.region(),
                            bucket.bucket(),
                            bucket.prefix(),
                            bucket.accessKey(),
                            bucket.secretKey()));
            first.upAndFund();
            try (TestCluster second = addStandby(first, files.resolve("second"))) {
                first.succeed("standby detach");
                first.succeed("deposit", "--batch=meanwhile", "--file=" + money());
                awaitReady(first);
                awaitReady(second);
                first.handle.processes().pause(first.folder.names());
                assertThat(second.succeed("standby promote", "--force")).contains("new history");
                second.succeed("down");
                first.handle.processes().resume(first.folder.names());
                TestCluster.await(() -> first.succeed("status").contains("confirms nothing more"));
            }
        }
    }

    private Path orders(String row) throws IOException {
        return Files.writeString(
                files.resolve("order.csv"),
                "time_us,account,action,client_order_id,pair,side,type,tif,price,quantity,target_client_order_id\n"
                        + row + "\n");
    }
}
