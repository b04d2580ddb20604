package kestrel.system.apis;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(300)
class StaleListingTest {
    @Test
    void aGatewayThatCannotAskFundsCallsNoPairUnknownAndSoonServesNoKey() throws InterruptedException {
        String order = "{'account':2,'client_order_id':1,'pair':'NEW','side':'buy','price':'10','quantity':'1'}";
        try (TestVenue venue = new TestVenue(false);
                WebClient web = venue.web(0, venue.folder().trader())) {
            web.post("/v1/orders", order).is(422, "{'error':'unknown_pair'}");

            venue.cluster().processes().stop(List.of("funds-0", "funds-1", "funds-2"));

            web.get("/v1/depth?pair=NEW").is(503, "{'error':'not_ready'}");
            // With the lease, the order waits for funds. Without, it is refused at once.
            assertThat(web.post("/v1/orders", order).status()).isIn(503, 504);
            TestVenue.await(() -> web.get("/v1/key").status() == 503);
            web.post("/v1/orders", order).is(503, "{'error':'not_ready'}");
            for (String path : List.of("/v1/history?account=2", "/v1/listing", "/console/state")) {
                web.get(path).is(503, "{'error':'not_ready'}");
            }
        }
    }
}
