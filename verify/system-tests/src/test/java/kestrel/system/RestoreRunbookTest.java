package kestrel.system;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import kestrel.bench.Run;
import kestrel.bench.Settings;
import kestrel.bench.Target;
import kestrel.cli.Invocation;
import kestrel.cluster.Cluster;
import kestrel.cluster.ClusterFolder;
import org.junit.jupiter.api.Test;

/** The runbooks for backups and restores. */
class RestoreRunbookTest extends RunbookFixture {
    @Test
    void aBackupTakenUnderLoadRestoresAPrefixOfHistoryThatTradesOn() throws IOException {
        Path old = folder("old");
        succeed(
                "up --partitions 2 --set snapshot_interval_ms=700 --set segment_bytes=8192 --set funds_segment_bytes=65536 --set resume_grace_ms=3000 --dir "
                        + old + SHAPE);
        Settings settings = new Settings();
        settings.accounts = 1000;
        settings.rate = 1000;
        settings.warmUp = Duration.ofSeconds(2);
        String before;
        try (Cluster cluster = new Cluster(ClusterFolder.open(old));
                Run run = new Run(new Target(cluster), settings)) {
            run.start();
            succeed("backup --dir " + old + " --to " + files.resolve("first"));
            before = succeed("trades --dir " + old);
            succeed("backup --dir " + old + " --to " + files.resolve("second") + " --reuse " + files.resolve("first"));
            run.pass(Duration.ofSeconds(1));
            assertThat(run.finish().violations).isZero();
        }
        String all = succeed("trades --dir " + old);
        assertThat(Invocation.ofLine("backup --dir " + old + " --to " + files.resolve("first"))
                        .err())
                .contains("is not empty");
        succeed("down --dir " + old);

        ClusterFolder.deleteTree(files.resolve("first"));
        Path replayed = restore("second", "replayed", "");
        assertThat(succeed("trades --dir " + replayed)).isEqualTo(all);
        assertThat(succeed("orders --dir " + replayed).lines()).hasSize(1);
        succeed("audit --dir " + replayed);
        succeed("down --dir " + replayed);

        Path restored = restore("second", "restored", " --no-archive");
        assertThat(all)
                .startsWith(succeed("trades --dir " + restored))
                .isNotEqualTo(succeed("trades --dir " + restored));
        assertThat(succeed("trades --dir " + restored)).startsWith(before);
        assertThat(succeed("operations --dir " + restored)).contains("restore the backup of");
        succeed("bench --chaos-checks --seconds 1 --dir " + restored + TRAFFIC);

        try (Stream<Path> segments = Files.list(files.resolve("second/log/settlement"))) {
            Path segment = segments.min(Comparator.naturalOrder()).orElseThrow();
            byte[] bytes = Files.readAllBytes(segment);
            bytes[100] ^= 1;
            Files.write(segment, bytes);
        }
        assertThat(Invocation.ofLine("restore --from " + files.resolve("second") + " --dir " + files.resolve("never"))
                        .err())
                .contains("settlement log is damaged");
        assertThat(files.resolve("never")).doesNotExist();
    }

    @Test
    void downArchivesAllThatAnArchiveMissedWhileItFailed() throws IOException {
        String all;
        try (TestCluster cluster = new TestCluster(folder("old"), "--set=funds_segment_bytes=16384")) {
            Path obstacle = Files.createDirectories(cluster.folder.archiveDir()).resolve("funds-0");
            Files.createFile(obstacle);
            cluster.upAndFund();
            cluster.succeed("backup", "--to=" + files.resolve("saved"));
            cluster.trade(4000);
            all = cluster.succeed("trades");
            Files.delete(obstacle);
            cluster.succeed("down");
        }
        assertThat(succeed("trades --dir " + restore("saved", "restored", ""))).isEqualTo(all);
    }

    @Test
    void aRestoreRevivesNoKeyThatWasRevokedAfterTheBackup() throws IOException {
        Path old = folder("old");
        succeed("up --partitions 2 --dir " + old + SHAPE);
        deposit(old, "first", "1,BTC,100\n2,USD,1000000");
        String balances = succeed("balances --dir " + old);
        for (String id : List.of("stolen", "honest")) {
            succeed("key issue " + id + " --access operate --accounts all --dir " + old);
        }
        succeed("backup --dir " + old + " --to " + files.resolve("saved"));
        String keys = " --key " + old.resolve("credentials") + "/";
        for (String id : List.of("stolen", "trader", "operator")) {
            succeed("key revoke " + id + " --dir " + old + keys + "keys/honest.toml");
        }
        succeed("down --dir " + old);

        Path restored = folder("restored");
        String restore = "restore --from " + files.resolve("saved") + " --dir " + restored + " --keep-keys ";
        assertThat(Invocation.ofLine(restore + "honest,nobody").err()).contains("no active key named nobody");
        assertThat(restored).isEmptyDirectory();
        succeed(restore + "honest --no-archive");
        succeed("up --dir " + restored);
        succeed("venue open --dir " + restored);

        for (String file : List.of("keys/stolen.toml", "trader.toml", "operator.toml")) {
            assertThat(Invocation.ofLine("balances --dir " + restored + keys + file)
                            .err())
                    .as(file)
                    .contains("bad_key");
        }
        deposit(restored, "first", "1,BTC,100\n2,USD,1000000");
        assertThat(succeed("balances --dir " + restored + keys + "keys/honest.toml")
                        .lines())
                .containsExactlyInAnyOrderElementsOf(balances.lines().toList());
        send(restored, "0,1,new,1,BTC-USD,sell,limit,gtc,100,1,\n");
        send(restored, "0,2,new,1,BTC-USD,buy,limit,ioc,100,1,\n");
        assertThat(succeed("audit --dir " + restored)).contains("1 trades", "audit passed");
    }
}
