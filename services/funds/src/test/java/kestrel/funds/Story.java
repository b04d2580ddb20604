package kestrel.funds;

import java.util.ArrayList;
import java.util.List;
import kestrel.protocol.Request;
import kestrel.protocol.Side;
import kestrel.protocol.TimeInForce;
import kestrel.protocol.funds.AccountCall;
import kestrel.protocol.funds.Call;
import kestrel.protocol.funds.Call.Transfers.Row;
import kestrel.protocol.funds.Reply;
import org.junit.jupiter.api.AfterEach;

/** One partition in which Ann has 1,000 USD, and Bob 1,000 each of BTC and ETH. Every story must end consistent. */
abstract class Story {
    static final long ANN = 1;
    static final long BOB = 2;

    final FakeVenue venue;
    final FakeGroup group;
    final FakeClient client;

    Story(Limits limits) {
        venue = new FakeVenue(1, limits);
        group = venue.groups.getFirst();
        client = FakeClient.attached(venue, 0, FakeVenue.OPERATOR, 77);
        transfer(
                "opening",
                new Row(ANN, FakeVenue.USD, 1000),
                new Row(BOB, FakeVenue.ETH, 1000),
                new Row(BOB, FakeVenue.BTC, 1000));
    }

    static Request buy(long id, int pair, long price, long quantity) {
        return new Request().limit(ANN, id, pair, Side.BUY, TimeInForce.GTC, price, quantity);
    }

    static Request sell(long id, int pair, long price, long quantity) {
        return new Request().limit(BOB, id, pair, Side.SELL, TimeInForce.GTC, price, quantity);
    }

    static Request cancel(long id, int pair, long target) {
        return new Request().cancel(ANN, id, pair, target);
    }

    static Request replace(long id, int pair, long target, long price, long quantity) {
        return new Request().replace(ANN, id, pair, target, price, quantity);
    }

    /** Of the account's timer named zero. */
    static Call startTimer(long account, long follows, long millis, long session) {
        return new AccountCall.Timer(AccountCall.Timer.Step.START, 1, account, 0, follows, millis, session);
    }

    /** Sends the requests without waiting, runs the venue, and returns their answers. */
    final List<String> answers(Request... requests) {
        for (Request request : requests) {
            client.send(request);
        }
        venue.run();
        return List.of(requests).stream()
                .map(request -> client.answer(request.number))
                .toList();
    }

    final Reply transfer(String batchId, Row... rows) {
        return client.ask(new Call.Transfers(1, batchId, "hash", 0, List.of(rows)));
    }

    @AfterEach
    final void endsConsistent() {
        venue.assertConsistent();
    }

    final void passMillis(long millis) {
        for (long passed = 0; passed < millis; passed += 50) {
            venue.advanceMillis(50);
            venue.run();
        }
    }

    final void failOver() {
        group.failOver();
        client.reattach();
        venue.run();
    }

    final List<Long> openIds() {
        List<Long> ids = new ArrayList<>();
        group.machine().forEachOpenOrder(order -> ids.add(order.clientOrderId()));
        return ids;
    }
}
