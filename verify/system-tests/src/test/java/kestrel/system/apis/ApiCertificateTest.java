package kestrel.system.apis;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.util.Base64;
import java.util.List;
import javax.net.ssl.SSLSocket;
import kestrel.apis.ApiServers;
import kestrel.cluster.ClusterFolder;
import kestrel.cluster.ClusterPlan;
import kestrel.cluster.Layout;
import kestrel.platform.Address;
import kestrel.protocol.Placement;
import kestrel.protocol.Venue;
import kestrel.runtime.Pem;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(120)
class ApiCertificateTest {
    private static final String PASSWORD = "changeit";

    @TempDir
    Path dir = Path.of("");

    @ParameterizedTest
    @ValueSource(strings = {"EC", "RSA", "RSASSA-PSS", "Ed25519", "Ed448"})
    void anOperatorsCertificateServesBothVersionsOfTls(String algorithm) throws Exception {
        ClusterPlan plan = new ClusterPlan(Layout.SMALL);
        plan.tls = true;
        ClusterFolder folder = ClusterFolder.create(dir.resolve("cluster"), plan, BrokenApiTest.LISTING);
        Address address = requireNonNull(folder.member("gateway-0").endpoints().fix());
        String identity = selfSigned(algorithm);
        Files.writeString(folder.path().resolve("credentials/doors-" + address.host() + ".pem"), identity);

        try (ApiServers apis = BrokenApiTest.apisOf(folder, _ -> {})) {
            apis.listen("fix", address, 1, () -> (_, _) -> {});
            apis.onVenue(new Venue(1, BrokenApiTest.LISTING, List.of(), new Placement(List.of())));
            for (String version : List.of("TLSv1.2", "TLSv1.3")) {
                try (SSLSocket socket = (SSLSocket)
                        Pem.trusting(identity).getSocketFactory().createSocket(address.host(), address.port())) {
                    socket.setEnabledProtocols(new String[] {version});
                    socket.startHandshake();
                    assertThat(socket.getSession().getProtocol()).isEqualTo(version);
                }
            }
        }
    }

    private String selfSigned(String algorithm) throws IOException, InterruptedException, GeneralSecurityException {
        String keytool = System.getProperty("java.home") + "/bin/keytool";
        String arguments = "-genkeypair -alias own -dname CN=venue -keystore own.p12 -storepass " + PASSWORD;
        ProcessBuilder command = new ProcessBuilder(keytool, "-keyalg", algorithm).directory(dir.toFile());
        command.command().addAll(List.of(arguments.split(" ", -1)));
        assertThat(command.start().waitFor()).isZero();
        KeyStore store = KeyStore.getInstance(dir.resolve("own.p12").toFile(), PASSWORD.toCharArray());
        return pem("CERTIFICATE", store.getCertificate("own").getEncoded())
                + pem("PRIVATE KEY", store.getKey("own", PASSWORD.toCharArray()).getEncoded());
    }

    private static String pem(String label, byte[] bytes) {
        return "-----BEGIN %s-----%n%s%n-----END %s-----%n"
                .formatted(label, Base64.getMimeEncoder().encodeToString(bytes), label);
    }
}
