package kestrel.gateway;

import static kestrel.gateway.Rig.buy;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import kestrel.client.Proxy;
import kestrel.protocol.Reason;
import kestrel.protocol.Request;
import kestrel.protocol.RequestOptions;
import kestrel.protocol.client.Accounts;
import org.junit.jupiter.api.Test;

/** An API's client, which acts for a firm that may be gone. */
class ProxyTest {
    private static final long SESSION = 7;
    private static final String FIRED = "refused timer_fired";

    private final Rig rig = new Rig();

    @Test
    void aClientThatActsForItselfHasHeardAndTradesOn() {
        Rig.User user = rig.connect(Rig.options().takeOver(SESSION).accounts(Accounts.none()));
        fire();
        user.send(buy(1, 1, 0));
        user.finish();

        assertThat(user.story()).containsExactly("1 accepted");
    }

    @Test
    void anOrderSentAfterHearingOfAFiringWaitsForAnAttachThatIsUnderWay() {
        Rig.User user = rig.connect(Rig.optionsFor(0).takeOver(SESSION).accounts(Accounts.none()));
        user.get(user.client.cancelOnDisconnect(1, 0, Duration.ofHours(1)));
        rig.run(50);
        fireWhileTimersAreSlow();
        attachAgainSlowly(() -> user.send(buy(1, 1, 0)));
        user.finish();

        assertThat(user.story()).containsExactly("1 accepted");
    }

    @Test
    void soDoesTheOrderOfAFirmThatHasHeard() {
        Api api = new Api();
        fire();
        api.answer();
        attachAgainSlowly(() -> api.user.send(buy(1, 1, 0)));
        api.user.finish();

        assertThat(api.user.story()).containsExactly("1 accepted");
    }

    @Test
    void aFurtherFiringDuringThatAttachStillStopsTheOrder() {
        Api api = new Api();
        fire();
        api.answer();
        rig.venue.fence(SESSION);
        attachAgainSlowly(() -> api.user.send(buy(1, 1, 0)));
        api.user.finish();

        assertThat(api.user.story()).containsExactly("1 " + FIRED);
    }

    @Test
    void aRenewalThatTimedOutBeforeTheFiringWasHeardOfRefusesNoOrder() {
        Rig.User user = rig.connect(
                Rig.optionsFor(0).takeOver(SESSION).accounts(Accounts.none()).callTimeout(Duration.ofMillis(500)));
        user.get(user.client.cancelOnDisconnect(1, 0, Duration.ofMillis(400)));
        rig.venue.timersSilent = true;
        rig.run(1000);
        fireWhileTimersAreSlow();
        user.send(buy(1, 1, 0));
        rig.run(50);
        rig.venue.timersSilent = false;
        user.finish();

        assertThat(user.story()).containsExactly("1 accepted");
    }

    @Test
    void ordersMeetTheFenceUntilTheFirmHasHeardOfTheFiringAndOfTheirRefusals() {
        Api api = new Api();
        fire();
        long aboutFiring = api.questions.getLast();

        assertThat(api.send(1, false)).isEqualTo(FIRED);
        api.proxy.onAnswer(aboutFiring);
        assertThat(api.send(2, false)).isEqualTo(FIRED);
        api.answer();
        assertThat(api.send(3, false)).isEqualTo("accepted");
    }

    @Test
    void anAnswerToAQuestionThatWasNotAskedShowsNothing() {
        Api api = new Api();
        api.proxy.onAnswer(100);
        fire();

        assertThat(api.send(1, false)).isEqualTo(FIRED);
    }

    @Test
    void aLaterConnectionsResendsMeetTheFenceAndARetryLiftsIt() {
        new Api().user.client.close();
        rig.venue.fence(SESSION);
        Api api = new Api();

        assertThat(api.send(1, true)).isEqualTo(FIRED);
        api.answer();
        assertThat(api.send(2, true)).isEqualTo(FIRED);
        api.answer();
        assertThat(api.send(1, true)).isEqualTo("accepted");
    }

    @Test
    void aRetryLiftsNoFence() {
        new Api().user.client.close();
        rig.venue.fence(SESSION);
        Api api = new Api();

        api.retry(1);

        assertThat(api.send(2, true)).isEqualTo(FIRED);
    }

    @Test
    void aLaterConnectionWithNothingToResendTradesAtOnce() {
        new Api().user.client.close();
        rig.venue.fence(SESSION);

        assertThat(new Api().send(1, false)).isEqualTo("accepted");
    }

    @Test
    void timersAreRenewedOnlyWhileTheFirmIsHeard() {
        Api api = new Api();
        api.proxy.onHeard(Duration.ofSeconds(1).toNanos());
        api.user.get(api.user.client.cancelOnDisconnect(1, 0, Duration.ofMillis(400)));
        rig.run(1100);
        int whileHeard = rig.venue.timerCalls.size();
        rig.run(5000);

        assertThat(whileHeard).isGreaterThan(8);
        assertThat(rig.venue.timerCalls).hasSize(whileHeard);
        api.user.host.post(() -> api.proxy.onHeard(Duration.ofSeconds(1).toNanos()));
        rig.run(50);
        assertThat(rig.venue.timerCalls).hasSize(whileHeard + 1);
    }

    @Test
    void theShortestTimeoutIsThatOfTheTimersStillRenewed() {
        Api api = new Api();
        api.user.get(api.user.client.cancelOnDisconnect(1, 0, Duration.ofSeconds(1)));
        api.user.get(api.user.client.cancelOnDisconnect(2, 0, Duration.ofSeconds(5)));
        api.user.get(api.user.client.cancelOnDisconnect(1, 0, Duration.ofSeconds(60)));

        assertThat(api.proxy.shortestTimeoutNanos())
                .isEqualTo(Duration.ofSeconds(5).toNanos());
    }

    @Test
    void aSharedSessionsTimersFenceNobody() {
        Rig.User user = rig.connect(Rig.options().shared());
        user.get(user.client.cancelAfter(1, 0, Duration.ofSeconds(1)));

        assertThat(rig.venue.timerCalls.getFirst().session()).isZero();
    }

    @Test
    void theFirmIsLetInOnlyOnceFundsHasAttachedTheSession() {
        rig.backends[0].repliesHeld = true;
        Rig.User user = rig.new User(Rig.optionsFor(0).takeOver(SESSION));
        Proxy proxy = user.client.actFor(_ -> {});
        rig.run(100);

        assertThat(proxy.whenFirmMaySend()).isNotDone();
        rig.backends[0].repliesHeld = false;
        user.get(proxy.whenFirmMaySend());
    }

    @Test
    void aClientThatHasLostItsSessionDoesNotTakeItBackInANewPartition() {
        Rig.User earlier = rig.connect(Rig.optionsFor(0).takeOver(SESSION));
        rig.backends[0].fundsCut = true;
        Rig.User later = rig.connect(Rig.optionsFor(1).takeOver(SESSION));
        rig.venue.split();
        rig.run(50);
        rig.backends[0].fundsCut = false;

        assertThat(earlier.failure()).isEqualTo("session_taken");
        later.send(buy(2, 1, 0));
        later.finish();
        assertThat(later.story()).contains("1 accepted");
    }

    @Test
    void aRequestThatMeetsTheAttachToANewPartitionIsNotCalledOverloaded() {
        Rig.User user = rig.connect(Rig.optionsFor(0));
        rig.backends[0].repliesHeld = true;
        rig.venue.split();
        rig.run(50);

        assertThat(user.offer(buy(2, 1, 0))).isFalse();
        assertThat(user.client.whyNotTaken(buy(2, 1, 0))).isEqualTo(Reason.SHARD_RECOVERING);
    }

    private void fireWhileTimersAreSlow() {
        rig.venue.timersSilent = true;
        fire();
    }

    private void attachAgainSlowly(Runnable meanwhile) {
        rig.backends[0].repliesHeld = true;
        rig.backends[0].changeLeader();
        rig.venue.timersSilent = false;
        rig.run(50);
        meanwhile.run();
        rig.run(50);
        rig.backends[0].repliesHeld = false;
    }

    private void fire() {
        rig.venue.fence(SESSION);
        rig.backends[0].changeLeader();
        rig.run(50);
    }

    private final class Api {
        final List<Long> questions = new ArrayList<>();
        final Rig.User user = rig.new User(Rig.optionsFor(0).takeOver(SESSION).accounts(Accounts.none()));
        final Proxy proxy = user.client.actFor(questions::add);

        Api() {
            rig.await(user.client::isReady);
        }

        String send(long id, boolean isCopy) {
            return send(id, () -> proxy.offer(buy(1, id, 0), id, isCopy));
        }

        void retry(long id) {
            Request order = buy(1, id, 0).with(RequestOptions.NONE.withOnce());
            order.resent = true;
            send(id, () -> proxy.offer(order, id, false));
        }

        private String send(long id, BooleanSupplier offer) {
            user.host.post(() -> assertThat(offer.getAsBoolean()).isTrue());
            rig.run(50);
            return user.story().getLast().substring((id + " ").length());
        }

        void answer() {
            proxy.onAnswer(questions.getLast());
        }
    }
}
