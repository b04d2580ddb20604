package kestrel.funds;

import static kestrel.funds.FakeVenue.BTC_USD;
import static kestrel.funds.FakeVenue.USD;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import kestrel.protocol.Allowance;
import kestrel.protocol.Key;
import kestrel.protocol.Listing;
import kestrel.protocol.Reason;
import kestrel.protocol.funds.Call;
import kestrel.protocol.funds.Call.Transfers.Row;
import kestrel.protocol.funds.Reply;
import kestrel.protocol.funds.Reply.Transferred.Failure;
import org.junit.jupiter.api.Test;

class TransferTest extends Story {
    TransferTest() {
        super(Limits.DEFAULT);
    }

    @Test
    void anInterruptedBatchAppliesEachRowOnceAndReportsTheSameFailures() {
        List<Row> rows = List.of(
                new Row(ANN, USD, 5),
                new Row(ANN, USD, -1006),
                new Row(ANN, USD, 7),
                new Row(ANN, 3, 1),
                new Row(ANN, USD, 0),
                new Row(9, USD, -1),
                new Row(ANN, USD, Long.MAX_VALUE),
                new Row(ANN, USD, -2));
        List<Failure> failures = List.of(
                new Failure(1, Reason.INSUFFICIENT_FUNDS),
                new Failure(3, Reason.UNKNOWN_ASSET),
                new Failure(4, Reason.BAD_AMOUNT),
                new Failure(5, Reason.UNKNOWN_ACCOUNT),
                new Failure(6, Reason.OVERFLOW));
        client.ask(new Call.Transfers(1, "b", "h", 0, rows.subList(0, 3)));
        group.failOver();
        Call whole = new Call.Transfers(2, "b", "h", 0, rows);
        assertThat(client.ask(whole)).isEqualTo(new Reply.Transferred(2, 8, 3, failures));
        assertThat(client.ask(whole)).isEqualTo(new Reply.Transferred(2, 8, 8, failures));
        assertThat(venue.balance(ANN, USD).available()).isEqualTo(1010);
    }

    @Test
    void onlyRowsThatAnotherCallDecidedCountAsRepeated() {
        long id = Call.FIRST_UNIQUE_ID;
        List<Row> rows = List.of(new Row(ANN, USD, 5), new Row(ANN, USD, 6), new Row(ANN, USD, 7));
        client.ask(new Call.Transfers(id, "b", "h", 0, rows.subList(0, 1)));
        Call whole = new Call.Transfers(id + 1, "b", "h", 0, rows);
        client.ask(whole);
        group.failOver();

        assertThat(client.ask(whole)).isEqualTo(new Reply.Transferred(id + 1, 3, 1, List.of()));
        assertThat(client.ask(new Call.Transfers(id + 2, "b", "h", 0, rows)))
                .isEqualTo(new Reply.Transferred(id + 2, 3, 3, List.of()));
    }

    /** That is how a trade is reversed whose fees have been taken out. */
    @Test
    void theFeeAccountTakesADepositAndGivesItBack() {
        Reply moved = new Reply.Transferred(1, 1, 0, List.of());
        assertThat(transfer("in", new Row(Listing.FEE_ACCOUNT, USD, 5))).isEqualTo(moved);
        assertThat(venue.balance(Listing.FEE_ACCOUNT, USD).available()).isEqualTo(5);
        assertThat(transfer("out", new Row(Listing.FEE_ACCOUNT, USD, -5))).isEqualTo(moved);
    }

    @Test
    void otherContentsAGapOrPressureChangeNothing() {
        List<Row> rows = List.of(new Row(ANN, USD, 5));
        assertThat(client.ask(new Call.Transfers(1, "opening", "other", 3, rows)))
                .isEqualTo(new Reply.Failed(1, Reason.BATCH_MISMATCH));
        assertThat(client.ask(new Call.Transfers(1, "opening", "hash", 4, rows)))
                .isEqualTo(new Reply.Failed(1, Reason.RESULTS_PENDING));
        group.pressure = Reason.DISK_FULL;
        assertThat(client.ask(new Call.Transfers(1, "opening", "hash", 3, rows)))
                .isEqualTo(new Reply.Failed(1, Reason.DISK_FULL));
        assertThat(venue.balance(ANN, USD).available()).isEqualTo(1000);
    }

    @Test
    void aWithdrawalWaitsForACancelAndForSettlement() {
        client.send(buy(1, BTC_USD, 100, 10));
        client.send(sell(1, BTC_USD, 100, 4));
        client.send(cancel(2, BTC_USD, 1));
        assertThat(transfer("out", new Row(ANN, USD, -600), new Row(BOB, USD, -400)))
                .isEqualTo(new Reply.Transferred(1, 2, 0, List.of()));
        assertThat(group.machine().netDeposits(USD)).isZero();
    }

    @Test
    void aWithdrawalThatNeedsADeadShardFailsAtOnceAndLogsNothing() {
        answers(buy(1, BTC_USD, 100, 10));
        group.deadShards.set(0);
        answers(cancel(2, BTC_USD, 1));
        long logged = group.bodyBytes;
        assertThat(transfer("out", new Row(ANN, USD, -1))).isEqualTo(new Reply.Failed(1, Reason.RESULTS_PENDING));
        assertThat(group.bodyBytes).isEqualTo(logged);
        group.deadShards.clear();
        assertThat(transfer("out", new Row(ANN, USD, -1))).isEqualTo(new Reply.Transferred(1, 1, 0, List.of()));
    }

    @Test
    void theRetriesOfAWithdrawalThatIsStuckLeaveItsKeysRateAlone() {
        Key limited = new Key("bank", "", Key.Access.TRANSFER, ANN, BOB, new Allowance(2, 0), false);
        FakeClient bank = FakeClient.attached(venue, 0, limited, 1);
        answers(buy(1, BTC_USD, 100, 10));
        group.deadShards.set(0);
        answers(cancel(2, BTC_USD, 1));
        for (int retry = 0; retry < 5; retry++) {
            assertThat(bank.ask(new Call.Transfers(1, "out", "h", 0, List.of(new Row(ANN, USD, -1)))))
                    .isEqualTo(new Reply.Failed(1, Reason.RESULTS_PENDING));
        }

        assertThat(bank.ask(new Call.Transfers(2, "in", "h", 0, List.of(new Row(BOB, USD, 1)))))
                .isInstanceOf(Reply.Transferred.class);
        assertThat(bank.ask(new Call.ReadBalances(3, BOB))).isInstanceOf(Reply.Balances.class);
    }

    @Test
    void lockedOrUnsettledMoneyCannotBeWithdrawn() {
        venue.settlementStopped = true;
        answers(buy(1, BTC_USD, 100, 10), sell(1, BTC_USD, 100, 4));
        client.call(new Call.Transfers(1, "out", "h", 0, List.of(new Row(ANN, USD, -1), new Row(BOB, USD, -1))));
        venue.outlastWaits();
        List<Failure> both =
                List.of(new Failure(0, Reason.INSUFFICIENT_FUNDS), new Failure(1, Reason.INSUFFICIENT_FUNDS));
        assertThat(client.replies).containsExactly(new Reply.Transferred(1, 2, 0, both));
    }
}
