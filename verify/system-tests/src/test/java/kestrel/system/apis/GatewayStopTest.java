package kestrel.system.apis;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import kestrel.system.apis.WebClient.Socket;
import org.junit.jupiter.api.Test;

class GatewayStopTest {
    private static final int ORDERS = 200;

    @Test
    void aStoppedGatewayAnswersWhatItHasTakenAndSendsItsClientsElsewhere() throws InterruptedException, IOException {
        try (TestVenue venue = new TestVenue(false);
                WebClient web = venue.web(0, venue.folder().trader());
                WebClient other = venue.web(1, venue.folder().trader());
                FixPeer firm = new FixPeer(venue.folder(), venue.folder().trader(), "FIRM", "KESTREL")) {
            long account = venue.newAccount();
            String pair = venue.newPair().name();
            firm.logOn(0, "");
            Socket stream = web.stream("accounts=" + account);
            stream.send(LongStream.rangeClosed(1, ORDERS)
                    .mapToObj(id ->
                            "{'op':'new','account':%d,'client_order_id':%d,'pair':'%s','side':'buy','price':'1','quantity':'1'}"
                                    .formatted(account, id, pair))
                    .collect(Collectors.joining(",", "[", "]")));
            stream.awaitReport("{'event':'accepted','client_order_id':1}");

            venue.cluster().processes().stop(List.of("gateway-0"));

            assertThat(firm.expect("35=5").get(58)).startsWith("not_ready: the gateway is stopping");
            assertThat(stream.next("closing").toString()).contains("not_ready", "the gateway is stopping");
            assertThat(stream.closeCode.join()).isEqualTo(4503);
            assertThat(other.get("/v1/orders?account=" + account)
                            .is(200, "{}")
                            .required("orders")
                            .size())
                    .isEqualTo(ORDERS);
        }
    }
}
