package kestrel.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import kestrel.platform.Agent;
import org.junit.jupiter.api.Test;

class ArrivalQueueTest {
    private static final long MILLI = 1_000_000;

    private final ArrivalQueue queue = new ArrivalQueue();
    private final List<Integer> admitted = new ArrayList<>();
    private final List<Integer> refused = new ArrayList<>();

    @Test
    void aShortQueueIsAdmittedInOrderAFewInEachTurn() {
        arrive(0, ArrivalQueue.PER_TURN + 1);

        assertThat(queue.step(MILLI)).isEqualTo(MILLI);
        assertThat(admitted).hasSize(ArrivalQueue.PER_TURN);
        assertThat(queue.step(2 * MILLI)).isEqualTo(Agent.IDLE);
        assertThat(admitted).isSorted().hasSize(ArrivalQueue.PER_TURN + 1);
    }

    @Test
    void thoseThatHaveWaitedTooLongAreRefused() {
        arrive(0, 1000);

        assertThat(queue.step(ArrivalQueue.LONGEST_WAIT_NANOS)).isEqualTo(Agent.IDLE);
        assertThat(admitted).hasSize(ArrivalQueue.PER_TURN).doesNotContainAnyElementsOf(refused);
        assertThat(refused).hasSize(1000 - ArrivalQueue.PER_TURN);
    }

    /** The thread needs 20 s for all of them, and each client dials again if it has not been admitted within two. */
    @Test
    void aCrowdThatGivesUpAndDialsAgainGetsInAlmostAsFastAsAPatientOne() {
        int clients = 200 * ArrivalQueue.PER_TURN;
        int patienceTurns = 20;
        int[] dialledAt = new int[clients];
        Arrays.setAll(dialledAt, client -> client % patienceTurns - patienceTurns);
        BitSet in = new BitSet();
        for (int turn = 0; turn < 250; turn++) {
            int now = turn;
            IntStream.range(0, clients)
                    .filter(client -> !in.get(client) && now - dialledAt[client] >= patienceTurns)
                    .forEach(client -> {
                        dialledAt[client] = now;
                        queue.add(now * 100 * MILLI, () -> in.set(client, in.get(client) || dialledAt[client] == now), () -> {});
                    });
            queue.step(turn * 100 * MILLI);
        }

        assertThat(in.cardinality()).isEqualTo(clients);
    }

    private void arrive(long nanos, int count) {
        IntStream.range(0, count).forEach(i -> queue.add(nanos, () -> admitted.add(i), () -> refused.add(i)));
    }
}
