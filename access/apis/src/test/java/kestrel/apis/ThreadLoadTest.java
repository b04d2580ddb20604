package kestrel.apis;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ThreadLoadTest {
    private final List<ThreadLoad> threads =
            Stream.generate(ThreadLoad::new).limit(3).toList();
    private final long[] worked = new long[3];

    @Test
    void connectionsThatComeAndGoDoNotPileTheOthersOnOneThread() {
        for (int i = 0; i < 3; i++) {
            assertThat(deal(1)).containsExactly(i);
            deal(2).forEach(probed -> threads.get(probed).onClosed());
        }
    }

    @Test
    void aBusyThreadIsPassedOverAlthoughItHasTheFewest() {
        deal(30);
        IntStream.range(0, 9).forEach(_ -> threads.getFirst().onClosed());
        workPercent(90, 10, 10);
        assertThat(deal(4)).containsExactly(1, 2, 1, 2);
    }

    @Test
    void sessionsThatArriveTogetherDoNotAllGoToTheThreadThatWasIdle() {
        deal(3);
        workPercent(60, 60, 0);
        assertThat(deal(4)).containsExactly(2, 0, 1, 2);
    }

    private List<Integer> deal(int connections) {
        return Stream.generate(() -> {
                    int index = ThreadLoad.indexOfLightest(threads);
                    threads.get(index).onDealt();
                    return index;
                })
                .limit(connections)
                .toList();
    }

    /** For long enough that no connection is new. */
    private void workPercent(int... shares) {
        for (int period = 0; period < 2; period++) {
            for (int i = 0; i < shares.length; i++) {
                worked[i] += shares[i];
                threads.get(i).onMeasured(worked[i], 100);
            }
        }
    }
}
