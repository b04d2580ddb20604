package kestrel.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import kestrel.pipeline.spec.Role;
import kestrel.protocol.operate.SetFrozen;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Even accounts are in partition 0, and odd ones in partition 1. */
class FreezeTest extends FixScene {
    private long lastOperationId = 100;

    FreezeTest() {
        super(TUNING, Long.MAX_VALUE, 2);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aFreezeThatIsLiftedWhileItsPartitionIsAwayStillCancels(boolean firstFailsOver) {
        ann.send(buy("odd", 3, 1, 10)).expectOnly("150=0");
        stopSecondPartition();

        start(new SetFrozen(3, true));
        if (firstFailsOver) {
            leader().stop(false, Duration.ofSeconds(1));
        }
        start(new SetFrozen(3, false));
        await(cluster::isLive);
        run(1000);
        ask(client -> client.operate(new SetFrozen(3, false)));
        run(100);

        assertThat(labelsOf(3)).isEmpty();
        assertThat(ask(client -> client.venue()).frozen()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2})
    void anUnfreezeThatWaitsDoesNotUndoALaterFreezeOrARerunOfTheFirst(long laterId) {
        stopSecondPartition();
        start(1, new SetFrozen(3, true));
        run(7000);

        start(new SetFrozen(3, false));
        start(laterId, new SetFrozen(3, true));
        await(cluster::isLive);
        run(5000);

        assertThat(ask(client -> client.venue()).frozen()).containsExactly(3L);
    }

    @Test
    void anotherPartitionsAbsenceHoldsUpNoUnfreeze() {
        ask(client -> client.operate(new SetFrozen(2, true)));
        stopSecondPartition();

        start(new SetFrozen(2, false));

        assertThat(ask(client -> client.venue()).frozen()).isEqualTo(List.of());
        assertThat(cluster.isLive()).isFalse();
    }

    private void start(SetFrozen operation) {
        start(++lastOperationId, operation);
    }

    /** Its call ends only once every partition has it. */
    private void start(long id, SetFrozen operation) {
        ask(client -> {
            var _ = client.operate(id, operation);
            return CompletableFuture.completedFuture(operation);
        });
        run(2000);
    }

    private void stopSecondPartition() {
        machines(Role.FUNDS).stream().skip(3).forEach(member -> member.stop(false, Duration.ofSeconds(15)));
        run(2000);
    }
}
