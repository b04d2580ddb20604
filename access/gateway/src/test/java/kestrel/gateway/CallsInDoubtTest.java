package kestrel.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import kestrel.client.ClientException;
import kestrel.client.ClientOptions;
import kestrel.client.TransferBatch;
import kestrel.protocol.Reason;
import kestrel.protocol.funds.Call;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A call fails with a cause that means "no effect" only if none of its copies can have had any. */
class CallsInDoubtTest {
    /** Its account is in the first of the two partitions. */
    private static final TransferBatch DEPOSIT = new TransferBatch("wire", List.of(new Call.Transfers.Row(2, 0, 5)));

    private final Rig rig = new Rig();
    private final Rig.User bank = rig.connect(new ClientOptions(Rig.ADDRESSES, "operator", "secret"));

    @Test
    void aDepositIsInDoubtIfItsKeyIsRevokedBeforeTheReply() {
        CompletableFuture<?> deposit = depositWithoutReply();
        CompletableFuture<?> read = bank.client.balances(2);
        rig.venue.venue = FakeVenue.venue(2, List.of(FakeVenue.TRADER));

        assertThat(bank.failure()).isEqualTo("bad_key");
        assertInDoubt(deposit);
        assertThat(failureOf(read).code()).isEqualTo("bad_key");
        assertThat(failureOf(bank.client.transfer(DEPOSIT, _ -> {})).code()).isEqualTo("bad_key");
    }

    @Test
    void aForbiddenResendSaysNothingOfTheFirstCopy() {
        CompletableFuture<?> deposit = depositWithoutReply();
        rig.venue.chunksAllowed = 0;
        rig.backends[0].changeLeader();
        rig.backends[0].repliesHeld = false;

        assertInDoubt(deposit);
    }

    @Test
    void norDoesAForbiddenChunkOfThoseBeforeIt() {
        rig.venue.chunksAllowed = 1;
        List<Call.Transfers.Row> inBothPartitions =
                List.of(new Call.Transfers.Row(1, 0, 1), new Call.Transfers.Row(2, 0, 1));

        assertInDoubt(bank.client.transfer(new TransferBatch("file", inBothPartitions), _ -> {}));
    }

    /** Funds refuses a chunk at the first row that it cannot decide, and keeps those before. */
    @ParameterizedTest
    @CsvSource({
        "VENUE_HALTED, 1, false",
        "VENUE_HALTED, 2, true",
        "AT_CAPACITY, 1, false",
        "AT_CAPACITY, 2, true",
        "BATCH_MISMATCH, 2, false"
    })
    void aChunkThatCanHaveStoppedHalfwayIsInDoubtAndKeepsItsReason(Reason reason, int rows, boolean inDoubt) {
        rig.venue.chunksAllowed = 0;
        rig.venue.chunkFailure = reason;
        var batch = new TransferBatch("file", Collections.nCopies(rows, new Call.Transfers.Row(2, 0, 1)));
        ClientException failure = failureOf(bank.client.transfer(batch, _ -> {}));

        assertThat(failure.reason()).isEqualTo(reason);
        assertThat(failure.inDoubt()).isEqualTo(inDoubt);
    }

    @ParameterizedTest
    @CsvSource({"VENUE_HALTED", "AT_CAPACITY", "OVERFLOW"})
    void soIsABatchThatFailsAfterItsFirstChunk(Reason reason) {
        rig.venue.chunksAllowed = 1;
        rig.venue.chunkFailure = reason;
        List<Call.Transfers.Row> inBothPartitions =
                List.of(new Call.Transfers.Row(1, 0, 1), new Call.Transfers.Row(2, 0, 1));
        ClientException failure = failureOf(bank.client.transfer(new TransferBatch("file", inBothPartitions), _ -> {}));

        assertThat(rig.venue.moved).hasSize(1);
        assertThat(failure.reason()).isEqualTo(reason);
        assertThat(failure.inDoubt()).isTrue();
    }

    @ParameterizedTest
    @CsvSource({"VENUE_HALTED, true", "BATCH_MISMATCH, false"})
    void onlyAFinalReasonHoldsForEveryCopy(Reason reason, boolean inDoubt) {
        CompletableFuture<?> deposit = depositWithoutReply();
        rig.venue.chunksAllowed = 0;
        rig.venue.chunkFailure = reason;
        rig.backends[0].changeLeader();
        rig.backends[0].repliesHeld = false;

        assertThat(failureOf(deposit).inDoubt()).isEqualTo(inDoubt);
    }

    @Test
    void aBatchWithAnAccountBeyondItsKeyMovesNothing() {
        rig.venue.lastAllowedAccount = 2;
        List<Call.Transfers.Row> rows = List.of(new Call.Transfers.Row(2, 0, 1), new Call.Transfers.Row(3, 0, 1));

        assertThat(failureOf(bank.client.transfer(new TransferBatch("file", rows), _ -> {}))
                        .reason())
                .isEqualTo(Reason.FORBIDDEN);
        assertThat(rig.venue.moved).isEmpty();
    }

    @Test
    void aLaterPartitionWithNoneOfTheRowsCannotFailADepositThatHasMoved() {
        rig.venue.chunksAllowed = 1;
        CompletableFuture<?> deposit = bank.client.transfer(DEPOSIT, _ -> {});
        bank.host.post(() -> {});
        rig.await(deposit::isDone);

        assertThat(deposit).isCompleted();
    }

    @Test
    void aDepositWhoseOnlyCopyIsForbiddenHadNoEffect() {
        rig.venue.chunksAllowed = 0;
        ClientException failure = failureOf(bank.client.transfer(DEPOSIT, _ -> {}));

        assertThat(failure.reason()).isEqualTo(Reason.FORBIDDEN);
        assertThat(failure.inDoubt()).isFalse();
    }

    @Test
    void aTimersCallIsNotSentOnceItsTimeIsUpEvenIfItWaitedBehindAnother() {
        Rig.User user = rig.connect(Rig.optionsFor(1).callTimeout(Duration.ofSeconds(1)));
        rig.backends[1].fundsCut = true;
        var _ = user.client.cancelAfter(1, 0, Duration.ofSeconds(5));
        CompletableFuture<Boolean> stop = user.client.cancelAfter(1, 0, Duration.ZERO);
        user.host.post(() -> {});
        rig.run(1100);
        rig.backends[1].fundsCut = false;
        rig.backends[1].changeLeader();
        rig.run(100);

        assertThat(failureOf(stop).timedOut()).isTrue();
        assertThat(rig.venue.timerCalls).isEmpty();
    }

    private CompletableFuture<?> depositWithoutReply() {
        rig.backends[0].repliesHeld = true;
        CompletableFuture<?> deposit = bank.client.transfer(DEPOSIT, _ -> {});
        bank.host.post(() -> {});
        rig.await(() -> !rig.venue.moved.isEmpty());
        return deposit;
    }

    private void assertInDoubt(CompletableFuture<?> call) {
        ClientException failure = failureOf(call);
        assertThat(rig.venue.moved).hasSize(1);
        assertThat(failure.code()).isEqualTo("unknown");
        assertThat(failure.inDoubt()).isTrue();
        assertThat(failure.reason()).isNull();
    }

    private ClientException failureOf(CompletableFuture<?> call) {
        bank.host.post(() -> {});
        rig.await(call::isDone);
        return (ClientException) call.exceptionNow();
    }
}
