package kestrel.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import kestrel.client.Client;
import kestrel.client.Event;
import kestrel.client.Gap;
import kestrel.client.Report;
import kestrel.client.ReportListener;
import kestrel.pipeline.spec.ServiceNames;
import kestrel.pipeline.spec.Setting;
import kestrel.protocol.Request;
import kestrel.protocol.Side;
import kestrel.protocol.Stamp;
import kestrel.protocol.TimeInForce;
import kestrel.protocol.client.Accounts;
import kestrel.protocol.client.ReportCursor;
import kestrel.simworld.Host;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A client crosses a gap of three fills, and keeps the cursor that it had after the second. The last two are recent. */
class ResumedGapTest extends FixScene {
    private static final long ACCOUNT = 20;
    private static final int GRACE_MILLIS = 5000;
    private static final long UNFILLED = 777;

    private final ReportCursor midway;
    private long orders;
    private int visits;

    ResumedGapTest() {
        super(TUNING.with(Setting.SEGMENT_BYTES, 512)
                .with(Setting.SNAPSHOT_INTERVAL_MS, 200)
                .with(Setting.RESUME_GRACE_MS, GRACE_MILLIS));
        ReportCursor old = new Visit(null).cursors.getLast();
        trade();
        outlastTheGrace();
        trade();
        trade();
        Visit crossing = new Visit(old);
        assertThat(crossing.fills).containsExactly(1L, 2L, 3L);
        midway = crossing.cursors.stream()
                .filter(cursor -> cursor.isInGap(0))
                .filter(cursor -> Stamp.micros(cursor.stamp(0)) == crossing.fillMicros.get(1))
                .findFirst()
                .orElseThrow();
        fromDesk(new Request().limit(ACCOUNT, UNFILLED, 0, Side.BUY, TimeInForce.IOC, 1, 1));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void withinTheGraceItMissesNothingMore(boolean doTwinsRestart) {
        if (doTwinsRestart) {
            cluster.holders(ServiceNames.shard(0)).forEach(twin -> twin.stop(false, Duration.ofMillis(300)));
        }

        Visit back = new Visit(midway);

        assertThat(back.ended).contains(UNFILLED);
        assertThat(back.fills).containsExactly(3L);
        assertThat(back.gaps).singleElement().matches(gap -> gap.fromMicros() == gap.toMicros());
    }

    @Test
    void afterItTheGapGoesOn() {
        outlastTheGrace();

        Visit back = new Visit(midway);

        assertThat(back.ended).isEmpty();
        assertThat(back.fills).containsExactly(3L);
        assertThat(back.gaps).singleElement().matches(gap -> gap.fromMicros() < gap.toMicros());
    }

    private void trade() {
        fromDesk(
                new Request().limit(ACCOUNT, ++orders, 0, Side.SELL, TimeInForce.GTC, 5, 1),
                new Request().limit(ACCOUNT + 1, orders, 0, Side.BUY, TimeInForce.GTC, 5, 1));
        run(10);
    }

    private void outlastTheGrace() {
        for (int round = 0; round < 80; round++) {
            fromDesk(
                    new Request().limit(ACCOUNT + 2, ++orders, 0, Side.BUY, TimeInForce.IOC, 1, 1),
                    new Request().limit(ACCOUNT + 3, orders, 0, Side.BUY, TimeInForce.IOC, 1, 1));
            run(GRACE_MILLIS / 50);
        }
    }

    /** Connects, listens until it has had every report, and leaves. */
    private final class Visit implements ReportListener {
        final List<ReportCursor> cursors = new ArrayList<>();
        final List<Gap> gaps = new ArrayList<>();
        final List<Long> fills = new ArrayList<>();
        final List<Long> fillMicros = new ArrayList<>();
        final List<Long> ended = new ArrayList<>();
        private boolean isSynced;

        Visit(@Nullable ReportCursor from) {
            var options = cluster.blueprint.clientOptions(0).accounts(Accounts.range(ACCOUNT, ACCOUNT));
            Host host = world.host("visitor-" + ++visits);
            Client client =
                    host.start(platform -> new Client(platform, from == null ? options : options.from(from), this));
            await(client::isReady);
            host.post(() -> {
                var _ = client.sync().thenRun(() -> isSynced = true);
            });
            await(() -> isSynced);
            host.kill();
        }

        @Override
        public void onReport(Report report) {
            if (report.event == Event.FILL) {
                fills.add(report.tradeSeq);
                fillMicros.add(report.timeMicros);
            } else if (report.event == Event.DONE) {
                ended.add(report.clientOrderId);
            }
        }

        @Override
        public void onCursor(ReportCursor cursor) {
            cursors.add(cursor.copy());
        }

        @Override
        public boolean onGap(Gap gap) {
            return gaps.add(gap);
        }
    }
}
