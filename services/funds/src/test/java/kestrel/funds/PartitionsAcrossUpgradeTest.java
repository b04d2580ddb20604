package kestrel.funds;

import static kestrel.funds.FakeVenue.BTC;
import static kestrel.funds.FakeVenue.BTC_USD;
import static kestrel.funds.FakeVenue.ETH;
import static kestrel.funds.FakeVenue.ETH_USD;
import static kestrel.funds.FakeVenue.USD;
import static kestrel.funds.Story.ANN;
import static kestrel.funds.Story.BOB;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import kestrel.protocol.History;
import kestrel.protocol.Ladder;
import kestrel.protocol.Listing;
import kestrel.protocol.Reason;
import kestrel.protocol.Request;
import kestrel.protocol.Rulebook;
import kestrel.protocol.TransferId;
import kestrel.protocol.Venue;
import kestrel.protocol.funds.Call;
import kestrel.protocol.funds.Call.Transfers.Row;
import kestrel.protocol.funds.Reply;
import kestrel.protocol.operate.FinalizeUpgrade;
import kestrel.protocol.operate.Operation;
import kestrel.protocol.operate.RetireBatch.Digest;
import kestrel.protocol.operate.SetHalted;
import kestrel.protocol.operate.SetWitness;
import kestrel.protocol.payout.Payout;
import kestrel.protocol.payout.PayoutRecord.Paid;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What only one partition knew under the rules of 0.7 reaches the other once the upgrade is finalized. Bob is in partition 0, and Ann in 1. */
class PartitionsAcrossUpgradeTest {
    private static final String PLACE = "/witness";

    private final FakeVenue venue = new FakeVenue(2, Limits.DEFAULT, Rulebook.V0_7);
    private final FakeWitness witness = new FakeWitness();
    private final FakeClient bob = FakeClient.attached(venue, 0, FakeVenue.OPERATOR, 7);
    private final FakeClient ann = FakeClient.attached(venue, 1, FakeVenue.OPERATOR, 8);
    private long operations;

    PartitionsAcrossUpgradeTest() {
        venue.groups.forEach(group -> group.witness = witness);
        transfer(ann, "opening", new Row(ANN, USD, 100_000));
        transfer(bob, "opening", new Row(BOB, USD, 100_000), new Row(BOB, BTC, 1000), new Row(BOB, ETH, 1000));
    }

    @AfterEach
    void endsConsistent() {
        venue.assertConsistent();
    }

    /** The longer list takes two records. */
    @ParameterizedTest
    @CsvSource({"1, true", "1, false", "5000, true"})
    void aBatchThatOnlyTheOtherPartitionPaidFromIsNotPaidAgain(int batches, boolean isRebooked) {
        restoreAfterPaying(ANN, batches);
        for (long from = isRebooked ? 1 : 0; from != 0; ) {
            from = ((Reply.Unbooked) ann.ask(new Call.Rebook(1, true, from))).next();
        }
        operate(new FinalizeUpgrade(Rulebook.V0_8.version()));
        beginRules(0);

        assertThat(transfer(bob, "file-1", new Row(BOB, USD, -400)))
                .as("before the other partition has told what it knows")
                .isEqualTo(new Reply.Failed(1, Reason.RESULTS_PENDING));

        beginRules(1);
        venue.outlastWaits();
        for (String reference : List.of("file-1", "file-" + batches)) {
            assertThat(failures(transfer(bob, reference, new Row(BOB, USD, -400))))
                    .containsExactly(Reason.TOO_OLD);
        }
        assertThat(failures(transfer(bob, "another", new Row(BOB, USD, -1)))).isEmpty();
        assertThat(venue.balance(BOB, USD).total()).isEqualTo(99_999);
    }

    @Test
    void aPartitionThatBeginsTheRulesLateStillHearsOfSuchABatch() {
        restoreAfterPaying(BOB, 1);
        bob.ask(new Call.Rebook(1, true, 0));
        operate(new FinalizeUpgrade(Rulebook.V0_8.version()));
        beginRules(0);
        venue.outlastWaits();
        venue.outlastWaits();

        beginRules(1);
        venue.outlastWaits();

        assertThat(failures(transfer(ann, "file-1", new Row(ANN, USD, -400)))).containsExactly(Reason.TOO_OLD);
    }

    /** Partition 1 is given no turn while the fills come, as if it were away. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void anEarlierLimitByValueTripsWhileItsPartitionIsAway(boolean ownerBeginsFirst) {
        quoteTwoShardsUnderALimitOf30();
        operate(new FinalizeUpgrade(Rulebook.V0_8.version()));
        if (ownerBeginsFirst) {
            beginRules(1);
            beginRules(0);
        } else {
            beginRules(0);
            beginRules(1);
        }

        bob.send(Story.sell(1, BTC_USD, 10, 2));
        bob.send(Story.sell(2, ETH_USD, 10, 1));
        runOnlyPartition0();
        bob.send(Story.sell(3, ETH_USD, 10, 1));
        runOnlyPartition0();

        venue.run();
        assertThat(venue.balance(ANN, ETH).total()).as("one lot, less the fee").isBetween(9L, 10L);
    }

    @Test
    void aPartitionThatLosesItsLeaderBeforeItHasTheRulesStillHearsOfAnEarlierLimit() {
        bob.send(new Request().protectByValue(BOB, 1, BTC_USD, 30, 1000));
        operate(new FinalizeUpgrade(Rulebook.V0_8.version()));
        venue.groups.getFirst().othersLackTheVenue = true;
        beginRules(0);
        venue.groups.get(1).failOver();

        beginRules(1);
        venue.groups.getFirst().othersLackTheVenue = false;
        venue.advanceMillis(1);
        venue.run();

        assertThat(venue.groups
                        .get(1)
                        .machine()
                        .state()
                        .quotes
                        .othersValues
                        .sums
                        .isCounting(BOB, USD))
                .isTrue();
    }

    @Test
    void anEarlierLimitByValueKeepsItsFillsThroughTheUpgrade() {
        quoteTwoShardsUnderALimitOf30();
        bob.send(Story.sell(1, BTC_USD, 10, 2));
        venue.run();
        operate(new FinalizeUpgrade(Rulebook.V0_8.version()));
        beginRules(0);
        beginRules(1);

        bob.send(Story.sell(2, BTC_USD, 10, 1));
        bob.send(Story.sell(3, BTC_USD, 10, 1));
        venue.run();

        assertThat(venue.balance(ANN, BTC).total()).isEqualTo(3);
    }

    private void quoteTwoShardsUnderALimitOf30() {
        ann.send(new Request().protectByValue(ANN, 1, BTC_USD, 30, 1000));
        ann.send(
                new Request().quote(ANN, 2, BTC_USD, Ladder.builder().bid(10, 5).build()));
        ann.send(
                new Request().quote(ANN, 3, ETH_USD, Ladder.builder().bid(10, 5).build()));
        venue.run();
    }

    private void runOnlyPartition0() {
        for (int round = 0; round < 3; round++) {
            venue.turn(0);
            for (int shard = 0; shard < FakeVenue.SHARDS; shard++) {
                venue.match(shard);
                venue.feedResults(0, shard, Integer.MAX_VALUE);
            }
        }
    }

    /** The undone history paid one unit to the account from each of the batches file-1, file-2 and so on. */
    private void restoreAfterPaying(long account, int batches) {
        operate(new SetWitness(PLACE, 0));
        passVenueOn();
        Venue last = current();
        Listing restored =
                last.listing().with(last.listing().standing().with(new History(7, 0), History.Cause.RESTORE));
        venue.groups
                .getFirst()
                .leadership
                .configure(new SetHalted(true)
                        .applyTo(last.withListing(restored))
                        .owingFence(true)
                        .nextVersion());
        venue.seal(0);
        passVenueOn();
        List<Payout> paid = LongStream.rangeClosed(1, batches)
                .mapToObj(count -> new Payout(
                        new TransferId(0, venue.listing.partitionOf(account), 10 + count),
                        account,
                        1,
                        0,
                        new Payout.Source(venue.listing.assets().get(USD), "file-" + count, Digest.of("hash"), "bank")))
                .toList();
        witness.append(PLACE, new Paid(0, paid));
        operate(new SetHalted(false));
        passVenueOn();
        venue.outlastWaits();
    }

    private void operate(Operation operation) {
        Call call = new Call.Operate(1, ++operations, operation);
        assertThat(IntStream.range(0, 5)
                        .mapToObj(_ -> bob.ask(call))
                        .filter(Reply.Decided.class::isInstance)
                        .map(reply -> ((Reply.Decided) reply).whyDeclined())
                        .findFirst())
                .contains("");
    }

    private void beginRules(int partition) {
        if (partition != 0) {
            passVenueOn();
        }
        venue.groups.get(partition).leadership.onEmptyBatch();
        venue.run();
    }

    private void passVenueOn() {
        venue.groups.get(1).leadership.configure(current());
        venue.run();
    }

    private Venue current() {
        return Objects.requireNonNull(venue.groups.getFirst().machine().venue());
    }

    /** The answer once every wait is over. */
    private Reply transfer(FakeClient client, String reference, Row... rows) {
        client.replies.clear();
        client.call(new Call.Transfers(1, reference, "hash", 0, List.of(rows)));
        venue.run();
        venue.outlastWaits();
        venue.run();
        return client.replies.removeFirst();
    }

    private static List<Reason> failures(Reply reply) {
        return ((Reply.Transferred) reply)
                .failures().stream().map(Reply.Transferred.Failure::reason).toList();
    }
}
