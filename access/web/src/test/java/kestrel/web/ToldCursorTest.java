package kestrel.web;

import static org.assertj.core.api.Assertions.assertThat;

import kestrel.pipeline.spec.Tuning;
import kestrel.protocol.Stamp;
import kestrel.protocol.client.ReportCursor;
import org.junit.jupiter.api.Test;

class ToldCursorTest {
    private final ToldCursor told = new ToldCursor(0);

    @Test
    void aStreamThatHasCaughtUpTellsItsCursorAtOnceAndThenWaits() {
        told.onTold(atSeconds(100, 100, 100), 0);
        assertThat(told.isOutdatedBy(atSeconds(125, 125, 125), 1)).isTrue();

        told.onTold(atSeconds(125, 125, 125), 1);
        assertThat(told.isOutdatedBy(atSeconds(129, 129, 129), 2)).isFalse();
    }

    @Test
    void aLogThatStandsStillHoldsBackNoOther() {
        told.onTold(atSeconds(100, 100, 100), 0);

        assertThat(told.isOutdatedBy(atSeconds(100, 105, 100), 1)).isTrue();
        assertThat(told.isOutdatedBy(atSeconds(100, 100, 105), 1)).isTrue();
    }

    @Test
    void nothingButTimeBringsACursorBeforeTheFirstOrWhileAllLogsStandStill() {
        ReportCursor still = atSeconds(100, 100, 100);
        assertThat(told.isOutdatedBy(still, Tuning.CURSOR_NANOS - 1)).isFalse();

        told.onTold(still, 1);
        assertThat(told.isOutdatedBy(still, Tuning.CURSOR_NANOS)).isFalse();
        assertThat(told.isOutdatedBy(still, Tuning.CURSOR_NANOS + 1)).isTrue();
    }

    /** Two shards, and the transfer lane. */
    private static ReportCursor atSeconds(long... seconds) {
        ReportCursor cursor = new ReportCursor(2);
        for (int log = 0; log < seconds.length; log++) {
            cursor.advance(log, 1, 0, Stamp.at(seconds[log] * 1_000_000));
        }
        return cursor;
    }
}
