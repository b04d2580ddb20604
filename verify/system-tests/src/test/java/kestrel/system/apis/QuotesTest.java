package kestrel.system.apis;

import static kestrel.system.apis.QuickFix.TRADING;
import static kestrel.system.apis.QuickFix.expect;
import static kestrel.system.apis.QuickFix.field;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import kestrel.audit.Audit;
import kestrel.pipeline.spec.Tuning;
import kestrel.protocol.Key;
import kestrel.protocol.Ladder;
import kestrel.protocol.Pair;
import kestrel.protocol.Request;
import kestrel.system.apis.WebClient.Socket;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;
import quickfix.Message;
import quickfix.Session;
import quickfix.SocketInitiator;
import quickfix.fix44.MassQuote;

/** Quotes and their protection through each API, on a venue whose makers and takers are in different funds partitions. */
@Timeout(120)
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class QuotesTest {
    @AutoClose
    private final TestVenue venue = new TestVenue(false, Tuning.DEFAULT, 2);

    @AutoClose
    private final WebClient web = venue.web(0, venue.folder().operator());

    private final Schemas schemas = new Schemas(web.get("/openapi.json").body());
    private long lastId;

    @AfterAll
    void everyUnitIsAccountedFor() {
        assertThat(Audit.run(venue.folder().spec()).passed()).isTrue();
    }

    @Test
    void aLadderIsQuotedSweptAndPulledOverHttpAndWebSocketAsTheirDescriptionSays() throws InterruptedException {
        Pair pair = venue.newPair();
        long maker = venue.newAccount();
        long taker = venue.newAccount();
        Socket own = web.stream("accounts=" + maker);

        web.post("/v1/protects", body(pair, maker, "'quantity':'3','window_ms':60000"))
                .is(200, "{'action':'protect'}");
        own.send(body(
                pair, maker, "'op':'quote','bids':[['8','1'],['9','2']],'asks':[['11','2'],['12','2'],['13','2']]"));
        own.awaitReport("{'event':'accepted','action':'quote','locked':'26','locked_base':'6'}");
        own.awaitReport("{'event':'resting','side':'sell','level_price':'13','quantity':'2'}");
        awaitDepth(pair, 2, 3);
        assertThat(schemas.check(web.get("/v1/orders?account=" + maker).body(), "Orders")
                        .path("orders"))
                .hasSize(5);

        web.post("/v1/orders", body(pair, taker, "'side':'buy','price':'13','quantity':'6','tif':'ioc'"));
        own.awaitReport("{'event':'fill','level_price':'12','quantity':'2','pair_seq':3}");
        own.awaitReport("{'event':'pulled','pair_seq':4}");
        own.awaitReport("{'event':'done','level_price':'13','reason':'cancelled','removal':'protection'}");
        own.reports.forEach(report -> schemas.check(report, "Report"));

        WebClient.Answer racing = web.post("/v1/quotes", body(pair, maker, "'bids':[['8','1']]"));
        if (racing.status() == 200) {
            own.awaitReport("{'event':'done','client_order_id':" + lastId + ",'reason':'protection_tripped'}");
        } else {
            racing.is(422, "{'reason':'protection_tripped'}");
        }
        awaitFunds(maker);
        web.post("/v1/quotes", body(pair, maker, "'bids':[['8','1']]")).is(422, "{'reason':'protection_tripped'}");
        awaitDepth(pair, 0, 0);
    }

    @Test
    void oneRequestQuotesSeveralPairsAndALevelOffTheGridPullsItsOwn() throws InterruptedException {
        Pair one = venue.newPair();
        Pair other = venue.newPair();
        long maker = venue.newAccount();
        web.post("/v1/quotes", body(one, maker, "'bids':[['8','1']]"));
        web.post("/v1/quotes", body(one, maker, "'bids':[[8,1]]")).is(400, "{'error':'malformed'}");
        web.post("/v1/protects", body(one, maker, "'quantity':'0.00001','window_ms':5"))
                .is(422, "{'reason':'off_lot'}");
        awaitDepth(one, 1, 0);

        String both = List.of(body(other, maker, "'asks':[['9','1']]"), body(one, maker, "'bids':[['8.0001','1']]"))
                .toString();
        assertThat(schemas.check(web.post("/v1/mass-quotes", both).body(), "Reports")
                        .path("reports"))
                .hasSize(2);

        web.get("/v1/status?account=" + maker + "&client_order_id=" + lastId)
                .is(200, "{'state':'done','reason':'off_tick'}");
        awaitDepth(one, 0, 0);
        awaitDepth(other, 0, 1);
    }

    @Test
    void oneIdServesSeveralPairsAndEachRepeatHasItsOwnFate() throws InterruptedException {
        Pair one = venue.newPair();
        Pair other = venue.newPair();
        long maker = venue.newAccount();
        for (Pair pair : List.of(one, other)) {
            web.post("/v1/quotes", body(pair, maker, "'bids':[['8','1']]"));
            awaitDepth(pair, 1, 0);
        }
        String pull = body(one, maker, "'bids':[]");
        String failing = pull.replace(one.name(), other.name()).replace("[]", "[['8.0001','1']]");

        web.post("/v1/mass-quotes", List.of(pull, failing).toString()).is(200, "{}");

        awaitDepth(one, 0, 0);
        awaitDepth(other, 0, 0);
        assertThat(web.post("/v1/quotes", pull).body().toString()).contains("applied");
        assertThat(web.post("/v1/quotes", failing).body().toString()).contains("off_tick");
    }

    @Test
    void aStockFixEngineQuotesFullLaddersTripsItsProtectionAndCancels() throws Exception {
        Pair pair = venue.newPair();
        Pair other = venue.newPair();
        long maker = venue.newAccount();
        long taker = venue.newAccount();
        BlockingQueue<Message> heard = new LinkedBlockingQueue<>();
        SocketInitiator initiator = QuickFix.connect(venue.folder(), venue.issue(Key.Access.TRADE, maker), heard);
        try {
            web.post("/v1/orders", body(pair, taker, "'side':'sell','price':'9.99','quantity':'1'"));
            awaitDepth(pair, 0, 1);
            MassQuote quote = ladders(maker, 7, pair, other);
            quote.setString(9004, "0.2");
            quote.setInt(9005, 60_000);
            Session.sendToTarget(quote, TRADING);
            expect(heard, "35=8|150=4|37=7.B.999|11=7|58=would_cross");
            assertThat(field(expect(heard, "35=AI|117=7|297=0|55=" + pair.name()), 58))
                    .endsWith("locked_base=3.2");
            awaitDepth(other, Ladder.MAX_LEVELS, Ladder.MAX_LEVELS);

            web.post("/v1/orders", body(pair, taker, "'side':'sell','price':'1','quantity':'3','tif':'ioc'"));
            expect(heard, "150=F|39=2|37=7.B.998|31=9.98|32=0.1|851=1");
            assertThat(field(expect(heard, "35=8"), 37))
                    .as("a level's last fill is its last report")
                    .isEqualTo("7.B.997");
            expect(heard, "35=AI|297=6|58=protection pair_seq=5");
            awaitFunds(maker);
            Session.sendToTarget(ladders(maker, 8, pair), TRADING);
            expect(heard, "35=b|117=8|297=5|58=protection_tripped");

            QuickFix.send(TRADING, "35=AF|584=all|585=7|1=" + maker);
            expect(heard, "150=I|37=7.S.1032|911=64|912=Y");
            QuickFix.send(TRADING, "35=Z|117=9|298=4|1=" + maker);
            expect(heard, "35=AI|117=9|297=1|55=" + other.name());
            assertThat(venue.operator().openOrders(maker, Request.ALL_PAIRS).rows())
                    .isEmpty();
        } finally {
            initiator.stop(true);
        }
    }

    @Test
    void aLimitByValuePullsEveryPairsLadder() throws InterruptedException {
        List<Pair> pairs = List.of(venue.newPair(), venue.newPair(), venue.newPair());
        long maker = venue.newAccount();
        long taker = venue.newAccount();
        Socket own = web.stream("accounts=" + maker);
        web.post("/v1/protects", body(pairs.getFirst(), maker, "'value':'18','window_ms':60000"))
                .is(200, "{'event':'accepted'}");
        for (Pair pair : pairs) {
            web.post("/v1/quotes", body(pair, maker, "'bids':[['9','2']]"));
            awaitDepth(pair, 1, 0);
        }

        pairs.subList(0, 2)
                .forEach(pair -> web.post("/v1/orders", body(pair, taker, "'side':'sell','price':'9','quantity':'1'")));

        for (Pair pair : pairs) {
            own.awaitReport("{'event':'done','removal':'value_limit','pair':'" + pair.name() + "'}");
        }
    }

    private static MassQuote ladders(long account, long quoteId, Pair... pairs) {
        MassQuote quote = new MassQuote();
        quote.setString(117, Long.toString(quoteId));
        quote.setString(1, Long.toString(account));
        for (Pair pair : pairs) {
            MassQuote.NoQuoteSets set = new MassQuote.NoQuoteSets();
            set.setString(302, pair.name());
            set.setInt(304, Ladder.MAX_LEVELS);
            for (int level = 1; level <= Ladder.MAX_LEVELS; level++) {
                MassQuote.NoQuoteSets.NoQuoteEntries entry = new MassQuote.NoQuoteSets.NoQuoteEntries();
                entry.setInt(299, level);
                entry.setString(55, pair.name());
                entry.setString(132, "9.%02d".formatted(100 - level));
                entry.setString(133, "10.%02d".formatted(level));
                entry.setString(134, "0.1");
                entry.setString(135, "0.1");
                set.addGroup(entry);
            }
            quote.addGroup(set);
        }
        return quote;
    }

    private String body(Pair pair, long account, String terms) {
        return "{'account':%s,'client_order_id':%s,'pair':'%s',%s}".formatted(account, ++lastId, pair.name(), terms);
    }

    /** A client can hear of a shard's event before funds does. A read of balances waits until funds has heard of it too. */
    private void awaitFunds(long account) {
        web.get("/v1/balances?account=" + account).is(200, "{}");
    }

    private void awaitDepth(Pair pair, int bids, int asks) throws InterruptedException {
        TestVenue.await(() -> {
            var depth = web.get("/v1/depth?pair=" + pair.name()).body();
            return depth.has("bids")
                    && depth.path("bids").size() == bids
                    && depth.path("asks").size() == asks;
        });
    }
}
