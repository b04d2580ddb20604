package kestrel.operations;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ErrandPausesTest {
    @Test
    void aFailureIsRetriedSoonAndALastingOneAtTheUsualPace() {
        ErrandPauses pauses = new ErrandPauses(Duration.ofSeconds(10));

        assertThat(Stream.of(true, false, false, false, false, false, false, true, false)
                        .map(succeeded -> pauses.after(succeeded).toSeconds()))
                .containsExactly(10L, 1L, 2L, 4L, 8L, 10L, 10L, 10L, 1L);
    }
}
