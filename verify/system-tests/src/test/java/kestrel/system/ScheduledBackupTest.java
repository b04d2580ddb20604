package kestrel.system;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.stream.Stream;
import kestrel.cli.Invocation;
import kestrel.cluster.ClusterFolder;
import kestrel.runtime.FolderDisk;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A venue that nobody has backed up can be restored from its archive alone. */
@Timeout(600)
class ScheduledBackupTest {
    private static final String FIRST = "0".repeat(20) + ".segment";

    @TempDir
    Path files = Path.of("");

    @Test
    void theRestoredVenueTradesAtOnceAndThenDoesWithoutTheOldArchive() throws IOException {
        Path archive = files.resolve("old/archive");
        String trades;
        try (TestCluster old = start("--set=backup_interval_ms=2000", "--set=restore_copy_bytes=0")) {
            Instant traded = Instant.now();
            // By then the earlier ones have expired.
            TestCluster.await(() -> backups().size() == 2
                    && backups().stream()
                            .allMatch(backup ->
                                    backup.resolve("manifest").toFile().lastModified() > traded.toEpochMilli() + 2000));
            old.trade(200);
            trades = old.succeed("trades");
            old.succeed("down");
        }
        try (Stream<Path> held = Files.walk(archive.resolve("backups"))) {
            assertThat(held).noneMatch(file -> file.endsWith("operator.toml") || file.endsWith("settlement/" + FIRST));
        }

        Invocation restore = Invocation.in(files.resolve("new"), "restore", "--from=" + archive);
        assertThat(restore.err()).contains("will copy its older records from " + archive);
        try (TestCluster restored = new TestCluster(ClusterFolder.open(files.resolve("new")))) {
            assertThat(restored.folder.archiveDir().resolve("ledger/" + FIRST)).doesNotExist();
            assertThat(restored.succeed("archive")).contains("still needed, for ledger");
            Path away = Files.move(archive, files.resolve("away"));
            assertThat(restored.run("up").err()).contains("still in the old archive, which cannot be read here");
            Files.move(away, archive);

            restored.succeed("up");
            assertThat(restored.succeed("trades")).isEqualTo(trades);
            restored.succeed("venue open");
            restored.trade(200);
            TestCluster.await(() -> !restored.succeed("archive").contains("still needed"));
            ClusterFolder.deleteTree(archive);
            assertThat(restored.succeed("trades")).startsWith(trades).isNotEqualTo(trades);
            restored.succeed("audit");
        }
    }

    @Test
    void aLedgerThatIsOnlyAwayIsNoGapToABackup() throws IOException {
        Path archive = files.resolve("old/archive");
        try (TestCluster old = start("--set=restore_copy_bytes=0")) {
            old.succeed("backup");
            old.succeed("down");
        }
        Invocation.in(files.resolve("new"), "restore", "--from=" + archive).output();
        try (TestCluster restored = new TestCluster(ClusterFolder.open(files.resolve("new")))) {
            Files.move(archive, files.resolve("away"));
            // Only the first up looks for the old archive.
            restored.handle.start(restored.folder.names(), Duration.ofMinutes(2));

            Invocation backup = restored.run("backup", "--to=" + files.resolve("saved"));
            assertThat(backup.err()).contains("could not be finished", "cannot be read at position 0");
        }
    }

    @Test
    void theTwinsAndNotTheCommandsHostSayWhetherAGapIsOne() throws IOException {
        Path archive = files.resolve("old/archive");
        try (TestCluster old = start("--set=restore_copy_bytes=0", "--set=backup_interval_ms=8000")) {
            old.succeed("backup");
            old.succeed("down");
        }
        Files.delete(archive.resolve("ledger/" + FIRST));
        Invocation.in(files.resolve("new"), "restore", "--from=" + archive).output();
        try (TestCluster restored = new TestCluster(ClusterFolder.open(files.resolve("new")))) {
            Path desk = copyOf(restored);
            restored.succeed("up");
            TestCluster.await(() -> !restored.succeed("archive").contains("for ledger"));

            Invocation backup = Invocation.in(desk, "backup", "--to=" + files.resolve("saved"));

            assertThat(backup.err()).contains("no twin has the ledger from position 0");
            assertThat(backup.code()).isZero();
        }
    }

    @Test
    void onlyTheCheckReadsAllOfTheLedgerAndARestoreNamesALostStart() throws IOException {
        try (TestCluster old = start("--set=backup_interval_ms=0", "--tls")) {
            assertThat(check().err()).contains("neither a backup nor an archive that has one");
            Files.delete(old.folder.credentialFile("operator"));
            old.succeed("backup");
        }
        assertThat(check().err()).contains("no certificate for 127.0.0.1");
        Path ledger = files.resolve("old/archive/ledger");

        Files.delete(ledger.resolve(FolderDisk.readOnly(ledger).list("").get(1)));
        assertThat(check().err()).containsPattern("damaged or missing at position [1-9]");
        assertThat(check().code()).isEqualTo(1);
        Invocation.in(files.resolve("new"), "restore", "--from=" + backups().getLast())
                .output();

        Files.delete(ledger.resolve(FIRST));
        Invocation overGap = Invocation.in(
                files.resolve("gap"), "restore", "--from=" + backups().getLast());
        assertThat(overGap.code()).isZero();
        assertThat(overGap.err()).contains("damaged or missing at position 0");
        assertThat(ClusterFolder.exists(files.resolve("gap"))).isTrue();
    }

    @Test
    void aRestorePassesOverADamagedBackupAndLaterCopiesElsewhereCutNothingOff() throws IOException {
        String trades;
        try (TestCluster old = start("--set=backup_interval_ms=0", "--set=archive_funds_days=0")) {
            for (int round = 0; round < 4; round++) {
                old.succeed(round < 2 ? "backup" : "backup --to=" + files.resolve("copy-" + round));
                old.trade(1000);
            }
            trades = old.succeed("trades");
            Files.writeString(
                    backups().getLast().resolve("snapshots/settlement/" + "0".repeat(19) + "1.snapshot"), "bad");
            assertThat(old.run("audit").out())
                    .contains("violation: the archive's backups/"
                            + backups().getLast().getFileName());
            old.succeed("down");
        }

        Invocation restore = Invocation.in(files.resolve("new"), "restore", "--from=" + files.resolve("old/archive"));

        assertThat(restore.err())
                .contains("passing over backups/" + backups().getLast().getFileName());
        try (TestCluster restored = new TestCluster(ClusterFolder.open(files.resolve("new")))) {
            restored.succeed("up");
            assertThat(restored.succeed("trades")).isEqualTo(trades);
        }
    }

    @Test
    void aCopyOfTheArchiveStandsForItNeitherInAnAuditNorInABackup() throws IOException {
        try (TestCluster old = start("--set=backup_interval_ms=0")) {
            old.succeed("backup");
            old.succeed("down");
            Path desk = copyOf(old);
            old.succeed("up");
            Files.writeString(backups().getLast().resolve("manifest"), "bad");

            assertThat(Invocation.in(desk, "audit").out()).contains("violation: on the host of", "cannot be restored");
            assertThat(Invocation.in(desk, "backup").err()).contains("is not where a settlement twin archives");
        }
    }

    @ParameterizedTest
    @CsvSource({"false, 0", "true, 0", "true, 1000000000"})
    void aRestoredVenueMissesTheOldestFilesOfItsRecord(boolean goAfterTheRestore, long copiedBytes) throws IOException {
        Path archive = files.resolve("old/archive");
        try (TestCluster old = start("--set=backup_interval_ms=0", "--set=restore_copy_bytes=" + copiedBytes)) {
            while (FolderDisk.readOnly(archive).list("funds-0").size() < 4) {
                old.trade(1000);
            }
            long end = old.logOf("funds-0", "funds-0").end();
            while (Stream.of("funds-0", "funds-1", "funds-2")
                    .anyMatch(member -> old.logOf(member, "funds-0").start() < end)) {
                old.trade(1000);
            }
            old.succeed("backup");
            old.succeed("down");
        }
        Path oldest = archive.resolve("funds-0/" + FIRST);
        if (!goAfterTheRestore) {
            Files.delete(oldest);
            assertThat(check().err()).contains("older record of funds-0 at position 0");
        }
        Invocation restore = Invocation.in(files.resolve("new"), "restore", "--from=" + archive);
        assertThat(restore.err().contains("older record of")).isNotEqualTo(goAfterTheRestore);
        Files.deleteIfExists(oldest);

        try (TestCluster restored = new TestCluster(ClusterFolder.open(files.resolve("new")))) {
            Files.deleteIfExists(restored.folder.archiveDir().resolve("funds-0/" + FIRST));
            restored.succeed("up");
            assertThat(restored.run("audit").out()).contains("not checked: the archive of funds-0");
        }
    }

    /** With several segments of the ledger left to the archive. */
    private TestCluster start(String... options) {
        Stream<String> small = Stream.of(
                "--set=segment_bytes=4096", "--set=funds_segment_bytes=16384", "--set=snapshot_interval_ms=300");
        TestCluster cluster = new TestCluster(
                files.resolve("old"), Stream.concat(small, Stream.of(options)).toArray(String[]::new));
        cluster.upAndFund();
        while (FolderDisk.readOnly(cluster.folder.archiveDir()).list("ledger").size() < 8) {
            cluster.trade(1000);
        }
        long end = cluster.logOf("settlement-0", "settlement").end();
        TestCluster.await(() -> cluster.logOf("settlement-0", "settlement").snapshots().stream()
                .anyMatch(kept -> kept.header().output().position() >= end));
        return cluster;
    }

    private Path copyOf(TestCluster stopped) throws IOException {
        Path copy = files.resolve("desk");
        try (Stream<Path> tree = Files.walk(stopped.folder.path())) {
            for (Path file : tree.toList()) {
                Files.copy(file, copy.resolve(stopped.folder.path().relativize(file)));
            }
        }
        return copy;
    }

    private List<Path> backups() {
        Path folder = files.resolve("old/archive/backups");
        return FolderDisk.readOnly(folder).list("").stream()
                .map(folder::resolve)
                .toList();
    }

    private Invocation check() {
        return Invocation.of("restore", "--from=" + files.resolve("old/archive"));
    }
}
