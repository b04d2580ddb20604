package kestrel.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.BitSet;
import java.util.List;
import org.junit.jupiter.api.Test;

class StarvationTest {
    @Test
    void blamesOtherProgramsOnlyIfTheyFillTheMachine() {
        assertThat(Starvation.othersFillMachine(0.15, 0.0)).isTrue();
        assertThat(Starvation.othersFillMachine(0.28, 0.4))
                .as("a busy leader beside a network tunnel")
                .isFalse();
        assertThat(Starvation.othersFillMachine(0.8, 0.0))
                .as("a process that fills the machine itself")
                .isFalse();
    }

    @Test
    void countsTheNewIdleTimeOfTheCoresAskedFor() {
        IdleCores idle = new IdleCores();
        BitSet second = BitSet.valueOf(new long[] {0b10});
        var _ = idle.nanos(second, List.of("cpu  9 0 9 300 30 0", "cpu0 4 0 4 100 10 0", "cpu1 5 0 5 200 20 0"));

        assertThat(idle.nanos(second, List.of("cpu  9 0 9 312 31 0", "cpu0 4 0 4 110 10 0", "cpu1 5 0 5 202 21 0")))
                .isEqualTo(30e6);
    }
}
