package kestrel.gateway;

import static kestrel.gateway.Rig.buy;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import kestrel.client.ClientOptions;
import kestrel.protocol.client.Accounts;
import org.junit.jupiter.api.Test;

/** An API's named session, while its gateway cannot reach partition 1, which has the odd accounts. */
class AbsentPartitionTest {
    private final Rig rig = new Rig();

    AbsentPartitionTest() {
        rig.run(100);
        rig.backends[0].absentPartition = 1;
    }

    @Test
    void itIsNotReadyIfItNeedsThatPartition() {
        Rig.User user = rig.new User(named(0).needsOnly(Accounts.range(2, 3)));
        rig.run(3000);
        assertThat(user.client.isReady()).isFalse();
    }

    @Test
    void aFloodedPartitionHoldsOnlyTheKeysConnectionsThatUseIt() {
        bringBack();
        Rig.User even = trading(2);
        Rig.User odd = trading(3);
        rig.backends[0].heldKey = FakeVenue.TRADER;
        rig.backends[0].holders = List.of(1);

        rig.run(10);
        even.flood(2, 100);
        odd.flood(3, 100);

        assertThat(acceptedOfTwoMore(even, 2)).isEqualTo(Rig.FLOOD + 2);
        assertThat(acceptedOfTwoMore(odd, 3)).isZero();
    }

    @Test
    void aFullLinkPausesNobodyForAttachingAgain() {
        bringBack();
        Rig.User even = trading(2);
        rig.backends[0].fullPartition = 1;
        rig.backends[0].changeLeader();

        assertThat(acceptedOfTwoMore(even, 2)).isEqualTo(2);
    }

    @Test
    void aFullLinkToASilentLeaderPausesNobody() {
        bringBack();
        Rig.User both = trading(2);
        rig.backends[0].absentPartition = 1;
        rig.backends[0].fullPartition = 1;
        both.send(buy(3, 1, 0));

        assertThat(acceptedOfTwoMore(both, 2)).isEqualTo(2);
    }

    @Test
    void theLatestListingComesFromAnyPartitionThatIsThere() {
        rig.backends[0].absentPartition = 0;
        rig.run(100);
        Rig.User user = rig.connect(Rig.optionsFor(0));

        assertThat(user.get(user.client.latestMarkets()).listing()).isEqualTo(rig.venue.venue.listing());
    }

    @Test
    void itServesTheOtherAccountsAndLaterAll() {
        Rig.User user = rig.connect(named(0).needsOnly(Accounts.range(2, 2)));
        user.send(buy(3, 1, 0), buy(2, 2, 0));
        rig.await(() -> user.client.outstanding() == 0);
        bringBack();
        user.send(buy(3, 3, 0));
        user.finish();

        assertThat(user.story()).containsExactly("1 refused shard_recovering", "2 accepted", "3 accepted");
    }

    /** The clock gives its late attach the higher epoch. */
    @Test
    void itDoesNotActThereOnceItHasBeenReplaced() {
        Rig.User early = rig.new User(named(0).needsOnly(Accounts.range(2, 2)));
        rig.await(early.client::isReady);
        rig.world.host("client-1").jumpWallClock(Duration.ofSeconds(-30));
        rig.connect(named(1));
        rig.backends[0].absentPartition = -1;
        rig.backends[0].partitionsWithLeaders = 0;
        // It attaches there again by itself, and hears nothing from the other partition meanwhile.
        rig.run(4000);
        early.offer(buy(3, 1, 0));

        assertThat(early.failure()).isEqualTo("session_taken");
        assertThat(early.story()).doesNotContain("1 accepted");
    }

    private Rig.User trading(long account) {
        Rig.User user = rig.connect(Rig.optionsFor(0));
        user.send(buy(account, 1, 0));
        rig.run(50);
        return user;
    }

    private int acceptedOfTwoMore(Rig.User user, long account) {
        int before = rig.venue.accepted.size();
        for (long id = 2; id <= 3; id++) {
            rig.run(50);
            user.send(buy(account, id, 0));
        }
        rig.run(50);
        return rig.venue.accepted.size() - before;
    }

    private void bringBack() {
        rig.backends[0].absentPartition = -1;
        rig.backends[0].changeLeader();
        rig.run(1000);
    }

    private static ClientOptions named(int gateway) {
        return Rig.optionsFor(gateway).takeOver(7).accounts(Accounts.none());
    }
}
