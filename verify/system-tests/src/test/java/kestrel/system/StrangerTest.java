package kestrel.system;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(300)
class StrangerTest {
    /** A wrong secret fails the handshake as another release's version does. */
    @Test
    void statusSaysWhyProcessesThatRunWillNotTalk(@TempDir Path dir) throws IOException {
        try (TestCluster cluster = new TestCluster(dir)) {
            cluster.succeed("up");
            Path secret = cluster.folder.credentialFile("cluster");
            Files.writeString(secret, Files.readString(secret).replace("secret = \"", "secret = \"0"));

            // On a busy host no handshake may fit into one run's patience.
            TestCluster.await(
                    () -> cluster.run("status").err().matches("(?s).*cannot talk to .*the cluster's secret.*"));
        }
    }
}
