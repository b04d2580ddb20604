package kestrel.simulator;

import java.time.Duration;
import kestrel.pipeline.spec.Role;
import kestrel.protocol.operate.RelistPair;
import org.junit.jupiter.api.Test;

/** Pair A's tick goes from 4 to 2 while Ann's requests, which her gateway has read on the old grid, are on their way. */
class FixRelistTest extends FixScene {
    @Test
    void whatWasReadOnAnOldGridIsRefusedAndMayBeSentAgain() {
        ask(client -> client.operate(new RelistPair(0, 1, 4)));
        run(500);
        machines(Role.FUNDS).forEach(member -> world.network().cut(member.host, gateway(0).host));
        machines(Role.FUNDS).forEach(member -> world.network().cut(gateway(0).host, member.host));
        gateway(0).host.pause(Duration.ofMillis(100));
        ann.send(buy("finer", 1, 1, 2)).send(buy("either", 1, 1, 4));
        ask(client -> client.operate(new RelistPair(2, 1, 2)));
        run(120);
        world.network().healAll();

        ann.expectOnly("150=8|11=finer|58=not_ready*", "150=8|11=either|58=not_ready*");
        ann.send(buy("finer", 1, 1, 2)).send(buy("either", 1, 1, 4)).expectOnly("150=0", "150=0");
    }
}
