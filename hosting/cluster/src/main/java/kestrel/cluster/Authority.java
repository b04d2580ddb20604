package kestrel.cluster;

import java.io.IOException;
import java.io.StringWriter;
import java.io.UncheckedIOException;
import java.math.BigInteger;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.SecureRandom;
import java.security.cert.X509Certificate;
import java.security.spec.ECGenParameterSpec;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import java.util.List;
import javax.security.auth.x500.X500Principal;
import kestrel.runtime.Pem;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509CertificateConverter;
import org.bouncycastle.cert.jcajce.JcaX509ExtensionUtils;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.bouncycastle.util.IPAddress;
import org.bouncycastle.util.io.pem.PemObject;
import org.bouncycastle.util.io.pem.PemWriter;

/** A cluster's private certificate authority. */
final class Authority {
    private static final Duration OWN_LIFE = Duration.ofDays(20 * 365);
    private static final Duration HOST_LIFE = Duration.ofDays(5 * 365);
    private static final int SERIAL_BITS = 127;

    private final X509Certificate certificate;
    private final PrivateKey key;

    private Authority(X509Certificate certificate, PrivateKey key) {
        this.certificate = certificate;
        this.key = key;
    }

    static Authority generate(long clusterId) {
        try {
            KeyPair keys = newKeys();
            X500Principal name = new X500Principal("CN=Kestrel cluster %016x".formatted(clusterId));
            X509v3CertificateBuilder draft = draft(name, name, keys.getPublic(), OWN_LIFE)
                    .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
                    .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign));
            return new Authority(sign(draft, keys.getPrivate()), keys.getPrivate());
        } catch (GeneralSecurityException | IOException | OperatorCreationException e) {
            throw new CommandException("cannot make a certificate authority: " + e.getMessage(), e);
        }
    }

    /** Reads what {@link #privatePem} wrote. */
    static Authority parse(String pem) {
        return new Authority(Pem.certificates(pem)[0], Pem.key(pem));
    }

    /** A renewed certificate has the same name and key. */
    boolean signsFor(X509Certificate trusted) {
        return trusted.getSubjectX500Principal().equals(certificate.getSubjectX500Principal())
                && trusted.getPublicKey().equals(certificate.getPublicKey());
    }

    String publicPem() {
        return pem(certificate);
    }

    String privatePem() {
        return pem(certificate) + pem(key);
    }

    /** A new key, with a certificate that is good for these names of one host. */
    String certify(List<String> names) {
        return certify(names, newKeys(), HOST_LIFE);
    }

    String certify(List<String> names, KeyPair keys, Duration life) {
        try {
            GeneralName[] subjects = names.stream()
                    .map(name -> new GeneralName(
                            IPAddress.isValid(name) ? GeneralName.iPAddress : GeneralName.dNSName, name))
                    .toArray(GeneralName[]::new);
            X509v3CertificateBuilder draft = draft(
                            certificate.getSubjectX500Principal(),
                            new X500Principal("O=Kestrel host"),
                            keys.getPublic(),
                            life)
                    .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.digitalSignature))
                    .addExtension(
                            Extension.extendedKeyUsage, false, new ExtendedKeyUsage(KeyPurposeId.id_kp_serverAuth))
                    .addExtension(Extension.subjectAlternativeName, false, new GeneralNames(subjects))
                    .addExtension(
                            Extension.authorityKeyIdentifier,
                            false,
                            new JcaX509ExtensionUtils().createAuthorityKeyIdentifier(certificate.getPublicKey()));
            return pem(sign(draft, key)) + pem(keys.getPrivate());
        } catch (GeneralSecurityException | IOException | OperatorCreationException e) {
            throw new CommandException("cannot make a certificate for " + names + ": " + e.getMessage(), e);
        }
    }

    static KeyPair newKeys() {
        try {
            KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
            generator.initialize(new ECGenParameterSpec("secp256r1"));
            return generator.generateKeyPair();
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("every JDK has P-256", e);
        }
    }

    /** Valid from 1970, so that a machine whose clock a power loss has reset can still connect. */
    private static X509v3CertificateBuilder draft(
            X500Principal issuer, X500Principal subject, PublicKey subjectKey, Duration life)
            throws GeneralSecurityException, IOException {
        BigInteger serial = new BigInteger(SERIAL_BITS, new SecureRandom()).add(BigInteger.ONE);
        Date until = Date.from(Instant.now().plus(life));
        return new JcaX509v3CertificateBuilder(issuer, serial, Date.from(Instant.EPOCH), until, subject, subjectKey)
                .addExtension(
                        Extension.subjectKeyIdentifier,
                        false,
                        new JcaX509ExtensionUtils().createSubjectKeyIdentifier(subjectKey));
    }

    private static X509Certificate sign(X509v3CertificateBuilder draft, PrivateKey signer)
            throws GeneralSecurityException, OperatorCreationException {
        return new JcaX509CertificateConverter()
                .getCertificate(draft.build(new JcaContentSignerBuilder("SHA256withECDSA").build(signer)));
    }

    private static String pem(X509Certificate of) {
        try {
            return pem("CERTIFICATE", of.getEncoded());
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException(e);
        }
    }

    private static String pem(PrivateKey of) {
        return pem("PRIVATE KEY", of.getEncoded());
    }

    private static String pem(String label, byte[] bytes) {
        StringWriter text = new StringWriter();
        try (PemWriter writer = new PemWriter(text)) {
            writer.writeObject(new PemObject(label, bytes));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return text.toString();
    }
}
