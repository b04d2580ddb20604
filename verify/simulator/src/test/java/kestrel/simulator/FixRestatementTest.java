package kestrel.simulator;

import org.junit.jupiter.api.Tag;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A busy session writes its table again a few rows at a time, and then drops all before that. */
class FixRestatementTest extends FixScene {
    private static final int RESTING = 1500;
    private static final int ROUNDS = 120;
    private static final int ORDERS_PER_ROUND = 150;

    /** Frequent moves cut restatements short, and rare ones let them finish. */
    @Tag("slow")
@ParameterizedTest
@ValueSource(ints = {4, 23})
    void noOrderIsForgottenWheneverTheSessionMoves(int roundsBetweenMoves) {
        IntStream.range(0, RESTING).forEach(each -> ann.send(buy(name("rests", each), 1, 1, 10)));
        ann.sync();

        for (int round = 1, id = 0; round <= ROUNDS; round++) {
            for (int left = ORDERS_PER_ROUND; left > 0; left--, id++) {
                ann.send(buy(name("order", id), 2, 1, 10)).send(cancel(name("cancel", id), name("order", id), 2));
            }
            assertThat(ann.sync()).hasSize(2 * ORDERS_PER_ROUND);
            if (round % roundsBetweenMoves == 0) {
                ann.logOn(round / roundsBetweenMoves % 2, "").sync();
            }
        }

        assertThat(ann.send(massCancel("all") + "|1=1").sync())
                .filteredOn(report -> ScriptedFirm.has(report, "150=4|11=rests*"))
                .hasSize(RESTING);
    }

    private static String name(String kind, int number) {
        return kind + "-".repeat(32) + number;
    }
}
