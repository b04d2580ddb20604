package kestrel.system;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import kestrel.cli.Invocation;
import kestrel.cluster.ClusterFolder;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A restored venue in which a funds member and a twin start with their disks from before the restore. */
@Timeout(600)
class OtherHistoryTest {
    private static final List<String> STRANGERS = List.of("funds-1", "matching-0");

    @TempDir
    Path files = Path.of("");

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theyAreRefusedAndChangeNothing(boolean restoredByAnEarlierRelease) throws IOException {
        Path dir = files.resolve("restored");
        ClusterFolder old;
        String kept;
        try (TestCluster before = new TestCluster(files.resolve("old"))) {
            old = before.folder;
            before.upAndFund();
            before.trade(200);
            before.succeed("backup", "--to=" + files.resolve("backup"));
            kept = before.succeed("trades");
            before.trade(200);
            before.succeed("down");
        }
        Invocation.in(dir, "restore", "--from=" + files.resolve("backup"), "--no-archive")
                .output();
        for (String name : STRANGERS) {
            ClusterFolder.deleteTree(ClusterFolder.open(dir).dataDir(name));
            Files.move(old.dataDir(name), ClusterFolder.open(dir).dataDir(name));
        }
        if (restoredByAnEarlierRelease) {
            forgetTheRestore(ClusterFolder.open(dir));
        }

        try (TestCluster restored = new TestCluster(ClusterFolder.open(dir))) {
            requireRefusal(restored);

            STRANGERS.forEach(name -> ClusterFolder.deleteTree(restored.folder.dataDir(name)));
            restored.succeed("up");
            assertThat(restored.succeed("trades")).isEqualTo(kept);
            restored.succeed("audit");
        }
    }

    @Test
    void oldFundsFilesBesideTheMarkOfAnAdmittedFolderAreRefused() throws IOException {
        Path dir = files.resolve("restored");
        Path old;
        try (TestCluster before = new TestCluster(files.resolve("old"), "--set=snapshot_interval_ms=3600000")) {
            old = before.folder.dataDir("funds-1");
            before.upAndFund();
            before.succeed("backup", "--to=" + files.resolve("backup"));
            before.succeed("down");
        }
        Invocation.in(dir, "restore", "--from=" + files.resolve("backup"), "--no-archive")
                .output();

        try (TestCluster restored = new TestCluster(ClusterFolder.open(dir))) {
            restored.succeed("up");
            restored.succeed("down");
            Path data = restored.folder.dataDir("funds-1");
            Path mark = Files.move(data.resolve("admitted"), files.resolve("admitted"));
            ClusterFolder.deleteTree(data);
            Files.move(old, data);
            Files.move(mark, data.resolve("admitted"), StandardCopyOption.REPLACE_EXISTING);

            assertThat(restored.run("up").err()).contains("belongs to another history");
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void oldLogsAndSnapshotsInAdmittedFoldersAreRefused(boolean restoredByAnEarlierRelease) throws IOException {
        Path dir = files.resolve("restored");
        ClusterFolder old;
        try (TestCluster before = new TestCluster(files.resolve("old"))) {
            old = before.folder;
            before.upAndFund();
            before.trade(10);
            before.succeed("backup", "--to=" + files.resolve("backup"));
            Invocation.in(dir, "restore", "--from=" + files.resolve("backup"), "--no-archive")
                    .output();
            before.trade(200);
            before.succeed("down");
        }
        if (restoredByAnEarlierRelease) {
            forgetTheRestore(ClusterFolder.open(dir));
        }

        try (TestCluster restored = new TestCluster(ClusterFolder.open(dir))) {
            restored.succeed("up");
            restored.succeed("down");
            for (String name : STRANGERS) {
                for (String part : List.of("log", "snapshots")) {
                    Path place = restored.folder.dataDir(name).resolve(part);
                    ClusterFolder.deleteTree(Files.createDirectories(place));
                    Files.move(Files.createDirectories(old.dataDir(name).resolve(part)), place);
                }
            }
            requireRefusal(restored);
        }
    }

    @Test
    void oldFilesOfATwinAtTheFirstStartAfterAnUpgradeFeedNobody() throws IOException {
        Path dir = files.resolve("restored");
        String twin = "matching-0";
        Path old;
        String kept;
        try (TestCluster before = new TestCluster(files.resolve("old"), "--set=snapshot_interval_ms=300")) {
            old = before.folder.dataDir(twin);
            before.upAndFund();
            before.trade(10);
            before.succeed("backup", "--to=" + files.resolve("backup"));
            kept = before.succeed("trades");
            before.trade(2000);
            TestCluster.await(() -> {
                var log = before.logOf(twin, "shard-0");
                return log.snapshots().stream()
                        .anyMatch(saved -> saved.header().output().position() == log.end());
            });
            before.succeed("down");
        }
        Invocation.in(dir, "restore", "--from=" + files.resolve("backup"), "--no-archive")
                .output();
        ClusterFolder folder = ClusterFolder.open(dir);
        for (String part : List.of("log", "snapshots")) {
            Path place = folder.dataDir(twin).resolve(part);
            ClusterFolder.deleteTree(Files.createDirectories(place));
            Files.move(Files.createDirectories(old.resolve(part)), place);
        }
        forgetTheRestore(folder);

        try (TestCluster restored = new TestCluster(ClusterFolder.open(dir))) {
            List<String> others =
                    folder.names().stream().filter(name -> !name.equals(twin)).toList();
            restored.handle.processes().start(twin);
            restored.handle.start(others, Duration.ofMinutes(3));
            TestCluster.await(() -> restored.handle.processes().exitCause(twin).isPresent()
                    || !restored.handle
                            .status(List.of(twin))
                            .getFirst()
                            .deadEnds()
                            .isEmpty());

            assertThat(restored.succeed("trades")).isEqualTo(kept);
            assertThat(isLive(restored, twin)).isFalse();
            assertThat(restored.handle.processes().running(others)).isEqualTo(others);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"matching-0", "funds-1"})
    void anOldLogBesideTheRightSnapshotsIsRefusedAtTheFirstStartAfterAnUpgrade(String name) throws IOException {
        Path dir = files.resolve("restored");
        Path old;
        try (TestCluster before = new TestCluster(files.resolve("old"), "--set=snapshot_interval_ms=300")) {
            old = before.folder.dataDir(name);
            before.upAndFund();
            before.succeed("backup", "--to=" + files.resolve("backup"));
            before.trade(2000);
            before.succeed("down");
        }
        Invocation.in(dir, "restore", "--from=" + files.resolve("backup"), "--no-archive", "--drill")
                .output();
        try (TestCluster restored = new TestCluster(ClusterFolder.open(dir))) {
            restored.succeed("up");
            restored.succeed("venue open");
            restored.trade(200);
            TestCluster.await(() -> {
                var log = restored.logOf(name, name.equals("funds-1") ? "funds-0" : "shard-0");
                return log.snapshots().stream()
                        .anyMatch(saved -> saved.header().output().position() == log.end());
            });
            restored.succeed("down");
            ClusterFolder.deleteTree(restored.folder.dataDir(name).resolve("log"));
            Files.move(old.resolve("log"), restored.folder.dataDir(name).resolve("log"));
            forgetTheRestore(restored.folder);
        }

        try (TestCluster upgraded = new TestCluster(ClusterFolder.open(dir))) {
            upgraded.handle.processes().start(upgraded.folder.names());
            TestCluster.await(() -> upgraded.handle.processes().exitCause(name).isPresent() || isLive(upgraded, name));
            assertThat(upgraded.handle.processes().exitCause(name).orElse("it is live"))
                    .contains("belongs to another history");
        }
    }

    @Test
    void aRestoredMemberRepairsALogThatIsDamagedBeforeTheRestoresEntries() throws IOException {
        Path dir = files.resolve("restored");
        long backedUp;
        try (TestCluster before = new TestCluster(files.resolve("old"), "--set=snapshot_interval_ms=3600000")) {
            before.upAndFund();
            before.succeed("backup", "--to=" + files.resolve("backup"));
            backedUp = before.logOf("funds-0", "funds-0").end();
            before.trade(500);
            before.succeed("down");
        }
        Invocation.in(dir, "restore", "--from=" + files.resolve("backup")).output();
        Path segment = ClusterFolder.open(dir).dataDir("funds-1").resolve("log/funds-0/" + "0".repeat(20) + ".segment");
        byte[] bytes = Files.readAllBytes(segment);
        bytes[(int) backedUp + 1000] ^= 1;
        Files.write(segment, bytes);

        try (TestCluster restored = new TestCluster(ClusterFolder.open(dir))) {
            restored.succeed("up");
            TestCluster.await(() -> restored.run("audit").code() == 0);
        }
    }

    private static void requireRefusal(TestCluster restored) throws IOException {
        List<Map<Path, Integer>> disks = contentsOfStrangers(restored.folder);
        restored.handle.processes().start(restored.folder.names());
        for (String name : STRANGERS) {
            TestCluster.await(() -> restored.handle.processes().exitCause(name).isPresent() || isLive(restored, name));
            assertThat(restored.handle.processes().exitCause(name).orElse("it is live"))
                    .contains("belongs to another history");
        }
        assertThat(contentsOfStrangers(restored.folder)).isEqualTo(disks);
    }

    private static boolean isLive(TestCluster cluster, String name) {
        var status = cluster.handle
                .status(List.of(name), Duration.ofSeconds(1))
                .getFirst()
                .status();
        return status != null && status.live();
    }

    /** Earlier releases named no history in the cluster file, and marked no data folder. */
    private static void forgetTheRestore(ClusterFolder folder) throws IOException {
        Path file = folder.path().resolve("cluster.toml");
        assertThat(file).content().contains("history = ");
        Files.writeString(file, Files.readString(file).replaceFirst("history = .*\n", ""));
        for (String name : folder.names()) {
            Files.deleteIfExists(folder.dataDir(name).resolve("admitted"));
        }
    }

    private static List<Map<Path, Integer>> contentsOfStrangers(ClusterFolder folder) throws IOException {
        List<Map<Path, Integer>> disks = new ArrayList<>();
        for (String name : STRANGERS) {
            Map<Path, Integer> hashes = new TreeMap<>();
            try (Stream<Path> tree = Files.walk(folder.dataDir(name))) {
                for (Path file : tree.filter(Files::isRegularFile).toList()) {
                    hashes.put(file, Arrays.hashCode(Files.readAllBytes(file)));
                }
            }
            disks.add(hashes);
        }
        return disks;
    }
}
