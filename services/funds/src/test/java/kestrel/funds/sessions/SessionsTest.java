package kestrel.funds.sessions;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import java.util.TreeMap;
import kestrel.protocol.funds.RequestRun;
import kestrel.state.Memory;
import kestrel.state.MemoryImage;
import org.junit.jupiter.api.Test;

class SessionsTest {
    @Test
    void theNextBlockIsFoundInOneStepHoweverFarOnItIs() {
        HeldBlocks held = new HeldBlocks(new Memory());
        held.add(1, 8000);
        held.add(1, 12_000);
        assertThat(held.first(1, 7904)).isEqualTo(8000);
        held.remove(1, 8000);
        assertThat(held.first(1, 8000)).isEqualTo(12_000);
        assertThat(held.first(2, 8000)).isEqualTo(Long.MAX_VALUE);
    }

    @Test
    void exactlyTheBlocksOfTheWindowStayWhateverTheStepsAlsoAfterALoad() {
        SplittableRandom random = new SplittableRandom(1);
        Memory memory = new Memory();
        Sessions sessions = new Sessions(memory);
        int slot = sessions.attach(7, 7, 1);
        TreeMap<Long, Long> lastInBlock = new TreeMap<>();
        long number = 0;
        for (int i = 1; i <= 20_000; i++) {
            number += 1 + random.nextLong(1L << random.nextInt(22));
            sessions.remember(slot, number, Sessions.accepted(i));
            lastInBlock.put(number / 64, number);
            lastInBlock.headMap((number - RequestRun.WINDOW + 1) / 64).clear();
            assertThat(sessions.rememberedAnswers()).isEqualTo(64L * lastInBlock.size());
            assertThat(sessions.answer(slot, lastInBlock.firstEntry().getValue()))
                    .isNegative();
            if (i % 5000 == 0) {
                MemoryImage image = new MemoryImage(memory);
                memory = new Memory();
                sessions = new Sessions(memory);
                image.restore(memory);
                sessions.buildIndex();
            }
        }
        sessions.close(slot);
        assertThat(sessions.rememberedAnswers()).isZero();
    }
}
