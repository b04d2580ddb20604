package kestrel.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.stream.LongStream;
import kestrel.pipeline.health.Vital;
import kestrel.protocol.Request;
import kestrel.protocol.Side;
import kestrel.protocol.TimeInForce;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ReturningGatewayTest extends FixScene {
    private static final int ORDERS_AT_ONCE = 1000;

    /** The longer cut outlasts the links. */
    @ParameterizedTest
    @ValueSource(ints = {300, 20_000})
    void itDrawsNoClientsBackUntilItHasReadWhatItMissed(int cutMillis) {
        cluster.holders("shard-0").forEach(twin -> world.network().cut(twin.host, gateway(0).host));
        for (long first = 1; first < 200 * ORDERS_AT_ONCE; first += ORDERS_AT_ONCE) {
            fromDesk(LongStream.range(first, first + ORDERS_AT_ONCE)
                    .mapToObj(id -> new Request().limit(20, id, 0, Side.BUY, TimeInForce.IOC, 1, 1))
                    .toArray(Request[]::new));
        }
        run(cutMillis);
        world.network().impair(gateway(0).host, Duration.ZERO, 1_000_000);
        world.network().healAll();

        // The link needs about two seconds for the results.
        for (int millis = 0; millis < 1500; millis += 20) {
            run(20);
            assertThat(unreachableShards()).as("after %d ms", millis).isPositive();
        }
        await(() -> unreachableShards() == 0);
    }

    private long unreachableShards() {
        return gateway(0).vital(Vital.GATEWAY_UNREACHABLE_SHARDS);
    }
}
