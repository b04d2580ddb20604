package kestrel.funds.retries;

import static org.assertj.core.api.Assertions.assertThat;

import kestrel.state.Memory;
import org.junit.jupiter.api.Test;

class CallCountsTest {
    @Test
    void onlyTheLatestCallsAreKept() {
        CallCounts counts = new CallCounts(new Memory());
        for (int call = 0; call <= CallCounts.MAX_CALLS; call++) {
            counts.add(7, call, 1);
            counts.add(7, call, 2);
        }

        assertThat(counts.of(7, 0)).isZero();
        assertThat(counts.of(7, 1)).isEqualTo(3);
        assertThat(counts.of(8, 1)).as("another key's call").isZero();
    }
}
