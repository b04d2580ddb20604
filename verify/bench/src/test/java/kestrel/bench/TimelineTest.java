package kestrel.bench;

import static org.assertj.core.api.Assertions.assertThat;

import kestrel.bench.Timeline.Backlog;
import kestrel.bench.Timeline.Spell;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import org.junit.jupiter.api.Test;

class TimelineTest {
    private static final long MILLI = 1_000_000;

    @Test
    void aSpellIsAStretchOfRefusalsOrOfTwiceTheUsualP99() {
        Timeline one = new Timeline();
        Timeline other = new Timeline();
        for (long due = 0; due < 3000; due++) {
            boolean slow = due >= 500 && due < 800;
            boolean rareOutlier = due == 1550;
            one.result(due * MILLI, (slow || rareOutlier ? 60 : due >= 2500 ? 5 : 3) * MILLI);
            other.result(due * MILLI, 3 * MILLI);
        }
        other.refusal(850 * MILLI);
        other.refusal(2050 * MILLI);
        Encoder sent = new Encoder();
        other.write(sent);
        one.add(new Decoder().wrap(sent));

        assertThat(one.spells()).containsExactly(new Spell(500, 400, 62, 1), new Spell(2000, 100, 3, 1));
    }

    @Test
    void aBacklogLastsFromAStallUntilItsRequestsHaveBeenWorkedOff() {
        Timeline timeline = new Timeline();
        // One request a millisecond. Nothing is answered from 1 s to 1.5 s, and then two a millisecond.
        for (long due = 0; due < 3000; due++) {
            long doneMillis = due < 1000 ? due : Math.max(due, 1500 + (due - 1000) / 2);
            timeline.result(due * MILLI, (doneMillis - due) * MILLI);
        }

        assertThat(timeline.backlogs()).containsExactly(new Backlog(1100, 800, 500));
        assertThat(timeline.resultsBySecond()).containsExactly(1000L, 1000L, 1000L);
    }

    @Test
    void aBacklogThatOutlastsTheTrafficIsTimedToItsEnd() {
        Timeline timeline = new Timeline();
        for (long due = 0; due < 1000; due++) {
            timeline.result(due * MILLI, 2 * due * MILLI);
        }

        assertThat(timeline.backlogs()).containsExactly(new Backlog(100, 2600, 666));
        assertThat(timeline.microsBySecond(0.5)).hasSize(1);
    }
}
