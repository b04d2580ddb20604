package kestrel.system;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import kestrel.cli.Invocation;
import kestrel.cli.Main;
import kestrel.cluster.ClusterFolder;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

@Timeout(300)
@EnabledOnOs(OS.LINUX)
class OddHostTest {
    private static final String ARABIC = "-Duser.language=ar -Duser.country=EG";

    @Test
    void aClusterThatIsNoTestDoesNotStartInMemory(@TempDir Path dir) throws IOException {
        Invocation.in(dir, "init", "--shards=2").output();
        Path memory = Files.createTempDirectory(Path.of("/dev/shm"), "kestrel-");
        try {
            for (String place : List.of("archive", "data/matching-0/log")) {
                Path link = Files.createSymbolicLink(dir.resolve(place), memory);
                for (Invocation start : List.of(Invocation.in(dir, "up"), Invocation.in(dir, "node", "matching-0"))) {
                    assertThat(start.code()).isOne();
                    assertThat(start.err()).contains(link + " is in memory (tmpfs)", "Only a test cluster");
                }
                Files.delete(link);
            }
        } finally {
            ClusterFolder.deleteTree(memory);
        }
    }

    @Test
    void aTestClusterWorksInMemoryInAnyLocaleAndAmongStrayFiles(@TempDir Path scratch) throws Exception {
        Path memory = Files.createTempDirectory(Path.of("/dev/shm"), "kestrel-");
        Path dir = scratch.resolve("cluster");
        inArabic(dir, "init", "--test", "--shards=2", "--matching=2", "--gateways=1");
        Files.createSymbolicLink(dir.resolve("archive"), memory);
        try (TestCluster cluster = new TestCluster(ClusterFolder.open(dir))) {
            for (String process : cluster.folder.names()) {
                for (String folder : List.of("", "log", "log/funds-0", "log/shard-1", "snapshots/settlement")) {
                    litter(cluster.folder.dataDir(process).resolve(folder));
                }
            }
            assertThat(inArabic(dir, "up")).contains("is in memory (tmpfs)", "this test cluster starts all the same");
            cluster.upAndFund();
            cluster.trade(200);
            cluster.succeed("restart", "matching-0");

            Path backup = scratch.resolve("backup");
            Files.createDirectories(backup.resolve("lost+found"));
            String printed = inArabic(dir, "audit") + inArabic(dir, "operations");
            cluster.succeed("backup", "--to=" + backup);
            Path deposits = Files.writeString(scratch.resolve("more.csv"), "account,asset,amount\n1,USD,5\n");
            printed += inArabic(dir, "deposit", "--batch=more", "--file=" + deposits);

            assertThat(printed).contains("audit passed", "1 of 1").isASCII();
            assertThat(Files.readString(cluster.folder.outputFile("spare-0"))).doesNotContain("shard-1");
        } finally {
            ClusterFolder.deleteTree(memory);
        }
    }

    private static void litter(Path folder) throws IOException {
        Files.writeString(Files.createDirectories(folder.resolve("lost+found")).resolve("#12"), "found");
        Files.writeString(folder.resolve(".DS_Store"), "stray");
    }

    /** In a JVM of its own, as are the processes that it starts. */
    private static String inArabic(Path dir, String... arguments) throws IOException, InterruptedException {
        List<String> command = new ArrayList<>();
        command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
        command.addAll(List.of(ARABIC.split(" ")));
        command.addAll(List.of(
                "--enable-native-access=ALL-UNNAMED",
                "--add-opens=java.base/jdk.internal.misc=ALL-UNNAMED",
                "-cp",
                System.getProperty("java.class.path")));
        command.add(Main.class.getName());
        command.addAll(List.of(arguments));
        command.add("--dir=" + dir);
        ProcessBuilder builder = new ProcessBuilder(command).redirectErrorStream(true);
        builder.environment().put("KESTREL_JAVA_OPTIONS", ARABIC);
        Process process = builder.start();
        String output = new String(process.getInputStream().readAllBytes(), UTF_8);
        assertThat(process.waitFor()).as(output).isZero();
        return output;
    }
}
