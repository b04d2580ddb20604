package kestrel.simulator;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import kestrel.protocol.Rulebook;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Until an upgrade from 0.6.0 is finalized, clients see a stop as they did then: the connection closes, with no Logout. */
@ParameterizedClass
@EnumSource(names = {"V0_6_0", "V0_7"})
class FixDrainTest extends FixScene {
    private static final int ORDERS = 40;

    private final boolean announcesStop;

    FixDrainTest(Rulebook rulebook) {
        super(TUNING, Long.MAX_VALUE, 1, rulebook);
        announcesStop = rulebook.includes(Rulebook.V0_7);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 7, 20, ORDERS - 1})
    void aStoppingGatewayReportsOnWhatItHasTakenAndTheNextTakesTheRest(int sentBefore) {
        for (int i = 0; i < ORDERS; i++) {
            if (i == sentBefore) {
                drain();
            }
            ann.send(buy("order-" + i, 1, 1, 10));
            world.runFor(Duration.ofNanos(100_000));
        }

        List<Map<Integer, String>> reports = new ArrayList<>();
        Map<Integer, String> message = ann.next();
        for (; ScriptedFirm.has(message, "35=8"); message = ann.next()) {
            reports.add(message);
        }
        assertThat(message)
                .matches(last ->
                        announcesStop ? ScriptedFirm.has(last, "35=5|49=KESTREL|58=not_ready*") : last.isEmpty());
        assertThat(labelsOf(1)).as("the orders that the venue has").hasSameSizeAs(reports);

        reports.addAll(ann.logOn(1, "").settle());
        assertThat(reports).allMatch(report -> ScriptedFirm.has(report, "150=0|43=|97="));
        assertThat(reports.stream().map(report -> report.get(11)))
                .containsExactlyElementsOf(
                        IntStream.range(0, ORDERS).mapToObj(i -> "order-" + i).toList());
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 300, 1000, 2000, 4000})
    void aLogonThatTheStopInterruptsIsClosedAndCanBeRepeatedElsewhere(int micros) {
        ann.send(buy("first", 1, 1, 10)).expectOnly("150=0");
        ann.hangUp();
        ann.dial(0, "");
        world.runFor(Duration.ofNanos(micros * 1000L));
        drain();
        for (Map<Integer, String> message = ann.next(); !message.isEmpty(); message = ann.next()) {
            assertThat(message).matches(each -> announcesStop || !ScriptedFirm.has(each, "35=5"));
            run(1);
        }

        ann.logOn(1, "").send(buy("second", 1, 1, 10)).expectOnly("150=0|11=second");
    }

    private void drain() {
        gateway(0).host.post(requireNonNull(apis.get(gateway(0).name()))::drain);
    }
}
