package kestrel.runtime;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.KeyStore;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.Signature;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.security.interfaces.ECKey;
import java.security.interfaces.RSAKey;
import java.security.spec.PKCS8EncodedKeySpec;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.regex.Pattern;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManager;
import javax.net.ssl.TrustManagerFactory;

/**
 * Certificates and keys in text. Netty's own reader starts Bouncy Castle if it finds it, which would slow every start.
 * Bad text throws {@code IllegalArgumentException}.
 */
public final class Pem {
    private Pem() {}

    /** At least one, in the text's order. */
    public static X509Certificate[] certificates(String text) {
        List<X509Certificate> found = new ArrayList<>();
        try {
            for (byte[] block : blocks(text, "CERTIFICATE")) {
                found.add((X509Certificate)
                        CertificateFactory.getInstance("X.509").generateCertificate(new ByteArrayInputStream(block)));
            }
        } catch (CertificateException e) {
            throw new IllegalArgumentException("a certificate is damaged: " + e.getMessage(), e);
        }
        return found.toArray(X509Certificate[]::new);
    }

    /** The key that goes with the text's first certificate. */
    public static PrivateKey key(String text) {
        try {
            return KeyFactory.getInstance(certificates(text)[0].getPublicKey().getAlgorithm())
                    .generatePrivate(
                            new PKCS8EncodedKeySpec(blocks(text, "PRIVATE KEY").getFirst()));
        } catch (GeneralSecurityException e) {
            throw new IllegalArgumentException("the private key is damaged, or is not of the certificate's kind", e);
        }
    }

    /** A key that is not the certificate's would show only at each handshake. */
    public static void requireOwnKey(String text) {
        PrivateKey key = key(text);
        PublicKey certified = certificates(text)[0].getPublicKey();
        boolean isOwn = (key instanceof RSAKey secret && certified instanceof RSAKey open)
                ? secret.getModulus().equals(open.getModulus())
                : signsFor(key, certified);
        if (!isOwn) {
            throw new IllegalArgumentException(
                    "the private key is not that of the first certificate; put the host's own first, and its key with it");
        }
    }

    private static boolean signsFor(PrivateKey key, PublicKey certified) {
        try {
            Signature signature = Signature.getInstance(key instanceof ECKey ? "SHA256withECDSA" : "EdDSA");
            signature.initSign(key);
            byte[] signed = signature.sign();
            signature.initVerify(certified);
            return signature.verify(signed);
        } catch (GeneralSecurityException e) {
            throw new IllegalArgumentException(
                    "the key must be RSA, EdDSA, P-256, P-384 or P-521, and of the certificate's kind", e);
        }
    }

    /** For a client of the JDK's that trusts only the text's certificates. */
    public static SSLContext trusting(String text) {
        try {
            SSLContext context = SSLContext.getInstance("TLS");
            context.init(null, trustManagers(text), null);
            return context;
        } catch (IOException | GeneralSecurityException e) {
            throw new IllegalStateException("the JDK cannot set up TLS", e);
        }
    }

    private static TrustManager[] trustManagers(String text) throws IOException, GeneralSecurityException {
        KeyStore store = KeyStore.getInstance("PKCS12");
        store.load(null, null);
        for (X509Certificate certificate : certificates(text)) {
            store.setCertificateEntry("authority-" + store.size(), certificate);
        }
        TrustManagerFactory trust = TrustManagerFactory.getInstance("PKIX");
        trust.init(store);
        return trust.getTrustManagers();
    }

    private static List<byte[]> blocks(String text, String label) {
        List<byte[]> blocks = Pattern.compile("-----BEGIN " + label + "-----([^-]*)-----END " + label + "-----")
                .matcher(text)
                .results()
                .map(block -> Base64.getMimeDecoder().decode(block.group(1)))
                .toList();
        if (blocks.isEmpty()) {
            throw new IllegalArgumentException("there is no " + label + " in PEM form");
        }
        return blocks;
    }
}
