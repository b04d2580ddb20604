package kestrel.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.atomic.LongAdder;
import java.util.stream.LongStream;
import kestrel.fix.SessionQuotas;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

class FixFailoverTest {
    private static final long RUNS = Long.getLong("fixRuns", 40);

    @Tag("slow")
    @Test
    void sessionsGetTheirOwnFillsOnceThroughStormsAndAbsences() {
        LongAdder missed = new LongAdder();
        Run.Trace trace = new Run.Trace(line -> missed.add(line.contains(FixFirms.MISSED_FILL) ? 1 : 0), false);
        assertThat(LongStream.range(0, RUNS)
                        .parallel()
                        .mapToObj(seed -> Run.withFix(seed, 0, trace))
                        .filter(Result::failed))
                .isEmpty();
        assertThat(missed.sum()).isGreaterThan(RUNS);
    }

    /** With so little room, a burst stalls a session, and what it reads meanwhile often does not fit. */
    @Tag("slow")
    @Test
    void sessionsThatStallAllTheTimeStayLoggedOnAndMissNothing() {
        assertThat(LongStream.range(0, RUNS)
                        .parallel()
                        .mapToObj(seed -> Run.withFix(seed, 0, null, () -> new SessionQuotas(Long.MAX_VALUE, 512)))
                        .filter(Result::failed))
                .isEmpty();
    }

    @Test
    void aSeedRepeatsExactly() {
        assertThat(Run.withFix(1, 0, null)).isEqualTo(Run.withFix(1, 0, null));
    }
}
