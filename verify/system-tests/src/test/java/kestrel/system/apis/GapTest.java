package kestrel.system.apis;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import kestrel.client.BlockingClient;
import kestrel.client.Checkpoint;
import kestrel.client.ClientException;
import kestrel.client.ClientOptions;
import kestrel.client.Gap;
import kestrel.client.Report;
import kestrel.client.ReportListener;
import kestrel.pipeline.health.ServiceStatus;
import kestrel.pipeline.spec.ServiceNames;
import kestrel.pipeline.spec.Setting;
import kestrel.pipeline.spec.Tuning;
import kestrel.protocol.Request;
import kestrel.protocol.Side;
import kestrel.protocol.TimeInForce;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** Clients of every API come back to a venue that keeps next to nothing of its shard logs. */
class GapTest extends FixStory {
    GapTest() {
        super(Tuning.DEFAULT
                .with(Setting.SEGMENT_BYTES, 8192)
                .with(Setting.CACHE_BYTES, 8192)
                .with(Setting.SNAPSHOT_INTERVAL_MS, 200)
                .with(Setting.RESUME_GRACE_MS, 0));
    }

    @Test
    void aFixSessionGetsItsMissedFillsWithTheirTotalsAndAnIdleOneCarriesOn() throws Exception {
        ann.send(buy("a", "4", "10")).expect("150=0");
        ann.send(replace("b", "a", "5", "10")).expect("150=5");
        ann.send(buy("withdrawn", "1", "5")).expect("150=0");
        bobSells("1", "1", "10");
        bobSells("2", "1", "10");
        ann.expect("150=F|14=1");
        ann.expect("150=F|14=2");
        long withdrawn = annsOrders().stream()
                .filter(order -> order.state().label().equals("withdrawn"))
                .findFirst()
                .orElseThrow()
                .clientOrderId();
        ann.logOut();
        operate(new Request().cancel(annAccount, 90, pair.id(), withdrawn), plainBuy(91, 11, 1));
        bobSells("3", "1", "11");
        bobSells("4", "1", "10");
        bob.logOut();
        trimAllSoFar();

        bob.logOn(0, "").expectNothing();
        ann.logOn(1, "").expect("35=B|148=gap");
        ann.expect("150=F|58=missed|11=b|38=5|14=3|151=2|6=10|31=10|32=1|527=4|851=1|17=" + pair.id() + ".9.M4");
        ann.expect("35=B|148=gap_closed");
        bobSells("5", "1", "10");
        ann.expect("150=F|11=b|14=4|151=1|58=");
        ann.send(cancel("c", "b")).expect("150=4|41=b");
        ann.logOut();
        // It is idle only if the order that ended in the gap has left its table.
        trimAllSoFar();
        ann.logOn(0, "").expectNothing();
    }

    @Test
    void aFixSessionThatWasCutOffGetsTheFillsOfItsOwnOrdersAndOfNoOthers() throws Exception {
        FixPeer other = peer(annKey, "OTHER", "KESTREL").logOn(0, "");
        other.send(buy("others", "5", "11")).expect("150=0");
        bobSells("1", "3", "11");
        // The session ends with orders on their way. No test can time their arrival, so a stand-in delivers them.
        List<String> orders = List.of(buy("filled", "1", "10"), buy("open", "3", "9"), buy("untouched", "1", "8"));
        StringBuilder last = new StringBuilder();
        orders.forEach(order -> last.append(ann.message(ann.nextOut++, order)));
        ann.write(last + "8=FIX.4.2|").expectLogout("malformed*");
        FixPeer standIn = peer(annKey, "STAND-IN", "KESTREL").logOn(0, "");
        for (String order : orders) {
            standIn.send(order).expect("150=0");
        }
        bobSells("2", "1", "11");
        other.send(buy("later", "2", "7")).expect("150=F");
        bob.send(sell("3", "3", "9")).expect("150=0");
        trimAllSoFar();

        ann.logOn(1, "").expect("35=2|7=2");
        ann.resend(2, Duration.ZERO, "35=4|123=Y|36=" + ann.nextOut).expect("35=B|148=gap");
        ann.expect("150=F|58=missed|11=filled|38=1|14=1|39=2");
        ann.expect("150=F|58=missed|11=open|38=3|14=1|151=2");
        ann.expect("35=B|148=gap_closed");
        other.send(sell("sweep", "9", "7") + "|9003=2");
        ann.expect("150=4|11=open|14=1");
        ann.expect("150=4|11=untouched|14=0");
        ann.expectNothing();
    }

    @Test
    void aDropCopyGetsEveryApisMissedFillsAndFollowsOrdersThatWerePlacedInTheGap() throws Exception {
        FixPeer copy = peer(annKey, "RISK", "KESTREL-COPY").logOn(0, "");
        ann.send(buy("text", "3", "10")).expect("150=0");
        bobSells("1", "1", "10");
        copy.expect("150=0");
        copy.expect("150=F|14=1");
        copy.logOut();
        operate(plainBuy(7, 11, 1), plainBuy(8, 9, 2));
        bobSells("2", "1", "11");
        bobSells("3", "2", "10");
        trimAllSoFar();

        copy.logOn(1, "").expect("35=B|148=gap");
        copy.expect("150=F|58=missed|11=7|14=1|39=2|6=11|797=Y");
        copy.expect("150=F|58=missed|11=text|14=3|39=2|6=10");
        copy.expect("35=B|148=gap_closed");
        bobSells("4", "1", "9");
        copy.expect("150=F|11=8|38=2|14=1|151=1|6=9");
        copy.expectNothing();
    }

    @Test
    void aWebSocketIsToldOfTheGapAndResumesFromAnywhereInIt() throws Exception {
        int fills = 3000;
        try (WebClient web = venue.web(0, annKey);
                WebClient other = venue.web(1, annKey)) {
            WebClient.Socket first = web.stream("");
            first.abort();
            tradeAgainstAnn(fills);
            trimAllSoFar();

            WebClient.Socket second = web.open("/v1/stream?cursor=" + first.cursor);
            boolean told = false;
            while (second.reports.isEmpty()) {
                told |= second.next()
                        .path("pairs")
                        .valueStream()
                        .anyMatch(name -> name.asString().equals(pair.name()));
            }
            second.abort();
            assertThat(told).isTrue();
            assertThat(second.reports).hasSizeLessThan(fills);
            WebClient.Socket third = other.open("/v1/stream?cursor=" + second.cursor);
            third.send("{'op':'sync'}");
            while (!third.next().has("op")) {
                // The reports gather.
            }
            List<JsonNode> all = Stream.concat(second.reports.stream(), third.reports.stream())
                    .toList();
            Jsons.assertHas(
                    all.getFirst(), "{'event':'fill','missed':true,'liquidity':'maker','total':'100','price':'1'}");
            assertThat(all.stream()
                            .map(report -> report.required("trade_seq").asLong())
                            .toList())
                    .isEqualTo(upTo(fills));
        }
    }

    @Test
    void theLibraryCrossesAGapOnlyIfItsListenerAgrees() throws Exception {
        ClientOptions options = venue.folder().clientOptions(annKey, 0);
        Checkpoint saved;
        try (BlockingClient away = BlockingClient.connect(options, TestVenue.PATIENCE, _ -> {})) {
            saved = away.checkpoint();
        }
        tradeAgainstAnn(500);
        trimAllSoFar();

        assertThatThrownBy(() -> {
                    try (BlockingClient unaware =
                            BlockingClient.connect(options.resume(saved), TestVenue.PATIENCE, new ReportListener() {
                                @Override
                                public void onReport(Report report) {}

                                @Override
                                public void onFailure(ClientException failure) {}
                            })) {
                        unaware.sync();
                    }
                })
                .hasMessageContaining("cursor_expired");
        List<Long> seen = new CopyOnWriteArrayList<>();
        try (BlockingClient back =
                BlockingClient.connect(options.resume(saved), TestVenue.PATIENCE, new ReportListener() {
                    @Override
                    public void onReport(Report report) {
                        seen.add(report.tradeSeq);
                    }

                    @Override
                    public boolean onGap(Gap gap) {
                        return true;
                    }
                })) {
            bobSells("live", "1", "1");
            back.sync();
        }
        assertThat(seen).isEqualTo(upTo(501));
    }

    @Test
    void otherAccountsNeedAResetAndTheGapIsAnnounced() throws IOException {
        FixPeer copy = peer(venue.folder().operator(), "RISK", "KESTREL-COPY").logOn(0, "|9002=1");
        copy.logOut();
        assertThat(copy.tryLogOn(0, "|9002=1-9%2=1").get(58)).contains("ResetSeqNumFlag");
        copy.nextOut = 1;
        copy.logOn(1, "|141=Y|9002=1-9%2=1").expect("35=B|148=cursor_expired");
    }

    private Request plainBuy(long id, long price, long quantity) {
        return new Request().limit(annAccount, id, pair.id(), Side.BUY, TimeInForce.GTC, 100 * price, 1000 * quantity);
    }

    private void operate(Request... requests) {
        Stream.of(requests).forEach(request -> venue.operator().send(request, 0));
        venue.operator().drain();
    }

    /** Each trade is an entry of its own often enough for the ledger to need several pages. */
    private void tradeAgainstAnn(int fills) {
        long taker = venue.newAccount();
        operate(plainBuy(1, 1, 100));
        for (int id = 1; id <= fills; id++) {
            venue.operator().send(new Request().limit(taker, id, pair.id(), Side.SELL, TimeInForce.IOC, 100, 1), 0);
            if (id % 50 == 0) {
                venue.operator().drain();
            }
        }
    }

    private static List<Long> upTo(long last) {
        return LongStream.rangeClosed(1, last).boxed().toList();
    }

    private void trimAllSoFar() throws InterruptedException {
        long end = logs().mapToLong(ServiceStatus::end).max().orElseThrow();
        while (logs().anyMatch(log -> log.start() <= end)) {
            for (int i = 0; i < 500; i++) {
                venue.operator().send(new Request().cancel(1, 1, pair.id(), 2), 0);
            }
            venue.operator().drain();
            Thread.sleep(100);
        }
    }

    private Stream<ServiceStatus> logs() {
        return venue.cluster().status(List.of("matching-0", "matching-1"), TestVenue.PATIENCE).stream()
                .map(process -> requireNonNull(process.status())
                        .service(ServiceNames.shard(pair.shard()))
                        .orElseThrow());
    }
}
