package kestrel.gateway;

import static kestrel.gateway.Rig.buy;
import static kestrel.gateway.Rig.sell;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import kestrel.client.Checkpoint;
import kestrel.client.ClientOptions;
import kestrel.client.Event;
import kestrel.client.Report;
import kestrel.client.TransferBatch;
import kestrel.protocol.Encoder;
import kestrel.protocol.Reason;
import kestrel.protocol.Request;
import kestrel.protocol.ResultWriter;
import kestrel.protocol.Side;
import kestrel.protocol.client.Accounts;
import kestrel.protocol.client.ReportCursor;
import kestrel.protocol.funds.Balance;
import kestrel.protocol.funds.Call;
import kestrel.protocol.funds.Reply;
import org.junit.jupiter.api.Test;

/** Requests, answers and calls, from the client library through a gateway. */
class SessionTest {
    private final Rig rig = new Rig();

    @Test
    void aRequestGetsThroughAQueueThatIsLongerThanTheClientsPatience() {
        Rig.User user = rig.connect(Rig.optionsFor(0));
        rig.backends[0].queueNanos = 7_000_000_000L;

        user.send(buy(1, 1, 0));

        user.finish();
        assertThat(user.story()).containsExactly("1 accepted", "1 resting");
    }

    @Test
    void aProbeFindsThatAFirstAttachWasLostUnnoticed() {
        rig.backends[0].losesMessages = true;
        Rig.User user = rig.new User(Rig.optionsFor(0));
        rig.run(1000);

        rig.backends[0].losesMessages = false;

        rig.await(user.client::isReady);
    }

    @Test
    void aProbeFindsThatALaterAttachAndItsRequestsWereLostUnnoticed() {
        Rig.User user = rig.connect(Rig.optionsFor(0));
        rig.backends[0].losesMessages = true;
        rig.backends[0].changeLeader();
        user.send(buy(1, 1, 0));
        rig.run(4000);

        rig.backends[0].losesMessages = false;

        user.finish();
        assertThat(user.story()).containsExactly("1 accepted", "1 resting");
    }

    @Test
    void aCallThatIsRefusedAgainAndAgainComesBackEverMoreRarely() {
        Rig.User user = rig.connect(Rig.optionsFor(0));
        rig.venue.callsToRefuse = 100;

        var balances = user.client.balances(1);
        rig.run(5000);

        assertThat(100 - rig.venue.callsToRefuse).isBetween(20, 45);
        assertThat(balances).isNotDone();
    }

    @Test
    void aMassCancelsOwnDoneIsItsLastResult() {
        Rig.User user = rig.connect(Rig.optionsFor(0).accounts(Accounts.none()));

        user.send(new Request().massCancel(1, 1, 0));

        user.finish();
        assertThat(user.of(Event.DONE)).singleElement().matches(done -> done.firstResult && done.lastResult);
    }

    /** As when an order has tripped the breaker, and spends an entry on joining the auction. */
    @Test
    void aPieceWithNoEventDoesNotMarkAnotherRequestAsContinued() {
        Rig.User user = rig.connect(Rig.optionsFor(0));
        Encoder piece = new Encoder();
        ResultWriter results = new ResultWriter().wrap(piece);
        results.continued(buy(1, 1, 0), 1);
        results.putOff(true);
        rig.venue.append(0, piece);
        rig.run(50);

        user.send(buy(1, 2, 1));

        user.finish();
        assertThat(user.of(Event.RESTING)).singleElement().matches(resting -> !resting.continued);
    }

    @Test
    void aTradeIsReportedToBothSidesWithEveryColumn() {
        Rig.User maker = rig.connect(Rig.options().accounts(Accounts.range(1, 1)));
        Rig.User taker = rig.connect(Rig.optionsFor(1).accounts(Accounts.modulo(2, 0)));
        maker.send(buy(1, 10, 2));
        maker.finish();
        taker.send(sell(2, 20, 2));
        taker.finish();
        maker.finish();

        assertThat(maker.story()).containsExactly("10 accepted", "10 resting", "10 fill", "10 done filled");
        assertThat(taker.story()).containsExactly("20 accepted", "20 fill", "20 done filled");
        assertThat(maker.reports.get(0).locked).isEqualTo(5);
        assertThat(maker.reports.get(2))
                .extracting(
                        "account", "pair", "pairSeq", "side", "price", "quantity", "tradeSeq", "maker", "fee", "own")
                .containsExactly(1L, 2, 2L, Side.BUY, 100L, 5L, 1L, true, 1L, false);
        assertThat(taker.reports.get(1))
                .extracting("account", "side", "price", "maker", "fee", "tag", "firstResult")
                .containsExactly(2L, Side.SELL, 100L, false, 2L, 20L, true);
        assertThat(taker.reports.get(2).firstResult).isFalse();
    }

    @Test
    void acceptedComesOnceWhicheverSourceIsFirst() {
        Rig.User user = rig.connect(Rig.options());
        rig.backends[0].repliesHeld = true;
        user.send(buy(1, 1, 0));
        rig.run(20);
        assertThat(user.story()).containsExactly("1 accepted", "1 resting");

        rig.backends[0].repliesHeld = false;
        rig.backends[0].reportsHeld = true;
        user.send(buy(1, 2, 0));
        rig.run(20);
        assertThat(user.story()).containsExactly("1 accepted", "1 resting", "2 accepted");

        rig.backends[0].reportsHeld = false;
        user.finish();
        assertThat(user.story()).containsExactly("1 accepted", "1 resting", "2 accepted", "2 resting");
    }

    @Test
    void aReplaceThatLocksMoreSaysOfWhichSide() {
        Rig.User user = rig.connect(Rig.options());
        rig.backends[0].reportsHeld = true;
        user.send(new Request().replace(1, 2, 0, 1, 100, 7));
        rig.run(20);
        rig.backends[0].reportsHeld = false;
        user.finish();

        assertThat(user.story()).containsExactly("2 accepted", "2 done too_late");
        assertThat(user.client.markets().lockedText(user.reports.getFirst())).isEqualTo("7");
    }

    @Test
    void anotherKeysAccountIsNeitherTradedNorReported() {
        Rig.User user = rig.connect(Rig.options());
        rig.venue.match(buy(5000, 9, 0));
        user.send(buy(5001, 1, 0), buy(FakeVenue.POOR_ACCOUNT, 2, 0), sell(1, 3, 0));
        user.finish();

        assertThat(user.story())
                .containsExactlyInAnyOrder(
                        "1 rejected forbidden",
                        "2 rejected insufficient_funds",
                        "3 accepted",
                        "3 fill",
                        "3 done filled");
    }

    @Test
    void aFullWindowTurnsOffersDown() {
        Rig.User user = rig.connect(Rig.options().window(2));
        assertThat(List.of(user.offer(buy(1, 1, 0)), user.offer(buy(1, 2, 0)), user.offer(buy(1, 3, 0))))
                .containsExactly(true, true, false);
        user.finish();
        assertThat(user.offer(buy(1, 3, 0))).isTrue();
    }

    @Test
    void aRequestWaitingForAStoppedShardBlocksNoOther() {
        Rig.User user = rig.connect(Rig.optionsFor(0).window(4));
        rig.backends[0].lostShards.add(0);
        user.send(buy(1, 1000, 0));
        for (int id = 1; id <= 50; id++) {
            user.send(buy(1, id, 1));
            rig.await(() -> user.client.outstanding() == 1);
        }
        rig.backends[0].lostShards.clear();
        user.finish();

        assertThat(user.reports.getLast()).extracting("tag", "firstResult").containsExactly(1000L, true);
        assertThat(user.of(Event.ACCEPTED)).hasSize(51);
    }

    @Test
    void aFreshClientMissesNoEventOfAShardThatItsGatewayHasNeverReached() {
        rig.venue.match(buy(1, 9, 1));
        rig.gatewayHost(0).kill();
        rig.startGateway(0);
        rig.backends[0].lostShards.add(1);
        Rig.User user = rig.connect(Rig.optionsFor(0));
        user.send(buy(1, 1, 1), buy(1, 2, 0));
        rig.run(20);
        rig.backends[0].lostShards.clear();
        user.finish();

        assertThat(user.story())
                .containsExactlyInAnyOrder("1 accepted", "1 resting", "2 accepted", "2 resting")
                .containsSubsequence("1 accepted", "1 resting")
                .containsSubsequence("2 accepted", "2 resting");
        assertThat(rig.venue.accepted).extracting("clientOrderId").containsExactly(9L, 1L, 2L);
    }

    @Test
    void aRestartedClientGoesOnFromItsCheckpoint() {
        Rig.User first = rig.connect(Rig.options());
        first.send(buy(1, 1, 0));
        first.finish();
        first.send(buy(1, 2, 0));
        byte[] saved = first.client.checkpoint().toBytes();
        first.send(buy(1, 3, 0));
        first.finish();
        first.host.kill();

        Rig.User second = rig.connect(Rig.optionsFor(1).resume(Checkpoint.fromBytes(saved)));
        second.send(buy(1, 4, 0));
        second.finish();

        assertThat(second.of(Event.ACCEPTED)).extracting("tag").containsExactlyInAnyOrder(2L, 0L, 4L);
        assertThat(second.of(Event.RESTING)).extracting("clientOrderId").containsExactly(2L, 3L, 4L);
        assertThat(rig.venue.accepted).extracting("clientOrderId").containsExactly(1L, 2L, 3L, 4L);
    }

    @Test
    void aSessionThatIsTakenOverStopsItsOldClient() {
        Rig.User first = rig.connect(Rig.options());
        Rig.User second = rig.connect(Rig.options().resume(first.client.checkpoint()));
        first.send(buy(1, 1, 0));

        assertThat(first.failure()).isEqualTo("session_taken");
        assertThat(second.client.isReady()).isTrue();
        assertThat(rig.venue.accepted).isEmpty();
    }

    @Test
    void oneCheckpointCanBeResumedAgainUnderAnEarlierClock() {
        Checkpoint saved = rig.connect(Rig.options()).client.checkpoint();
        rig.run(5000);
        rig.connect(Rig.options().resume(saved));
        rig.world.host("client-2").jumpWallClock(Duration.ofHours(-1));
        assertThat(rig.connect(Rig.options().resume(saved)).client.isReady()).isTrue();
    }

    @Test
    void aRequestOfAForgottenSessionIsUnknownAndNeverRefused() {
        Rig.User user = rig.connect(Rig.options().accounts(Accounts.none()));
        rig.backends[0].repliesHeld = true;
        user.send(buy(1, 1, 0));
        rig.run(10);
        rig.venue.evictSessions();
        rig.backends[0].changeLeader();
        rig.backends[0].repliesHeld = false;

        assertThat(user.failure()).isEqualTo("session_expired");
        assertThat(user.story()).containsExactly("1 unknown");
        assertThat(rig.venue.accepted).hasSize(1);
    }

    @Test
    void syncWaitsForMakerFillsCausedThroughAnotherGateway() {
        Rig.User maker = rig.connect(Rig.optionsFor(0).accounts(Accounts.range(1, 1)));
        Rig.User taker = rig.connect(Rig.optionsFor(1).accounts(Accounts.range(2, 2)));
        maker.send(buy(1, 1, 0));
        maker.finish();
        rig.backends[0].reportsHeld = true;
        taker.send(sell(2, 2, 0));
        taker.finish();

        CompletableFuture<List<Report>> fills = maker.client.sync().thenApply(_ -> maker.of(Event.FILL));
        rig.run(2000);
        assertThat(fills).isNotDone();
        rig.backends[0].reportsHeld = false;
        assertThat(maker.get(fills)).hasSize(1);
    }

    @Test
    void aQuietClientsCursorHasPassedWhatItsSyncWaitedFor() {
        Rig.User quiet = rig.connect(Rig.optionsFor(0).accounts(Accounts.range(1, 1)));
        rig.venue.match(buy(2, 1, 0));

        ReportCursor synced = quiet.get(
                quiet.client.sync().thenApply(_ -> quiet.client.cursor().copy()));
        assertThat(synced.position(0)).isEqualTo(rig.venue.logs.getFirst().end);
    }

    @Test
    void callsAreRetriedPagedAndFailedWithTheirReason() {
        Rig.User user = rig.connect(Rig.options().callTimeout(Duration.ofSeconds(2)));
        rig.venue.callsToRefuse = 3;
        assertThat(user.get(user.client.balances(7))).containsExactly(new Balance(7, 1, 500, 0, 0));

        List<Balance> rows = new ArrayList<>();
        user.get(user.client.listBalances(rows::add));
        assertThat(rows).hasSize(6).doesNotHaveDuplicates();

        assertThatThrownBy(() -> user.get(user.client.listOrders(_ -> {}))).hasMessageContaining("forbidden");
        rig.venue.callsToRefuse = Integer.MAX_VALUE;
        assertThatThrownBy(() -> user.get(user.client.balances(7)))
                .hasMessageContainingAll("timed_out", "results_pending");
    }

    @Test
    void aCallFollowsItsAccountToANewPartition() {
        Rig.User user = rig.connect(Rig.options().callTimeout(Duration.ofSeconds(2)));
        CompletableFuture<List<Balance>> read = user.client.balances(2);
        rig.venue.split();

        assertThat(user.get(read)).containsExactly(new Balance(2, 1, 500, 0, 0));
    }

    @Test
    void aListingThatSpansASplitFails() {
        Rig.User user = rig.connect(Rig.options());
        CompletableFuture<Void> listing = user.client.listBalances(row -> {
            if (row.account() == 0 && row.asset() == 0) {
                rig.venue.split();
            }
        });

        assertThatThrownBy(() -> user.get(listing)).hasMessageContaining("added during the listing");
    }

    @Test
    void aTransferBatchSurvivesItsGatewayAndNamesFailedRowsByIndex() {
        List<Call.Transfers.Row> rows = IntStream.range(0, 50_000)
                .mapToObj(i -> new Call.Transfers.Row(i + 1, 0, i == 33_333 ? -1 : 1))
                .toList();
        Rig.User user = rig.connect(new ClientOptions(Rig.ADDRESSES, "operator", "secret"));
        CompletableFuture<TransferBatch.Result> result = user.client.transfer(new TransferBatch("b", rows), _ -> {});
        rig.await(() -> rig.venue.moved.size() > 10_000);
        rig.gatewayHost(0).kill();

        assertThat(user.get(result).failures())
                .containsExactly(new Reply.Transferred.Failure(33_333, Reason.INSUFFICIENT_FUNDS));
        assertThat(new HashSet<>(rig.venue.moved)).hasSize(rows.size());
        assertThat(user.get(user.client.transfer(new TransferBatch("b", rows), _ -> {}))
                        .repeated())
                .isEqualTo(rows.size());
    }
}
