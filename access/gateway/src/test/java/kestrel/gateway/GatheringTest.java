package kestrel.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.stream.LongStream;
import kestrel.client.Event;
import org.junit.jupiter.api.Test;

/** A busy client sends fewer and fuller messages. */
class GatheringTest {
    private static final Duration BUSY = Duration.ofNanos(5_000);
    private static final int LASTING = 45_000;

    private final Rig rig = new Rig();
    private final Rig.User user = rig.connect(Rig.options());
    private long lastId;

    @Test
    void atAnOrdinaryRateEachRequestLeavesAlone() {
        offer(4000, Duration.ofNanos(60_000));

        assertThat(messagesFor(1000, Duration.ofNanos(60_000))).isGreaterThan(950);
    }

    @Test
    void atAModerateRateAFewRequestsShareAMessageAndLoneOnesLeaveAlone() {
        Duration gap = Duration.ofNanos(20_000);
        offer(11_000, gap);
        assertThat(messagesFor(1000, gap)).isBetween(250, 450);

        rig.run(5);
        assertThat(messagesFor(1000, Duration.ofNanos(300_000))).isGreaterThan(990);
    }

    @Test
    void underALastingLoadRequestsShareMessagesAndTheLastStillLeave() {
        offer(LASTING, BUSY);

        assertThat(messagesFor(3000, BUSY)).isBetween(40, 60);
        rig.run(10);
        assertThat(user.of(Event.ACCEPTED)).hasSize((int) lastId);
    }

    @Test
    void closingSendsWhatWasHeldBack() {
        offer(LASTING + 7, BUSY);
        user.host.post(user.client::close);
        rig.run(10);

        assertThat(rig.venue.accepted).hasSize((int) lastId);
    }

    @Test
    void whatIsHeldBackWhenTheGatewayDiesIsAcceptedOnceAndInOrder() {
        offer(LASTING + 7, BUSY);
        rig.gatewayHost(0).kill();
        offer(2000, BUSY);
        user.finish();

        List<Long> ids = LongStream.rangeClosed(1, lastId).boxed().toList();
        assertThat(user.client.reconnects()).isOne();
        assertThat(rig.venue.accepted.stream()
                        .map(request -> request.clientOrderId)
                        .toList())
                .isEqualTo(ids);
        assertThat(user.of(Event.ACCEPTED)).hasSameSizeAs(ids);
    }

    private int messagesFor(int requests, Duration gap) {
        int before = rig.backends[0].forwarded;
        offer(requests, gap);
        return rig.backends[0].forwarded - before;
    }

    private void offer(int requests, Duration gap) {
        for (int i = 0; i < requests; i++) {
            assertThat(user.offer(Rig.buy(1, ++lastId, 0))).isTrue();
            rig.world.runFor(gap);
        }
    }
}
