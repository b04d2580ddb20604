package kestrel.system.apis;

import java.io.IOException;
import kestrel.protocol.Pair;
import kestrel.protocol.operate.ListPair;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** An order gets the same verdict by every API, and keeps it. */
class SameTermsTest extends FixStory {
    @ParameterizedTest
    @CsvSource(delimiter = ';', textBlock = """
            54=2|40=1|38=1|152=5      ; "side":"sell","type":"market","quantity":"1","max_spend":"5"   ; bad_amount
            54=1|40=2|38=1|44=9|152=5 ; "side":"buy","quantity":"1","price":"9","max_spend":"5"        ; bad_amount
            54=1|40=1|38=1|44=9       ; "side":"buy","type":"market","quantity":"1","price":"9"        ; bad_price
            54=1|40=1|38=1|59=4       ; "side":"buy","type":"market","quantity":"1","tif":"fok"        ; bad_tif
            54=1|40=2|38=-1|44=9.001  ; "side":"buy","quantity":"-1","price":"9.001"                   ; off_tick
            """)
    void badTermsGetTheReasonThatTheyGetOverHttp(String fix, String json, String reason) throws IOException {
        ann.send("35=D|11=bad|55=" + pair.name() + "|" + fix).expect("150=8|58=" + reason);
        try (WebClient web = venue.web(0, annKey)) {
            String head = "{'account':" + annAccount + ",'client_order_id':1,'pair':'" + pair.name() + "',";
            web.post("/v1/orders", head + json + "}").is(422, "{'reason':'" + reason + "'}");
        }
    }

    @Test
    void anUnknownPairStaysRejectedByEveryApiOnceItIsListed() throws Exception {
        String order = "'account':" + annAccount + ",'pair':'LATE','side':'buy','price':'10','quantity':'1'";
        String offTick = order.replace("'10'", "'10.0000001'");
        String rejected = "{'event':'rejected','reason':'unknown_pair','pair':'LATE'}";
        try (WebClient web = venue.web(0, annKey)) {
            WebClient.Socket stream = web.stream("");
            web.post("/v1/orders", "{'client_order_id':1," + order + "}").is(422, rejected);
            stream.send("{'op':'new','client_order_id':2," + order + "}");
            stream.awaitReport(rejected);
            ann.send(buy("3", "1", "10").replace(pair.name(), "LATE")).expect("150=8|55=LATE|58=unknown_pair");

            web.post("/v1/orders", "{'client_order_id':5," + offTick + "}").is(422, rejected);
            ann.send(buy("6", "1", "10.0000001").replace(pair.name(), "LATE")).expect("150=8|58=unknown_pair");

            venue.operator().operate(new ListPair(new Pair(0, "LATE", 0, 1, 100_000, 1000, 0, 0, 1000, 0)));
            ann.expect("35=f|55=LATE|58=listed*");
            TestVenue.await(
                    () -> web.get("/v1/orders?pair=LATE&account=" + annAccount).status() == 200);

            for (int id = 1; id <= 2; id++) {
                web.post("/v1/orders", "{'client_order_id':" + id + "," + order + "}")
                        .is(422, rejected);
            }
            ann.send(buy("3", "1", "10").replace(pair.name(), "LATE").replace("35=D", "35=D|97=Y"))
                    .expect("150=8|58=unknown_pair");
            web.post("/v1/orders", "{'client_order_id':5," + offTick + "}").is(422, rejected);
            stream.send("{'op':'new','client_order_id':5," + offTick + "}");
            Jsons.assertHas(stream.awaitReport("{'client_order_id':5}"), rejected);
            ann.send(buy("6", "1", "10.0000001").replace(pair.name(), "LATE").replace("35=D", "35=D|97=Y"))
                    .expect("150=8|58=unknown_pair");
            web.post("/v1/orders", "{'client_order_id':7," + offTick + "}").is(422, "{'error':'off_tick'}");
            web.post("/v1/orders", "{'client_order_id':4," + order + "}").is(200, "{'event':'accepted'}");
        }
    }
}
