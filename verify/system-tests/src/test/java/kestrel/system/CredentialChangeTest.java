package kestrel.system;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.security.cert.Certificate;
import java.util.List;
import javax.net.ssl.SSLSocket;
import kestrel.audit.RemoteCluster;
import kestrel.cli.Invocation;
import kestrel.pipeline.mesh.MessageType;
import kestrel.platform.Address;
import kestrel.protocol.Encoder;
import kestrel.runtime.Pem;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A running cluster gets new certificates and a new secret. */
@Timeout(600)
class CredentialChangeTest {
    private static final String SECRET = "credentials/cluster.toml";

    @TempDir
    Path dir = Path.of("");

    @Test
    void everyPortPresentsARenewedCertificateAndNoneABadOne(@TempDir Path other) throws IOException {
        try (TestCluster cluster = new TestCluster(dir, "--tls")) {
            cluster.upAndFund();
            String hostFile = "credentials/host-127.0.0.1.pem";
            Path file = dir.resolve(hostFile);
            Certificate first = Pem.certificates(Files.readString(file))[0];
            assertThat(presented(cluster)).containsOnly(first);

            Files.writeString(file, "half a file");
            awaitNotes(cluster, "has not reloaded its certificates", 1);
            Invocation.in(other, "init", "--tls").output();
            Files.copy(other.resolve(hostFile), file, StandardCopyOption.REPLACE_EXISTING);
            awaitNotes(cluster, "is not valid by authority.pem", 1);
            assertThat(presented(cluster)).containsOnly(first);

            cluster.succeed("certify");
            awaitNotes(cluster, "has reloaded its certificates", 1);
            assertThat(presented(cluster))
                    .containsOnly(Pem.certificates(Files.readString(file))[0])
                    .doesNotContain(first);
            cluster.trade(10);
        }
    }

    @Test
    void theSecretChangesAndThenShutsTheOldOneOut(@TempDir Path operator) throws IOException {
        try (TestCluster cluster = new TestCluster(dir)) {
            cluster.upAndFund();
            Files.createDirectory(operator.resolve("credentials"));
            for (String file : List.of("cluster.toml", SECRET)) {
                Files.copy(dir.resolve(file), operator.resolve(file));
            }
            try (RemoteCluster outdated = new RemoteCluster(cluster.folder.spec())) {
                Invocation.in(operator, "secret add").output();
                assertThat(Invocation.in(operator, "secret add").err()).contains("being changed already");
                assertThat(Invocation.in(operator, "secret retire").err()).contains("do not answer to the new secret");

                handOut(operator, cluster, 1);
                TestCluster.await(() -> answers(outdated));
                cluster.trade(10);

                Invocation.in(operator, "secret retire").output();
                handOut(operator, cluster, 2);
                TestCluster.await(() -> !answers(outdated));
                TestCluster.await(() -> outdated.inspect(tool -> String.valueOf(tool.lastRefusal()))
                        .contains("secret"));
            }
            cluster.trade(10);
            // The data files are marked by the first secret.
            cluster.succeed("down");
            cluster.succeed("up");
            cluster.trade(10);
            cluster.succeed("audit");
        }
    }

    private void handOut(Path operator, TestCluster cluster, int time) throws IOException {
        Files.copy(operator.resolve(SECRET), dir.resolve(SECRET), StandardCopyOption.REPLACE_EXISTING);
        awaitNotes(cluster, "has reloaded the cluster's secret", time);
    }

    private static boolean answers(RemoteCluster tool) {
        return tool.call("funds-0", MessageType.ECHO, new Encoder(), _ -> "").isPresent();
    }

    private static void awaitNotes(TestCluster cluster, String note, int count) {
        for (String name : cluster.folder.names()) {
            TestCluster.await(() -> {
                try {
                    return Files.readAllLines(cluster.folder.outputFile(name)).stream()
                                    .filter(line -> line.contains(note))
                                    .count()
                            >= count;
                } catch (IOException e) {
                    throw new UncheckedIOException(e);
                }
            });
        }
    }

    /** On the ports for links, clients, FIX, HTTP and metrics. */
    private static List<Certificate> presented(TestCluster cluster) {
        String authority =
                requireNonNull(requireNonNull(cluster.folder.spec().tls()).authority());
        return cluster.folder.member("gateway-0").addresses().stream()
                .map(address -> presented(address, authority))
                .toList();
    }

    private static Certificate presented(Address address, String authority) {
        try (SSLSocket socket =
                (SSLSocket) Pem.trusting(authority).getSocketFactory().createSocket(address.host(), address.port())) {
            socket.startHandshake();
            return socket.getSession().getPeerCertificates()[0];
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
