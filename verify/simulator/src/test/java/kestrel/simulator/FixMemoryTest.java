package kestrel.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Copies of cancels that have had their outcomes leave nothing behind. */
class FixMemoryTest extends FixScene {
    private static final String TARGET = "x".repeat(48);
    private static final int COPIES = 25_000;
    private static final int BATCH = 500;

    FixMemoryTest() {
        super(TUNING, 4 << 20);
    }

    /** What is numbered before a first Logon is a copy if another session sent the same. */
    @Tag("slow")
    @Test
    void aSessionTakesManyCopiesWithinASmallBudget() {
        ScriptedFirm copier = firm("COPIER");
        for (int from = 0; from < COPIES; from += BATCH) {
            ScriptedFirm first = firm("FIRST" + from).logOn(1, "");
            for (int id = from + 1; id <= from + BATCH; id++) {
                String cancel = cancel(Integer.toString(id), TARGET, 1);
                first.send(cancel);
                copier.note(cancel);
            }
            run(20);
            assertThat(first.sync()).hasSize(BATCH);
            first.hangUp();
        }

        copier.logOn(0, "").expect("35=2|7=1");
        copier.resend(1);
        copier.expectOnly(Collections.nCopies(COPIES, "150=I|39=8").toArray(String[]::new));
        copier.send(buy("a", 1, 1, 10)).expectOnly("150=0");
    }
}
