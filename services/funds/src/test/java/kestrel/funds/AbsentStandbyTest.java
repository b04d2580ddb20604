package kestrel.funds;

import static kestrel.funds.FakeVenue.BTC_USD;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import kestrel.protocol.PairState;
import kestrel.protocol.funds.Call;
import kestrel.protocol.funds.Reply;
import kestrel.protocol.operate.ListAsset;
import kestrel.protocol.operate.Operation;
import kestrel.protocol.operate.Remark;
import kestrel.protocol.operate.SetFees;
import kestrel.protocol.operate.SetHalted;
import kestrel.protocol.operate.SetPairState;
import kestrel.protocol.operate.SetReference;
import org.junit.jupiter.api.Test;

/** What a forced promotion would undo is not confirmed while the standby site lacks it. */
class AbsentStandbyTest extends Story {
    private long lastId;

    AbsentStandbyTest() {
        super(Limits.DEFAULT);
        group.standbyAway = true;
    }

    @Test
    void aKeysOrdersAreCancelledButNotSaidToBe() {
        answers(buy(1, BTC_USD, 1, 1));

        assertThat(isAnswered(new Call.CancelKeyOrders(1, "operator"))).isFalse();
        assertThat(openIds()).isEmpty();
    }

    @Test
    void noChangeOfTheListingIsConfirmed() {
        assertThat(List.of(
                        new SetPairState(BTC_USD, PairState.HALTED),
                        new SetFees(BTC_USD, 0, 0),
                        new SetReference(BTC_USD, 10),
                        new ListAsset("NEW", 2)))
                .noneMatch(this::isConfirmed);
    }

    @Test
    void theVenueCanStillBeHaltedAndTended() {
        assertThat(List.of(new SetHalted(true), new Remark("restart"))).allMatch(this::isConfirmed);
    }

    private boolean isConfirmed(Operation operation) {
        return isAnswered(new Call.Operate(1, ++lastId, operation));
    }

    private boolean isAnswered(Call call) {
        client.replies.clear();
        client.call(call);
        venue.run();
        return client.replies.stream().anyMatch(reply -> !(reply instanceof Reply.Attached));
    }
}
