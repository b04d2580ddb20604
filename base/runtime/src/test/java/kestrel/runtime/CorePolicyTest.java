package kestrel.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import kestrel.runtime.PinnableThread.Kind;
import org.junit.jupiter.api.Test;

class CorePolicyTest {
    @Test
    void aFullHostTakesBackTheCoresThatAreLittleUsed() {
        CorePolicy full = new CorePolicy(0.2, 0.8);

        assertThat(full.needsCoreBack(Kind.WORKER, 0.1)).isTrue();
        assertThat(full.needsCoreBack(Kind.LOOP, 0.4)).isTrue();
        assertThat(full.needsCoreBack(Kind.LOOP, 0.9)).isFalse();
        assertThat(full.allowsClaim(Kind.LOOP, 0.9)).isFalse();
    }

    @Test
    void aLeaderAmongManyShardsKeepsItsCore() {
        CorePolicy crowded = new CorePolicy(0.2, 0.3);

        assertThat(crowded.allowsClaim(Kind.LOOP, 0.4)).isTrue();
        assertThat(crowded.needsCoreBack(Kind.LOOP, 0.4)).isFalse();
        assertThat(crowded.needsCoreBack(Kind.WORKER, 0.1)).isFalse();
        assertThat(crowded.needsCoreBack(Kind.YIELDING_LOOP, 0.9)).isTrue();
    }

    @Test
    void onANearlyFullHostABusyLoopGetsACoreBeforeOneThatWouldWasteIt() {
        CorePolicy tight = new CorePolicy(2.5, 0.7);

        assertThat(tight.allowsClaim(Kind.LOOP, 0.7)).isTrue();
        assertThat(tight.allowsClaim(Kind.LOOP, 0.4)).isFalse();
        assertThat(tight.turnsClaimsAway()).isTrue();
        assertThat(new CorePolicy(0.2, 0.3).turnsClaimsAway()).isFalse();
        assertThat(new CorePolicy(5, 0.7).turnsClaimsAway()).isFalse();
    }

    @Test
    void aRoomyHostGivesOneToEveryBusyThread() {
        CorePolicy roomy = new CorePolicy(10, 0.6);

        assertThat(roomy.allowsClaim(Kind.WORKER, 0.1)).isTrue();
        assertThat(roomy.allowsClaim(Kind.CROWDED_LOOP, 0.4)).isFalse();
        assertThat(roomy.allowsClaim(Kind.LOOP, 0.05)).isFalse();
    }

    @Test
    void aLoopWithLittleWorkPollsOnlyWhereManyCoresAreIdle() {
        assertThat(new CorePolicy(10, 0.3).allowsClaim(Kind.LOOP, 0.15)).isTrue();
        assertThat(new CorePolicy(5, 0.3).allowsClaim(Kind.LOOP, 0.15)).isFalse();
    }
}
