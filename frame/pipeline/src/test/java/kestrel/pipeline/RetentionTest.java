package kestrel.pipeline;

import static java.util.stream.LongStream.rangeClosed;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import kestrel.log.Cursor;
import kestrel.pipeline.mesh.Link;
import kestrel.pipeline.mesh.MessageType;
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
        StampLog stampLog = rig.stampLog("a", StampLog.GRACED);
        Upstream stream = follow(StampLog.GRACED);
        stampLog.record(rangeClosed(1, 250));
        rig.runMillis(200);
        stream.pin(StampLog.CONSUMER, stampLog.visible());
        rig.runMillis(2000);
        assertThat(stampLog.status().diskBytes()).isGreaterThan(BUDGET_BYTES / 2);
        assertThat(stampLog.status().start()).isZero();

        stampLog.record(rangeClosed(251, 350));
        rig.runMillis(1000);
        assertThat(stampLog.status().diskBytes()).isLessThan(BUDGET_BYTES * 3 / 4);
    }

    @Test
    void theGraceGivesWayOnlyAtThreeQuartersAndHasNoOrderRefused() {
        StampLog stampLog = rig.stampLog("a", StampLog.GRACED);
        Upstream stream = follow(StampLog.GRACED);
        long most = 0;
        for (int entry = 1; entry <= 400; entry++) {
            stampLog.record(rangeClosed(entry, entry));
            stream.pin(StampLog.CONSUMER, stampLog.visible());
            for (int millis = 0; millis < 10; millis++) {
                rig.runMillis(1);
                most = Math.max(most, stampLog.status().diskBytes());
                assertThat(stampLog.status().start() == 0 || most > BUDGET_BYTES * 3 / 4)
                        .isTrue();
                assertThat(stampLog.isShortOfDisk(rig.world.host("a").disk())).isFalse();
            }
        }
        assertThat(stampLog.status().start()).isPositive();
    }

    @Test
    void theGraceGivesWayToALargeSnapshotToo() {
        StampLog stampLog = rig.stampLog("a", StampLog.GRACED);
        stampLog.stateBytes = BUDGET_BYTES * 27 / 100;
        Upstream stream = follow(StampLog.GRACED);
        for (int entry = 1; entry <= 400; entry++) {
            stampLog.record(rangeClosed(entry, entry));
            stream.pin(StampLog.CONSUMER, stampLog.visible());
            for (int millis = 0; millis < 50; millis++) {
                rig.runMillis(1);
                assertThat(stampLog.isShortOfDisk(rig.world.host("a").disk()))
                        .as(stampLog.status()::toString)
                        .isFalse();
            }
        }
        assertThat(stampLog.status().start()).isPositive();
    }

    @Test
    void aBackupsHoldGivesWayOnlyToAFullDiskOfItsOwnProcess() {
        StampLog stampLog = rig.stampLog("a", StampLog.GRACED);
        Upstream stream = follow(StampLog.GRACED);
        hold();
        stampLog.record(rangeClosed(1, 250));
        rig.runMillis(200);
        stream.pin(StampLog.CONSUMER, stampLog.visible());

        stampLog.setShortOfDisk(false, true);
        rig.runMillis(2000);
        assertThat(stampLog.status().start()).isZero();

        stampLog.setShortOfDisk(true, true);
        rig.runMillis(2000);
        assertThat(stampLog.status().start()).isPositive();
    }

    @Test
    void aSlowBackupsHoldEndsBeforeItHasAnOrderRefused() {
        StampLog stampLog = rig.stampLog("a", StampLog.GRACED);
        Upstream stream = follow(StampLog.GRACED);
        hold();
        for (int entry = 1; entry <= 400; entry++) {
            stampLog.record(rangeClosed(entry, entry));
            stream.pin(StampLog.CONSUMER, stampLog.visible());
            for (int millis = 0; millis < 10; millis++) {
                rig.runMillis(1);
                assertThat(stampLog.isShortOfDisk(rig.world.host("a").disk())).isFalse();
            }
        }
        assertThat(stampLog.status().start()).isPositive();
    }

    @Test
    void aBackupsHoldEndsBeforeASmallDeviceIsDownToItsReserve() {
        long reserveBytes = 1 << 20;
        rig.tune(Rig.TINY.with(Setting.DISK_RESERVE_BYTES, reserveBytes));
        StampLog stampLog = rig.stampLog("a", "plain");
        Upstream stream = follow("plain");
        hold();
        stampLog.record(rangeClosed(1, 250));
        rig.runMillis(200);
        stream.pin(StampLog.CONSUMER, stampLog.visible());
        rig.runMillis(2000);
        assertThat(stampLog.status().start()).isZero();

        rig.world.host("a").disk().leaveFree(reserveBytes * 3 / 2);
        assertThat(stampLog.isShortOfDisk(rig.world.host("a").disk())).isFalse();
        rig.runMillis(2000);

        assertThat(stampLog.status().start()).isPositive();
    }

    private void hold() {
        Link backup = rig.stampLog("b", StampLog.GRACED).link("a");
        rig.await(backup::isOpen);
        backup.begin(MessageType.HOLD);
        backup.send();
    }

    private Upstream follow(String service) {
        return rig.tool(() -> {}).open(StreamSpec.prompt(service), List.of("a"), Cursor.START);
    }
}
