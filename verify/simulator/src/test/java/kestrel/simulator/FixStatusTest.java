package kestrel.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import kestrel.protocol.PairState;
import kestrel.protocol.operate.SetPairState;
import org.junit.jupiter.api.Test;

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
}
