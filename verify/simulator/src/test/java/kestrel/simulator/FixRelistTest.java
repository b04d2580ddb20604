package kestrel.simulator;

import static org.assertj.core.api.Assertions.assertThat;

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

        run(1000);
        assertThat(ann.settle())
                .filteredOn(message -> "8".equals(message.get(35)))
                .extracting(message -> message.get(58))
                .hasSize(2)
                .allMatch(text -> text.startsWith("not_ready"));
        ann.send(buy("finer", 1, 1, 2)).send(buy("either", 1, 1, 4)).expectOnly("150=0", "150=0");
    }
}
