package kestrel.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.PriorityQueue;
import kestrel.platform.Pacer;
import org.junit.jupiter.api.Test;

class PacerTest {
    private static final long SECOND = 1_000_000_000;
    private static final long GAP = Pacer.leastGapNanos(1_200_000);

    private double load = 1;
    private long workedNanos;
    private long lastNanos;
    private final Pacer pacer = new Pacer(() -> workedNanos);

    @Test
    void aFastNetworkIsNotPacedAndAFarPeerNoMoreThanASlowNetwork() {
        assertThat(Pacer.leastGapNanos(100_000)).isZero();
        assertThat(Pacer.leastGapNanos(80_000_000)).isBetween(GAP, 500_000L);
    }

    @Test
    void manySendersTogetherWriteToAPeerAsOftenAsThreeButEachOnceInThreeGaps() {
        assertThat(Pacer.sharedGapNanos(GAP, 3)).isZero();
        assertThat(Pacer.sharedGapNanos(GAP, 6)).isEqualTo(2 * GAP);
        assertThat(Pacer.sharedGapNanos(GAP, 50)).isEqualTo(3 * GAP);
    }

    @Test
    void manyBusyLinksCostNoMoreWritesThanAFewAndTheGapShrinksAgainAfterwards() {
        long alone = writesInTheLaterSecond(1, 0);
        long few = writesInTheLaterSecond(5, 2 * SECOND);
        assertThat(alone).isBetween(SECOND / GAP - 1, SECOND / GAP + 1);
        assertThat(writesInTheLaterSecond(40, 4 * SECOND)).isBetween(few * 9 / 10, few * 11 / 10);
        assertThat(writesInTheLaterSecond(1, 6 * SECOND)).isBetween(alone - 1, alone + 1);
    }

    @Test
    void withTenPartitionsOnlyABusyProcessWritesAQuarterAsOften() {
        long usual = writesInTheLaterSecond(10, 0);
        pacer.paceFor(10);

        assertThat(4 * writesInTheLaterSecond(10, 2 * SECOND)).isBetween(usual * 9 / 10, usual * 11 / 10);
        load = 0.5;
        assertThat(writesInTheLaterSecond(10, 4 * SECOND)).isBetween(usual * 7 / 10, usual * 8 / 10);
    }

    @Test
    void aLinkMakesUpForOneUnusedGapAndNoMore() {
        long due = pacer.onWrite(SECOND, GAP, 0);
        assertThat(due).isEqualTo(SECOND);
        assertThat(pacer.onWrite(SECOND, GAP, due)).isEqualTo(SECOND + GAP);
    }

    /** Links that always have something to send, for two seconds. */
    private long writesInTheLaterSecond(int links, long startNanos) {
        PriorityQueue<Long> due = new PriorityQueue<>();
        for (int link = 0; link < links; link++) {
            due.add(startNanos + link);
        }
        long writes = 0;
        for (long now = due.remove(); now < startNanos + 2 * SECOND; now = due.remove()) {
            writes += now >= startNanos + SECOND ? 1 : 0;
            workedNanos += (long) (load * (now - lastNanos));
            lastNanos = now;
            due.add(pacer.onWrite(now, GAP, now));
        }
        return writes;
    }
}
