package kestrel.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import kestrel.pipeline.spec.Setting;
import org.junit.jupiter.api.Test;

/** Partition 0 has the even accounts, and no room for another session. */
class FixFullPartitionTest extends FixScene {
    FixFullPartitionTest() {
        super(
                TUNING.with(Setting.DISK_BUDGET_BYTES, 2 << 20)
                        .with(Setting.FUNDS_SEGMENT_BYTES, 64 << 10)
                        .with(Setting.SEGMENT_BYTES, 32 << 10),
                Long.MAX_VALUE,
                2);
    }

    @Test
    void aNewSessionOfItsAccountsIsStoredByItsName() {
        assertThat(IntStream.range(0, 200)
                        .mapToObj(each -> firm("FILLER-" + each))
                        .filter(firm -> firm.sessionName() % 2 == 0)
                        .allMatch(this::takesRoom))
                .isFalse();

        storedIn(1, "KESTREL").logOn(0, "|9002=2").send("35=1|112=there").expect("35=0|112=there");
    }

    /** It confirms none of its rejections. */
    private boolean takesRoom(ScriptedFirm firm) {
        if (!firm.logsOnIfThereIsRoom("|9002=2")) {
            return false;
        }
        for (int i = 0; i < 100; i++) {
            firm.send(buy("x".repeat(400), 2, 1, 1));
        }
        run(50);
        return true;
    }
}
