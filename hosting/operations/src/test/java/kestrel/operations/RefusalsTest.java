package kestrel.operations;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import kestrel.replication.site.SiteStatus;
import org.junit.jupiter.api.Test;

class RefusalsTest {
    private final Refusals promotion = new Refusals(true, Duration.ofNanos(10));

    @Test
    void aPromotionThatNoMemberTookCannotHappen() {
        assertThat(promotion.judge(List.of("detached", "detached"), 0))
                .contains("the standby cannot be promoted: detached");
    }

    @Test
    void aStandbyThatSaidReadyIsRefusedOnlyOnceTheLiveSiteHasHadTimeToHearThat() {
        promotion.onStandbyReady();

        assertThat(promotion.judge(List.of("a hole", "a hole"), 0)).isEmpty();
        assertThat(promotion.judge(List.of("it is 1200 ms behind"), 5)).isEmpty();
        assertThat(promotion.judge(List.of("a hole"), 11)).contains("the standby cannot be promoted: a hole");
    }

    @Test
    void aPromotionThatOneMemberTookIsAwaitedAndThenLeftInDoubt() {
        assertThat(promotion.judge(List.of("", "loading"), 0)).isEmpty();
        assertThat(promotion.judge(List.of("loading"), 5)).isEmpty();

        assertThat(promotion.judge(List.of("loading"), 11).orElseThrow()).contains("loading", "still may be");
    }

    @Test
    void aSiteIsTakenAsUndrainedOnlyWhileNoMemberMayBeHandingOver() {
        var _ = promotion.judge(List.of(SiteStatus.UNDRAINED, ""), 0);
        assertThat(promotion.cannotDrain()).isFalse();

        var _ = promotion.judge(List.of(SiteStatus.UNDRAINED, "loading"), 1);
        assertThat(promotion.cannotDrain()).isTrue();
    }

    @Test
    void onlyTheLeaderDetachesSoItsRefusalIsFinal() {
        assertThat(new Refusals(false, Duration.ofNanos(10)).judge(List.of("", "no", ""), 0))
                .contains("no");
    }
}
