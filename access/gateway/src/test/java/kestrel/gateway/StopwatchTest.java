package kestrel.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import kestrel.pipeline.health.Vital;
import kestrel.pipeline.health.Vitals;
import kestrel.protocol.Request;
import kestrel.protocol.Side;
import kestrel.protocol.TimeInForce;
import org.junit.jupiter.api.Test;

class StopwatchTest {
    private static final long MILLI = 1_000_000;

    private final Stopwatch watch = new Stopwatch();

    @Test
    void timesARequestOnceAndNotAnotherAccountsWithTheSameId() {
        forward(7, 1, 0);
        result(8, 1, MILLI / 10);
        result(7, 1, 12 * MILLI / 10);
        result(7, 1, 9 * MILLI);
        assertThat(buckets()).containsExactly("1500=1");
        assertThat(vitals().sum(Vital.GATEWAY_RESULT_SUM_SECONDS)).isEqualTo(1200);
        assertThat(vitals().sum(Vital.GATEWAY_REQUESTS_TOTAL)).isEqualTo(3);
    }

    @Test
    void theFirstRequestOfALongStallIsStillTimed() {
        for (int id = 1; id <= 3000; id++) {
            forward(7, id, id * 2L * MILLI);
        }
        result(7, 1, 6100 * MILLI);
        assertThat(buckets()).containsExactly("=1");
    }

    @Test
    void aRejectedRequestWhoseIdIsUsedMuchLaterCountsFromThen() {
        forward(7, 1, 0);
        forward(7, 1, 60_000 * MILLI);
        result(7, 1, 60_001 * MILLI);
        assertThat(buckets()).containsExactly("1000=1");
    }

    private void forward(long account, long id, long nanos) {
        watch.onForwarded(3, request(account, id));
        watch.step(nanos);
    }

    private void result(long account, long id, long nanos) {
        watch.step(nanos);
        watch.onResult(account, id);
    }

    private static Request request(long account, long id) {
        return new Request().limit(account, id, 0, Side.BUY, TimeInForce.GTC, 1, 1);
    }

    private Vitals vitals() {
        Vitals vitals = new Vitals();
        watch.report(vitals);
        return vitals;
    }

    private List<String> buckets() {
        return vitals().all(Vital.GATEWAY_RESULT_BUCKET).stream()
                .filter(bucket -> bucket.value() > 0)
                .map(bucket -> bucket.label() + "=" + bucket.value())
                .toList();
    }
}
