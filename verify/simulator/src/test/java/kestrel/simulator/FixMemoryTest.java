package kestrel.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Copies of cancels that have had their outcomes get no answer, and leave only their targets' names behind. */
class FixMemoryTest extends FixScene {
    private static final String TARGET = "x".repeat(500);
    private static final int BATCH = 500;

    FixMemoryTest() {
        super(TUNING, 12 << 20);
    }

    @Test
    void aSessionKeepsOnlyTheLatestNamesOfCopies() {
        String firstSent = cancelFirst(25_000);
        ScriptedFirm firm = firm("COPIER").logOn(0, "");
        for (int from = 0; from < 25_000; from += BATCH) {
            sendCopies(firm, from, firstSent);
            assertThat(firm.sync().size()).isZero();
        }
    }

    @Test
    void theNamesCountTowardsTheGatewaysBudget() {
        String firstSent = cancelFirst(12_000);
        List<ScriptedFirm> firms = List.of(firm("ONE").logOn(0, ""), firm("TWO").logOn(0, ""));
        for (ScriptedFirm firm : firms) {
            for (int from = 0; from < 12_000; from += BATCH) {
                sendCopies(firm, from, firstSent);
                run(50);
            }
        }

        assertThat(firms.stream()
                        .map(firm -> firm.send("35=1|112=alive").skipToLast().get(58)))
                .anyMatch(text -> text != null && text.startsWith("overloaded: the gateway is short of memory"));
    }

    /** Through the other gateway, in sessions that stay small. Returns when it began. */
    private String cancelFirst(int count) {
        String began = ann.time(Duration.ZERO);
        for (int from = 0; from < count; from += BATCH) {
            ScriptedFirm first = firm("FIRST" + from).logOn(1, "");
            for (int id = from + 1; id <= from + BATCH; id++) {
                first.send(cancel(Integer.toString(id), TARGET, 1));
            }
            run(20);
            assertThat(first.sync()).hasSize(BATCH);
            first.hangUp();
        }
        return began;
    }

    private static void sendCopies(ScriptedFirm firm, int from, String firstSent) {
        for (int id = from + 1; id <= from + BATCH; id++) {
            firm.send(cancel(Integer.toString(id), TARGET, 1).replaceFirst("\\|", "|43=Y|122=" + firstSent + "|"));
        }
    }
}
