package kestrel.runtime;

import io.netty.buffer.ByteBufAllocator;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.ReferenceCountUtil;
import java.security.PrivateKey;
import java.security.cert.X509Certificate;
import java.util.Objects;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLException;
import kestrel.platform.Address;
import kestrel.platform.Tls;
import org.jspecify.annotations.Nullable;

/** TLS 1.3 for one identity. Netty uses BoringSSL if that is on the class path, and otherwise the JDK. */
final class TlsContext {
    private static final String PROTOCOL = "TLSv1.3";

    private record Contexts(
            Tls.Pems pems, SslContext dialling, @Nullable SslContext listening) {}

    private final Tls tls;
    private Contexts contexts;

    TlsContext(Tls tls) {
        this.tls = tls;
        contexts = build(tls.pems().get());
    }

    private synchronized Contexts current() {
        Tls.Pems pems = tls.pems().get();
        if (!pems.equals(contexts.pems)) {
            contexts = build(pems);
        }
        return contexts;
    }

    private static Contexts build(Tls.Pems pems) {
        try {
            SslContextBuilder client =
                    SslContextBuilder.forClient().protocols(PROTOCOL).endpointIdentificationAlgorithm("HTTPS");
            if (pems.authority() != null) {
                client.trustManager(Pem.certificates(pems.authority()));
            }
            return new Contexts(pems, client.build(), pems.identity() == null ? null : listening(pems.identity()));
        } catch (SSLException e) {
            throw new IllegalArgumentException("cannot set up TLS: " + e.getMessage(), e);
        }
    }

    /** BoringSSL's memory would otherwise wait for a collection. */
    synchronized void release() {
        ReferenceCountUtil.release(contexts.dialling);
        ReferenceCountUtil.release(contexts.listening);
    }

    boolean canListen() {
        return current().listening != null;
    }

    SslHandler dial(ByteBufAllocator buffers, Address peer) {
        return current().dialling.newHandler(buffers, peer.host(), peer.port());
    }

    SslHandler accept(ByteBufAllocator buffers) {
        return new Accepted(Objects.requireNonNull(current().listening).newEngine(buffers));
    }

    /** The listening end. */
    static final class Accepted extends SslHandler {
        private Accepted(SSLEngine engine) {
            super(engine);
        }

        /** It keeps the whole buffer of a read that ends within a record. */
        int heldBytes() {
            return internalBuffer().capacity();
        }
    }

    private static SslContext listening(String identity) throws SSLException {
        PrivateKey key = Pem.key(identity);
        X509Certificate[] chain = Pem.certificates(identity);
        // Listeners ask for no certificate. Naming one to trust only saves loading the JDK's list.
        return SslContextBuilder.forServer(key, chain)
                .trustManager(chain)
                .protocols(PROTOCOL)
                .build();
    }
}
