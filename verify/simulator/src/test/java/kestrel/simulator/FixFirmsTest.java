package kestrel.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import kestrel.protocol.Request;
import kestrel.protocol.Rulebook;
import kestrel.protocol.Side;
import kestrel.protocol.TimeInForce;
import kestrel.protocol.operate.FinalizeUpgrade;
import kestrel.protocol.operate.SetAccounts;
import org.junit.jupiter.api.Test;

/** A firm's accounts count their ids apart, and one request can end orders of several. */
class FixFirmsTest extends FixScene {
    private final ScriptedFirm copy = dropCopy().logOn(0, "|9002=1-3");

    FixFirmsTest() {
        super(TUNING, Long.MAX_VALUE, 1, Rulebook.V0_7);
        ask(client -> client.operate(new SetAccounts(1, 3, "", "acme")));
    }

    @Test
    void eachEndHasAnExecIdOfItsOwn() {
        finalizeUpgrade();
        offer(2);
        offer(3);
        ann.send(quote(7, 2, 20).replace("|132=20|134=2", "|133=20|135=2"));
        ann.send(quote(7, 3, 20).replace("|132=20|134=2", "|133=20|135=2")).settle();
        ann.send(buy("8", 1, 1, 20) + "|9003=2").sync();

        assertThat(endsOf(copy.settle())).hasSize(4).doesNotHaveDuplicates();
    }

    @Test
    void aTakerAndItsMakerMayHaveOneId() {
        finalizeUpgrade();
        offer(2);
        ann.send(buy("7", 1, 1, 20) + "|9003=3").sync();

        assertThat(endsOf(copy.settle())).containsExactlyInAnyOrder("0.2.D7", "0.2.D7.2");
    }

    @Test
    void aReportIsResentAsItWasSent() {
        offer(2);
        ann.send(buy("8", 1, 1, 20) + "|9003=2|59=3").sync();
        copy.settle();
        finalizeUpgrade();
        offer(3);
        ann.send(buy("9", 1, 1, 20) + "|9003=2|59=3").sync();
        copy.settle();

        copy.logOn(1, "|9002=1-3").send("35=2|7=1|16=0");

        assertThat(endsOf(copy.sync())).containsExactly("0.2.D7", "0.4.D7.3");
    }

    private void finalizeUpgrade() {
        ask(client -> client.operate(new FinalizeUpgrade(Rulebook.LATEST.version())));
        run(500);
    }

    private void offer(long account) {
        fromDesk(new Request().limit(account, 7, 0, Side.SELL, TimeInForce.GTC, 20, 1));
    }

    private static List<String> endsOf(List<Map<Integer, String>> messages) {
        return messages.stream()
                .filter(message -> ScriptedFirm.has(message, "35=8|58=self_trade"))
                .map(message -> message.get(17))
                .toList();
    }
}
