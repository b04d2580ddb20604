package kestrel.funds;

import static kestrel.funds.FakeVenue.BTC_USD;
import static kestrel.funds.FakeVenue.ETH;
import static kestrel.funds.FakeVenue.ETH_USD;
import static kestrel.funds.FakeVenue.USD;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import kestrel.funds.operations.Decisions;
import kestrel.funds.operations.RetiredKeys;
import kestrel.protocol.Allowance;
import kestrel.protocol.Asset;
import kestrel.protocol.History;
import kestrel.protocol.Key;
import kestrel.protocol.Listing;
import kestrel.protocol.Pair;
import kestrel.protocol.PairState;
import kestrel.protocol.Protection;
import kestrel.protocol.Reason;
import kestrel.protocol.Request;
import kestrel.protocol.Rulebook;
import kestrel.protocol.Side;
import kestrel.protocol.Split;
import kestrel.protocol.TimeInForce;
import kestrel.protocol.Venue;
import kestrel.protocol.funds.AccountCall;
import kestrel.protocol.funds.Call;
import kestrel.protocol.funds.Call.Transfers.Row;
import kestrel.protocol.funds.FillsMark;
import kestrel.protocol.funds.Reply;
import kestrel.protocol.operate.BreakerChange;
import kestrel.protocol.operate.ChangeGuards;
import kestrel.protocol.operate.IssueKey;
import kestrel.protocol.operate.ListAsset;
import kestrel.protocol.operate.ListPair;
import kestrel.protocol.operate.Operation;
import kestrel.protocol.operate.ReverseTrade;
import kestrel.protocol.operate.RevokeKey;
import kestrel.protocol.operate.SetFees;
import kestrel.protocol.operate.SetFrozen;
import kestrel.protocol.operate.SetHalted;
import kestrel.protocol.operate.SetPairState;
import kestrel.protocol.operate.SetProtection;
import kestrel.state.Memory;
import org.junit.jupiter.api.Test;

class OperatorTest extends Story {
    private static final Key CLIENT_TRAFFIC = new Key("desk", Key.hash("secret"), Key.Access.OPERATE, ANN, ANN);
    /** Of Ann's purchase of 10 lots at 50 from Bob, whose order rested. */
    private static final ReverseTrade REVERSAL = new ReverseTrade(
            ETH_USD,
            1,
            new ReverseTrade.Leg(ETH, BOB, ANN, 100, 1),
            new ReverseTrade.Leg(USD, ANN, BOB, 500, 1),
            new ReverseTrade.Match(1, 2, Side.BUY, 50, 10, 1, 1));

    private long lastId;

    OperatorTest() {
        super(Limits.DEFAULT);
    }

    @Test
    void aResendGetsTheFirstDecisionAcrossAFailover() {
        Call halt = new Call.Operate(1, 50, new SetPairState(BTC_USD, PairState.HALTED));
        Call revoke = new Call.Operate(1, 51, new RevokeKey("desk"));
        assertThat(client.ask(halt)).isEqualTo(new Reply.Decided(1, 2, ""));
        assertThat(client.ask(revoke)).isEqualTo(new Reply.Decided(1, 0, "there is no key named desk"));
        operate(new SetPairState(BTC_USD, PairState.OPEN));
        operate(new IssueKey(CLIENT_TRAFFIC));
        group.failOver();

        assertThat(client.ask(halt)).isEqualTo(new Reply.Decided(1, 2, ""));
        assertThat(((Reply.Decided) client.ask(revoke)).venueVersion()).isZero();
        Venue now = ((Reply.Configured) client.ask(new Call.ReadVenue(1, 4))).venue();
        assertThat(now.version()).isEqualTo(4);
        assertThat(now.listing()).isEqualTo(venue.listing);
        assertThat(now.key("desk")).isEqualTo(CLIENT_TRAFFIC.withoutHash());
        assertThat(client.ask(new Call.ReadVenue(1, 5))).isEqualTo(new Reply.Failed(1, Reason.RESULTS_PENDING));
    }

    @Test
    void aKeyActsOnlyWithinItsRightsAndUntilItIsRevoked() {
        Key trader = new Key("trader", Key.hash("secret"), Key.Access.TRADE, 0, Long.MAX_VALUE);
        operate(new IssueKey(CLIENT_TRAFFIC));
        operate(new IssueKey(trader));
        Reply forbidden = new Reply.Failed(1, Reason.FORBIDDEN);
        assertThat(ask(trader, new SetFrozen(ANN, true))).isEqualTo(forbidden);
        assertThat(ask(CLIENT_TRAFFIC, new SetFrozen(BOB, true))).isEqualTo(forbidden);
        assertThat(ask(CLIENT_TRAFFIC, new SetFees(BTC_USD, 1, 1))).isEqualTo(forbidden);
        assertThat(ask(FakeVenue.OPERATOR, new RevokeKey("operator"))).isEqualTo(forbidden);
        assertThat(ask(CLIENT_TRAFFIC, new SetFrozen(ANN, true))).isEqualTo(new Reply.Decided(1, 4, ""));
        operate(new RevokeKey("desk"));
        assertThat(ask(CLIENT_TRAFFIC, new SetFrozen(ANN, false))).isEqualTo(forbidden);
        assertThat(operate(new IssueKey(CLIENT_TRAFFIC))).isEqualTo("a key named desk has been issued before");
    }

    @Test
    void aFirmLiftsOnlyAFreezeThatNoOtherKeyHasSet() {
        Key other = new Key("other", Key.hash("secret"), Key.Access.OPERATE, ANN, BOB);
        operate(new IssueKey(CLIENT_TRAFFIC));
        operate(new IssueKey(other));
        for (List<Key> setters : List.of(
                List.of(FakeVenue.OPERATOR),
                List.of(FakeVenue.OPERATOR, CLIENT_TRAFFIC),
                List.of(CLIENT_TRAFFIC, FakeVenue.OPERATOR, CLIENT_TRAFFIC),
                List.of(CLIENT_TRAFFIC, other))) {
            setters.forEach(key -> ask(key, new SetFrozen(ANN, true)));
            failOver();
            assertThat(operate(CLIENT_TRAFFIC, new SetFrozen(ANN, false))).endsWith("only the venue can lift that");
            assertThat(answers(buy(++lastId, BTC_USD, 1, 1))).containsExactly("account_frozen");
            assertThat(operate(new SetFrozen(ANN, false))).isEmpty();
        }
        ask(CLIENT_TRAFFIC, new SetFrozen(ANN, true));
        ask(CLIENT_TRAFFIC, new SetFrozen(ANN, true));
        failOver();
        assertThat(operate(CLIENT_TRAFFIC, new SetFrozen(ANN, false))).isEmpty();
        assertThat(answers(buy(++lastId, BTC_USD, 1, 1))).containsExactly("locked 1");
    }

    @Test
    void aFreezeOfAnEarlierReleaseIsTheVenues() {
        operate(new IssueKey(CLIENT_TRAFFIC));
        group.goBackTo(Rulebook.V0_5);
        ask(CLIENT_TRAFFIC, new SetFrozen(ANN, true));
        failOver();
        ask(CLIENT_TRAFFIC, new SetFrozen(ANN, true));
        assertThat(operate(CLIENT_TRAFFIC, new SetFrozen(ANN, false))).endsWith("only the venue can lift that");
    }

    @Test
    void aRiskKeyFreezesItsOwnAccountsAndDoesNothingElse() {
        Key risk = new Key("risk", Key.hash("secret"), Key.Access.RISK, ANN, ANN);
        Key wide = new Key("wide", Key.hash("secret"), Key.Access.RISK, 0, Long.MAX_VALUE);
        operate(new IssueKey(risk));
        operate(new IssueKey(wide));
        Reply forbidden = new Reply.Failed(1, Reason.FORBIDDEN);
        answers(buy(++lastId, BTC_USD, 1000, 1));

        assertThat(ask(risk, new SetFrozen(BOB, true))).isEqualTo(forbidden);
        assertThat(operate(risk, new SetFrozen(ANN, true))).isEmpty();
        assertThat(answers(buy(++lastId, BTC_USD, 1, 1))).containsExactly("account_frozen");
        assertThat(operate(wide, new SetFrozen(ANN, false))).endsWith("only the venue can lift that");
        assertThat(operate(risk, new SetFrozen(ANN, false))).isEmpty();
        assertThat(answers(buy(++lastId, BTC_USD, 1000, 1)))
                .as("the first is gone")
                .containsExactly("locked 1000");

        assertThat(ask(wide, new SetHalted(true))).isEqualTo(forbidden);
        assertThat(ask(wide, new IssueKey(CLIENT_TRAFFIC))).isEqualTo(forbidden);
        assertThat(ask(wide, new RevokeKey(risk.id()))).isEqualTo(forbidden);
        FakeClient desk = FakeClient.attached(venue, 0, wide, 9);
        assertThat(desk.ask(new Call.Transfers(1, "own", "hash", 0, List.of(new Row(ANN, USD, 1)))))
                .isEqualTo(forbidden);
        long order = desk.send(sell(++lastId, BTC_USD, 2000, 1));
        venue.run();
        assertThat(desk.answer(order)).isEqualTo("forbidden");
    }

    @Test
    void aFirmCannotFillTheVenueWithFreezes() {
        Key wide = new Key("wide", Key.hash("secret"), Key.Access.OPERATE, 1, Long.MAX_VALUE);
        operate(new IssueKey(wide));
        for (int account = 1; account <= 1024; account++) {
            assertThat(operate(wide, new SetFrozen(account, true))).isEmpty();
            passMillis(50);
        }
        assertThat(operate(wide, new SetFrozen(5000, true))).contains("1024 accounts");
        assertThat(operate(wide, new SetFrozen(1, true))).isEmpty();
        assertThat(operate(new SetFrozen(5000, true))).isEmpty();
    }

    @Test
    void aFirmsFreezeThatChangesNothingMakesNoVersion() {
        operate(new IssueKey(CLIENT_TRAFFIC));
        for (int step = 0; step < 3; step++) {
            SetFrozen set = new SetFrozen(ANN, step != 1);
            if (step == 2) {
                operate(set);
            }
            Reply first = ask(CLIENT_TRAFFIC, set);
            assertThat(ask(CLIENT_TRAFFIC, set))
                    .isInstanceOf(Reply.Decided.class)
                    .isEqualTo(first);
        }
    }

    @Test
    void aFirmsVersionsArePacedAndItsUnfreezesHoldUpNoFreeze() {
        Key wide = new Key("wide", Key.hash("secret"), Key.Access.RISK, 1, Long.MAX_VALUE);
        operate(new IssueKey(wide));
        operate(new IssueKey(CLIENT_TRAFFIC));
        int before = venue.operations().size();
        for (int turn = 0; turn < 1000; turn++) {
            assertThat(operate(wide, new SetFrozen(ANN, true))).isEmpty();
            ask(wide, new SetFrozen(ANN, false));
            venue.advanceMillis(1);
        }
        assertThat(venue.operations().size() - before).isBetween(40, 80);

        before = venue.operations().size();
        for (int account = 100; account < 1000; account++) {
            ask(wide, new SetFrozen(account, true));
        }
        assertThat(venue.operations().size() - before).isBetween(10, 30);
        assertThat(ask(wide, new SetFrozen(99, true))).isEqualTo(new Reply.Failed(1, Reason.RESULTS_PENDING));
        assertThat(operate(CLIENT_TRAFFIC, new SetFrozen(ANN, true))).isEmpty();
        passMillis(50);
        assertThat(operate(wide, new SetFrozen(99, true))).isEmpty();
    }

    @Test
    void aPacedFreezeDoesNotLandAfterALaterUnfreeze() {
        FakeClient firm = firmAtItsPace(0);
        Call freeze = new Call.Operate(1, -1, new SetFrozen(ANN, true));
        Call unfreeze = new Call.Operate(1, -2, new SetFrozen(ANN, false));
        assertThat(firm.ask(freeze)).isEqualTo(new Reply.Failed(1, Reason.RESULTS_PENDING));
        firm.ask(unfreeze);
        passMillis(50);

        for (Call retried : List.of(freeze, unfreeze)) {
            assertThat(((Reply.Decided) firm.ask(retried)).whyDeclined()).isEmpty();
        }
        assertThat(answers(buy(1, BTC_USD, 1, 1))).containsExactly("locked 1");
    }

    @Test
    void butOneThatWasGivenUpHoldsNothingUpForLong() {
        FakeClient firm = firmAtItsPace(0);
        firm.ask(new Call.Operate(1, -1, new SetFrozen(ANN, true)));
        passMillis(3000);

        assertThat(operate(new SetFrozen(ANN, false))).isEmpty();
    }

    @Test
    void anUnfreezeThatWasBeyondTheRateDoesNotUndoALaterFreeze() {
        FakeClient firm = firmAtItsPace(2);
        Call unfreeze = new Call.Operate(1, -1, new SetFrozen(ANN, false));
        assertThat(firm.ask(unfreeze)).isEqualTo(new Reply.Failed(1, Reason.RATE_LIMITED));
        passMillis(2000);
        firm.ask(new Call.Operate(1, -2, new SetFrozen(ANN, true)));
        passMillis(2000);

        assertThat(((Reply.Decided) firm.ask(unfreeze)).whyDeclined()).contains("a later freeze");
        assertThat(answers(buy(1, BTC_USD, 1, 1))).containsExactly("account_frozen");
    }

    @Test
    void theRetriesOfAPacedActionUseNoneOfTheKeysRate() {
        FakeClient firm = firmAtItsPace(200);
        for (int retry = 0; retry < 500; retry++) {
            firm.ask(new Call.Operate(1, -1, new SetFrozen(ANN, true)));
        }

        assertThat(firm.ask(new Call.ReadBalances(1, ANN))).isInstanceOf(Reply.Balances.class);
    }

    @Test
    void aFirmCannotMakeFundsForgetTheVenuesDecisions() {
        operate(new IssueKey(CLIENT_TRAFFIC));
        Call lift = new Call.Operate(1, -1, new SetFrozen(BOB, false));
        Reply first = client.ask(lift);
        operate(new SetFrozen(BOB, true));
        operate(new SetFrozen(ANN, true));
        for (int i = 0; i < Decisions.REMEMBERED; i++) {
            ask(CLIENT_TRAFFIC, new SetFrozen(ANN, false));
        }
        assertThat(client.ask(lift)).isEqualTo(first);
    }

    @Test
    void aFirmsOperateKeyMovesNoMoney() {
        FakeClient firm = new FakeClient(venue, 0, CLIENT_TRAFFIC, 1);
        for (long units : new long[] {1, -1}) {
            assertThat(firm.ask(new Call.Transfers(1, "own", "hash", 0, List.of(new Row(ANN, USD, units)))))
                    .isEqualTo(new Reply.Failed(1, Reason.FORBIDDEN));
        }
    }

    @Test
    void revokedKeysTakeNoRoomAndStayRevoked() {
        operate(new IssueKey(CLIENT_TRAFFIC));
        FakeClient desk = FakeClient.attached(venue, 0, CLIENT_TRAFFIC, 9);
        operate(new RevokeKey("desk"));
        for (int i = 0; i < RetiredKeys.LISTED_REVOKED + 50; i++) {
            assertThat(operate(new IssueKey(new Key("k" + i, Key.hash("s"), Key.Access.READ, 1, 1))))
                    .isEmpty();
            operate(new RevokeKey("k" + i));
        }
        group.failOver();

        assertThat(((Reply.Configured) client.ask(new Call.ReadVenue(1, 0)))
                        .venue()
                        .keys())
                .hasSize(RetiredKeys.LISTED_REVOKED + 2);
        assertThat(desk.ask(new Call.ReadBalances(1, ANN))).isEqualTo(new Reply.Failed(1, Reason.FORBIDDEN));
        assertThat(operate(new IssueKey(CLIENT_TRAFFIC))).isEqualTo("a key named desk has been issued before");
    }

    @Test
    void aTransferKeyMovesItsAccountsMoneyAndDoesNothingElse() {
        Key key = new Key("custody", Key.hash("secret"), Key.Access.TRANSFER, ANN, ANN);
        operate(new IssueKey(key));
        FakeClient custody = FakeClient.attached(venue, 0, key, 9);
        Request order = buy(1, BTC_USD, 10, 1);
        custody.send(order);
        venue.run();
        Reply forbidden = new Reply.Failed(1, Reason.FORBIDDEN);

        assertThat(custody.answer(order.number)).isEqualTo("forbidden");
        assertThat(ask(key, new SetFrozen(ANN, true))).isEqualTo(forbidden);
        assertThat(custody.ask(new Call.Transfers(1, "b", "h", 0, List.of(new Row(BOB, USD, 1)))))
                .isEqualTo(forbidden);
        custody.ask(new Call.Transfers(1, "b", "h", 0, List.of(new Row(ANN, USD, -1))));
        assertThat(venue.balance(ANN, USD).available()).isEqualTo(999);
    }

    @Test
    void aRevokedKeyCannotTradeThroughAGatewayThatHasNotHeard() {
        operate(new IssueKey(CLIENT_TRAFFIC));
        FakeClient desk = FakeClient.attached(venue, 0, CLIENT_TRAFFIC, 9);
        operate(new RevokeKey("desk"));
        Request order = buy(1, BTC_USD, 10, 1);
        desk.send(order);
        venue.run();
        assertThat(desk.answer(order.number)).isEqualTo("forbidden");
        assertThat(desk.ask(new Call.Transfers(1, "late", "hash", 0, List.of(new Row(ANN, USD, -1)))))
                .isEqualTo(new Reply.Failed(1, Reason.FORBIDDEN));
        assertThat(answers(buy(1, BTC_USD, 10, 1))).containsExactly("locked 10");
    }

    @Test
    void aRevokedKeyCannotReadThroughAGatewayThatHasNotHeard() {
        operate(new IssueKey(CLIENT_TRAFFIC));
        FakeClient desk = FakeClient.attached(venue, 0, CLIENT_TRAFFIC, 9);
        List<Call> reads = List.of(
                new Call.ReadBalances(1, ANN),
                new Call.ListBalances(1, 0),
                new Call.ListOrders(1, 0),
                new AccountCall.ReadFate(1, ANN, 1),
                new AccountCall.ReadFills(1, ANN, 1, FillsMark.NEWEST));
        assertThat(reads).map(desk::ask).noneMatch(Reply.Failed.class::isInstance);
        operate(new RevokeKey("desk"));
        assertThat(reads).map(desk::ask).containsOnly(new Reply.Failed(1, Reason.FORBIDDEN));
    }

    @Test
    void twoChangesOfDifferentGuardsBothHoldAndTheLedgerHasAllThreeOfEach() {
        operate(new SetProtection(BTC_USD, new Protection(0, 21, 9)));
        operate(new ChangeGuards(BTC_USD, 500, null, null, BreakerChange.NONE));
        operate(new ChangeGuards(BTC_USD, null, null, 0L, BreakerChange.NONE));

        Protection both = new Protection(500, 21, 0);
        assertThat(group.machine().state().pair(BTC_USD).protection()).isEqualTo(both);
        assertThat(venue.operations())
                .endsWith(new SetProtection(BTC_USD, new Protection(500, 21, 9)), new SetProtection(BTC_USD, both));
    }

    @Test
    void aPairsSizesBindOrdersAndReplacesButNeverCancels() {
        answers(buy(1, BTC_USD, 10, 1));
        operate(new SetProtection(BTC_USD, new Protection(0, 21, 5)));

        assertThat(answers(
                        buy(2, BTC_USD, 10, 2), buy(3, BTC_USD, 7, 3), buy(4, BTC_USD, 10, 5), buy(5, BTC_USD, 10, 6)))
                .containsExactly("below_min_value", "locked 21", "locked 50", "above_max_quantity");
        assertThat(answers(replace(6, BTC_USD, 1, 11, 1), replace(7, BTC_USD, 1, 10, 6), cancel(8, BTC_USD, 1)))
                .containsExactly("below_min_value", "above_max_quantity", "locked 0");
    }

    @Test
    void restrictionsStopOrdersAndReplacesButNeverCancels() {
        answers(buy(1, BTC_USD, 10, 1), buy(2, BTC_USD, 10, 1), buy(3, BTC_USD, 10, 1), buy(4, BTC_USD, 10, 1));
        operate(new SetPairState(BTC_USD, PairState.HALTED));
        assertThat(attempts(1)).containsExactly("pair_halted", "pair_halted", "pair_halted", "locked 0");
        operate(new SetPairState(BTC_USD, PairState.CANCEL_ONLY));
        assertThat(attempts(2)).containsExactly("pair_cancel_only", "pair_cancel_only", "pair_cancel_only", "locked 0");
        operate(new SetPairState(BTC_USD, PairState.POST_ONLY));
        assertThat(attempts(3)).containsExactly("pair_post_only", "locked 10", "pair_post_only", "locked 0");
        operate(new SetPairState(BTC_USD, PairState.OPEN));
        operate(new SetFrozen(ANN, true));
        assertThat(attempts(4)).containsExactly("account_frozen", "account_frozen", "account_frozen", "locked 0");
        assertThat(transfer("frozen", new Row(ANN, USD, -1), new Row(ANN, USD, 1), new Row(BOB, ETH, -1)))
                .isEqualTo(new Reply.Transferred(
                        1, 3, 0, List.of(new Reply.Transferred.Failure(0, Reason.ACCOUNT_FROZEN))));
        operate(new SetFrozen(ANN, false));
        assertThat(answers(buy(9, BTC_USD, 10, 1))).containsExactly("locked 10");
    }

    @Test
    void onlyAnOperatorWithdrawsInAHaltAndOnlyInThatOfARestore() {
        Reply halted = new Reply.Failed(1, Reason.VENUE_HALTED);
        Row out = new Row(ANN, USD, -1);
        Listing restored = venue.listing.with(venue.listing.standing().with(new History(7, 0), History.Cause.RESTORE));
        group.leadership.configure(new SetHalted(true).applyTo(FakeVenue.venue(2, restored)));
        operate(new SetFrozen(BOB, true));
        group.failOver();
        FakeClient bank = new FakeClient(venue, 0, new Key("bank", "", Key.Access.TRANSFER, 0, Long.MAX_VALUE), 1);

        assertThat(bank.ask(new Call.Transfers(1, "new", "hash", 0, List.of(out))))
                .isEqualTo(halted);
        assertThat(transfer("undone", out)).isEqualTo(new Reply.Transferred(1, 1, 0, List.of(), 0, false, true));

        operate(new SetHalted(false));
        operate(new SetHalted(true));
        assertThat(transfer("later", out)).isEqualTo(halted);
    }

    @Test
    void aPairThatAnEarlierReleaseListedWithOverchargingFeesTakesOnlyCancelsUntilTheyAreRepaired() {
        answers(buy(1, ETH_USD, 10, 1));
        List<Asset> assets = new ArrayList<>(venue.listing.assets());
        assets.set(ETH, new Asset(ETH, "ETH", 0));
        group.leadership.configure(FakeVenue.venue(2, new Listing(1, FakeVenue.SHARDS, assets, venue.listing.pairs())));
        assertThat(answers(
                        buy(2, ETH_USD, 10, 1),
                        replace(3, ETH_USD, 1, 11, 1),
                        cancel(4, ETH_USD, 1),
                        buy(5, BTC_USD, 1, 1)))
                .containsExactly("pair_cancel_only", "pair_cancel_only", "locked 0", "locked 1");
        operate(new SetFees(ETH_USD, 0, 0));
        assertThat(answers(buy(6, ETH_USD, 10, 1))).containsExactly("locked 10");
    }

    @Test
    void anUnfreezeAtOnceStillCancelsTheEarlierOrdersAndNoLaterOneOnAnyLeader() {
        answers(buy(1, BTC_USD, 10, 1), buy(2, ETH_USD, 10, 1));
        client.call(new Call.Operate(1, 50, new SetFrozen(ANN, true)));
        client.call(new Call.Operate(2, 51, new SetFrozen(ANN, false)));
        long early = client.send(buy(3, BTC_USD, 10, 1));
        venue.seal(0);
        assertThat(client.answer(early)).isEqualTo("results_pending");
        failOver();
        assertThat(openIds()).isEmpty();

        assertThat(answers(buy(4, BTC_USD, 10, 1))).containsExactly("locked 10");
        failOver();
        assertThat(openIds()).containsExactly(4L);
    }

    @Test
    void freezingCancelsOpenOrdersEvenIfTheLeaderDiesFirst() {
        answers(buy(1, BTC_USD, 10, 1), buy(2, ETH_USD, 10, 1), sell(1, BTC_USD, 20, 1));
        client.call(new Call.Operate(1, 50, new SetFrozen(ANN, true)));
        venue.seal(0);
        group.failOver();
        venue.run();
        assertThat(venue.balance(ANN, USD).locked()).isZero();
        assertThat(venue.balance(BOB, FakeVenue.BTC).locked()).isEqualTo(1);
    }

    @Test
    void newFeesApplyToRestingOrders() {
        answers(sell(1, BTC_USD, 100, 5));
        operate(new SetFees(BTC_USD, 100, 0));
        answers(buy(1, BTC_USD, 100, 5));
        assertThat(venue.balance(BOB, USD).available()).isEqualTo(495);
    }

    @Test
    void aTradeIsReversedOnceAndOnlyWhenTheMoneyIsThere() {
        answers(sell(1, ETH_USD, 50, 10), buy(1, ETH_USD, 50, 10));
        answers(new Request().limit(ANN, 2, ETH_USD, Side.SELL, TimeInForce.GTC, 90, 1));
        assertThat(operate(REVERSAL)).isEqualTo("account 1 does not have 0.00000099 ETH available");
        answers(cancel(3, ETH_USD, 2));
        assertThat(operate(REVERSAL)).isEmpty();
        group.failOver();
        assertThat(operate(REVERSAL)).isEqualTo("the trade has already been reversed");
        assertThat(venue.balances().stream()
                        .filter(row -> row.total() != 0)
                        .map(row -> row.account() + ":" + row.total()))
                .containsExactly("1:1000", "2:1000", "2:1000");
    }

    @Test
    void badListingsAreDeclined() {
        assertThat(operate(new ListAsset("usd", 2))).contains("already listed");
        assertThat(operate(new ListAsset("=SUM(A1)", 2))).contains("a name has");
        assertThat(operate(new ListAsset("SOL", 19))).contains("decimals");
        assertThat(operate(new ListPair(new Pair(0, "X", ETH, 3, 1, 1, 0, 0, 0, 0))))
                .contains("listed assets");
        assertThat(operate(new ListPair(new Pair(0, "X", ETH, USD, 3, 1, 0, 0, 0, 0))))
                .contains("decimal numbers");
        assertThat(operate(new SetFees(3, 1, 1))).contains("no pair");
        assertThat(operate(new SetFees(BTC_USD, 10_001, 1))).contains("basis points");
        assertThat(group.machine().venue()).isEqualTo(FakeVenue.venue(1, venue.listing));
    }

    @Test
    void whileAPartitionForksAnAccountThatMovesIsRefusedAndNotRejected() {
        FakeVenue split = new FakeVenue(1, Limits.DEFAULT);
        FakeClient stray = forking(split);
        Request cancel = cancel(2, BTC_USD, 1);
        stray.send(cancel);
        split.run();

        assertThat(stray.answer(cancel.number)).containsIgnoringCase("shard_recovering");
    }

    @Test
    void whileAPartitionForksListingsAndCallsAboutAnAccountThatMovesAreRefused() {
        FakeVenue split = new FakeVenue(1, Limits.DEFAULT);
        FakeClient stray = forking(split);

        assertThat(List.<Call>of(
                        new Call.ReadBalances(1, ANN),
                        new AccountCall.ReadFate(1, ANN, 1),
                        new Call.ListBalances(1, 0),
                        new Call.ListOrders(1, 0)))
                .map(stray::ask)
                .containsOnly(new Reply.Failed(1, Reason.SHARD_RECOVERING));
    }

    @Test
    void onlyTheLatestDecisionsAreRemembered() {
        Decisions decisions = new Decisions(new Memory(), _ -> false);
        for (int id = 0; id <= Decisions.REMEMBERED; id++) {
            decisions.remember(7, id, id + 2L);
        }
        assertThat(decisions.find(7, 0)).isEqualTo(Decisions.UNDECIDED);
        assertThat(decisions.find(7, 1)).isEqualTo(3);
    }

    /** An order, a post-only order, a replace and a cancel. */
    private List<String> attempts(long target) {
        long id = 100 * target;
        Request postOnly = buy(id + 1, BTC_USD, 10, 1);
        postOnly.tif = TimeInForce.POST_ONLY;
        return answers(
                buy(id, BTC_USD, 10, 1),
                postOnly,
                replace(id + 2, BTC_USD, target, 11, 1),
                cancel(id + 3, BTC_USD, target));
    }

    /** It has just frozen as many accounts as its pace and its rate allow. */
    private FakeClient firmAtItsPace(int requestsPerSecond) {
        Key wide = new Key(
                "wide",
                Key.hash("secret"),
                Key.Access.RISK,
                1,
                Long.MAX_VALUE,
                new Allowance(requestsPerSecond, 0),
                false);
        operate(new IssueKey(wide));
        for (int account = 100; account < 150; account++) {
            ask(wide, new SetFrozen(account, true));
        }
        return new FakeClient(venue, 0, wide, 1);
    }

    /** Returns why it was declined, or nothing. */
    private String operate(Operation operation) {
        return operate(FakeVenue.OPERATOR, operation);
    }

    private String operate(Key key, Operation operation) {
        return ((Reply.Decided) ask(key, operation)).whyDeclined();
    }

    private Reply ask(Key key, Operation operation) {
        return new FakeClient(venue, 0, key, 1).ask(new Call.Operate(1, ++lastId, operation));
    }

    private static FakeClient forking(FakeVenue whole) {
        FakeClient client = FakeClient.attached(whole, 0, FakeVenue.OPERATOR, 5);
        Venue before = FakeVenue.venue(2, whole.listing);
        Split split = new Split(1, 0, List.of(), 2).forking(List.of());
        whole.groups
                .getFirst()
                .leadership
                .configure(before.withPlacement(before.placement().with(split)));
        return client;
    }
}
