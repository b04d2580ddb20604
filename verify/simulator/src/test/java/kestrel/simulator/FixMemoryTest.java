package kestrel.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Copies of cancels that have had their outcomes get no answer, and leave only their targets' names behind. */
class FixMemoryTest extends FixScene {
    private static final String TARGET = "x".repeat(500);
    private static final int CANCELS = 8000;
    private static final int COPIES = 25_000;
    private static final int BATCH = 500;

    FixMemoryTest() {
        super(TUNING, 12 << 20);
    }

    /** All the names would be over the budget. What is numbered before a first Logon is a copy if another session sent the same. */
    @Tag("slow")
    @Test
    void aSessionKeepsOnlyTheLatestNamesOfCopies() {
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

    @Test
    void theNamesCountTowardsTheGatewaysBudget() {
        List<ScriptedFirm> firms = List.of(firm("ONE").logOn(0, ""), firm("TWO").logOn(0, ""));
        loseAnswersTo(() -> {
            for (int id = 0; id < 2 * CANCELS; id++) {
                firms.get(id % 2).send(cancel(Integer.toString(id + 1), TARGET, 1));
            }
            run(100);
        });

        for (ScriptedFirm firm : firms) {
            firm.logOn(1, "");
            run(500);
            assertThat(firm.skipToLast()).containsEntry(35, "2");
        }
        firms.forEach(firm -> firm.resend(2));
        run(1000);

        assertThat(firms.stream()
                        .map(firm -> firm.send("35=1|112=alive").skipToLast().get(58)))
                .anyMatch(text -> text != null && text.startsWith("overloaded: the gateway is short of memory"));
    }
}
