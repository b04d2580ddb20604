package kestrel.system.apis;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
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

    /** The paused shards keep the stream open into the drain. The cancel may come before that begins, within it, or too late. */
    @Test
    void aCloseIsNotConfirmedIfACancelBeforeItWasDropped() throws InterruptedException {
        List<String> shards = List.of("matching-0", "matching-1");
        try (TestVenue venue = new TestVenue(false);
                WebClient web = venue.web(0, venue.folder().trader());
                WebClient other = venue.web(1, venue.folder().trader())) {
            long account = venue.newAccount();
            String about = "'account':%d,'pair':'%s'"
                    .formatted(account, venue.newPair().name());
            Socket stream = web.stream("accounts=" + account);
            Socket idle = web.stream("accounts=none");
            venue.cluster().processes().pause(shards);
            stream.send("{'op':'new',%s,'client_order_id':1,'side':'buy','price':'1','quantity':'1'}".formatted(about));
            stream.awaitReport("{'event':'accepted'}");

            var stopped =
                    CompletableFuture.runAsync(() -> venue.cluster().processes().stop(List.of("gateway-0")));
            idle.next("closing");
            stream.sendIfOpen("{'op':'cancel',%s,'client_order_id':2,'target_client_order_id':1}".formatted(about));
            stream.sendCloseIfOpen();
            venue.cluster().processes().resume(shards);
            stopped.join();

            boolean isConfirmed = stream.closeCode.exceptionally(_ -> 0).join() == 1000;
            boolean rests = !other.get("/v1/orders?account=" + account)
                    .is(200, "{}")
                    .required("orders")
                    .isEmpty();
            assertThat(isConfirmed && rests)
                    .as("confirmed, with the order resting")
                    .isFalse();
        }
    }
}
