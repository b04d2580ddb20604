package kestrel.runtime;

import io.netty.buffer.UnpooledByteBufAllocator;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.DecoderException;
import kestrel.platform.Address;
import kestrel.platform.Tls;

/**
 * Validates a TLS key and certificate by running a whole handshake against them in memory, so that they are judged
 * exactly as a peer would judge them.
 */
public final class TrialHandshake {
    private TrialHandshake() {}

    /** Throws an {@link IllegalArgumentException} unless the identity is valid now, trusted, and names the host. */
    public static void require(Tls.Pems pems, String host) {
        TlsContext context = new TlsContext(new Tls(pems));
        EmbeddedChannel listener = new EmbeddedChannel(context.accept(UnpooledByteBufAllocator.DEFAULT));
        EmbeddedChannel dialler =
                new EmbeddedChannel(context.dial(UnpooledByteBufAllocator.DEFAULT, new Address(host, 0)));
        try {
            while (!dialler.outboundMessages().isEmpty()) {
                deliver(dialler, listener);
                deliver(listener, dialler);
            }
        } catch (DecoderException e) {
            Throwable cause = e;
            while (cause.getCause() != null) {
                cause = cause.getCause();
            }
            throw new IllegalArgumentException(cause.getMessage(), e);
        } finally {
            dialler.finishAndReleaseAll();
            listener.finishAndReleaseAll();
            context.release();
        }
    }

    private static void deliver(EmbeddedChannel from, EmbeddedChannel to) {
        for (Object bytes = from.readOutbound(); bytes != null; bytes = from.readOutbound()) {
            to.writeInbound(bytes);
        }
    }
}
