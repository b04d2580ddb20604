package kestrel.replication;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class BacklogTest {
    private static final long SWEEP_ENTRY_BYTES = 100_000;
    private static final long QUEUED_BYTES = 1 << 20;

    @Test
    void requestsKeepUpWithTheEntriesOfASweep() {
        long ageMicros = 100_000;

        assertThat(Backlog.feedbackBytes(ageMicros, false)).isLessThan(SWEEP_ENTRY_BYTES);
        assertThat(Backlog.requestBytes(QUEUED_BYTES, Backlog.owedToRequests(SWEEP_ENTRY_BYTES, ageMicros)))
                .isEqualTo(SWEEP_ENTRY_BYTES / 2);
    }

    @Test
    void aFloodOfRequestsCannotOutrunItsFeedback() {
        long ageMicros = 1_000_000;
        long feedback = Backlog.feedbackBytes(ageMicros, false);

        assertThat(Backlog.requestBytes(QUEUED_BYTES, Backlog.owedToRequests(feedback, ageMicros)))
                .isLessThan(feedback / 5);
    }
}
