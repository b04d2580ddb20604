package kestrel.system.apis;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import kestrel.protocol.Pair;
import kestrel.protocol.Protection;
import kestrel.protocol.Request;
import kestrel.protocol.Side;
import kestrel.protocol.TimeInForce;
import kestrel.protocol.operate.SetProtection;
import org.junit.jupiter.api.Test;

/** Orders and their controls, through FIX. */
class FixTradingTest extends FixStory {
    @Test
    void anOrderKeepsItsFillsAndTakesNewNamesThroughPipelinedReplaces() throws IOException {
        String id = ann.send(buy("first one", "3", "10"))
                .expect("35=8|11=first one|150=0|39=0|636=Y|38=3|44=10|151=3|14=0|6=0|58=locked=30|17=" + pair.id()
                        + ".1.A")
                .get(37);
        bob.send(sell("1", "1", "9")).expect("150=0|37=1|636=");
        bob.expect("150=F|39=2|31=10|32=1|151=0|851=2|12=0.1|479=USD|527=1");
        ann.expect("150=F|39=1|11=first one|31=10|32=1|14=1|151=2|6=10|851=1|12=0|479=BTC|37=" + id);

        bob.send(sell("2", "2", "10.01")).expect("150=0");
        ann.send(replace("second", "first one", "4", "10.01")).send(replace("third", "second", "5", "10.01"));
        ann.expect("150=5|39=1|11=second|41=first one|38=4|44=10.01|14=1|151=3|6=10|37=" + id);
        ann.expect("150=F|11=second|32=2|14=3|151=1|6=10.0066666667|636=Y|851=2");
        ann.expect("150=5|11=third|41=second|38=5|14=3|151=2");

        ann.send("35=H|11=third|790=q").expect("150=I|39=1|11=third|790=q|14=3|151=2|37=" + id);
        ann.send(cancel("stop", "third")).expect("150=4|39=4|11=stop|41=third|14=3|151=0|58=cancelled");
        ann.send(cancel("late", "third")).expect("35=9|11=late|41=third|39=4|102=0|434=1|58=too_late*|37=" + id);
        ann.send(cancel("lost", "nothing")).expect("35=9|41=nothing|39=8|37=NONE|102=1");
        ann.send("35=H|11=stop").expect("150=I|39=4|14=3|37=" + id);
        ann.send("35=H|11=never").expect("150=I|39=8|103=5");
    }

    @Test
    void aReplaceThatIsReportedInPiecesIsAnnouncedOnceAndGetsEveryFill() throws IOException {
        int asks = 5000;
        long seller = venue.newAccount();
        for (int id = 1; id <= asks; id++) {
            venue.operator().send(new Request().limit(seller, id, pair.id(), Side.SELL, TimeInForce.GTC, 1000, 1), id);
        }
        venue.operator().drain();
        ann.send(buy("low", "6", "9")).expect("150=0");

        ann.send(replace("high", "low", "6", "10")).expect("150=5|11=high|41=low|14=0");

        for (int fill = 1; fill < asks; fill++) {
            ann.expect("150=F|11=high|527=" + fill);
        }
        ann.expect("150=F|11=high|14=5|151=1|636=Y");
        ann.send(cancel("stop", "high")).expect("150=4|41=high|14=5");
    }

    @Test
    void whatTheVenueTurnsDownIsSaidInItsWordsAndChangesNothing() throws IOException {
        ann.send(buy("a", "1", "10.001")).expect("35=8|11=a|150=8|39=8|58=off_tick");
        ann.send(buy("b", "1000", "10")).expect("150=8|103=3|58=insufficient_funds");
        ann.send(buy("c", "1", "10").replace(pair.name(), "NO")).expect("150=8|103=1|58=unknown_pair|55=NO");
        ann.send(buy("d".repeat(49), "1", "10")).expect("150=8|58=bad_id");
        ann.send(buy("e", "1", "10") + "|62=" + FixPeer.time(Duration.ofSeconds(-1)))
                .expect("150=8|103=8|58=stale");
        ann.send(buy("f", "1e3", "10")).expect("35=3|371=38|373=6|372=D|45=" + (ann.nextOut - 1));
        ann.send(buy("g", "1", "10") + "|44=11").expect("35=3|371=44|373=13");
        ann.send(buy("h", "1", "10") + "|110=0.5").expect("35=3|371=110|373=5");
        ann.send("35=D|11=i").expect("35=3|371=55|373=1");
        ann.send("35=V|262=x").expect("35=j|372=V|380=3");
        assertThat(annsOrders()).isEmpty();

        ann.send(buy("ok", "1", "10")).expect("150=0");
        ann.send(buy("ok", "1", "10")).expect("150=8|103=6|58=duplicate_id");
        ann.send(buy("ok", "1", "10").replace("35=D", "35=D|97=Y")).expect("150=I|39=0|11=ok");
        ann.send(replace("big", "ok", "1000", "10")).expect("35=9|434=2|39=0|41=ok|58=insufficient_funds*");
        assertThat(annsOrders()).hasSize(1);
    }

    @Test
    void aPairsProtectionStopsOrdersAndSaysWhy() throws IOException {
        bob.send(sell("1", "1", "10")).expect("150=0");
        ann.send(buy("first", "1", "10")).expect("150=0");
        ann.expect("150=F");
        venue.operator().operate(new SetProtection(pair.id(), new Protection(500, 500_000_000, 3000)));
        ann.expect("35=f|58=terms*");

        ann.send(buy("small", "0.4", "10")).expect("150=8|103=13|58=below_min_value");
        ann.send(buy("large", "3.001", "10")).expect("150=8|103=3|58=above_max_quantity");
        ann.send(buy("far", "1", "10.51")).expect("150=0");
        ann.expect("150=4|39=4|58=price_collar");
        assertThat(annsOrders()).isEmpty();
    }

    @Test
    void eachTimeInForceEndsAsTheRulesSay() throws IOException {
        bob.send(sell("1", "2", "10")).expect("150=0");
        ann.send(buy("post", "1", "10") + "|18=6").expect("150=0");
        ann.expect("150=4|58=would_cross");
        ann.send(buy("fok", "3", "10") + "|59=4").expect("150=0");
        ann.expect("150=4|58=not_fillable");
        ann.send("35=D|11=market|55=" + pair.name() + "|54=1|40=1|38=2|152=5").expect("150=0|40=1|58=locked=5");
        ann.expect("150=F|32=0.5");
        ann.expect("150=C|39=C|14=0.5|151=0");
        ann.send(buy("ioc", "2", "10") + "|59=3").expect("150=0");
        ann.expect("150=F|32=1.5");
        ann.expect("150=C|58=expired");
        ann.send(buy("gtd", "1", "10") + "|59=6|126=" + FixPeer.time(Duration.ofMillis(300)))
                .expect("150=0");
        ann.expect("150=C|11=gtd|58=expir*");
    }

    @Test
    void theArrivingOrderChoosesWhatASelfTradeCancels() throws IOException {
        ann.send(buy("maker", "1", "10")).expect("150=0");
        ann.send(sell("taker", "1", "10")).expect("150=0");
        ann.expect("150=4|11=taker|58=self_trade");
        ann.send(sell("stays", "1", "10") + "|9003=2").expect("150=0|636=Y");
        ann.expect("150=4|11=maker|58=self_trade");
        ann.send(buy("both", "1", "10") + "|9003=3").expect("150=0");
        ann.expect("150=4|11=stays");
        ann.expect("150=4|11=both");
    }

    @Test
    void aSessionOfManyAccountsListsAndCancelsItsOrders() throws IOException {
        FixPeer desk =
                peer(venue.folder().operator(), "CLIENT_TRAFFIC", "KESTREL").logOn(0, "");
        long other = venue.newAccount();
        desk.expect("35=B|148=transfer|58=account=" + other + " asset=BTC amount=1000 reference=for-" + other);
        desk.expect("35=B|148=transfer");
        ann.send(buy("anns", "1", "8")).expect("150=0");
        desk.send(buy("x", "1", "9") + "|1=" + other).expect("150=0|1=" + other);
        desk.send("35=AF|584=all|585=7|1=" + annAccount).expect("150=I|11=anns|584=all|911=1|912=Y");

        desk.send("35=q|11=mine|530=7");
        assertThat(Stream.of(desk.next(), desk.next()).map(each -> each.get(11) + each.get(531) + each.get(58)))
                .containsExactlyInAnyOrder("mine7null", "xnullmass_cancel");
        assertThat(annsOrders()).hasSize(1);

        desk.send("35=q|11=hers|530=1|55=" + pair.name() + "|1=" + annAccount).expect("35=r|531=1");
        ann.expect("150=4|11=anns|58=mass_cancel");
        desk.send("35=AF|584=none|585=7|1=" + annAccount).expect("150=I|911=0|912=Y");
    }

    @Test
    void aDropCopyHasEveryApisOrdersAcrossGatewaysAndCannotTrade() throws Exception {
        venue.operator().send(new Request().limit(annAccount, 7, pair.id(), Side.BUY, TimeInForce.GTC, 1000, 4000), 0);
        venue.operator().drain();
        bobSells("1", "1", "10");
        bob.expectNothing();
        FixPeer copy = peer(annKey, "RISK", "KESTREL-COPY").logOn(0, "");

        bobSells("2", "1", "10");
        copy.expect("150=F|11=7|38=4|14=2|151=2|6=10|797=Y");
        ann.expectNothing();
        String execId = ann.send(buy("text", "1", "9")).expect("150=0").get(17);
        copy.expect("150=0|11=text|17=" + execId);
        copy.send(cancel("no", "text")).expect("35=9|58=forbidden*");
        copy.logOut();

        ann.send(replace("less", "7", "3", "10")).expect("150=5|11=less|41=7|14=2|151=1");
        ann.send(cancel("stop", "7")).expect("150=4|11=stop|41=7|38=3|14=2");
        copy.logOn(1, "").expect("150=5|41=7|38=3|14=2|151=1");
        copy.expect("150=4|37=7|38=3|14=2|6=10");
        copy.expectNothing();
    }

    /** The ids swap shards, so whichever shard is caught up with first, one new order comes before the old one's end. */
    @Test
    void aDropCopyThatCatchesUpKeepsApartOrdersThatUseAnIdAgainOnAnotherShard() throws Exception {
        List<Pair> pairs = List.of(pair, venue.newPair());
        FixPeer copy = peer(annKey, "RISK", "KESTREL-COPY").logOn(0, "");
        for (int i = 0; i < 2; i++) {
            placePlainBid(1 + i, pairs.get(i));
            copy.expect("150=0");
        }
        copy.logOut();
        for (int i = 0; i < 2; i++) {
            venue.operator()
                    .send(new Request().cancel(annAccount, 9 + i, pairs.get(i).id(), 1 + i), 0);
            venue.operator().drain();
        }
        TestVenue.await(() -> annsOrders().isEmpty());
        placePlainBid(1, pairs.get(1));
        placePlainBid(2, pairs.get(0));

        copy.logOn(1, "");
        assertThat(List.of(copy.next(), copy.next(), copy.next(), copy.next()))
                .extracting(report -> report.get(150))
                .containsExactlyInAnyOrder("0", "0", "4", "4");
        for (Pair each : pairs) {
            pair = each;
            bobSells("on " + each.name(), "1", "10");
            copy.expect("150=F|14=1|151=3|55=" + each.name());
        }
    }

    @Test
    void aPlainOrdersAveragePriceIsExactWhetherOrNotItsFillsWereSeen() throws Exception {
        FixPeer early = peer(annKey, "EARLY", "KESTREL-COPY").logOn(0, "");
        bob.send(sell("1", "1", "8")).expect("150=0");
        venue.operator().send(new Request().limit(annAccount, 7, pair.id(), Side.BUY, TimeInForce.GTC, 1000, 4000), 0);
        bob.expect("150=F|31=8");
        early.expect("150=0");
        early.expect("150=F|6=8");
        FixPeer late = peer(annKey, "LATE", "KESTREL-COPY").logOn(1, "");

        bobSells("2", "1", "10");
        early.expect("150=F|14=2|6=9");
        late.expect("150=F|14=2|6=9");
        early.send("35=H|11=7").expect("150=I|14=2|6=9");
        late.send("35=H|11=7").expect("150=I|14=2|6=9");
    }

    @Test
    void ordersOutliveAQuickMoveToTheOtherGatewayButNotAnAbsence() throws Exception {
        ann.logOut();
        ann.logOn(0, "|9001=3000").send(buy("a", "1", "10")).expect("150=0");
        ann.logOut();
        ann.logOn(1, "|9001=3000");
        Thread.sleep(4000);
        assertThat(annsOrders()).hasSize(1);

        ann.close();
        TestVenue.await(() -> annsOrders().isEmpty());
        ann.logOn(0, "").expect("150=4|11=a|58=disconnect");
    }

    @Test
    void theTimerFiresAlthoughItsGatewayIsDead() throws Exception {
        ann.logOut();
        ann.logOn(0, "|9001=2000").send(buy("a", "1", "10")).expect("150=0");
        venue.cluster().processes().kill(List.of("gateway-0"));
        TestVenue.await(() -> annsOrders().isEmpty());
        venue.cluster().up(TestVenue.PATIENCE);
        ann.logOn(1, "").expect("150=4|11=a|58=disconnect");
    }

    @Test
    void aCancelWrittenJustBeforeHangingUpCounts() throws Exception {
        ann.send(buy("a", "1", "10")).expect("150=0");
        ann.send(cancel("c", "a")).close();
        TestVenue.await(() -> annsOrders().isEmpty());
    }

    private void placePlainBid(long id, Pair on) {
        venue.operator().send(new Request().limit(annAccount, id, on.id(), Side.BUY, TimeInForce.GTC, 1000, 4000), 0);
        venue.operator().drain();
    }
}
