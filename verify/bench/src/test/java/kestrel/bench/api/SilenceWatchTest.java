package kestrel.bench.api;

import static org.assertj.core.api.Assertions.assertThat;

import kestrel.bench.api.SilenceWatch.Advice;
import kestrel.bench.api.SilenceWatch.Pulse;
import org.junit.jupiter.api.Test;

class SilenceWatchTest {
    private static final long WATCH_NANOS = SilenceWatch.WATCH_MILLIS * 1_000_000;

    private final SilenceWatch client = new SilenceWatch();
    private final Pulse gateway = new Pulse();
    private long nowNanos;

    @Test
    void aClientThatKeepsMovingWaitsLongerEachTimeUntilItHasHadPeace() {
        assertThat(millisUntilItLeaves(() -> {})).isEqualTo(550);
        assertThat(millisUntilItLeaves(() -> {})).isEqualTo(950);
        assertThat(millisUntilItLeaves(() -> {})).isEqualTo(1750);

        nowNanos += 60_000_000_000L;

        assertThat(millisUntilItLeaves(() -> {})).isEqualTo(550);
    }

    @Test
    void aGatewayThatAnswersOthersGetsFiveSecondsMore() {
        SilenceWatch other = new SilenceWatch();
        other.follow(gateway);

        assertThat(millisUntilItLeaves(() -> other.onHeard(nowNanos))).isEqualTo(5550);
    }

    private long millisUntilItLeaves(Runnable beforeEachWatch) {
        client.follow(gateway);
        long sinceNanos = nowNanos;
        do {
            nowNanos += WATCH_NANOS;
            beforeEachWatch.run();
        } while (client.watch(true, nowNanos) != Advice.LEAVE);
        return (nowNanos - sinceNanos) / 1_000_000;
    }
}
