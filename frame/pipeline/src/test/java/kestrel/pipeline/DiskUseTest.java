package kestrel.pipeline;

import static org.assertj.core.api.Assertions.assertThat;

import kestrel.pipeline.health.DiskUse;
import kestrel.pipeline.spec.Setting;
import kestrel.pipeline.spec.Tuning;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DiskUseTest {
    private static final Tuning TUNING =
            Tuning.DEFAULT.with(Setting.DISK_BUDGET_BYTES, 16_000).with(Setting.DISK_RESERVE_BYTES, 4000);

    @Test
    void aDeviceThatTheArchiveHasFilledStopsOrdersBeforeTheLogsFillTheRest() {
        assertThat(new DiskUse(1000, 0, 0, 16_000, 2500, 22_000, TUNING).isShort())
                .isTrue();
    }

    @Test
    void aShortLogIsRationedOnlyForTheDevicesSake() {
        assertThat(new DiskUse(13_500, 0, 0, 0, 8000, 22_000, TUNING).roomForRefusals(3000))
                .isEqualTo(DiskUse.AMPLE);
        assertThat(new DiskUse(13_500, 0, 0, 0, 2900, 22_000, TUNING).roomForRefusals(3000))
                .isEqualTo(1900);
    }

    @ParameterizedTest(name = "{5}")
    @CsvSource({
        "12000, 0, 8000, false, , three quarters are free to use",
        "12001, 0, 8000, true, , refusals are not rationed at once",
        "13500, 0, 8000, true, 1500, a sixteenth is kept for cancels",
        "10000, 6001, 8000, true, 0, the next snapshot must fit",
        "10000, 6000, 8000, false, , and nothing is refused while it does",
        "11000, 0, 2500, true, 1500, the device can be the tighter bound",
        "5000, 0, 2500, false, 1500, also if something else has filled it"
    })
    void roomRunsOutBeforeTheDiskDoes(long held, long snapshot, long free, boolean isShort, Long room, String story) {
        DiskUse use = new DiskUse(held, 0, snapshot, 0, free, 22_000, TUNING);
        assertThat(use.isShort()).as(story).isEqualTo(isShort);
        assertThat(use.roomForRefusals(held)).isEqualTo(room == null ? DiskUse.AMPLE : room);
    }
}
