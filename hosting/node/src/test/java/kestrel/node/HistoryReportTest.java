package kestrel.node;

import static kestrel.node.HistoryReport.NONE;
import static kestrel.node.HistoryReport.PENDING;
import static kestrel.protocol.History.UNKNOWN;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class HistoryReportTest {
    private static final HistoryReport OLD = new HistoryReport(HistoryReport.Kind.CLAIMED, 0);
    private static final HistoryReport RESTORED = new HistoryReport(HistoryReport.Kind.CLAIMED, 7);

    @Test
    void twoOutvoteOneOfAnEarlierHistory() {
        assertThat(verdict(List.of(OLD, RESTORED, RESTORED), false)).isEqualTo(7);
    }

    @Test
    void nobodyOutvotesALaterHistory() {
        assertThat(verdict(List.of(OLD, RESTORED, OLD), true)).isEqualTo(UNKNOWN);
        assertThat(HistoryReport.verdict(List.of(OLD, OLD), List.of(NONE, RESTORED), true))
                .isEqualTo(UNKNOWN);
        assertThat(HistoryReport.verdict(List.of(RESTORED, RESTORED), List.of(OLD, PENDING), true))
                .isEqualTo(7);
    }

    @Test
    void oneThatHasBeenAdmittedOutweighsTwoThatHaveNot() {
        assertThat(verdict(List.of(OLD, OLD, new HistoryReport(HistoryReport.Kind.SURE, 7)), false))
                .isEqualTo(7);
    }

    @Test
    void aMemberThatIsStillReadingIsAwaitedForGoodAndASilentOneForAWhile() {
        assertThat(verdict(List.of(OLD, OLD, PENDING), true)).isEqualTo(UNKNOWN);
        assertThat(verdict(List.of(OLD, OLD), false)).isEqualTo(UNKNOWN);
        assertThat(verdict(List.of(OLD, OLD), true)).isZero();
    }

    @Test
    void nobodyVouchesForItselfButBesideALostDisk() {
        assertThat(verdict(List.of(OLD), true)).isEqualTo(UNKNOWN);
        assertThat(verdict(List.of(OLD, RESTORED), true)).isEqualTo(UNKNOWN);
        assertThat(verdict(List.of(OLD, RESTORED, NONE), true)).isEqualTo(UNKNOWN);
        assertThat(verdict(List.of(RESTORED, NONE), true)).isEqualTo(7);
    }

    private static long verdict(List<HistoryReport> members, boolean withoutSilent) {
        return HistoryReport.verdict(members, List.of(), withoutSilent);
    }
}
