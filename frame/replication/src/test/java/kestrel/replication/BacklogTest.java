package kestrel.replication;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class BacklogTest {
    private static final long SWEEP_ENTRY_BYTES = 100_000;
    private static final long QUEUED_BYTES = 1 << 20;

    @Test
    void requestsKeepUpWithTheEntriesOfASweep() {
        long ageMicros = 100_000;

        assertThat(Backlog.feedbackBytes(ageMicros, true, false)).isLessThan(SWEEP_ENTRY_BYTES);
        assertThat(Backlog.requestBytes(
                        QUEUED_BYTES, Backlog.owedToRequests(SWEEP_ENTRY_BYTES, ageMicros, true)))
                .isEqualTo(SWEEP_ENTRY_BYTES / 2);
    }

    @Test
    void aWaveOfTradesYieldsToAShortQueueUntilItIsFarBehind() {
        long queuedBytes = 100_000;

        assertThat(Backlog.feedbackBytes(550_000, false, false)).isLessThan(Backlog.requestBytes(queuedBytes, 0));
        assertThat(Backlog.feedbackBytes(650_000, false, false))
                .isGreaterThan(2 * Backlog.requestBytes(queuedBytes, 0));
    }

    @Test
    void aFloodOfRequestsCannotOutrunItsFeedback() {
        long ageMicros = 1_000_000;
        long feedback = Backlog.feedbackBytes(ageMicros, true, false);

        assertThat(Backlog.requestBytes(QUEUED_BYTES, Backlog.owedToRequests(feedback, ageMicros, true)))
                .isLessThan(feedback / 5);
    }
}
