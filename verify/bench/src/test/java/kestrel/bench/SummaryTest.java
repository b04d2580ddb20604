package kestrel.bench;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

class SummaryTest {
    @Test
    void mergedThreadsReportOneLineWithCancelsApart() {
        Summary orders = new Summary();
        for (int i = 1; i <= 99; i++) {
            orders.sent++;
            orders.accepted(false, i * 1000L);
            orders.result(false, i * 2000L);
        }
        orders.elapsedNanos = 500_000_000;
        Summary cancels = new Summary();
        cancels.sent = 1;
        cancels.accepted(true, 900_000);
        cancels.result(true, 1_000_000);
        cancels.longestGapNanos = 12_340_000;
        cancels.figure("recovery_ms", 7L);

        orders.add(cancels);

        assertThat(orders.json()).doesNotContain("\n");
        JsonNode json = JsonMapper.shared().readTree(orders.json());
        assertThat(json.get("sent").asLong()).isEqualTo(100);
        assertThat(json.get("rate").asLong()).isEqualTo(200);
        assertThat(json.get("longest_gap_ms").asDouble()).isEqualTo(12.3);
        assertThat(json.at("/ack_us/p50").asLong()).isEqualTo(50);
        assertThat(json.at("/result_us/p99").asLong()).isEqualTo(198);
        assertThat(json.at("/result_us/max").asLong()).isEqualTo(1000);
        assertThat(json.at("/cancel_result_us/count").asLong()).isEqualTo(1);
        assertThat(json.get("recovery_ms").asLong()).isEqualTo(7);
        assertThat(orders.text()).contains("cancel result", "recovery ms", "1,000");
    }

    @Test
    void aGapRunsOnlyWhileItsPairHasRequestsWaiting() {
        GapMeter gaps = new GapMeter(2);
        gaps.sent(0, 100);
        gaps.result(0, 110);
        gaps.sent(0, 1000);
        gaps.sent(0, 1001);
        gaps.sent(1, 1010);
        gaps.result(1, 1015);
        gaps.dropped(0, 1020);
        assertThat(gaps.longestNanos(1030)).isEqualTo(30);
        gaps.result(0, 1040);
        assertThat(gaps.longestNanos(5000)).isEqualTo(40);
    }

    @Test
    void resultsOfTheWarmUpsBacklogEndAGap() {
        GapMeter gaps = new GapMeter(1);
        gaps.untimedResult(0, 50);
        gaps.sent(0, 100);
        gaps.untimedResult(0, 130);
        gaps.untimedResult(0, 150);
        gaps.result(0, 160);
        assertThat(gaps.longestNanos(5000)).isEqualTo(30);
    }
}
