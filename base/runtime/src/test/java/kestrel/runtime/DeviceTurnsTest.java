package kestrel.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DeviceTurnsTest {
    private static final long MILLI = 1_000_000;
    private static final long SECOND = 1000 * MILLI;

    private final SharedDevice device = new SharedDevice(ByteBuffer.allocateDirect(SharedDevice.BYTES));
    private long now = 100 * SECOND;

    @Test
    void nobodyWaitsOnADeviceWithoutABusyLog() {
        device.onLogSynced(now - SECOND, 10 * MILLI);
        for (int thread = 0; thread < 10; thread++) {
            assertThat(asking("archive").tryEnter(now)).isZero();
        }
    }

    @Test
    void onePieceAtATimeGoesBesideABusyLog() {
        device.onLogSynced(now, 0);
        DeviceTurns first = asking("archive");
        DeviceTurns second = asking("snapshots");
        assertThat(first.tryEnter(now)).isZero();
        assertThat(second.tryEnter(now)).isPositive();

        first.leave(now);
        assertThat(second.tryEnter(now)).isZero();
    }

    @Test
    void theSeatOfAProcessThatHasStoppedLapses() {
        assertThat(device.takeSeat(now)).isTrue();
        long later = now + SharedDevice.LONGEST_NANOS;
        assertThat(device.takeSeat(later - 1)).isFalse();
        assertThat(device.takeSeat(later)).isTrue();

        device.leaveSeat(now);
        assertThat(device.takeSeat(later)).isFalse();
    }

    @Test
    void aSlowSyncKeepsBackgroundWorkAwayForThreeTimesAsLong() {
        SyncTimes times = new SyncTimes();
        for (int sync = 0; sync < 1000; sync++) {
            assertThat(times.restAfter(MILLI + sync % 3 * MILLI / 2)).isZero();
        }
        device.onLogSynced(now, times.restAfter(6 * MILLI));
        DeviceTurns archiver = asking("archive");

        assertThat(archiver.tryEnter(now)).isEqualTo(18 * MILLI);
        assertThat(archiver.tryEnter(now + 18 * MILLI)).isZero();
    }

    @Test
    void aDeviceThatStaysSlowBecomesTheUsualOne() {
        SyncTimes times = new SyncTimes();
        times.restAfter(MILLI);
        for (int sync = 0; sync < 2000; sync++) {
            times.restAfter(20 * MILLI);
        }
        assertThat(times.restAfter(20 * MILLI)).isZero();
    }

    /** Each piece takes a millisecond at the device, and a tenth of that away from it. */
    @Test
    void aThreadWithABacklogKeepsItsPaceHoweverSlowTheLogIs() {
        DeviceTurns archiver = new DeviceTurns("archive", 0);
        long start = now;
        for (int piece = 0; piece < 100_000; piece++) {
            device.onLogSynced(now, SECOND);
            archiver.ask(device, now);
            for (long nanos = archiver.tryEnter(now); nanos > 0; nanos = archiver.tryEnter(now)) {
                now += nanos;
                device.onLogSynced(now, SECOND);
            }
            now += MILLI;
            archiver.leave(now);
            now += MILLI / 10;
        }
        assertThat(now - start).isBetween(120 * SECOND, 124 * SECOND);
    }

    @Test
    void processesShareTheTableButNeverThroughALink(@TempDir Path folder) throws IOException {
        Path file = folder.resolve("table");
        new SharedDevice(SharedDevice.table(file)).onLogSynced(now, 0);
        Path link = Files.createSymbolicLink(folder.resolve("link"), file);

        assertThat(new SharedDevice(SharedDevice.table(file)).hasBusyLog(now)).isTrue();
        assertThat(new SharedDevice(SharedDevice.table(link)).hasBusyLog(now)).isFalse();
    }

    @Test
    void aTimeOfAnotherClockHoldsNobodyUp() {
        device.onLogSynced(now + SECOND, MILLI);
        assertThat(asking("archive").tryEnter(now)).isZero();
    }

    /** It has been idle for long. */
    private DeviceTurns asking(String threadName) {
        DeviceTurns turns = new DeviceTurns(threadName, 0);
        turns.ask(device, now);
        return turns;
    }
}
