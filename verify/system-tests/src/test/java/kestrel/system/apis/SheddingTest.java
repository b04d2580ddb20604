package kestrel.system.apis;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.lang.reflect.Proxy;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.util.List;
import java.util.Optional;
import kestrel.apis.ApiServers;
import kestrel.cluster.Credential;
import kestrel.platform.Address;
import kestrel.protocol.Key;
import kestrel.protocol.Venue;
import kestrel.system.apis.WebClient.Socket;
import kestrel.web.LedgerSource;
import kestrel.web.WebApi;
import org.junit.jupiter.api.Test;

/** Whom a saturated gateway sends to one that has come back. The API runs here, so that the test says when. */
class SheddingTest {
    private static final LedgerSource NO_LEDGER = (LedgerSource) Proxy.newProxyInstance(
            LedgerSource.class.getClassLoader(), new Class<?>[] {LedgerSource.class}, (_, _, _) -> Optional.empty());

    @Test
    void onlyANamedSocketFromBeforeTheReturnAndWithNoTimerIsSentAway() throws InterruptedException, IOException {
        try (TestVenue venue = new TestVenue(false);
                ApiServers apis = BrokenApiTest.apisOf(venue.folder(), _ -> {})) {
            long account = venue.newAccount();
            Credential trader = venue.folder().trader();
            Address address = freeAddress();
            apis.listen("http", address, 1, () -> new WebApi(apis, NO_LEDGER, List.of()));
            Venue told = venue.operator().venue();
            Key key = new Key(trader.id(), Key.hash(trader.secret()), Key.Access.TRADE, account, account);
            apis.onVenue(new Venue(told.version(), told.listing(), List.of(key), told.placement()));

            try (WebClient web = new WebClient(
                    URI.create("http://" + address), "Bearer " + key.id() + ":" + trader.secret(), null)) {
                Socket named = web.stream("session=named");
                Socket nameless = web.stream("accounts=none");
                Socket guarded = web.stream("session=guarded");
                guarded.send("{'op':'cancel_on_disconnect','account':%d,'timeout_ms':60000}".formatted(account));
                guarded.next("reply");

                apis.shed(Long.MAX_VALUE);
                assertServed(named);
                apis.shed(0);
                apis.shed(0);
                apis.shed(0);
                assertThat(named.next("closing").toString()).contains("not_ready", "saturated");
                assertThat(named.closeCode.join()).isEqualTo(4503);
                assertServed(nameless);
                assertServed(guarded);
            }
        }
    }

    private static Address freeAddress() throws IOException {
        try (ServerSocket free = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            return new Address("127.0.0.1", free.getLocalPort());
        }
    }

    private static void assertServed(Socket socket) throws InterruptedException {
        socket.send("{'op':'sync'}");
        assertThat(socket.next("reply")).isNotNull();
    }
}
