package kestrel.pipeline.mesh;

import java.nio.charset.StandardCharsets;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.util.Arrays;
import java.util.List;
import java.util.random.RandomGenerator;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;
import kestrel.pipeline.spec.ClusterSpec;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import kestrel.protocol.MalformedException;
import kestrel.protocol.UnknownFormatException;

/** Each end of a new link proves that it knows the cluster's secret, without showing it, and names the versions that it speaks. */
final class Handshake {
    /** Of the handshake itself. Raising it makes an upgrade a full stop, so a new message needs a {@link VersionRange} instead. */
    private static final int VERSION = 6;

    private static final int SIGNATURE_BYTES = 32;

    private final ClusterSpec spec;
    private final RandomGenerator random;
    private final Encoder transcript = new Encoder();
    private final VersionRange own;
    private VersionRange peers;
    private String dialer = "";
    private String peersSide = "";
    private byte[] peersSignatures = {};

    Handshake(ClusterSpec spec, VersionRange own, RandomGenerator random) {
        this.own = own;
        peers = own;
        this.spec = spec;
        this.random = random;
    }

    /** The dialer's first frame. */
    Encoder hello(String from, String to) {
        return nonce(
                own.write(transcript.varint(VERSION).i64(spec.id()).text(from).text(to)));
    }

    /** The acceptor's answer to it. */
    Encoder challenge(Decoder hello, String self) {
        transcript.raw(hello.array(), hello.offset(), hello.remaining());
        long version = hello.varint();
        if (version != VERSION) {
            throw new UnknownFormatException("its link protocol", version, VERSION);
        }
        long clusterId = hello.i64();
        dialer = hello.text();
        if (clusterId != spec.id() || !hello.text().equals(self)) {
            throw new MalformedException("it wants another cluster or process");
        }
        peers = VersionRange.read(hello);
        Encoder nonce = nonce(own.write(new Encoder()));
        transcript.raw(nonce);
        return new Encoder().blob(nonce).blob(sign("accept"));
    }

    /** In place of a challenge, for a dialer of another version. Its empty nonce must mean this in every version. */
    static Encoder refusal() {
        return new Encoder().blob(new Encoder()).varint(VERSION);
    }

    /** The dialer's answer to the challenge. */
    Encoder proof(Decoder challenge) {
        byte[] nonce = challenge.blob();
        if (nonce.length == 0) {
            throw new UnknownFormatException("its link protocol", challenge.varint(), VERSION);
        }
        transcript.raw(nonce, 0, nonce.length);
        expect("accept", challenge.blob());
        peers = VersionRange.read(Decoder.of(nonce));
        return new Encoder().blob(sign("dial"));
    }

    /** Returns the dialer's name. */
    String accept(Decoder proof) {
        expect("dial", proof.blob());
        return dialer;
    }

    /** Signed, and so to be believed once {@link #proof} or {@link #accept} has returned. */
    VersionRange peersRange() {
        return peers;
    }

    private Encoder nonce(Encoder out) {
        return out.i64(random.nextLong()).i64(random.nextLong());
    }

    /** For an open link, once this end's secrets have changed. */
    Encoder proveAgain() {
        return new Encoder().blob(sign(peersSide.equals("dial") ? "accept" : "dial"));
    }

    void onProvedAgain(Decoder proof) {
        peersSignatures = proof.blob();
    }

    /** Whether the other end has proved one of the secrets that this end has now. */
    boolean sharesSecret() {
        return hasProvedAny(spec.secret().get().all());
    }

    boolean sharesNewestSecret() {
        return hasProvedAny(List.of(spec.secret().get().newest()));
    }

    private boolean hasProvedAny(List<String> secrets) {
        for (String secret : secrets) {
            byte[] right = sign(peersSide, secret);
            for (int at = 0; at + SIGNATURE_BYTES <= peersSignatures.length; at += SIGNATURE_BYTES) {
                if (MessageDigest.isEqual(right, Arrays.copyOfRange(peersSignatures, at, at + SIGNATURE_BYTES))) {
                    return true;
                }
            }
        }
        return false;
    }

    private void expect(String side, byte[] signatures) {
        peersSide = side;
        peersSignatures = signatures;
        if (!sharesSecret()) {
            throw new MalformedException("it does not know the cluster's secret");
        }
    }

    /** With each secret in turn. */
    private Encoder sign(String side) {
        Encoder signatures = new Encoder();
        spec.secret().get().all().forEach(secret -> signatures.raw(sign(side, secret), 0, SIGNATURE_BYTES));
        return signatures;
    }

    private byte[] sign(String side, String secret) {
        try {
            Mac mac = Mac.getInstance("HmacSHA256");
            mac.init(new SecretKeySpec(secret.getBytes(StandardCharsets.UTF_8), "HmacSHA256"));
            return mac.doFinal(new Encoder().text(side).raw(transcript).toArray());
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("every JDK has HMAC-SHA256", e);
        }
    }
}
