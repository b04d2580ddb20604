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
        SessionStore sessionStore = rig.sessionStore("a", SessionStore.GRACED);
        Upstream stream = follow(SessionStore.GRACED);
        sessionStore.record(rangeClosed(1, 250));
        rig.runMillis(200);
        stream.pin(SessionStore.CONSUMER, sessionStore.visible());
        rig.runMillis(2000);
        assertThat(sessionStore.status().diskBytes()).isGreaterThan(BUDGET_BYTES / 2);
        assertThat(sessionStore.status().start()).isZero();

        sessionStore.record(rangeClosed(251, 350));
        rig.runMillis(1000);
        assertThat(sessionStore.status().diskBytes()).isLessThan(BUDGET_BYTES * 3 / 4);
    }

    @Test
    void theGraceGivesWayOnlyAtThreeQuartersAndHasNoOrderRefused() {
        SessionStore sessionStore = rig.sessionStore("a", SessionStore.GRACED);
        Upstream stream = follow(SessionStore.GRACED);
        long most = 0;
        for (int entry = 1; entry <= 400; entry++) {
            sessionStore.record(rangeClosed(entry, entry));
            stream.pin(SessionStore.CONSUMER, sessionStore.visible());
            for (int millis = 0; millis < 10; millis++) {
                rig.runMillis(1);
                most = Math.max(most, sessionStore.status().diskBytes());
                assertThat(sessionStore.status().start() == 0 || most > BUDGET_BYTES * 3 / 4)
                        .isTrue();
                assertThat(sessionStore.isShortOfDisk(rig.world.host("a").disk()))
                        .isFalse();
            }
        }
        assertThat(sessionStore.status().start()).isPositive();
    }

    @Test
    void theGraceGivesWayToALargeSnapshotToo() {
        SessionStore sessionStore = rig.sessionStore("a", SessionStore.GRACED);
        sessionStore.stateBytes = BUDGET_BYTES * 27 / 100;
        Upstream stream = follow(SessionStore.GRACED);
        for (int entry = 1; entry <= 400; entry++) {
            sessionStore.record(rangeClosed(entry, entry));
            stream.pin(SessionStore.CONSUMER, sessionStore.visible());
            for (int millis = 0; millis < 50; millis++) {
                rig.runMillis(1);
                assertThat(sessionStore.isShortOfDisk(rig.world.host("a").disk()))
                        .as(sessionStore.status()::toString)
                        .isFalse();
            }
        }
        assertThat(sessionStore.status().start()).isPositive();
    }

    private Upstream follow(String service) {
        return rig.tool(() -> {}).open(StreamSpec.prompt(service), List.of("a"), Cursor.START);
    }
}
