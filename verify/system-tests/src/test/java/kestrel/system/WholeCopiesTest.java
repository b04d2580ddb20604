package kestrel.system;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import kestrel.cli.Invocation;
import kestrel.cluster.ClusterFolder;
import kestrel.pipeline.health.ReplicaIntegrity;
import kestrel.pipeline.health.ServiceStatus;
import kestrel.pipeline.spec.ServiceNames;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** What the operator's commands say of copies and archives that have holes. */
@Timeout(600)
class WholeCopiesTest {
    private static final String HOLE = "cannot read part of the ledger in its archive";
    private static final List<String> TWINS = List.of("settlement-0", "settlement-1");

    @Test
    void whileTheArchiveIsAwayATwinMayRestartButNotGo(@TempDir Path dir) throws IOException {
        try (TestCluster cluster =
                new TestCluster(dir.resolve("k"), "--set=segment_bytes=4096", "--set=snapshot_interval_ms=300")) {
            cluster.upAndFund();
            cluster.trade(2000);
            TestCluster.await(() ->
                    TWINS.stream().allMatch(twin -> ledger(cluster, twin).start() > 0));
            cluster.succeed("down");
            Path storage = Files.move(cluster.folder.archiveDir(), dir.resolve("storage"));
            cluster.succeed("up");
            TestCluster.await(() -> TWINS.stream()
                    .allMatch(twin -> ledger(cluster, twin).integrity() == ReplicaIntegrity.ARCHIVE_HOLE));

            assertThat(cluster.succeed("status")).contains("settlement on settlement-1 " + HOLE);
            assertThat(cluster.succeed("status", "--json")).contains("\"whole\":false,\"hole\":\"" + HOLE);
            TestCluster.await(() -> {
                Invocation asked = cluster.run("ready-to-stop", "settlement-0", "--timeout=0.2");
                assertThat(asked.err()).contains("in vain");
                return asked.err().contains("settlement on settlement-1 " + HOLE);
            });

            cluster.succeed("restart", "settlement-0");

            cluster.succeed("down");
            Files.createDirectories(cluster.folder.archiveDir());
            cluster.deleteArchiveFolder();
            Files.move(storage, cluster.folder.archiveDir());
            cluster.succeed("up");
            cluster.succeed("ready-to-stop", "settlement-0");
            assertThat(ledger(cluster, "settlement-1").whole()).isTrue();
        }
    }

    @Test
    void anArchiveThatHasLostItsEndIsUsedAgainOnceTheMarksAreDeleted(@TempDir Path dir) throws IOException {
        try (TestCluster cluster =
                new TestCluster(dir.resolve("k"), "--set=segment_bytes=4096", "--set=snapshot_interval_ms=300")) {
            cluster.upAndFund();
            while (TWINS.stream().anyMatch(twin -> cluster.firstLedgerFile(twin) < 3 * 4096)) {
                cluster.trade(1000);
            }
            long end = TWINS.stream()
                    .mapToLong(twin -> ledger(cluster, twin).end())
                    .max()
                    .orElseThrow();
            cluster.succeed("down");
            for (Path segment : files(cluster.folder.archiveDir().resolve("ledger"), ".segment").stream()
                    .skip(1)
                    .toList()) {
                Files.delete(segment);
            }
            for (String twin : TWINS) {
                Files.delete(files(cluster.folder.dataDir(twin).resolve("marks/settlement"), ".archived")
                        .getFirst());
            }

            cluster.succeed("up");
            while (TWINS.stream().anyMatch(twin -> ledger(cluster, twin).start() <= end)) {
                cluster.trade(1000);
            }
            assertThat(cluster.succeed("status")).contains(HOLE);
            cluster.succeed("ready-to-stop", "settlement-0");
        }
    }

    @Test
    void aLedgerWithGapsIsBackedUpAndRestoredWithAllThatIsLeft(@TempDir Path dir) throws IOException {
        try (TestCluster cluster =
                new TestCluster(dir.resolve("k"), "--set=segment_bytes=4096", "--set=snapshot_interval_ms=300")) {
            cluster.upAndFund();
            Path ledger = cluster.folder.archiveDir().resolve("ledger");
            while (Files.notExists(ledger) || files(ledger, ".segment").size() < 5) {
                cluster.trade(1000);
            }
            List<Path> old = files(ledger, ".segment").subList(0, 5);
            long last = Long.parseLong(old.getLast().getFileName().toString().replace(".segment", ""));
            while (TWINS.stream().anyMatch(twin -> cluster.firstLedgerFile(twin) <= last)) {
                cluster.trade(1000);
            }
            cluster.succeed("down");
            Files.delete(old.get(0));
            Files.delete(old.get(2));
            cluster.succeed("up");

            cluster.succeed("backup", "--to=" + dir.resolve("backup"));
            Invocation restore = Invocation.of(
                    "restore", "--drill", "--from=" + dir.resolve("backup"), "--dir=" + dir.resolve("new"));

            assertThat(restore.err()).contains("the ledger had a gap");
            assertThat(restore.code()).isZero();
            Path restored = ClusterFolder.open(dir.resolve("new")).archiveDir().resolve("ledger");
            for (Path kept : List.of(old.get(1), old.get(3))) {
                assertThat(restored.resolve(kept.getFileName())).hasSameBinaryContentAs(kept);
            }

            ClusterFolder.deleteTree(dir.resolve("backup/ledger"));
            Invocation cutShort = Invocation.of(
                    "restore", "--drill", "--from=" + dir.resolve("backup"), "--dir=" + dir.resolve("short"));
            assertThat(cutShort.err()).contains(old.get(1).getFileName() + " is damaged or missing");
            assertThat(cutShort.code()).isOne();
        }
    }

    @Test
    void anAuditFindsADamagedBackupThatItsOwnHostCannotSee(@TempDir Path dir) throws IOException {
        try (TestCluster cluster = new TestCluster(dir.resolve("k"))) {
            cluster.succeed("pack", "127.0.0.1", "--to=" + dir.resolve("desk"));
            cluster.upAndFund();
            cluster.succeed("backup");
            assertThat(Invocation.in(dir.resolve("desk"), "audit").code()).isZero();

            Path backup =
                    files(cluster.folder.archiveDir().resolve("backups"), "").getFirst();
            Files.write(backup.resolve("manifest"), new byte[100]);

            Invocation audit = Invocation.in(dir.resolve("desk"), "audit");
            assertThat(audit.err()).contains("cannot be restored");
            assertThat(audit.code()).isOne();
        }
    }

    @Test
    void damageInTheArchivedFundsLogIsToldAndRepaired(@TempDir Path dir) throws IOException {
        try (TestCluster cluster = new TestCluster(dir.resolve("k"))) {
            String restore = "restore --from " + dir.resolve("backup");
            cluster.upAndFund();
            cluster.succeed("backup", "--to=" + dir.resolve("backup"));
            long backedUp = cluster.logOf("funds-0", "funds-0").end();
            cluster.trade(500);
            cluster.succeed("down");
            Path segment = cluster.folder.archiveDir().resolve("funds-0/" + "0".repeat(20) + ".segment");
            byte[] bytes = Files.readAllBytes(segment);
            bytes[(int) (backedUp + bytes.length) / 2] ^= 1;
            Files.write(segment, bytes);
            assertThat(Invocation.ofLine(restore).err()).contains("a gap");

            cluster.succeed("up");
            TestCluster.await(() -> cluster.run("audit").code() == 0);
            cluster.succeed("down");
            assertThat(Invocation.ofLine(restore).err())
                    .contains("the rest is from")
                    .doesNotContain("a gap");
        }
    }

    @Test
    void aBackupDoesNotMakeAnUnmountedArchivePassForTheStorage(@TempDir Path dir) throws IOException {
        try (TestCluster cluster = new TestCluster(dir.resolve("k"))) {
            cluster.upAndFund();
            cluster.succeed("backup", "--to=" + dir.resolve("monday"));
            cluster.trade(100);
            cluster.succeed("down");
            Path storage = Files.move(cluster.folder.archiveDir(), dir.resolve("storage"));
            Path mountPoint = Files.createDirectory(cluster.folder.archiveDir());

            cluster.succeed("up");
            cluster.succeed("backup", "--to=" + dir.resolve("tuesday"));
            cluster.trade(100);
            TestCluster.await(() -> {
                Invocation asked = cluster.run("ready-to-stop", "funds-0", "--timeout=0.2");
                assertThat(asked.err()).contains("in vain");
                return asked.err().contains("cannot read part of the funds log in its archive, or cannot add to it");
            });
            assertThat(cluster.run("down").err()).contains("could not archive");
            assertThat(cluster.handle.processes().isAllDown()).isTrue();
            assertThat(mountPoint.resolve("funds-0")).doesNotExist();

            cluster.deleteArchiveFolder();
            Files.move(storage, mountPoint);
            cluster.succeed("up");
            cluster.succeed("ready-to-stop", "funds-0");
            cluster.succeed("down");
            assertThat(Invocation.ofLine("restore --from " + dir.resolve("tuesday"))
                            .err())
                    .contains("the rest is from")
                    .doesNotContain("a gap");
        }
    }

    private static List<Path> files(Path folder, String suffix) throws IOException {
        try (Stream<Path> files = Files.list(folder)) {
            return files.filter(file -> file.toString().endsWith(suffix))
                    .sorted()
                    .toList();
        }
    }

    private static ServiceStatus ledger(TestCluster cluster, String twin) {
        return cluster.logOf(twin, ServiceNames.SETTLEMENT);
    }
}
