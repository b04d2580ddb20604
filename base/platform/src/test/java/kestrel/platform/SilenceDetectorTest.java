package kestrel.platform;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import org.junit.jupiter.api.Test;

class SilenceDetectorTest {
    private static final long MILLI = 1_000_000;
    private static final long LEAST = 30 * MILLI;
    private static final long USUAL = 120 * MILLI;

    private SilenceDetector detector = new SilenceDetector(LEAST, USUAL);
    private long now;

    @Test
    void aNewPeerHasTheUsualTimeoutAndASteadyOneTheLeast() {
        assertThat(timeToSuspicion()).isEqualTo(USUAL);

        beatFor(2 * SilenceDetector.SHORT_MEMORY_NANOS);

        assertThat(timeToSuspicion()).isEqualTo(LEAST);
    }

    @Test
    void onlyAPeerThatHasLongBeenFarFromTheSteadyThresholdIsHeldToIt() {
        detector = new SilenceDetector(20 * MILLI, LEAST, USUAL);
        beatFor(2 * SilenceDetector.SHORT_MEMORY_NANOS);
        assertThat(timeToSuspicion()).isEqualTo(20 * MILLI);

        fallSilentFor(9 * MILLI);
        beatFor(SilenceDetector.LONG_MEMORY_NANOS - MILLI);
        assertThat(timeToSuspicion()).isEqualTo(27 * MILLI);
        fallSilentFor(14 * MILLI);
        assertThat(timeToSuspicion()).isEqualTo(LEAST);

        beatFor(2 * SilenceDetector.LONG_MEMORY_NANOS);
        assertThat(timeToSuspicion()).isEqualTo(20 * MILLI);
    }

    @Test
    void aSilenceThatEndedRaisesTheThresholdForSomeSeconds() {
        beatFor(2 * SilenceDetector.SHORT_MEMORY_NANOS);
        fallSilentFor(25 * MILLI);

        beatFor(SilenceDetector.SHORT_MEMORY_NANOS - MILLI);
        assertThat(timeToSuspicion()).isEqualTo(50 * MILLI);
        beatFor(SilenceDetector.SHORT_MEMORY_NANOS + MILLI);
        assertThat(timeToSuspicion()).isEqualTo(LEAST);
    }

    @Test
    void noiseThatHasCausedAFalseAlarmIsRememberedForAsLongAsItKeepsComing() {
        beatFor(2 * SilenceDetector.SHORT_MEMORY_NANOS);
        for (int left = 8; left > 0; left--) {
            fallSilentFor(36 * MILLI);
            beatFor(10_000 * MILLI);
            assertThat(timeToSuspicion()).isEqualTo(72 * MILLI);
        }

        beatFor(2 * SilenceDetector.LONG_MEMORY_NANOS);

        assertThat(timeToSuspicion()).isEqualTo(LEAST);
    }

    @Test
    void soIsItAfterAnotherPeersFalseAlarm() {
        beatFor(2 * SilenceDetector.SHORT_MEMORY_NANOS);
        detector.shareFalseAlarm(72 * MILLI, now);
        fallSilentFor(36 * MILLI);

        beatFor(10_000 * MILLI);

        assertThat(timeToSuspicion()).isEqualTo(72 * MILLI);
    }

    @Test
    void theUsualTimeoutIsExceededOnlyBrieflyAndAtMostFourTimes() {
        fallSilentFor(150 * MILLI);
        assertThat(timeToSuspicion()).isEqualTo(300 * MILLI);
        fallSilentFor(900 * MILLI);
        assertThat(timeToSuspicion()).isEqualTo(4 * USUAL);

        beatFor(2 * SilenceDetector.SHORT_MEMORY_NANOS);

        assertThat(timeToSuspicion()).isEqualTo(USUAL);
    }

    @Test
    void aRealFaultDoesNotDelayTheDetectionOfTheNext() {
        beatFor(2 * SilenceDetector.SHORT_MEMORY_NANOS);
        fallSilentFor(3 * SilenceDetector.FAULT_NANOS);

        assertThat(timeToSuspicion()).isEqualTo(LEAST);
    }

    @Test
    void anObserverThatHasStalledSuspectsNobodyAndLearnsNothing() {
        beatFor(2 * SilenceDetector.SHORT_MEMORY_NANOS);
        detector.expect(now);
        lookUntil(now + LEAST - MILLI);

        now += 500 * MILLI;

        assertThat(detector.isSilentFor(2.0 / 3, now)).isFalse();
        detector.onHeard(now);
        assertThat(detector.thresholdNanos(now)).isEqualTo(LEAST);
    }

    @Test
    void anObserverThatIsAlwaysLateStillSuspectsAtItsThirdLook() {
        detector.expect(now);

        assertThat(detector.isSuspect(now + 1000 * MILLI)).isFalse();
        assertThat(detector.isSuspect(now + 2000 * MILLI)).isFalse();
        assertThat(detector.isSuspect(now + 3000 * MILLI)).isTrue();
    }

    @Test
    void aPeerThatOwesNothingIsNotWatched() {
        fallSilentFor(200 * MILLI);

        assertThat(detector.isSuspect(now + 1000 * MILLI)).isFalse();
        assertThat(detector.nextLookNanos()).isEqualTo(Agent.IDLE);
    }

    @Test
    void thresholdsInTheWrongOrderAreRefused() {
        assertThatIllegalArgumentException().isThrownBy(() -> new SilenceDetector(USUAL, LEAST));
    }

    private void beatFor(long nanos) {
        for (long end = now + nanos; now < end; ) {
            fallSilentFor(MILLI);
        }
    }

    private void fallSilentFor(long nanos) {
        detector.expect(now);
        lookUntil(now + nanos);
        detector.onHeard(now);
    }

    private void lookUntil(long end) {
        while (now < end) {
            now = Math.min(end, detector.nextLookNanos());
            var _ = detector.isSuspect(now);
        }
    }

    private long timeToSuspicion() {
        long since = now;
        detector.expect(now);
        while (!detector.isSuspect(now)) {
            now = detector.nextLookNanos();
        }
        detector.forget();
        return now - since;
    }
}
