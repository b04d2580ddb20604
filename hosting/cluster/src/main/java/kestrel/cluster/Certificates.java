package kestrel.cluster;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.security.PublicKey;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.security.interfaces.ECKey;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import kestrel.platform.Tls;
import kestrel.runtime.Pem;
import kestrel.runtime.TrialHandshake;

/** The TLS files among a cluster's credentials. */
final class Certificates {
    static final String AUTHORITY = "authority.pem";
    static final String AUTHORITY_KEY = "authority-key.pem";

    private final Path folder;

    Certificates(Path folder) {
        this.folder = folder;
    }

    /** All that a host's processes use, as PEM, and when the first of them ends. */
    record OfHost(Tls.Pems links, String apis, Instant end, String refusal) implements CredentialWatch.Partial {
        /** Leaves the keys out. */
        @Override
        public String toString() {
            return "certificates until " + end;
        }
    }

    OfHost ofHost(String host) {
        return of(links(host), apiIdentity(host), "");
    }

    private Tls.Pems links(String host) {
        return new Tls.Pems(authority(), identity(host));
    }

    private static OfHost of(Tls.Pems links, String apis, String refusal) {
        return new OfHost(links, apis, firstEnd(links, apis), refusal);
    }

    /** For a process that is running, which must not give up a certificate that works for one that its peers would refuse. */
    OfHost renewed(String host, OfHost inUse) {
        Tls.Pems links = links(host);
        try {
            TrialHandshake.require(links, host);
        } catch (IllegalArgumentException e) {
            throw new CommandException(hostFile(host) + " is not valid by " + AUTHORITY + ": " + e.getMessage(), e);
        }
        try {
            return of(links, renewedApis(host, links, inUse.apis), "");
        } catch (CommandException e) {
            // The links between processes must not wait for a file that only the APIs use.
            boolean usedHosts = inUse.apis.equals(inUse.links.identity());
            return of(links, usedHosts ? requireNonNull(links.identity()) : inUse.apis, String.valueOf(e.getMessage()));
        }
    }

    private String renewedApis(String host, Tls.Pems links, String inUse) {
        if (Files.notExists(apiFile(host), LinkOption.NOFOLLOW_LINKS)) {
            return requireNonNull(links.identity());
        }
        String apis = read(apiFile(host), Pem::requireOwnKey);
        if (!apis.equals(inUse)) {
            try {
                for (X509Certificate certificate : Pem.certificates(apis)) {
                    certificate.checkValidity();
                }
            } catch (CertificateException e) {
                throw new CommandException(apiFile(host) + " is not valid now: " + e.getMessage(), e);
            }
        }
        return apis;
    }

    String authority() {
        return read(folder.resolve(AUTHORITY), pem -> {
            var _ = Pem.certificates(pem);
        });
    }

    String identity(String host) {
        return read(hostFile(host), pem -> {
            Pem.requireOwnKey(pem);
            requireFitForLinks(Pem.certificates(pem)[0].getPublicKey());
        });
    }

    /** BoringSSL, which carries the links between processes and to Java clients, takes no others. */
    private static void requireFitForLinks(PublicKey key) {
        int curveBits =
                key instanceof ECKey curve ? curve.getParams().getOrder().bitLength() : 0;
        if (!key.getAlgorithm().equals("RSA") && curveBits != 256 && curveBits != 384) {
            throw new IllegalArgumentException("a host's key must be RSA, P-256 or P-384, and this one is "
                    + (curveBits > 0 ? "P-" + curveBits : key.getAlgorithm()));
        }
    }

    /** Firms' tools trust public authorities, so an operator may give the APIs a certificate of their own. */
    String apiIdentity(String host) {
        Path own = apiFile(host);
        return Files.exists(own) ? read(own, Pem::requireOwnKey) : identity(host);
    }

    /** When the first certificate ends that a host depends on. Others among the trusted ones may well have ended. */
    private static Instant firstEnd(Tls.Pems links, String apis) {
        List<X509Certificate> chain = List.of(Pem.certificates(requireNonNull(links.identity())));
        Optional<X509Certificate> issuer = Stream.of(Pem.certificates(requireNonNull(links.authority())))
                .filter(trusted ->
                        trusted.getSubjectX500Principal().equals(chain.getLast().getIssuerX500Principal()))
                .max(Comparator.comparing(X509Certificate::getNotAfter));
        return Stream.of(chain.stream(), issuer.stream(), Stream.of(Pem.certificates(apis)))
                .flatMap(Function.identity())
                .map(certificate -> certificate.getNotAfter().toInstant())
                .min(Comparator.naturalOrder())
                .orElseThrow();
    }

    /** Whether the key is here of an authority that the cluster trusts. */
    boolean canIssue() {
        return Files.exists(folder.resolve(AUTHORITY_KEY))
                && Stream.of(Pem.certificates(authority())).anyMatch(signer()::signsFor);
    }

    private Authority signer() {
        return Authority.parse(read(folder.resolve(AUTHORITY_KEY), Authority::parse));
    }

    /** All that a host may need, whether it is there or not. */
    List<Path> filesOf(String host) {
        return List.of(folder.resolve(AUTHORITY), hostFile(host), apiFile(host));
    }

    private Path apiFile(String host) {
        return folder.resolve("doors-" + host + ".pem");
    }

    Path hostFile(String host) {
        return folder.resolve("host-" + host + ".pem");
    }

    /** Gives each host a new key. Makes the authority too, if the cluster has none. */
    void issue(long clusterId, List<String> hosts, Function<String, List<String>> names) throws IOException {
        Authority authority;
        if (Files.exists(folder.resolve(AUTHORITY))) {
            authority = signer();
            if (!canIssue()) {
                throw new CommandException(folder.resolve(AUTHORITY_KEY) + " is not the key of any certificate in "
                        + AUTHORITY + ", so nobody would trust what it signs; ask that file's issuer instead");
            }
        } else {
            authority = Authority.generate(clusterId);
            DurableFiles.replace(folder.resolve(AUTHORITY_KEY), authority.privatePem(), DurableFiles.PRIVATE);
            DurableFiles.replace(folder.resolve(AUTHORITY), authority.publicPem(), DurableFiles.READABLE);
        }
        for (String host : hosts) {
            DurableFiles.replace(hostFile(host), authority.certify(names.apply(host)), DurableFiles.PRIVATE);
        }
    }

    private static String read(Path file, Consumer<String> check) {
        try {
            String pem = Files.readString(file);
            check.accept(pem);
            return pem;
        } catch (IOException e) {
            throw CommandException.cannot("read", file, e);
        } catch (IllegalArgumentException e) {
            throw new CommandException(file + ": " + e.getMessage(), e);
        }
    }
}
