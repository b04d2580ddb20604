package kestrel.pipeline;

import static java.util.stream.LongStream.rangeClosed;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import kestrel.log.Cursor;
import kestrel.pipeline.spec.Setting;
import kestrel.pipeline.stream.StreamSpec;
import kestrel.pipeline.stream.Upstream;
import org.junit.jupiter.api.Test;

/** A hundred entries take 2,100 bytes. */
class RetentionTest {
    private static final int BUDGET_BYTES = 10_000;

    private final Rig rig = new Rig(1, Rig.TINY.with(Setting.DISK_BUDGET_BYTES, BUDGET_BYTES));

    @Test
    void theGraceLastsUntilTheDiskIsNearlyShort() {
        Tape tape = rig.tape("a", Tape.GRACED);
        Upstream stream = follow(Tape.GRACED);
        tape.record(rangeClosed(1, 250));
        rig.runMillis(200);
        stream.pin(Tape.CONSUMER, tape.visible());
        rig.runMillis(2000);
        assertThat(tape.status().diskBytes()).isGreaterThan(BUDGET_BYTES / 2);
        assertThat(tape.status().start()).isZero();

        tape.record(rangeClosed(251, 350));
        rig.runMillis(1000);
        assertThat(tape.status().diskBytes()).isLessThan(BUDGET_BYTES * 3 / 4);
    }

    @Test
    void theGraceGivesWayOnlyAtThreeQuartersAndHasNoOrderRefused() {
        Tape tape = rig.tape("a", Tape.GRACED);
        Upstream stream = follow(Tape.GRACED);
        long most = 0;
        for (int entry = 1; entry <= 400; entry++) {
            tape.record(rangeClosed(entry, entry));
            stream.pin(Tape.CONSUMER, tape.visible());
            for (int millis = 0; millis < 10; millis++) {
                rig.runMillis(1);
                most = Math.max(most, tape.status().diskBytes());
                assertThat(tape.status().start() == 0 || most > BUDGET_BYTES * 3 / 4)
                        .isTrue();
                assertThat(tape.isShortOfDisk(rig.world.host("a").disk())).isFalse();
            }
        }
        assertThat(tape.status().start()).isPositive();
    }

    @Test
    void theGraceGivesWayToALargeSnapshotToo() {
        Tape tape = rig.tape("a", Tape.GRACED);
        tape.stateBytes = BUDGET_BYTES * 27 / 100;
        Upstream stream = follow(Tape.GRACED);
        for (int entry = 1; entry <= 400; entry++) {
            tape.record(rangeClosed(entry, entry));
            stream.pin(Tape.CONSUMER, tape.visible());
            for (int millis = 0; millis < 50; millis++) {
                rig.runMillis(1);
                assertThat(tape.isShortOfDisk(rig.world.host("a").disk()))
                        .as(tape.status()::toString)
                        .isFalse();
            }
        }
        assertThat(tape.status().start()).isPositive();
    }

    private Upstream follow(String service) {
        return rig.tool(() -> {}).open(StreamSpec.prompt(service), List.of("a"), Cursor.START);
    }
}
