package kestrel.simulator;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import kestrel.fix.Connection;
import kestrel.fix.SessionQuotas;
import kestrel.fix.wire.Wire;
import kestrel.pipeline.spec.Role;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** No connection can take its gateway's memory, or its life. */
class FixConnectionTest extends FixScene {
    private final FixGateway api = requireNonNull(apis.get(gateway(0).name()));
    private final StuckSocket socket = new StuckSocket();
    private final Connection connection = new Connection(socket, api, new Wire(), new SessionQuotas(Long.MAX_VALUE));
    private long nextSeq = 1;

    /** An engine resends a Logout as a gap fill, or stops short of it. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aLogoutIsConfirmedOnlyOnceTheGapBeforeItIsFilled(boolean fillsLogoutToo) {
        ann.send(buy("a", 1, 1, 10)).expectOnly("150=0");
        long lost = ann.nextOut;
        ann.note(cancel("c", "a", 1)).send("35=5").expect("35=2|7=" + lost);
        if (fillsLogoutToo) {
            ann.resend(lost);
        } else {
            ann.write(lost, cancel("c", "a", 1).replaceFirst("\\|", "|43=Y|122=" + ann.time(Duration.ZERO) + "|"));
        }

        ann.expect("150=4|11=c");
        ann.expect("35=5");
        ann.hangUp();
        ann.logOn(1, "").send("35=1|112=next").expect("35=0|112=next");
    }

    @Test
    void aConnectionWhoseLogoutCannotLeaveIsClosed() {
        logOn();
        send("35=5");
        run(6000);
        assertThat(socket.closed).isTrue();
    }

    @Test
    void whatComesWhileALogonIsServedIsNotReadWithoutLimit() {
        machines(Role.FUNDS).forEach(member -> member.host.pause(Duration.ofSeconds(1)));
        logOn();
        gateway(0).host.post(() -> connection.onBytes(Unpooled.wrappedBuffer(new byte[1 << 20])));
        run(100);
        assertThat(socket.paused).isTrue();
    }

    @Test
    void anExceptionEndsOnlyItsOwnSession() {
        List<RuntimeException> bugs = new ArrayList<>();
        api.bugs = bugs::add;
        logOn();
        socket.broken = true;
        send("35=1|112=ping");
        assertThat(bugs).hasSize(1);
        assertThat(socket.closed).isTrue();
        ann.send(buy("a", 1, 1, 10)).expectOnly("150=0");
    }

    @Test
    void aGatewayThatHasStoodStillAsksBeforeItTakesAClientForDead() {
        send("35=A|98=0|108=1" + ann.credential);
        run(500);
        gateway(0).host.pause(Duration.ofSeconds(3));
        run(3700);
        assertThat(socket.written.toString()).contains("35=A").doesNotContain("timed_out");
        run(10_000);
        assertThat(socket.written.toString()).containsSubsequence("35=1", "timed_out");
    }

    private void logOn() {
        send("35=A|98=0|108=30" + ann.credential);
    }

    private void send(String fields) {
        byte[] frame = FixEngine.frame(fields, "STUCK", "KESTREL", nextSeq++, ann.time(Duration.ZERO), 0);
        gateway(0).host.post(() -> connection.onBytes(Unpooled.wrappedBuffer(frame)));
        run(100);
    }
}
