package kestrel.marketdata;

import java.lang.reflect.Proxy;
import java.util.function.Supplier;
import kestrel.platform.Address;
import kestrel.platform.Connection;
import kestrel.platform.Network;
import kestrel.platform.Platform;
import kestrel.platform.Tls;

/** Silences the links that one process has dialled. Those that others have dialled to it go on working. */
final class DialledLinks {
    private volatile boolean isCut;

    void cut() {
        isCut = true;
    }

    void heal() {
        isCut = false;
    }

    Platform of(Platform real) {
        return (Platform) Proxy.newProxyInstance(
                Platform.class.getClassLoader(),
                new Class<?>[] {Platform.class},
                (_, method, arguments) -> method.getName().equals("network")
                        ? new Dialler(real.network())
                        : method.invoke(real, arguments));
    }

    private final class Dialler implements Network {
        private final Network real;

        Dialler(Network real) {
            this.real = real;
        }

        @Override
        public void listen(Address address, Supplier<Connection.Listener> listeners) {
            real.listen(address, listeners);
        }

        @Override
        public Connection connect(Address address, Connection.Listener listener) {
            return real.connect(address, new Connection.Listener() {
                // A connection that has lost a frame must not deliver a later one.
                private boolean hasLost;

                @Override
                public void onOpen(Connection connection) {
                    listener.onOpen(connection);
                }

                @Override
                public void onFrame(byte[] bytes, int offset, int length) {
                    hasLost |= isCut;
                    if (!hasLost) {
                        listener.onFrame(bytes, offset, length);
                    }
                }

                @Override
                public void onClose(String cause) {
                    listener.onClose(cause);
                }
            });
        }

        @Override
        public Network secured(Tls tls) {
            return new Dialler(real.secured(tls));
        }
    }
}
