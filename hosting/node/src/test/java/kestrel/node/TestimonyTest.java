package kestrel.node;

import static kestrel.node.Testimony.NONE;
import static kestrel.node.Testimony.PENDING;
import static kestrel.protocol.History.UNKNOWN;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class TestimonyTest {
    private static final Testimony OLD = new Testimony(Testimony.Kind.CLAIMED, 0);
    private static final Testimony RESTORED = new Testimony(Testimony.Kind.CLAIMED, 7);

    @Test
    void twoOutvoteOneWhicheverHistoryIsTheLater() {
        assertThat(Testimony.verdict(List.of(OLD, RESTORED, RESTORED), false)).isEqualTo(7);
        assertThat(Testimony.verdict(List.of(OLD, RESTORED, OLD), false)).isZero();
    }

    @Test
    void oneThatHasBeenAdmittedOutweighsTwoThatHaveNot() {
        assertThat(Testimony.verdict(List.of(OLD, OLD, new Testimony(Testimony.Kind.SURE, 7)), false))
                .isEqualTo(7);
    }

    @Test
    void aMemberThatIsStillReadingIsAwaitedForGoodAndASilentOneForAWhile() {
        assertThat(Testimony.verdict(List.of(OLD, OLD, PENDING), true)).isEqualTo(UNKNOWN);
        assertThat(Testimony.verdict(List.of(OLD, OLD), false)).isEqualTo(UNKNOWN);
        assertThat(Testimony.verdict(List.of(OLD, OLD), true)).isZero();
    }

    @Test
    void nobodyVouchesForItselfButBesideALostDisk() {
        assertThat(Testimony.verdict(List.of(OLD), true)).isEqualTo(UNKNOWN);
        assertThat(Testimony.verdict(List.of(OLD, RESTORED), true)).isEqualTo(UNKNOWN);
        assertThat(Testimony.verdict(List.of(OLD, RESTORED, NONE), true)).isEqualTo(UNKNOWN);
        assertThat(Testimony.verdict(List.of(RESTORED, NONE), true)).isEqualTo(7);
    }
}
