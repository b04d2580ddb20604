package kestrel.bench.load;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class TimetableTest {
    @Test
    void aChangeOfPaceLeavesOverdueMessagesAsLateAsTheyWere() {
        Timetable timetable = new Timetable(1000);
        timetable.changePace(1100, 10);
        timetable.changePace(1200, 1);

        assertThat(timetable.nanosOf(50)).isEqualTo(1050);
        assertThat(timetable.nanosOf(600)).isEqualTo(1150);
        assertThat(timetable.nanosOf(1130)).isEqualTo(1230);
    }

    @Test
    void afterResumingNothingIsOverdueAndTheRateIsTheUsualOne() {
        Timetable timetable = new Timetable(1000);
        timetable.changePace(1100, 10);
        timetable.changePace(1200, 1);
        timetable.resume(600, 1200);

        assertThat(timetable.nanosOf(600)).isEqualTo(1200);
        assertThat(timetable.nanosOf(1600)).isEqualTo(2200);
    }
}
