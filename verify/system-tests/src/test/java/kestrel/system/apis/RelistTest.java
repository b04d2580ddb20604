package kestrel.system.apis;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.URI;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CopyOnWriteArrayList;
import kestrel.client.BlockingClient;
import kestrel.client.ClientOptions;
import kestrel.client.LocalBook;
import kestrel.client.MarketFeed;
import kestrel.protocol.Key;
import kestrel.protocol.PairState;
import kestrel.protocol.Request;
import kestrel.protocol.Side;
import kestrel.protocol.TimeInForce;
import kestrel.protocol.market.Item;
import kestrel.system.apis.WebClient.Socket;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** Relisting and delisting, through each API and command. */
class RelistTest extends OperatorStory {
    @Test
    void numbersGoOnAndOldTradesKeepTheirTerms() throws Exception {
        Socket stream = web.stream("accounts=" + ann);
        Socket market = web.open("/v1/market?pairs=" + pair);
        market.next("depth");
        order(ann, "buy", "2.002", "10.01");
        long first = lastId;
        stream.awaitReport("{'event':'resting'}");
        order(bob, "sell", "1.001", "10.01");
        stream.awaitReport("{'event':'fill'}");
        post("quotes", ann, "'asks':[['12','1']]");
        post("orders", ann, "'side':'sell','type':'stop_market','quantity':'1','stop_price':'5'");

        relist("--tick-size 0.5 --lot-size 0.1");
        await(
                stream,
                "StreamMessage",
                "\"change\":\"relisted\",\"pair\":\"" + pair + "\",\"pair_seq\":8,\"price\":\"10\"");
        assertThat(stream.reports)
                .filteredOn(report -> report.path("removal").asString("").equals("pair_relisted"))
                .hasSize(3);
        assertThat(succeed("orders")).doesNotContain(pair + ",");
        Jsons.assertHas(await(market, "MarketMessage", "relisted"), "{'state':'open','tick_size':'0.5'}");
        Jsons.assertHas(await(market, "MarketMessage", "depth"), "{'seq':8,'bids':[],'asks':[]}");

        order(ann, "buy", "1", "10.01").is(422, "{'reason':'off_tick'}");
        order(ann, "buy", "0.3", "10.5");
        await(stream, "StreamMessage", "resting");
        order(bob, "sell", "0.3", "10.5");
        await(market, "MarketMessage", "\"trade_seq\":2");
        assertThat(succeed("trades"))
                .containsPattern(pair + ",1,.*,10.01,1.001,")
                .containsPattern(pair + ",2,.*,10.5,0.3,");
        for (String ofPair : new String[] {"", " --pair " + pair}) {
            assertThat(succeed("history --account " + ann + " --order " + first + ofPair))
                    .contains("10.01,2.002", "pair_relisted");
        }
        assertThat(web.get("/v1/orders/closed?account=" + ann + "&pair=" + pair)
                        .body()
                        .toString())
                .contains("\"10.01\"", "\"10.5\"");
        assertThat(succeed("pair list")).containsOnlyOnce(pair + ",").contains(pair + ",BTC,USD,0.5,0.1,");

        TestVenue.await(
                () -> web.get("/v1/trades?pair=" + pair).body().path("trades").size() == 2);
        Jsons.assertAll(
                web.get("/v1/trades?pair=" + pair).body().path("trades"), "{'price':'10.01'}", "{'price':'10.5'}");
        succeed("reverse --trade 1 --pair " + pair);
        Jsons.assertHas(await(market, "MarketMessage", "reversal"), "{'trade':{'trade_seq':1,'price':'10.01'}}");
        succeed("reverse --trade 2 --pair " + pair);
        assertThat(succeed("balances"))
                .contains(ann + ",USD,1000,1000,0,", ann + ",BTC,1000,1000,0,", bob + ",USD,1000,");
    }

    @Test
    void aResendAfterARelistingGetsItsFirstAnswerWhetherOrNotItFitsTheNewGrid() throws InterruptedException {
        long before = lastId;
        order(ann, "buy", "1", "10.01");
        order(ann, "buy", "1", "10");
        relist("--tick-size 0.5");

        lastId = before;
        order(ann, "buy", "1", "10.01").is(200, "{'repeated':true,'status':{'price':'10.01','reason':'cancelled'}}");
        order(ann, "buy", "1", "10").is(200, "{'repeated':true}");
        lastId--;
        assertThat(order(ann, "buy", "1", "11").body().toString()).contains("duplicate_id");
        lastId--;
        order(ann, "sell", "1", "10.01").is(422, "{'reason':'off_tick'}");
    }

    @Test
    void anOrderOnAFinerGridIsNoResendOfOneThatItRoundsTo() throws InterruptedException {
        order(ann, "buy", "1", "10");
        relist("--tick-size 0.001 --lot-size 1");
        lastId--;
        order(ann, "buy", "1", "10.001").is(409, "{'reason':'duplicate_id'}");
        lastId--;
        order(ann, "buy", "1", "10").is(200, "{'repeated':true}");

        order(ann, "buy", "1", "10");
        relist("--tick-size 0.01 --lot-size 0.1");
        lastId--;
        order(ann, "buy", "1.9", "10").is(409, "{'reason':'duplicate_id'}");
        lastId--;
        order(ann, "buy", "1", "10").is(200, "{'repeated':true}");
    }

    @Test
    void anOrderOrReplaceOffTheNewGridIsNoResendOfOneWithOtherAmounts() throws InterruptedException {
        String stop = "'side':'buy','type':'stop_market','quantity':'1','stop_price':'20.01','max_spend':'30'";
        order(ann, "buy", "1", "10.01");
        long first = lastId;
        String replace = "'target_client_order_id':" + first + ",'quantity':'2','price':'10.02'";
        post("replaces", ann, replace);
        post("orders", ann, stop);
        relist("--tick-size 0.001 --lot-size 1");
        relist("--tick-size 0.5");

        String order = "'side':'buy','quantity':'1','price':'10.01'";
        postAs(first, "orders", order.replace("'1'", "'7'")).is(422, "{'reason':'off_tick'}");
        postAs(first, "orders", order.replace("10.01", "99.99")).is(422, "{'reason':'off_tick'}");
        postAs(first, "orders", order + ",'tif':'ioc'").is(422, "{'reason':'off_tick'}");
        postAs(first, "orders", order).is(200, "{'repeated':true}");
        postAs(first + 1, "replaces", replace.replace("10.02", "10.03")).is(422, "{'reason':'off_tick'}");
        postAs(first + 1, "replaces", replace).is(200, "{'repeated':true}");
        postAs(first + 2, "orders", stop.replace("20.01", "20.02")).is(422, "{'reason':'off_tick'}");
        postAs(first + 2, "orders", stop.replace("30", "31")).is(422, "{'reason':'off_tick'}");
        postAs(first + 2, "orders", stop).is(200, "{'repeated':true}");
    }

    @Test
    void quotesAndProtectsAreComparedByTheirAmountsOnEitherGrid() throws InterruptedException {
        List<List<String>> requests = List.of(
                List.of("quotes", "'bids':[['9','2']],'asks':[['12','1']]"),
                List.of("quotes", "'asks':[['12.01','2']]"),
                List.of("quotes", "'asks':[['12.375','1'],['12.125','2']]"),
                List.of("quotes", "'asks':[['12.0001','2']]"),
                List.of("protects", "'quantity':'2','window_ms':1000"),
                List.of("protects", "'quantity':'2.5','window_ms':1000"),
                List.of("protects", "'value':'2','window_ms':1000"));
        long id = lastId;
        requests.forEach(request -> post(request.getFirst(), ann, request.getLast()));
        relist("--tick-size 0.125 --lot-size 1");

        for (List<String> request : requests) {
            String other = request.getLast().replace("'2", "'3");
            assertThat(postAs(++id, request.getFirst(), other).body().toString())
                    .contains(other.contains("3.5") ? "off_lot" : "duplicate_id");
            postAs(id, request.getFirst(), request.getLast()).is(200, "{'repeated':true}");
        }
    }

    @Test
    void aFixFirmIsToldAndItsPossibleResendIsNotCalledRejected() throws Exception {
        try (FixPeer firm =
                new FixPeer(venue.folder(), venue.issue(Key.Access.TRADE, ann), "ANN", "KESTREL").logOn(0, "")) {
            String order = "11=a|55=" + pair + "|54=1|40=2|38=2|44=10.01";
            firm.send("35=D|" + order).expect("150=0");
            relist("--tick-size 0.5");
            assertThat(List.of(
                            firm.next().get(58),
                            firm.next().get(58),
                            firm.next().get(58)))
                    .contains("pair_relisted", "relisted pair_seq=3")
                    .anyMatch(text -> text.contains("tick_size=0.5"));
            firm.send("35=D|97=Y|" + order).expect("150=I|39=4|44=10.01");
            firm.send("35=D|97=Y|" + order.replace("38=2", "38=7")).expect("150=8|58=off_tick");
            firm.send("35=D|97=Y|" + order.replace("54=1", "54=2")).expect("150=8|58=off_tick");
            firm.send("35=D|" + order.replace("11=a", "11=b")).expect("150=8|58=off_tick");
            firm.send("35=D|" + order.replace("11=a", "11=c").replace(".01", ".5"))
                    .expect("150=0|44=10.5");
        }
    }

    @Test
    void aMakersProtectionOutlastsANewLot() throws InterruptedException {
        Socket stream = web.stream("accounts=" + ann);
        post("protects", ann, "'quantity':'2','window_ms':60000");
        relist("--lot-size 1");
        post("quotes", ann, "'asks':[['10','1'],['11','1'],['12','1']]");
        await(stream, "StreamMessage", "resting");
        order(bob, "buy", "3", "12");
        await(stream, "StreamMessage", "pulled");
        stream.awaitReport("{'level_price':'12','removal':'protection'}");
    }

    @Test
    void aDelistedPairTakesOnlyCancelsUntilItIsAddedAgain() throws InterruptedException {
        order(ann, "buy", "2", "10");
        order(bob, "sell", "1", "10");
        succeed("trades");
        succeed("pair delist " + pair);
        assertThat(succeed("orders")).doesNotContain(pair + ",");
        succeed("venue halt");
        succeed("venue open");
        order(ann, "buy", "1", "10").is(422, "{'reason':'pair_delisted'}");
        post("cancels", ann, "'target_client_order_id':1").is(200, "{'event':'accepted'}");
        assertThat(fail("pair state " + pair + " open")).contains("has been delisted");
        assertThat(fail("pair relist " + pair + " --tick-size 1")).contains("has been delisted");
        assertThat(fail("pair add " + pair + " --base USD --quote BTC --tick-size 1 --lot-size 1"))
                .contains("other assets");

        succeed("pair add " + pair + " --base BTC --quote USD --tick-size 1 --lot-size 1");
        awaitListing();
        order(ann, "buy", "1", "7");
        order(bob, "sell", "1", "7");
        assertThat(succeed("trades")).containsPattern(pair + ",2,.*,7,1,");
    }

    @Test
    void badTermsAreDeclinedAndCancelNothing() {
        order(ann, "buy", "2", "10");
        assertThat(fail("pair relist " + pair)).contains("--tick-size");
        assertThat(fail("pair relist " + pair + " --tick-size 0.01")).contains("already has");
        assertThat(fail("pair relist " + pair + " --tick-size 0")).contains("positive");
        assertThat(fail("pair relist " + pair + " --tick-size 0.000001")).contains("the tick size times the lot size");
        assertThat(succeed("orders")).contains(pair + ",");
    }

    @Test
    void aJavaProgramThatKeepsTheOldIdCanOnlyCancel() throws InterruptedException {
        ClientOptions options = venue.folder().clientOptions(venue.issue(Key.Access.TRADE, ann), 0);
        List<URI> endpoints = List.of(URI.create(venue.folder().url(venue.httpAddress(0))));
        List<String> endings = new CopyOnWriteArrayList<>();
        try (BlockingClient client = BlockingClient.connect(
                        options, TestVenue.PATIENCE, report -> endings.add(report.reasonText()));
                MarketFeed feed = MarketFeed.open(options, endpoints, List.of(pair), TestVenue.PATIENCE)) {
            int oldId = client.markets().pair(pair).id();
            LocalBook oldBook = new LocalBook(oldId);
            LocalBook newBook =
                    new LocalBook(venue.operator().venue().listing().pairs().size());
            relist("--tick-size 0.5");
            order(ann, "buy", "1", "10");
            long open = lastId;
            while (newBook.bestBid() == null) {
                Item item = Objects.requireNonNull(feed.poll(TestVenue.PATIENCE));
                oldBook.apply(item);
                newBook.apply(item);
            }
            assertThat(oldBook.state()).isEqualTo(PairState.RELISTED);
            assertThat(feed.isConnected()).isTrue();

            client.send(new Request().limit(ann, ++lastId, oldId, Side.BUY, TimeInForce.GTC, 1000, 1), 0);
            client.drain();
            client.send(new Request().cancel(ann, ++lastId, oldId, open), 0);
            client.drain();
            client.sync();
            assertThat(endings).containsSubsequence("pair_relisted", "cancelled", "applied");
        }
    }

    private WebClient.Answer postAs(long id, String path, String terms) {
        lastId = id - 1;
        return post(path, ann, terms);
    }

    private void relist(String terms) {
        succeed("pair relist " + pair + " " + terms);
        awaitListing();
    }

    private void awaitListing() {
        schemas.check(web.get("/v1/listing").body(), "Listing");
    }

    private JsonNode await(Socket socket, String schema, String text) throws InterruptedException {
        JsonNode message;
        do {
            message = schemas.check(socket.next(), schema);
        } while (!message.toString().contains(text));
        return message;
    }
}
