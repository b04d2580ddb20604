package kestrel.web;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class DrainingTest {
    private static final long SECOND = 1_000_000_000;

    private final Draining draining = new Draining();

    @Test
    void aLastAnswerThatIsReadSlowlyLeavesWholeAndThenLingers() {
        for (int second = 0; second <= 100; second += 10) {
            assertThat(isOver(second, 1000 - 10 * second)).isFalse();
        }
        assertThat(isOver(160, 0)).isFalse();
        assertThat(isOver(161, 0)).isTrue();
    }

    @Test
    void oneThatLeftAtOnceLingersForASecond() {
        assertThat(isOver(1, 0)).isFalse();
        assertThat(isOver(2, 0)).isTrue();
    }

    @Test
    void oneThatIsNotReadIsGivenUp() {
        assertThat(isOver(0, 1)).isFalse();
        assertThat(isOver(60, 1)).isFalse();
        assertThat(isOver(61, 1)).isTrue();
    }

    private boolean isOver(long second, long unsentBytes) {
        return draining.isOver(second * SECOND, unsentBytes, 0, true, Limits.IDLE_NANOS);
    }
}
