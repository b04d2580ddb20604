package kestrel.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.LongStream;
import kestrel.client.Event;
import org.junit.jupiter.api.Test;

class BacklogTest {
    private static final int ORDERS = 30_000;

    private final Rig rig = new Rig();

    @Test
    void shardsWithBacklogsTakeTurnsAndLoseNothing() {
        Rig.User user = rig.connect(Rig.optionsFor(0));
        for (int id = 0; id < FakeVenue.SHARDS * ORDERS; id++) {
            rig.venue.match(Rig.buy(1, id + 1L, id / ORDERS));
        }

        user.get(user.client.sync());

        List<Integer> pairs =
                user.of(Event.RESTING).stream().map(report -> report.pair).toList();
        assertThat(pairs.subList(0, ORDERS)).contains(0, 1, 2);
        assertThat(user.of(Event.RESTING).stream()
                        .map(report -> report.clientOrderId)
                        .sorted()
                        .toList())
                .isEqualTo(LongStream.rangeClosed(1, FakeVenue.SHARDS * ORDERS)
                        .boxed()
                        .toList());
    }
}
