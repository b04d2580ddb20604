package kestrel.audit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import kestrel.protocol.Placement;
import kestrel.protocol.Stamp;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One shard, whose first twin is down, and whose second gives these answers in turn. */
class UncrossesTest {
    private static final Placement PLACEMENT = new Placement(Collections.nCopies(3, List.of("down", "up")));
    private static final long TOLD = Stamp.at(100);

    private final Queue<Uncrosses.Word> answers = new ArrayDeque<>();

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aReadWaitsForAShardThatIsBehindAndThenForItsUncross(boolean hasEnd) {
        say(80, 0);
        say(100, 90);
        say(110, 90);
        say(120, 115);

        await(ProgressTimeout.RECOVERY, hasEnd ? Stamp.at(91) : Long.MAX_VALUE);

        assertThat(answers).isEmpty();
    }

    @Test
    void anUncrossThatBeganAtThePeriodsEndIsNotWaitedFor() {
        say(100, 90);
        say(110, 0);

        await(ProgressTimeout.RECOVERY, Stamp.at(90));

        assertThat(answers).hasSize(1);
    }

    @Test
    void onlyAPeriodWithAnEndFailsWhileTheShardIsDown() {
        await(Duration.ofNanos(-1), Long.MAX_VALUE);

        assertThatThrownBy(() -> await(Duration.ZERO, Stamp.at(90))).hasMessageContaining("shard-0 may have trades");
    }

    private void say(long reachedMicros, long startMicros) {
        answers.add(new Uncrosses.Word(Stamp.at(reachedMicros), startMicros));
    }

    private void await(Duration patience, long toStamp) {
        new Uncrosses(PLACEMENT, (twin, _) -> Optional.ofNullable(twin.equals("up") ? answers.poll() : null), patience)
                .await(TOLD, toStamp);
    }
}
