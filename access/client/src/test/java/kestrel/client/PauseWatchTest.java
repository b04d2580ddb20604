package kestrel.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import kestrel.protocol.Pair;
import kestrel.protocol.PairState;
import org.junit.jupiter.api.Test;

class PauseWatchTest {
    private static final Pair PAIR = new Pair(0, "A", 0, 1, 1, 1, 0, 0, 1000, 0);

    private final List<CompletableFuture<Map<Integer, Long>>> questions = new ArrayList<>();
    private final PauseWatch watch = new PauseWatch(() -> true, () -> {
        questions.add(new CompletableFuture<>());
        return questions.getLast();
    });

    @Test
    void reportsWaitOnlyBrieflyForFundsWhoseLateAnswerStillCounts() {
        assertThat(watch.step(0)).isFalse();
        assertThat(watch.holdsReports()).isTrue();

        assertThat(watch.step(PauseWatch.PATIENCE_NANOS)).isTrue();
        assertThat(watch.holdsReports()).isFalse();

        questions.getLast().complete(Map.of(0, 9L));
        assertThat(watch.step(PauseWatch.PATIENCE_NANOS)).isFalse();
        assertThat(watch.stateOf(PAIR)).isEqualTo(PairState.AUCTION);
    }

    @Test
    void aGapHasFundsAskedAgainAndHoldsNothing() {
        watch.step(0);
        questions.getLast().complete(Map.of(0, 9L));
        watch.step(1);

        watch.onGap();
        watch.step(2);
        assertThat(watch.holdsReports()).isFalse();
        assertThat(watch.stateOf(PAIR)).isEqualTo(PairState.AUCTION);

        questions.getLast().complete(Map.of());
        watch.step(3);
        assertThat(watch.stateOf(PAIR)).isEqualTo(PairState.OPEN);
    }
}
