package kestrel.bench.load;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import kestrel.protocol.Request;
import org.junit.jupiter.api.Test;

class OutboxesTest {
    private final int[] room = new int[2];
    private final List<Long> recorded = new ArrayList<>();
    private final List<Long> taken = new ArrayList<>();
    private final Request reused = new Request();
    private final Outboxes outboxes = new Outboxes(room.length, new Outboxes.Outlet() {
        @Override
        public void onTurn(Request request, long flight) {
            recorded.add(request.clientOrderId);
        }

        @Override
        public boolean offer(int connection, Request request, long flight) {
            if (room[connection] == 0) {
                return false;
            }
            room[connection]--;
            return taken.add(request.clientOrderId);
        }
    });

    @Test
    void aFullConnectionKeepsItsOrderAndHoldsUpNoOther() {
        room[1] = 1;
        send(0, 1);
        send(0, 2);
        send(1, 3);
        assertThat(taken).containsExactly(3L);
        assertThat(outboxes.areAllBlocked()).isFalse();

        room[0] = 3;
        send(0, 4);
        assertThat(outboxes.offerAgain(10)).isTrue();

        assertThat(taken).containsExactly(3L, 1L, 2L, 4L);
        assertThat(recorded).containsExactly(1L, 3L, 2L, 4L);
        assertThat(outboxes.isEmpty()).isTrue();
    }

    @Test
    void blockedConnectionsTakeTurns() {
        send(0, 1);
        send(0, 2);
        send(1, 3);
        assertThat(outboxes.areAllBlocked()).isTrue();

        room[0] = 2;
        room[1] = 2;
        assertThat(outboxes.offerAgain(1)).isFalse();
        assertThat(outboxes.offerAgain(1)).isFalse();

        assertThat(taken).containsExactly(1L, 3L);
    }

    private void send(int connection, long id) {
        outboxes.send(connection, reused.cancel(1, id, 0, 1), 0);
    }
}
