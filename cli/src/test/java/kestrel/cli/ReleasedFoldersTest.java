package kestrel.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Iterator;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A cluster folder written by any release opens whole, and trades on. */
@Timeout(600)
class ReleasedFoldersTest {
    private static final Pattern ADDRESS = Pattern.compile("127\\.0\\.0\\.1:\\d+");

    @TempDir
    Path work = Path.of("");

    static List<Path> releases() throws IOException {
        try (Stream<Path> files = Files.list(Path.of("src/test/resources/releases"))) {
            return files.filter(file -> file.toString().endsWith(".zip")).toList();
        }
    }

    @ParameterizedTest
    @MethodSource("releases")
    void opensWhole(Path release) throws IOException {
        unpack(release);
        takeFreePorts();
        try {
            succeed("up");
            for (String listing : List.of("trades", "balances", "orders", "operations")) {
                assertThat(succeed(listing)).isEqualTo(Files.readString(work.resolve(listing + ".expected")));
            }

            Path order = Files.writeString(work.resolve("order.csv"), """
                    time_us,account,action,client_order_id,pair,side,type,tif,price,quantity,target_client_order_id
                    0,2,new,999999,BTC-USD,sell,limit,ioc,1,0.01,
                    """);
            long before = succeed("trades").lines().count();
            succeed("send", "--file=" + order);
            assertThat(succeed("trades").lines().count()).isEqualTo(before + 1);
            succeed("audit");
        } finally {
            succeed("down");
        }
    }

    private void unpack(Path release) throws IOException {
        try (FileSystem zip = FileSystems.newFileSystem(release);
                Stream<Path> files = Files.walk(zip.getPath("/"))) {
            for (Path file : files.skip(1).toList()) {
                Path copy = Files.copy(file, work.resolve(file.toString().substring(1)));
                Files.setPosixFilePermissions(copy, PosixFilePermissions.fromString("rwx------"));
            }
        }
    }

    /** A new cluster of the same shape lists as many addresses. */
    private void takeFreePorts() throws IOException {
        Path fresh = work.resolve("fresh");
        Invocation init =
                Invocation.of("init", "--dir=" + fresh, "--test", "--shards=2", "--matching=2", "--gateways=1");
        assertThat(init.code()).as(init.err()).isZero();
        Iterator<String> free = ADDRESS.matcher(Files.readString(fresh.resolve("cluster.toml")))
                .results()
                .map(MatchResult::group)
                .iterator();
        Path file = work.resolve("cluster/cluster.toml");
        Files.writeString(file, ADDRESS.matcher(Files.readString(file)).replaceAll(_ -> free.next()));
    }

    private String succeed(String... command) {
        Invocation result =
                Invocation.of(Stream.concat(Stream.of(command), Stream.of("--dir=" + work.resolve("cluster")))
                        .toArray(String[]::new));
        assertThat(result.code()).as(result.err()).isZero();
        return result.out();
    }
}
