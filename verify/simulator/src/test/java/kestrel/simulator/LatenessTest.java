package kestrel.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import kestrel.client.Report;
import kestrel.pipeline.spec.Role;
import kestrel.protocol.Request;
import kestrel.protocol.Side;
import kestrel.protocol.TimeInForce;
import org.junit.jupiter.api.Test;

class LatenessTest extends FixScene {
    private static final long ACCOUNT = 20;
    private static final long ORDER = 7;
    private static final Duration JUMP = Duration.ofSeconds(2);

    LatenessTest() {
        super(TUNING, Long.MAX_VALUE, 2);
    }

    @Test
    void itCountsFromTheStampOfTheRequestsBatchAndNotFromTheTrueTime() {
        machines(Role.FUNDS).forEach(member -> member.host.jumpWallClock(JUMP));
        run(3 * JUMP.toMillis());
        long sentMicros = world.trueWallMicros() + JUMP.toNanos() / 1000;
        fromDesk(new Request().limit(ACCOUNT, ORDER, 0, Side.BUY, TimeInForce.IOC, 1, 1));

        assertThat(isLate(ORDER, sentMicros + 900_000)).isFalse();
        assertThat(isLate(ORDER, sentMicros + 1_100_000)).isTrue();
        assertThat(isLate(ORDER + 1, sentMicros + 1_100_000)).isFalse();
    }

    private boolean isLate(long order, long matchedMicros) {
        Report report = new Report();
        report.account = ACCOUNT;
        report.clientOrderId = order;
        report.timeMicros = matchedMicros;
        return Lateness.in(cluster).isOverASecond(report);
    }
}
