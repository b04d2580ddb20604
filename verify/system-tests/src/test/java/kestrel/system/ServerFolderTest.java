package kestrel.system;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import kestrel.cli.Invocation;
import kestrel.cluster.ClusterFolder;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(300)
class ServerFolderTest {
    @Test
    void aRealVenueHasOneKeyAndItsServersRunWithoutIt(@TempDir Path scratch) {
        Path own = scratch.resolve("own");
        Path server = scratch.resolve("server");
        Invocation.in(
                        own,
                        "init",
                        "--shards=2",
                        "--matching=2",
                        "--gateways=1",
                        "--tls",
                        "--witness=" + scratch.resolve("witness"))
                .output();
        Invocation.in(own, "pack", "127.0.0.1", "--first-start", "--to=" + server)
                .output();
        assertThat(server.resolve("credentials").toFile().list())
                .containsExactlyInAnyOrder("cluster.toml", "authority.pem", "host-127.0.0.1.pem");

        try (TestCluster cluster = new TestCluster(ClusterFolder.open(server))) {
            cluster.succeed("up");
            cluster.succeed("restart", "matching-0");
            assertThat(Invocation.in(server, "balances").err()).contains("run this command in the operator's folder");
            assertThat(Invocation.in(own, "key list").output().lines().skip(1))
                    .singleElement()
                    .asString()
                    .startsWith("operator,");
            assertThat(Invocation.in(own, "orders").output().lines()).hasSize(1);
            assertThat(Invocation.in(server, "pack", "127.0.0.1", "--first-start", "--to=" + scratch.resolve("again"))
                            .err())
                    .contains("has already run");
            cluster.succeed("audit");
            cluster.succeed("down");
        }
    }
}
