package kestrel.simulator;

import java.time.Duration;
import java.util.stream.LongStream;
import kestrel.protocol.Request;
import kestrel.protocol.RequestOptions;
import kestrel.protocol.Side;
import kestrel.protocol.TimeInForce;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A trade cancel has the state of the order that traded, and never that of another with the same id, pair and side. */
class FixReversalsTest extends FixScene {
    private static final String ENDED = "150=H|39=B|38=|44=|14=0|151=0|58=reversed";

    @Test
    void aLaterOrderThatIsOpenIsNotTakenForTheTrades() {
        bidAndSell(plain(1), 1);
        bidAndSell(plain(50), 1);
        ScriptedFirm copy = dropCopy().logOn(0, "|9002=1");

        reverse(1);
        copy.expectOnly(ENDED);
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
        copy.expectOnly(ENDED);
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
        copy.expectOnly(ENDED);
    }

    @Test
    void norIsASessionsOwnLaterOrder() {
        bidAndSell(plain(1), 1);
        ann.send(buy("7", 1, 50, 10)).expect("150=0");
        bobSells(1, 10);
        forgetReports(ann);

        reverse(1);
        ann.expectOnly(ENDED + " own=unknown");
    }

    /** The trade is on the third page of the account's fills. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theLedgerIsReadBackToTheTrade(boolean isAnother) {
        if (isAnother) {
            bidAndSell(plain(1), 1);
        }
        halfFillInManyTrades();
        ScriptedFirm copy = dropCopy().logOn(0, "|9002=1");

        reverse(1);
        copy.expectOnly(isAnother ? ENDED : "150=H|39=1|14=2500|151=2500|58=reversed");
    }

    @Test
    void theSearchLeavesASlowKeyItsRate() {
        halfFillInManyTrades();
        ScriptedFirm copy = limited(dropCopy(), 20).logOn(0, "|9002=1");
        run(2000);

        reverse(1);
        reverse(2500);
        copy.expectOnly("150=H|39=B|58=reversed order=unknown", "150=H|39=1|14=2500|151=2500|58=reversed");
    }

    /** A gateway searches the ledger for only two of a key's calls at once. */
    @Test
    void manySessionsOfAKeyAskAtOnce() {
        bidAndSell(plain(50), 1);
        var copies = LongStream.range(0, 8)
                .mapToObj(each -> new ScriptedFirm(world, "COPY" + each, "KESTREL-COPY").logOn(0, "|9002=1"))
                .toList();

        reverse(1);
        copies.forEach(copy -> copy.expectOnly("150=H|39=1|14=1|151=49|58=reversed"));
    }

    @Test
    void onlyASessionThatHasFollowedTheOrderSinceTheTradeNeedsNoLedger() {
        ann.send(buy("a", 1, 50, 10)).expect("150=0");
        bobSells(1, 10);
        bobSells(1, 10);
        forgetReports(ann);
        ScriptedFirm copy = dropCopy().logOn(0, "|9002=1");
        fromDesk(new Request().limit(1, 9, 1, Side.BUY, TimeInForce.GTC, 10, 1));
        copy.sync();
        // A read of the account's fills waits for this order's shard.
        cluster.holders("shard-1").forEach(twin -> twin.host.pause(Duration.ofSeconds(5)));
        fromDesk(new Request().cancel(1, 10, 1, 9));

        reverse(1);
        ann.expect("150=H|11=a|39=1|14=2|151=48|58=reversed");
        copy.expect("150=H|39=B|38=|14=0|58=reversed order=unknown");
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
