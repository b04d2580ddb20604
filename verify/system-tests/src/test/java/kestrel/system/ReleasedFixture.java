package kestrel.system;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import kestrel.cli.Invocation;
import kestrel.platform.Address;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** What each release has stored, as {@link ReleaseSample} wrote it. */
@Timeout(600)
abstract class ReleasedFixture {
    /** The ports of an added partition's members. The log keeps them, so a sample cannot be given others. */
    private static final String FIXED_PORT = "32[1-7]\\d\\d";

    private static final Pattern FIXED_ADDRESS = Pattern.compile("127\\.0\\.0\\.1:" + FIXED_PORT);
    private static final Pattern ADDRESS = Pattern.compile("127\\.0\\.0\\.1:(?!" + FIXED_PORT + ")\\d+");

    /** The first sample has no backup, sessions or controls. */
    static final String FOLDER_ONLY = "0.1.0.zip";

    private static final int ORDER_LOG_PORTS = 6;

    @TempDir
    Path work = Path.of("");

    /** Test classes run side by side in JVMs of their own, and take turns at the fixed ports. */
    private @Nullable FileChannel fixedPorts;

    @AfterEach
    void releaseFixedPorts() throws IOException {
        if (fixedPorts != null) {
            fixedPorts.close();
        }
    }

    static List<Path> releases() throws IOException {
        try (Stream<Path> files = Files.list(ReleaseSample.FOLDER)) {
            return files.filter(file -> file.toString().endsWith(".zip")).toList();
        }
    }

    List<String> expected(String listing) throws IOException {
        return Files.readAllLines(work.resolve(listing + ReleaseSample.EXPECTED));
    }

    void assertListings(List<String> listings, Path cluster) throws IOException {
        for (String listing : listings) {
            assertRows(listing, expected(listing), cluster);
        }
    }

    static void assertRows(String listing, List<String> then, Path cluster) {
        List<String> now = succeed(listing, cluster).lines().toList();
        assertThat(now).as(listing).hasSameSizeAs(then);
        for (int row = 0; row < then.size(); row++) {
            // A later release may add columns, at the end.
            assertThat(now.get(row) + ",").as(listing).startsWith(then.get(row) + ",");
        }
    }

    void unpack(Path release) throws IOException {
        try (FileSystem zip = FileSystems.newFileSystem(release);
                Stream<Path> files = Files.walk(zip.getPath("/"))) {
            for (Path file : files.skip(1).toList()) {
                Path copy = Files.copy(file, work.resolve(file.toString().substring(1)));
                Files.setPosixFilePermissions(copy, PosixFilePermissions.fromString("rwx------"));
            }
        }
    }

    /** A new cluster of a larger shape lists enough addresses. An order log takes those below the first. */
    void takeFreePorts(Path cluster) throws IOException {
        Path file = cluster.resolve("cluster.toml");
        if (fixedPorts == null && FIXED_ADDRESS.matcher(Files.readString(file)).find()) {
            fixedPorts = FileChannel.open(
                    Path.of("target", "fixed-ports.lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
            fixedPorts.lock();
        }
        Path fresh = work.resolve("fresh");
        succeed("init --test --partitions=4 --shards=2 --matching=2 --gateways=1", fresh);
        Iterator<String> free = ADDRESS.matcher(Files.readString(fresh.resolve("cluster.toml")))
                .results()
                .map(MatchResult::group)
                .sorted(Comparator.comparingInt(
                        address -> Address.parse(address).port()))
                .skip(ORDER_LOG_PORTS)
                .iterator();
        Files.writeString(file, ADDRESS.matcher(Files.readString(file)).replaceAll(_ -> free.next()));
    }

    static String succeed(String line, Path cluster) {
        return Invocation.ofLine(line + " --dir=" + cluster).output();
    }
}
