package kestrel.gateway;

import static kestrel.gateway.Rig.buy;
import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import kestrel.client.Client;
import kestrel.platform.Connection;
import kestrel.platform.Network;
import kestrel.platform.Platform;
import kestrel.simworld.Host;
import org.junit.jupiter.api.Test;

/** The simulated network carries whole frames. So the gateway is paused, and the test tells the client of the parts that a real one would bring. */
class SlowLinkTest {
    private final Rig rig = new Rig();
    private final Host host = rig.newHost();
    private final List<Connection.Listener> lines = new ArrayList<>();
    private final Client client =
            host.start(platform -> new Client(watched(platform), Rig.options().plaintext(), _ -> {}));

    @Test
    void aClientStaysWhileAFrameIsComingAndLeavesOnceItStops() {
        rig.await(client::isReady);
        rig.gatewayHost(0).pause(Duration.ofSeconds(20));
        host.post(() -> assertThat(client.offer(buy(1, 1, 0), 1)).isTrue());
        for (int i = 0; i < 200; i++) {
            host.post(lines.getFirst()::onPartOfFrame);
            rig.run(50);
        }
        assertThat(client.reconnects()).isZero();

        rig.run(500);
        assertThat(client.reconnects()).isOne();
    }

    private Platform watched(Platform real) {
        Network network = proxy(Network.class, (_, method, arguments) -> {
            if (method.getName().equals("connect")) {
                lines.add((Connection.Listener) arguments[1]);
            }
            return method.invoke(real.network(), arguments);
        });
        return proxy(
                Platform.class,
                (_, method, arguments) ->
                        method.getName().equals("network") ? network : method.invoke(real, arguments));
    }

    private static <T> T proxy(Class<T> type, InvocationHandler handler) {
        return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, handler));
    }
}
