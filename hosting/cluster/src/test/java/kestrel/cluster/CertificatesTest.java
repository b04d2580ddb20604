package kestrel.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyPairGenerator;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.function.Consumer;
import kestrel.runtime.Pem;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CertificatesTest {
    private static final String HOST = "a.test";

    @TempDir
    Path folder = Path.of("");

    private final Authority other = Authority.generate(2);

    @BeforeEach
    void issue() throws IOException {
        new Certificates(folder).issue(1, List.of(HOST), List::of);
    }

    @Test
    void aKeyThatTheClusterDoesNotTrustReplacesNoCertificate() throws IOException {
        Certificates certificates = new Certificates(folder);
        String own = other.certify(List.of(HOST));
        Files.writeString(folder.resolve("authority.pem"), other.publicPem());
        Files.writeString(certificates.hostFile(HOST), own);

        assertThat(certificates.canIssue()).isFalse();
        assertThatThrownBy(() -> certificates.issue(1, List.of(HOST), List::of))
                .hasMessageContaining("is not the key of any certificate in authority.pem");
        assertThat(certificates.identity(HOST)).isEqualTo(own);
    }

    @Test
    void theKeyOfAnyTrustedAuthorityIssues() throws IOException {
        Certificates certificates = new Certificates(folder);
        Files.writeString(folder.resolve("authority.pem"), other.publicPem() + certificates.authority());

        assertThat(certificates.canIssue()).isTrue();
    }

    @Test
    void aCertificateWithAnothersKeyIsRefusedByName() throws IOException {
        Certificates certificates = new Certificates(folder);
        String own = certificates.identity(HOST);
        String mixed = other.publicPem() + own.substring(own.indexOf("-----BEGIN PRIVATE"));
        Files.writeString(folder.resolve("doors-" + HOST + ".pem"), mixed);
        Files.writeString(certificates.hostFile(HOST), mixed);

        assertThatThrownBy(() -> certificates.apiIdentity(HOST))
                .hasMessageContainingAll("doors-a.test.pem", "is not that of");
        assertThatThrownBy(() -> certificates.identity(HOST))
                .hasMessageContainingAll("host-a.test.pem", "is not that of");
    }

    @Test
    void aRenewalMustBeTrustedAndNameItsHost() throws IOException {
        Certificates certificates = new Certificates(folder);
        Certificates.OfHost inUse = certificates.ofHost(HOST);

        certificates.issue(1, List.of(HOST), _ -> List.of("b.test"));
        assertThatThrownBy(() -> certificates.renewed(HOST, inUse)).hasMessageContaining("matching a.test");

        Files.writeString(certificates.hostFile(HOST), other.certify(List.of(HOST)));
        assertThatThrownBy(() -> certificates.renewed(HOST, inUse)).hasMessageContaining("not valid by authority.pem");

        certificates.issue(1, List.of(HOST), List::of);
        assertThat(certificates.renewed(HOST, inUse).links()).isNotEqualTo(inUse.links());
    }

    @Test
    void anUnusableCertificateForTheApisReplacesNoneAndHoldsUpNothingElse() throws IOException {
        Certificates certificates = new Certificates(folder);
        Path apis = Files.writeString(folder.resolve("doors-" + HOST + ".pem"), other.certify(List.of(HOST)));
        Certificates.OfHost inUse = certificates.ofHost(HOST);
        certificates.issue(1, List.of(HOST), List::of);
        String expired = other.certify(List.of(HOST), Authority.newKeys(), Duration.ofDays(-1));
        Consumer<String> isRefusedAs = cause -> {
            Certificates.OfHost next = certificates.renewed(HOST, inUse);
            assertThat(next.refusal()).contains(cause);
            assertThat(next.apis()).isEqualTo(inUse.apis());
            assertThat(next.links())
                    .isEqualTo(certificates.ofHost(HOST).links())
                    .isNotEqualTo(inUse.links());
        };

        Files.writeString(apis, expired);
        isRefusedAs.accept("is not valid now");
        Files.writeString(apis, other.certify(List.of(HOST)) + expired);
        isRefusedAs.accept("is not valid now");
        Files.delete(apis);
        Files.createSymbolicLink(apis, folder.resolve("gone"));
        isRefusedAs.accept("cannot read");
    }

    @ParameterizedTest
    @CsvSource({"RSA, 2048, true", "EC, 384, true", "EC, 521, false", "Ed25519, 255, false", "RSASSA-PSS, 2048, false"})
    void aKindOfKeyThatLinksCannotUseIsRefusedForAHostAndNotForItsApis(String algorithm, int bits, boolean fitsLinks)
            throws IOException, GeneralSecurityException {
        KeyPairGenerator generator = KeyPairGenerator.getInstance(algorithm);
        generator.initialize(bits);
        String pem = other.certify(List.of(HOST), generator.generateKeyPair(), Duration.ofDays(1));
        Certificates certificates = new Certificates(folder);
        Files.writeString(folder.resolve("doors-" + HOST + ".pem"), pem);
        Files.writeString(certificates.hostFile(HOST), pem);

        assertThat(certificates.apiIdentity(HOST)).isEqualTo(pem);
        if (fitsLinks) {
            assertThat(certificates.identity(HOST)).isEqualTo(pem);
        } else {
            assertThatThrownBy(() -> certificates.identity(HOST))
                    .hasMessageContainingAll("host-a.test.pem", "must be RSA, P-256");
        }
    }

    /** An authority's certificate outlasts a host's by years, so it stands for a long-lived one here. */
    @Test
    void theFirstEndCountsWhetherItIsTheHostsOrTheApis() throws IOException {
        Certificates certificates = new Certificates(folder);
        String brief = certificates.identity(HOST);
        Instant end = Pem.certificates(brief)[0].getNotAfter().toInstant();
        Path apis = folder.resolve("doors-" + HOST + ".pem");

        Files.writeString(apis, other.privatePem());
        assertThat(certificates.ofHost(HOST).end()).isEqualTo(end);

        Files.writeString(apis, brief);
        Files.writeString(certificates.hostFile(HOST), other.privatePem());
        assertThat(certificates.ofHost(HOST).end()).isEqualTo(end);
    }
}
