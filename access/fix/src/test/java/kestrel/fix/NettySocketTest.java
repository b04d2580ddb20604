package kestrel.fix;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.embedded.EmbeddedChannel;
import java.lang.reflect.Proxy;
import java.util.ArrayDeque;
import java.util.List;
import java.util.stream.Stream;
import kestrel.fix.wire.Wire;
import kestrel.platform.MemoryBudget;
import kestrel.platform.Platform;
import org.junit.jupiter.api.Test;

class NettySocketTest {
    /** Time stands still, so no connection runs out of patience. */
    private static final Platform STILL = (Platform)
            Proxy.newProxyInstance(Platform.class.getClassLoader(), new Class<?>[] {Platform.class}, (_, _, _) -> 0L);

    private static final ApiThread THREAD = (ApiThread) Proxy.newProxyInstance(
            ApiThread.class.getClassLoader(),
            new Class<?>[] {ApiThread.class},
            (_, method, _) -> method.getName().equals("platform") ? STILL : null);

    private final MemoryBudget memory = new MemoryBudget(16 << 20, false);
    private final ArrayDeque<Runnable> posted = new ArrayDeque<>();

    @Test
    void connectionsWithNoLogonMakeRoomForNewOnesAndASessionDoesNot() {
        NettySocket session = accept();
        session.onSeated();
        List<NettySocket> strangers = Stream.generate(this::accept).limit(100).toList();
        posted.forEach(Runnable::run);

        assertThat(session.isOpen()).isTrue();
        assertThat(strangers.getFirst().isOpen()).isFalse();
        assertThat(strangers.getLast().isOpen()).isTrue();
    }

    private NettySocket accept() {
        return new NettySocket(
                new EmbeddedChannel(),
                memory,
                posted::add,
                socket -> new Connection(socket, THREAD, new Wire(), new SessionQuotas(1)));
    }
}
