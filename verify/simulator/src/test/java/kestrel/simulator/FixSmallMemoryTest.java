package kestrel.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import kestrel.pipeline.spec.Setting;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Funds' memory, and not its disk budget, bounds the stored messages. */
@Tag("slow")
class FixSmallMemoryTest extends FixScene {
    private static final int REJECTS = 2000;

    FixSmallMemoryTest() {
        super(TUNING.with(Setting.MEMORY_BYTES, 16 << 20));
    }

    @Test
    void sessionsThatFillTheirKeysRoomGoOnOnceTheyConfirm() {
        List<ScriptedFirm> firms = IntStream.range(0, 4)
                .mapToObj(n -> firm("F" + n).logOn(0, "|9002=6"))
                .toList();
        for (ScriptedFirm firm : firms) {
            // With an unconfirmed report, the session cannot be dropped to make room.
            firm.send(buy(firm.host.name(), 6, 1, 1) + "|59=3").expect("150=0");
        }
        for (ScriptedFirm firm : firms) {
            IntStream.range(0, REJECTS).forEach(id -> firm.send(buy("%048d".formatted(id + 1), 6, 0, 1)));
        }
        run(25_000);

        assertThat(firms)
                .allSatisfy(firm -> assertThat(firm.logOn(1, "|9002=6").settle())
                        .last()
                        .matches(last -> ScriptedFirm.has(last, "11=%048d".formatted(REJECTS))));
    }
}
