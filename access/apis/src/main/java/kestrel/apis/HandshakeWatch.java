package kestrel.apis;

import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.ssl.NotSslRecordException;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLException;
import kestrel.platform.Platform;

/**
 * Tells the operator why a client could not set up TLS with an API. Engines try again every second, so few of the failures
 * are noted. One for each of an API's threads.
 */
@ChannelHandler.Sharable
final class HandshakeWatch extends ChannelInboundHandlerAdapter {
    private static final long NOTE_GAP_NANOS = TimeUnit.SECONDS.toNanos(10);
    private static final int MAX_CAUSE_CHARS = 200;

    private final String api;
    private final Platform platform;
    private long noteAtNanos = Long.MIN_VALUE;

    HandshakeWatch(String api, Platform platform) {
        this.api = api;
        this.platform = platform;
    }

    /** A peer that just hangs up, as a load balancer's probe does, gives no {@link SSLException}. */
    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
        if (event instanceof SslHandshakeCompletionEvent handshake
                && handshake.cause() instanceof SSLException failure
                && platform.nanos() >= noteAtNanos) {
            noteAtNanos = platform.nanos() + NOTE_GAP_NANOS;
            platform.note("TLS handshake failed on the " + api + " port with "
                    + context.channel().remoteAddress() + ": " + describe(failure));
        }
        context.fireUserEventTriggered(event);
    }

    /** What came in the clear may be a Logon with its secret, so it is never quoted. */
    private static String describe(SSLException failure) {
        if (failure instanceof NotSslRecordException) {
            return "the client does not use TLS";
        }
        String cause = String.valueOf(failure.getMessage()).replaceAll("[^ -~]", "?");
        return cause.substring(0, Math.min(cause.length(), MAX_CAUSE_CHARS));
    }
}
