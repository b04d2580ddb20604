package kestrel.funds;

import static kestrel.funds.FakeVenue.BTC;
import static kestrel.funds.FakeVenue.BTC_USD;
import static kestrel.funds.FakeVenue.ETH;
import static kestrel.funds.FakeVenue.ETH_USD;
import static kestrel.funds.FakeVenue.USD;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import kestrel.protocol.Key;
import kestrel.protocol.Reason;
import kestrel.protocol.Request;
import kestrel.protocol.Side;
import kestrel.protocol.TimeInForce;
import kestrel.protocol.funds.Call;
import kestrel.protocol.funds.Call.Transfers.Row;
import kestrel.protocol.funds.Reply;
import org.junit.jupiter.api.Test;

/** The venue has room for 512 accounts and 1,024 balances, none of which is ever closed. A large firm has the accounts from 1,000 up. */
class BalanceShareTest extends Story {
    private static final long LARGE = 1000;
    private static final Reply FULL = new Reply.Failed(1, Reason.AT_CAPACITY);

    private int ids;

    BalanceShareTest() {
        super(new Limits(512, 512, 1024, 16, 1 << 20, 1000, 1000, 1000, Limits.DEFAULT.waitNanos()));
    }

    @Test
    void oneKeyGetsNearlyAllAccountsAndLeavesOthersSomeUnderAnyLeader() {
        assertThat(pay("large", LARGE, 600, USD)).isEqualTo(FULL);
        // The second successor has loaded a snapshot.
        failOver();
        failOver();

        assertThat(pay("large", LARGE + 600, 1, USD)).isEqualTo(FULL);
        assertThat(group.machine().state().balances.accountSlotLimit() - 1).isEqualTo(508);
        assertThat(pay("large", LARGE, 1, BTC)).isInstanceOf(Reply.Transferred.class);
        assertThatASmallFirmHasRoom();
    }

    @Test
    void andSoItIsWithBalances() {
        assertThat(pay("large", LARGE, 400, USD, BTC, ETH)).isEqualTo(FULL);
        failOver();
        failOver();

        assertThat(pay("large", LARGE + 600, 1, USD)).isEqualTo(FULL);
        assertThat(balances()).isEqualTo(1016);
        assertThat(pay("large", LARGE, 1, USD)).isInstanceOf(Reply.Transferred.class);
        assertThatASmallFirmHasRoom();
    }

    @Test
    void manyKeysTogetherStayWithinTheLimit() {
        for (int key = 0; key < 20; key++) {
            assertThat(pay("key " + key, LARGE, 400, USD, BTC, ETH)).isEqualTo(FULL);
        }
        assertThat(balances()).isEqualTo(1024);
    }

    @Test
    void ordersTakeAShareOnceForEachBalanceThatTheyCouldOpen() {
        pay("large", LARGE, 493, USD, ETH);
        FakeClient large = trader("large trader");
        for (int i = 0; i < 40; i++) {
            assertThat(bid(large, LARGE, 1, BTC_USD)).containsOnly("locked 1");
        }
        assertThat(bid(large, LARGE, 100, BTC_USD))
                .filteredOn("locked 1"::equals)
                .hasSize(24);
        answers(sell(1, BTC_USD, 1, 140));

        assertThatASmallFirmHasRoom();
    }

    @Test
    void fillsOfOrdersFromWhenThereWasRoomTakeNobodysShare() {
        pay("large", LARGE, 100, USD);
        assertThat(bid(trader("large trader"), LARGE, 100, BTC_USD)).containsOnly("locked 1");
        assertThat(pay("large", LARGE + 100, 400, USD, BTC, ETH)).isEqualTo(FULL);
        answers(sell(1, BTC_USD, 1, 100));

        assertThat(balances()).isGreaterThan(1024);
        assertThatASmallFirmHasRoom();
    }

    private void assertThatASmallFirmHasRoom() {
        assertThat(pay("small", 3, 1, USD)).isInstanceOf(Reply.Transferred.class);
        assertThat(bid(trader("small trader"), ANN, 1, ETH_USD)).containsExactly("locked 1");
    }

    private Reply pay(String key, long firstAccount, int accounts, int... assets) {
        List<Row> rows = LongStream.range(firstAccount, firstAccount + accounts)
                .boxed()
                .flatMap(account -> IntStream.of(assets).mapToObj(asset -> new Row(account, asset, 100)))
                .toList();
        return new FakeClient(venue, 0, new Key(key, "", Key.Access.TRANSFER, 1, Long.MAX_VALUE), 1)
                .ask(new Call.Transfers(1, "batch " + ++ids, "hash", 0, rows));
    }

    private FakeClient trader(String key) {
        return FakeClient.attached(venue, 0, new Key(key, "", Key.Access.TRADE, 1, Long.MAX_VALUE), 1);
    }

    private List<String> bid(FakeClient trader, long firstAccount, int accounts, int pair) {
        List<Long> numbers = LongStream.range(firstAccount, firstAccount + accounts)
                .mapToObj(account ->
                        trader.send(new Request().limit(account, ++ids, pair, Side.BUY, TimeInForce.GTC, 1, 1)))
                .toList();
        venue.run();
        return numbers.stream().map(trader::answer).toList();
    }

    private int balances() {
        return group.machine().state().balances.size();
    }
}
