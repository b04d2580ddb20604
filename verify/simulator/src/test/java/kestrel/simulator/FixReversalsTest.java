package kestrel.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.stream.LongStream;
import kestrel.protocol.PairState;
import kestrel.protocol.Request;
import kestrel.protocol.RequestOptions;
import kestrel.protocol.Side;
import kestrel.protocol.TimeInForce;
import kestrel.protocol.operate.SetPairState;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A trade cancel has the state of the order that traded, and never that of another with the same id, pair and side. */
class FixReversalsTest extends FixScene {
    private static final String FILLED_ONE = "150=H|39=2|38=1|44=10|14=1|151=0|6=10|58=reversed";

    @Test
    void theTradeCancelOfAnUncrossSaysSoAsItsFillDid() {
        ask(client -> client.operate(new SetPairState(0, PairState.AUCTION)));
        ann.send(buy("bid", 1, 1, 10)).sync();
        fromDesk(new Request().limit(BOB, 1, 0, Side.SELL, TimeInForce.GTC, 10, 1));
        ask(client -> client.operate(new SetPairState(0, PairState.OPEN)));
        run(100);
        assertThat(ann.sync()).anyMatch(message -> ScriptedFirm.has(message, "150=F|625=auction"));

        reverse(1);

        ann.expectOnly("150=H|625=auction");
    }

    @Test
    void aLaterOrderThatIsOpenIsNotTakenForTheTrades() {
        bidAndSell(plain(1), 1);
        bidAndSell(plain(50), 1);
        ScriptedFirm copy = dropCopy().logOn(0, "|9002=1");

        reverse(1);
        copy.expectOnly(FILLED_ONE);
        reverse(2);
        copy.expectOnly("150=H|39=1|38=50|14=1|151=49|6=10|58=reversed");
    }

    @Test
    void norIsOneWhoseEndTheSessionHasSeen() {
        bidAndSell(plain(1), 1);
        bidAndSell(plain(50), 1);
        ScriptedFirm copy = dropCopy().logOn(0, "|9002=1");
        bobSells(49, 10);
        copy.expectOnly("150=F|39=2");

        reverse(1);
        copy.expectOnly(FILLED_ONE);
        reverse(2);
        copy.expectOnly("150=H|39=2|38=50|14=50|151=0|58=reversed");
    }

    @Test
    void norIsAnEarlierOrderOfWhichFundsHasAReceipt() {
        bidAndSell(plain(5).with(RequestOptions.NONE.withOnce()), 5);
        bidAndSell(plain(50), 1);
        fromDesk(new Request().cancel(1, 8, 0, 7));
        ScriptedFirm copy = dropCopy().logOn(0, "|9002=1");

        reverse(2);
        copy.expectOnly("150=H|39=B|38=50|44=10|14=1|151=0|6=10|58=reversed");
    }

    @Test
    void norIsASessionsOwnLaterOrder() {
        bidAndSell(plain(1), 1);
        ann.send(buy("7", 1, 50, 10)).expect("150=0");
        bobSells(1, 10);
        forgetReports(ann);

        reverse(1);
        ann.expectOnly(FILLED_ONE + " own=unknown");
    }

    /** Only when each order began to fill tells the two apart. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void norIsALaterOrderWithTheSameTermsAndTotals(boolean isDropCopy) {
        bidAndSell(plain(50), 1);
        fromDesk(new Request().cancel(1, 8, 0, 7));
        bidAndSell(plain(50), 1);
        forgetReports(ann);
        ScriptedFirm firm = isDropCopy ? dropCopy().logOn(0, "|9002=1") : ann;

        reverse(1);
        firm.expectOnly("150=H|39=B|38=50|44=10|14=1|151=0|6=10|58=reversed" + (isDropCopy ? "" : " own=unknown"));
    }

    @Test
    void anOpenOrderIsKnownHoweverOldItsTradeAndLowTheKeysRate() {
        halfFillInManyTrades();
        ScriptedFirm copy = limited(dropCopy(), 20).logOn(0, "|9002=1");
        run(2000);

        reverse(1);
        reverse(2500);
        String open = "150=H|39=1|14=2500|151=2500|6=10|58=reversed";
        copy.expectOnly(open, open);
    }

    @Test
    void manySessionsOfAKeyAreTold() {
        bidAndSell(plain(50), 1);
        var copies = LongStream.range(0, 8)
                .mapToObj(each -> new ScriptedFirm(world, "COPY" + each, "KESTREL-COPY").logOn(0, "|9002=1"))
                .toList();

        reverse(1);
        copies.forEach(copy -> copy.expectOnly("150=H|39=1|14=1|151=49|58=reversed"));
    }

    @Test
    void noSessionNeedsAShardToTellOfAnOpenOrder() {
        ann.send(buy("a", 1, 50, 10)).expect("150=0");
        bobSells(1, 10);
        bobSells(1, 10);
        forgetReports(ann);
        ScriptedFirm copy = dropCopy().logOn(0, "|9002=1");
        ScriptedFirm other = firm("OTHER").logOn(0, "|9002=1");
        forgetReports(other);
        fromDesk(new Request().limit(1, 9, 1, Side.BUY, TimeInForce.GTC, 10, 1));
        copy.sync();
        cluster.holders("shard-1").forEach(twin -> twin.host.pause(Duration.ofSeconds(5)));
        fromDesk(new Request().cancel(1, 10, 1, 9));

        reverse(1);
        String open = "150=H|11=a|39=1|14=2|151=48|6=10|58=reversed";
        ann.expect(open);
        copy.expect(open);
        other.expect(open + " own=unknown");
    }

    private static Request plain(long quantity) {
        return new Request().limit(1, 7, 0, Side.BUY, TimeInForce.GTC, 10, quantity);
    }

    private void halfFillInManyTrades() {
        fromDesk(plain(5000));
        for (long first = 1; first <= 2500; first += 100) {
            fromDesk(LongStream.range(first, first + 100)
                    .mapToObj(id -> new Request().limit(20, id, 0, Side.SELL, TimeInForce.IOC, 10, 1))
                    .toArray(Request[]::new));
        }
    }

    private void bidAndSell(Request bid, long lots) {
        fromDesk(bid);
        bobSells(lots, 10);
    }

    /** The session keeps only the first account. */
    private static void forgetReports(ScriptedFirm firm) {
        firm.sync();
        firm.logOut();
        firm.logOn(1, "|141=Y|9002=1");
    }
}
