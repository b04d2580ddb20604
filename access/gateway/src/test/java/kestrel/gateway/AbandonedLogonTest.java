package kestrel.gateway;

import static kestrel.gateway.Rig.buy;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import kestrel.client.Proxy;
import kestrel.protocol.client.Accounts;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Two of an API's connections ask for one named session. Each has a clock of its own. */
class AbandonedLogonTest {
    private final Rig rig = new Rig();

    @ParameterizedTest
    @ValueSource(ints = {-30, 0, 30})
    void aLogonThatArrivesAfterItWasGivenUpDisplacesNobody(int skewSeconds) {
        Logon live = new Logon(1, 0).confirm();
        rig.await(live.user.client::isReady);
        var _ = new Logon(0, skewSeconds);
        rig.run(5000);

        live.assertTrades();
    }

    @ParameterizedTest
    @ValueSource(ints = {-30, 0, 30})
    void norDoesOneThatIsHeldUpAfterTheFirmHasAnswered(int skewSeconds) {
        Logon early = new Logon(0, skewSeconds);
        Logon live = new Logon(1, 0).confirm();
        rig.await(live.user.client::isReady);

        assertThat(early.confirm().user.failure()).isEqualTo("session_taken");
        live.assertTrades();
    }

    @ParameterizedTest
    @ValueSource(ints = {-30, 0, 30})
    void aLaterLogonTakesTheSessionWhateverItsClock(int skewSeconds) {
        Logon early = new Logon(0, 0).confirm();
        rig.await(early.user.client::isReady);

        new Logon(1, skewSeconds).confirm().assertTrades();
    }

    @Test
    void aLeaderThatGivesNoRanksGivesTheSessionAtOnce() {
        rig.venue.givesRanks = false;

        new Logon(0, 0).assertTrades();
    }

    @Test
    void aPartitionThatIsAwayAndNotNeededIsNotWaitedFor() {
        rig.run(100);
        rig.backends[0].absentPartition = 1;

        new Logon(0, 0).confirm().assertTrades();
    }

    @Test
    void aLogonDoesNotOutrankALaterOneInAPartitionThatItDidWithout() {
        rig.run(100);
        rig.backends[0].absentPartition = 1;
        Logon early = new Logon(0, 0);
        Logon live = new Logon(1, 0).confirm();
        rig.await(live.user.client::isReady);
        rig.backends[0].absentPartition = -1;
        rig.run(4000);

        assertThat(early.confirm().user.failure()).isEqualTo("session_taken");
        live.user.send(buy(3, 1, 0));
        rig.await(() -> live.user.client.outstanding() == 0 || live.user.client.failure() != null);
        assertThat(live.user.story()).containsExactly("1 accepted");
    }

    /** It has come as far as the answer that lets the firm send. */
    private final class Logon {
        final Rig.User user;
        final Proxy proxy;

        Logon(int gateway, int skewSeconds) {
            user = rig.new User(Rig.optionsFor(gateway)
                    .takeOver(7)
                    .awaitsFirm()
                    .accounts(Accounts.none())
                    .needsOnly(Accounts.range(2, 2)));
            user.host.jumpWallClock(Duration.ofSeconds(skewSeconds));
            proxy = user.client.actFor(_ -> {});
            user.get(proxy.whenFirmMaySend());
        }

        Logon confirm() {
            user.host.post(proxy::onPresent);
            return this;
        }

        void assertTrades() {
            rig.await(user.client::isReady);
            user.send(buy(2, 1, 0));
            rig.await(() -> user.client.outstanding() == 0 || user.client.failure() != null);
            assertThat(user.story()).containsExactly("1 accepted");
        }
    }
}
