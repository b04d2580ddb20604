package kestrel.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import kestrel.protocol.Breaker;
import kestrel.protocol.PairState;
import kestrel.protocol.Protection;
import kestrel.protocol.Request;
import kestrel.protocol.Side;
import kestrel.protocol.TimeInForce;
import kestrel.protocol.operate.SetHalted;
import kestrel.protocol.operate.SetPairState;
import kestrel.protocol.operate.SetProtection;
import kestrel.protocol.operate.SetReference;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A pair's state and its phase come by different logs. */
class FixStatusTest extends FixScene {
    @Test
    void aLateUncrossDoesNotTakeBackAHalt() {
        cluster.holders("shard-1").forEach(twin -> world.network().cut(twin.host, gateway(0).host));
        for (PairState state : List.of(PairState.AUCTION, PairState.OPEN, PairState.HALTED)) {
            ask(client -> client.operate(new SetPairState(1, state)));
        }
        run(100);
        world.network().healAll();

        assertThat(ann.sync().getLast()).matches(last -> ScriptedFirm.has(last, "35=f|326=2|58=uncross*"));
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aSessionThatReturnsIsNotToldThatAPausedPairHasReopened(boolean returnsInTheHalt) {
        pauseB();
        ask(client -> client.operate(new SetHalted(true)));
        run(100);
        ann.sync();
        ann.hangUp();

        if (returnsInTheHalt) {
            ann.logOn(0, "").sync();
            cluster.holders("shard-1").forEach(twin -> world.network().cut(twin.host, gateway(0).host));
        }
        ask(client -> client.operate(new SetHalted(false)));
        run(100);
        world.network().healAll();
        if (!returnsInTheHalt) {
            ann.logOn(0, "");
        }

        assertThat(ann.sync())
                .anyMatch(message -> ScriptedFirm.has(message, "35=f|55=A|326=3"))
                .anyMatch(message -> ScriptedFirm.has(message, "35=f|55=B|326=21"))
                .noneMatch(message -> ScriptedFirm.has(message, "35=f|55=B|326=3"));
    }

    @Test
    void newsFromBeforeThePairHadABreakerDoesNotTakeBackItsPause() {
        ann.hangUp();
        for (PairState state : List.of(PairState.HALTED, PairState.OPEN)) {
            ask(client -> client.operate(new SetPairState(1, state)));
        }
        pauseB();

        assertThat(ann.logOn(0, "").sync())
                .filteredOn(message -> ScriptedFirm.has(message, "35=f|55=B|58=state*"))
                .extracting(message -> message.get(326))
                .containsExactly("2", "21");
    }

    @Test
    void anOperatorsAuctionThatWasHaltedIsNoPause() {
        for (PairState state : List.of(PairState.AUCTION, PairState.HALTED)) {
            ask(client -> client.operate(new SetPairState(1, state)));
        }
        ann.sync();
        cluster.holders("shard-1").forEach(twin -> world.network().cut(twin.host, gateway(0).host));
        ask(client -> client.operate(new SetPairState(1, PairState.OPEN)));
        run(100);
        world.network().healAll();

        assertThat(ann.sync()).anyMatch(message -> ScriptedFirm.has(message, "35=f|326=3|58=state*"));
    }

    /** A session whose news of pairs overtakes a long backlog of phases goes by this answer alone. */
    @Test
    void norDoesFundsTellItAsOneToASessionThatReturnsInTheHalt() {
        pauseB();
        ask(client -> client.operate(new SetPairState(0, PairState.AUCTION)));
        ask(client -> client.operate(new SetHalted(true)));
        run(100);

        assertThat(ask(client -> client.pauses()).keySet()).containsExactly(1);
    }

    private void pauseB() {
        Breaker breaker = new Breaker(1000, Breaker.MAX_MILLIS, Breaker.MAX_MILLIS);
        ask(client -> client.operate(new SetProtection(1, Protection.NONE.with(breaker))));
        ask(client -> client.operate(new SetReference(1, 100)));
        fromDesk(
                new Request().limit(20, 1, 1, Side.SELL, TimeInForce.GTC, 150, 1),
                new Request().limit(21, 1, 1, Side.BUY, TimeInForce.GTC, 150, 1));
    }
}
