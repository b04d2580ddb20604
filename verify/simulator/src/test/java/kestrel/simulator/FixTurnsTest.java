package kestrel.simulator;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.stream.IntStream;
import kestrel.apis.FairTurns;
import kestrel.fix.ApiThread;
import kestrel.fix.Connection;
import kestrel.fix.SessionQuotas;
import kestrel.fix.wire.Wire;
import org.junit.jupiter.api.Test;

/** A session with a backlog takes no more of its thread than the slices that it is given. */
class FixTurnsTest extends FixScene {
    private static final int BACKLOG = 600;
    private static final long ACCOUNT = 20;

    private final FixGateway api = requireNonNull(apis.get(gateway(0).name()));
    private final ArrayDeque<FairTurns.Work> waiting = new ArrayDeque<>();
    private final ApiThread rationed = (ApiThread) Proxy.newProxyInstance(
            ApiThread.class.getClassLoader(),
            new Class<?>[] {ApiThread.class},
            (_, method, arguments) -> List.of("inTurn", "forLogon").contains(method.getName())
                    ? waiting.add((FairTurns.Work) arguments[0])
                    : method.invoke(api, arguments));
    private Connection connection =
            new Connection(new StuckSocket(), rationed, new Wire(), new SessionQuotas(Long.MAX_VALUE));
    private long nextSeq = 1;

    FixTurnsTest() {
        send(logon());
        giveSlices(5, 0);
        for (int i = 0; i < BACKLOG; i++) {
            send(buy("order-" + i, ACCOUNT, 1, 10));
        }
    }

    @Test
    void theRepliesToItsBlocksBringNoSlicesOfTheirOwn() {
        giveSlices(2, Duration.ofSeconds(1).toNanos());
        assertThat(labelsOf(ACCOUNT)).hasSize(2 * 48);
        assertThat(waiting).hasSize(1);
    }

    @Test
    void aSliceWhoseTimeIsOverTakesOnlyAFewMessages() {
        giveSlices(3, 0);
        assertThat(labelsOf(ACCOUNT)).hasSize(3 * 8);
    }

    @Test
    void whileReportsWaitToBeSentLittleIsRead() {
        long longNanos = Duration.ofSeconds(1).toNanos();
        run(100);
        gateway(0)
                .host
                .post(() -> IntStream.range(0, 8).forEach(_ -> waiting.element().runFor(longNanos)));
        // These store the orders, and then their reports.
        giveSlices(2, longNanos);
        int before = labelsOf(ACCOUNT).size();
        giveSlices(1, longNanos);
        assertThat(labelsOf(ACCOUNT)).hasSize(before + 8);
    }

    @Test
    void aLongSessionStoreIsParsedInSlices() {
        giveSlices(20, Duration.ofSeconds(1).toNanos());
        StuckSocket next = new StuckSocket();
        connection = new Connection(next, rationed, new Wire(), new SessionQuotas(Long.MAX_VALUE));
        send(logon());
        giveSlices(4, 0);
        assertThat(next.written).isEmpty();
        giveSlices(10, Duration.ofSeconds(1).toNanos());
        assertThat(next.written).contains("\00135=A\1");
    }

    private String logon() {
        return "35=A|98=0|108=30" + ann.credential + "|9002=" + ACCOUNT;
    }

    private void giveSlices(int count, long sliceNanos) {
        for (int i = 0; i < count; i++) {
            run(100);
            gateway(0).host.post(() -> {
                FairTurns.Work work = waiting.poll();
                if (work != null && work.runFor(sliceNanos)) {
                    waiting.add(work);
                }
            });
        }
        run(100);
    }

    private void send(String fields) {
        byte[] frame = FixEngine.frame(fields, "BUSY", "KESTREL", nextSeq++, ann.time(Duration.ZERO), 0);
        gateway(0).host.post(() -> connection.onBytes(Unpooled.wrappedBuffer(frame)));
    }
}
