package kestrel.system;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import kestrel.cli.Invocation;
import kestrel.log.Segments;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Each release's backups and archives restore. */
class ReleasedBackupsTest extends ReleasedFixture {
    static List<Path> releasesWithBackups() throws IOException {
        return releases().stream()
                .filter(release -> !release.endsWith(FOLDER_ONLY))
                .toList();
    }

    @ParameterizedTest
    @MethodSource("releasesWithBackups")
    void aBackupRestores(Path release) throws IOException {
        unpack(release);
        Path restored = work.resolve("restored");
        succeed("restore --from=" + work.resolve("backup"), restored);
        takeFreePorts(restored);
        Path file = restored.resolve("cluster.toml");
        Files.writeString(file, Files.readString(file).replace("resume_grace_ms = 0", "resume_grace_ms = 3600000"));
        try {
            succeed("up", restored);
            assertListings(List.of("trades"), restored);
            assertThat(succeed("orders", restored).lines()).hasSize(1);
            TestCluster.awaitSettled(restored);
            assertRows("balances", unlocked(expected("balances")), restored);
            succeed("audit", restored);
        } finally {
            succeed("down", restored);
        }
        String events = shardLogs(restored);
        for (String order : expected("orders").stream().skip(1).toList()) {
            String[] columns = order.split(",", -1);
            boolean isLevel = columns[2].startsWith(ReleaseSample.QUOTED)
                    || (columns[0].equals(ReleaseSample.QUOTER) && columns[2].startsWith(ReleaseSample.AUCTIONED));
            String cancelled = isLevel
                    ? "account=%s .* ended=[^]]*#%s %s \\d+@%s cancelled"
                            .formatted(columns[0], columns[1], columns[3], columns[4])
                    : "done account=%s id=%s cancelled".formatted(columns[0], columns[1]);
            assertThat(Pattern.compile(cancelled).matcher(events).find())
                    .as(cancelled)
                    .isTrue();
        }
    }

    /** The archive's backup is from before nearly all trades, so they come from the archived log. */
    @ParameterizedTest
    @ValueSource(strings = {"0.6.0-SNAPSHOT.zip", "0.6.0.zip", "0.7.0.zip"})
    void anArchiveRestores(String release) throws IOException {
        unpack(ReleaseSample.FOLDER.resolve(release));
        Path restored = work.resolve("restored");
        succeed("restore --from=" + work.resolve("cluster/archive"), restored);
        takeFreePorts(restored);
        try {
            succeed("up", restored);
            assertListings(List.of("trades"), restored);
            TestCluster.awaitSettled(restored);
            assertRows("balances", unlocked(expected("balances")), restored);
            succeed("audit", restored);
        } finally {
            succeed("down", restored);
        }
    }

    /** Nothing has been trimmed from them within the grace. */
    private static String shardLogs(Path cluster) throws IOException {
        try (Stream<Path> files = Files.walk(cluster.resolve("data"))) {
            return files.filter(file -> file.toString().matches(".*/log/shard-\\d+/\\d+\\.segment"))
                    .filter(file -> file.toFile().length() > Segments.HEADER_BYTES)
                    .map(file -> Invocation.ofLine("inspect " + file).output())
                    .collect(Collectors.joining());
        }
    }

    /** What the balances are once a restore has cancelled the orders. */
    private static List<String> unlocked(List<String> balances) {
        Pattern amounts = Pattern.compile("^(\\d+,[^,]+),([^,]+),[^,]+,[^,]+");
        return balances.stream()
                .map(row -> amounts.matcher(row).replaceFirst("$1,$2,$2,0"))
                .toList();
    }
}
