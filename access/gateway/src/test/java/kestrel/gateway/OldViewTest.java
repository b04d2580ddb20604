package kestrel.gateway;

import static kestrel.gateway.Rig.buy;
import static kestrel.gateway.Rig.sell;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import kestrel.client.ClientOptions;
import kestrel.protocol.Key;
import kestrel.protocol.Listing;
import kestrel.protocol.Placement;
import kestrel.protocol.Stamp;
import kestrel.protocol.Transfer;
import kestrel.protocol.Venue;
import kestrel.protocol.client.Accounts;
import kestrel.protocol.client.Notice;
import kestrel.protocol.client.ReportCursor;
import org.junit.jupiter.api.Test;

/** A gateway that lacks a part of the present gives no cursor or answer that rests on that part. */
class OldViewTest {
    private static final int SHARD = 1;

    private final Rig rig = new Rig();

    @Test
    void aCursorFromAShardsOutageBringsThatShardsLaterFills() {
        rig.venue.match(buy(1, 9, SHARD));
        restartGateway().lostShards.add(SHARD);
        Rig.User first = rig.connect(ownerAt(0));
        ReportCursor cursor = first.client.cursor();
        first.client.close();
        rig.venue.match(sell(2, 1, SHARD));
        rig.run(20);
        Rig.User again = rig.connect(ownerAt(1).from(cursor));
        again.finish();

        assertThat(again.story()).containsExactly("9 fill", "9 done filled");
    }

    @Test
    void aNewStreamDoesNotStartAtTheOldPlaceOfAShardThatItsGatewayIsCutFrom() {
        rig.venue.match(buy(1, 9, SHARD));
        rig.run(20);
        rig.backends[0].lostShards.add(SHARD);
        rig.venue.match(sell(2, 1, SHARD));
        rig.run(20);
        Rig.User user = rig.connect(ownerAt(0));
        rig.backends[0].lostShards.clear();
        rig.venue.match(buy(1, 10, SHARD));
        user.finish();

        assertThat(user.story()).containsExactly("10 accepted", "10 resting");
    }

    @Test
    void aFirstCursorHasAStampForEveryLog() {
        restartGateway().stampsUnknown = true;
        ReportCursor cursor = rig.connect(ownerAt(0)).client.cursor();

        assertThat(IntStream.rangeClosed(0, cursor.transferLane()).mapToLong(cursor::stamp))
                .doesNotContain(0L);
    }

    @Test
    void aStreamFromAListOfOrdersGetsAPlaceInATransferLaneThatIsAway() {
        ReportCursor listed = cursorOfAList();
        restartGateway().lostShards.add(listed.transferLane());
        ReportCursor told = rig.connect(ownerAt(0).from(listed)).client.cursor();

        assertThat(told.stamp(told.transferLane())).isPositive();
    }

    /** A WebSocket holds its reports until it is ready, and then connects again for those that it has skipped. */
    @Test
    void aStreamFromAListThatIsAheadOfItsGatewayMissesNoNoticeOnceItIsReady() {
        rig.backends[1].lostShards.add(SHARD);
        rig.venue.match(buy(1, 9, SHARD));
        rig.run(20);
        Rig.User user = rig.new User(ownerAt(1).from(cursorOfAList()));
        user.client.holdReports(true);
        rig.run(20);
        rig.venue.announce(lane -> lane.transfer(new Transfer().set(1, 0, 1)));
        rig.run(20);
        assertThat(user.client.isReady()).isFalse();
        rig.backends[1].lostShards.clear();
        rig.await(user.client::isReady);

        rig.venue.announce(lane -> lane.transfer(new Transfer().set(1, 0, 2)));
        Notice afterReady = new Notice.Transferred(Stamp.micros(rig.venue.stamp()), 1, 0, 2, "");
        rig.run(20);
        user.client.holdReports(false);
        user.finish();

        assertThat(user.notices).containsOnlyOnce(afterReady);
    }

    private ReportCursor cursorOfAList() {
        ReportCursor whole = rig.connect(ownerAt(0)).client.cursor();
        ReportCursor listed = new ReportCursor(whole.shards());
        IntStream.range(0, whole.shards())
                .forEach(shard -> listed.advance(shard, whole.position(shard), whole.chain(shard)));
        return listed;
    }

    @Test
    void aCursorOfAnEarlierReleaseThatLacksAShardIsOfferedAGapThere() {
        ReportCursor whole = rig.connect(ownerAt(0)).client.cursor();
        ReportCursor lacking = new ReportCursor(whole.shards());
        IntStream.rangeClosed(0, whole.shards())
                .filter(place -> place != SHARD)
                .forEach(place -> lacking.advance(place, whole));
        rig.venue.match(buy(1, 9, SHARD));
        rig.run(20);

        assertThat(rig.connect(ownerAt(0).from(lacking)).failure()).isEqualTo("cursor_expired");
    }

    @Test
    void aLeaderThatCommitsNothingCannotMakeANewKeyBad() {
        rig.backends[0].venueHeld = true;
        rig.backends[0].repliesHeld = true;
        Key issued = new Key("new", Key.hash("secret"), Key.Access.TRADE, 1, 1);
        rig.venue.venue = FakeVenue.venue(2, List.of(issued));
        Rig.User user = rig.new User(new ClientOptions(List.of(Rig.ADDRESSES.getFirst()), "new", "secret"));
        rig.run(5000);

        assertThat(user.client.failure()).isNull();
        rig.backends[0].venueHeld = false;
        rig.backends[0].repliesHeld = false;
        rig.await(user.client::isReady);
    }

    @Test
    void noReportNamesAPairThatItsClientHasNotBeenToldOf() {
        Venue whole = rig.venue.venue;
        Listing all = whole.listing();
        Listing fewer = new Listing(
                all.partitions(), all.shards(), all.assets(), all.pairs().subList(0, 2));
        rig.venue.venue = new Venue(2, fewer, whole.keys(), new Placement(List.of()));
        rig.run(20);
        Rig.User user = rig.connect(ownerAt(0));
        rig.backends[0].venueHeld = true;
        rig.venue.venue = FakeVenue.venue(3, whole.keys());
        rig.venue.match(buy(1, 1, 2));
        rig.run(500);

        assertThat(user.reports).isEmpty();
        rig.backends[0].venueHeld = false;
        user.finish();
        assertThat(user.story()).containsExactly("1 accepted", "1 resting");
    }

    @Test
    void anotherPartitionConfirmsTheChangesThatAreDoneButNoMore() {
        rig.backends[0].absentPartition = 0;

        assertThat(answerOf(rig.gateways[0]::confirmDoneChanges)).isTrue();
        assertThat(answerOf(rig.gateways[0]::confirmVenue)).isFalse();
    }

    @Test
    void aLeaseAloneConfirmsNoChanges() {
        rig.backends[0].fundsCut = true;
        assertThat(answerOf(rig.gateways[0]::confirmDoneChanges)).isFalse();
        assertThat(rig.gateways[0].holdsLease()).isTrue();
    }

    @Test
    void norDoesAPartitionThatSeemsToBeReachedAndSaysNothing() {
        rig.backends[0].absentPartition = 0;
        rig.backends[0].repliesHeld = true;
        assertThat(answerOf(rig.gateways[0]::confirmDoneChanges)).isFalse();
    }

    private boolean answerOf(Consumer<Consumer<Boolean>> question) {
        CompletableFuture<Boolean> answer = new CompletableFuture<>();
        question.accept(answer::complete);
        rig.await(answer::isDone);
        return answer.join();
    }

    private FakeBackend restartGateway() {
        rig.gatewayHost(0).kill();
        rig.startGateway(0);
        return rig.backends[0];
    }

    private static ClientOptions ownerAt(int gateway) {
        return Rig.optionsFor(gateway).accounts(Accounts.range(1, 1));
    }
}
