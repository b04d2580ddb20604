package kestrel.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import kestrel.protocol.Request;
import kestrel.protocol.funds.AccountCall;
import kestrel.protocol.funds.Envelope;
import kestrel.protocol.funds.KeyHold;
import kestrel.protocol.funds.RequestRun;
import org.junit.jupiter.api.Test;

/** A real connection delivers some frames after its pause, which a simulated one does not. */
class ForwarderTest implements Caller {
    @Test
    void fundsCanReadTheNewsOfAConnectionThatWasPausedAtItsFirstMessage() {
        FakeVenue venue = new FakeVenue();
        Forwarder forwarder = new Forwarder(new FakeBackend(venue), FakeVenue.PARTITIONS, new Stopwatch(), 1 << 30);
        Encoder hold = new Encoder();
        KeyHold.write(Envelope.keyTagOf(FakeVenue.TRADER), 0, hold);
        forwarder.onReply(0, new Decoder().wrap(hold));
        Encoder orders = new Encoder();
        RequestRun run = new RequestRun();
        run.start(1, 1, 0, orders);
        Request order = Rig.buy(2, 1, 0);
        for (order.number = 1; order.number <= Rig.FLOOD; order.number++) {
            run.write(order, orders);
        }
        Encoder renewal = new Encoder();
        new AccountCall.Timer(AccountCall.Timer.Step.RENEW, 1, 2, 0, 1, 0, 0).write(renewal);

        Forwarder.Route route = forwarder.open(FakeVenue.TRADER, this);
        route.forward(0, new Decoder().wrap(orders));
        route.forward(0, new Decoder().wrap(renewal));
        forwarder.resumeCallers(0);

        assertThat(venue.messages).isOne();
        assertThat(venue.unreadNotes).isOne();
    }

    @Override
    public void onFunds(int partition, Decoder message) {}

    @Override
    public void onReattach(int partition) {}

    @Override
    public void onBackPressure(boolean paused) {}
}
