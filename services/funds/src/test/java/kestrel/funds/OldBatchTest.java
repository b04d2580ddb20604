package kestrel.funds;

import static kestrel.funds.FakeVenue.USD;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import java.util.List;
import kestrel.protocol.Listing;
import kestrel.protocol.Reason;
import kestrel.protocol.funds.Call;
import kestrel.protocol.funds.Call.Transfers.Row;
import kestrel.protocol.funds.Reply;
import kestrel.protocol.funds.Reply.Transferred.Failure;
import kestrel.protocol.operate.RetireBatch;
import kestrel.protocol.operate.RetireBatch.Digest;
import kestrel.state.RetiredBatches;
import kestrel.state.RetiredBatches.Retirements;
import org.junit.jupiter.api.Test;

/** Batches that funds has retired to the ledger. */
class OldBatchTest extends Story {
    private static final int HELD = 4;
    private static final List<Row> ROWS = List.of(new Row(ANN, USD, 5), new Row(ANN, USD, -1006), new Row(ANN, USD, 7));
    private static final List<Failure> FAILED = List.of(new Failure(1, Reason.INSUFFICIENT_FUNDS));
    private static final Reply PENDING = new Reply.Failed(1, Reason.RESULTS_PENDING);

    private int named;

    OldBatchTest() {
        super(Limits.DEFAULT.withTransferRecords(HELD));
    }

    @Test
    void anOldBatchGetsItsFirstAnswerEveryTime() {
        send("old", "hash", ROWS);
        for (int round = 0; round < 3; round++) {
            crowdOut();
            group.failOver();
            assertThat(send("old", "other", ROWS)).isEqualTo(new Reply.Failed(1, Reason.BATCH_MISMATCH));
            crowdOut();
            assertThat(send("old", "hash", ROWS)).isEqualTo(new Reply.Transferred(1, 3, 3, FAILED));
        }
        assertThat(venue.balance(ANN, USD).available()).isEqualTo(1012);
    }

    @Test
    void anUnfinishedOneGoesOnFromItsLatestRow() {
        send("old", "hash", ROWS.subList(0, 1));
        crowdOut();
        send("old", "hash", ROWS.subList(0, 2));
        crowdOut();

        assertThat(send("old", "hash", ROWS)).isEqualTo(new Reply.Transferred(1, 3, 2, FAILED));
        assertThat(venue.balance(ANN, USD).available()).isEqualTo(1012);
    }

    @Test
    void itWaitsUntilTheLedgerHasItsRetirementWhileNewOnesGoAhead() {
        send("old", "hash", ROWS);
        venue.settlementStopped = true;
        crowdOut();
        assertThat(send("old", "hash", ROWS)).isEqualTo(PENDING);
        crowdOut();
        venue.settlementStopped = false;

        assertThat(send("old", "hash", ROWS)).isEqualTo(new Reply.Transferred(1, 3, 3, FAILED));
    }

    @Test
    void afterAGapInTheLedgerOnlyThisPartitionsOwnRetirementSettlesIt() {
        send("old", "hash", ROWS);
        crowdOut();
        RetiredBatches whole = group.ledger;
        Digest any = Digest.of("any");
        RetireBatch ofAnotherPartition = new RetireBatch(false, any, any, 1, 2, 3, List.of());
        for (List<RetireBatch> afterGap : List.of(List.<RetireBatch>of(), List.of(ofAnotherPartition))) {
            group.ledger = (_, _, answer) -> answer.accept(new Retirements(afterGap, true));
            assertThat(send("old", "hash", ROWS)).isEqualTo(PENDING);
        }

        group.ledger = (id, stamp, answer) ->
                whole.find(id, stamp, all -> answer.accept(all == null ? null : new Retirements(all.found(), true)));
        assertThat(send("old", "hash", ROWS)).isEqualTo(new Reply.Transferred(1, 3, 3, FAILED));
        assertThat(venue.balance(ANN, USD).available()).isEqualTo(1012);
    }

    @Test
    void oneThatComesAgainInTheVeryBatchThatRetiresItIsNotRunAgain() {
        send("old", "hash", ROWS);
        for (int i = 0; i < HELD + 1; i++) {
            client.call(new Call.Transfers(2, "new-" + i, "hash", 0, List.of(new Row(BOB, USD, 1))));
        }
        client.call(new Call.Transfers(1, "old", "hash", 0, ROWS));
        venue.run();

        assertThat(send("old", "hash", ROWS)).isEqualTo(new Reply.Transferred(1, 3, 3, FAILED));
        assertThat(venue.balance(ANN, USD).available()).isEqualTo(1012);
    }

    @Test
    void oneThatWaitsForSettlementHoldsUpOnlyItsCopyAndIsNotRetiredMeanwhile() {
        venue.settlementStopped = true;
        answers(buy(1, FakeVenue.BTC_USD, 100, 4), sell(1, FakeVenue.BTC_USD, 100, 4));
        FakeClient bank = FakeClient.attached(venue, 0, FakeVenue.OPERATOR, 5);
        bank.replies.clear();
        for (long call = 1; call <= 2; call++) {
            bank.call(new Call.Transfers(call, "out", "hash", 0, List.of(new Row(BOB, USD, -400))));
        }
        crowdOut();
        assertThat(bank.replies).isEmpty();

        venue.settlementStopped = false;
        venue.run();
        assertThat(bank.replies)
                .containsExactly(new Reply.Transferred(1, 1, 0, List.of()), new Reply.Transferred(2, 1, 1, List.of()));
    }

    @Test
    void oneWithTooManyFailuresToKeepIsNeverRunAgain() {
        List<Row> failing = Collections.nCopies(Call.Transfers.MAX_ROWS, new Row(ANN, USD, 0));
        for (long chunk = 0; chunk < 17; chunk++) {
            client.ask(new Call.Transfers(1, "huge", "hash", chunk * failing.size(), failing));
        }
        crowdOut();

        assertThat(send("huge", "hash", ROWS)).isEqualTo(new Reply.Failed(1, Reason.TOO_OLD));
    }

    @Test
    void aRetirementCountsForThePartitionsThatWereSplitOffAfterIt() {
        Listing listing = new Listing(2, 1, List.of(), List.of()).withSplit(1).withSplit(2);
        Digest id = Digest.of("id");
        RetireBatch before = new RetireBatch(false, id, id, 1, 2, 0, List.of());
        RetireBatch after = new RetireBatch(false, id, id, 1, 3, 0, List.of());

        assertThat(List.of(0, 1, 2, 3))
                .filteredOn(at -> before.isOf(at, listing))
                .containsExactly(1, 2, 3);
        assertThat(List.of(0, 1, 2, 3))
                .filteredOn(at -> after.isOf(at, listing))
                .containsExactly(1);
    }

    private void crowdOut() {
        for (int i = 0; i < 3 * HELD; i++) {
            assertThat(transfer("new-" + ++named, new Row(BOB, USD, 1))).isInstanceOf(Reply.Transferred.class);
        }
    }

    /** As the client library does, it sends again while the answer is to wait. */
    private Reply send(String id, String hash, List<Row> rows) {
        Reply reply = PENDING;
        for (int tries = 0; tries < 5 && reply.equals(PENDING); tries++) {
            reply = client.ask(new Call.Transfers(1, id, hash, 0, rows));
            venue.run();
        }
        return reply;
    }
}
