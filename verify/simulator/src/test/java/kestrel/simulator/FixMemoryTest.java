package kestrel.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

/** Copies of cancels that have had their outcomes get no answer, and leave only their targets' names behind. */
class FixMemoryTest extends FixScene {
    private static final String TARGET = "x".repeat(500);
    private static final int CANCELS = 8000;

    FixMemoryTest() {
        super(TUNING, 12 << 20);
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
