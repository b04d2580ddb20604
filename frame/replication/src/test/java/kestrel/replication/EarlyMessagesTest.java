package kestrel.replication;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import kestrel.protocol.Key;
import kestrel.protocol.Request;
import kestrel.protocol.Side;
import kestrel.protocol.TimeInForce;
import kestrel.protocol.funds.AccountCall;
import kestrel.protocol.funds.Call;
import kestrel.protocol.funds.Envelope;
import kestrel.protocol.funds.RequestRun;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class EarlyMessagesTest {
    private Inbox inbox = new Inbox(0);
    private long lastNumber;

    @Test
    void aCancelPassesOtherAccountsButNeverItsOwn() {
        assertThat(passing(order(1), cancel(2), cancel(1), cancel(2))).containsExactly(2L, 4L);
        assertThat(passing(cancel(1), cancel(3))).containsExactly(6L);
        takeAll();
        assertThat(passing(cancel(1))).containsExactly(7L);
    }

    @Test
    void nonePassesAMessageThatWasQueuedUnseen() {
        inbox = new Inbox(1);
        passing(order(1));
        assertThat(passing(cancel(1), cancel(2))).isEmpty();
        inbox.take();
        assertThat(passing(cancel(3))).containsExactly(4L);
    }

    @Test
    void nonePassesItsConnectionsAttach() {
        add(new Call.Attach(1, 1, true)::write);
        assertThat(passing(cancel(1))).isEmpty();
        takeAll();
        assertThat(passing(cancel(1))).containsExactly(2L);
    }

    @Test
    void nonePassesUnderAQuotaOrWhatQueuedThen() {
        inbox.setUnderQuota(true);
        assertThat(passing(cancel(1))).isEmpty();
        inbox.setUnderQuota(false);
        assertThat(passing(cancel(1))).isEmpty();
    }

    @Test
    void timersSignsOfLifeGoAheadAndOtherCallsDoNot() {
        for (Call call :
                List.of(new AccountCall.Timer(AccountCall.Timer.Step.RENEW, 1, 2, 3, 4, 0, 5), new Call.Unread())) {
            assertThat(add(call::write)).isNotNull().extracting(Call::read).isEqualTo(call);
        }
        assertThat(add(new Call.ReadPlaces(1)::write)).isNull();
    }

    private static Request order(long account) {
        return new Request().limit(account, 1, 0, Side.BUY, TimeInForce.GTC, 1, 1);
    }

    private static Request cancel(long account) {
        return new Request().cancel(account, 2, 0, 1);
    }

    /** Sends them in one message, and returns the numbers of those that go ahead. */
    private List<Long> passing(Request... requests) {
        RequestRun run = new RequestRun();
        Decoder early = add(out -> {
            run.start(1, 1, 0, out);
            for (Request request : requests) {
                request.number = ++lastNumber;
                run.write(request, out);
            }
        });
        List<Long> numbers = new ArrayList<>();
        if (early != null) {
            for (run.readHeader(early); run.next(early); ) {
                numbers.add(run.request.number);
            }
        }
        return numbers;
    }

    private @Nullable Decoder add(Consumer<Encoder> body) {
        Encoder message = Envelope.write(7, new Key("firm", "", Key.Access.TRADE, 1, 9), new Encoder());
        body.accept(message);
        Encoder early = inbox.add(0, new Decoder().wrap(message));
        if (early == null) {
            return null;
        }
        Decoder in = new Decoder().wrap(early);
        Envelope sender = new Envelope();
        sender.read(in);
        assertThat(sender.connection).isEqualTo(7);
        return in;
    }

    private void takeAll() {
        while (!inbox.isEmpty()) {
            inbox.take();
        }
    }
}
