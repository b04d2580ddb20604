package kestrel.matching;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import kestrel.protocol.Action;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import kestrel.protocol.Ladder;
import kestrel.protocol.LadderChange;
import kestrel.protocol.LaneRecord;
import kestrel.protocol.OrderField;
import kestrel.protocol.OrderState;
import kestrel.protocol.Pair;
import kestrel.protocol.PhaseChange;
import kestrel.protocol.Prompt;
import kestrel.protocol.Request;
import kestrel.protocol.RequestOptions;
import kestrel.protocol.ResultReader;
import kestrel.protocol.Rulebook;
import kestrel.protocol.Side;
import kestrel.protocol.SliceWriter;
import kestrel.protocol.Stamp;
import kestrel.protocol.TimeInForce;
import kestrel.protocol.Trade;
import kestrel.protocol.Words;
import kestrel.state.Memory;

/** Sends requests to a shard, locking as funds would, and gives back their events as text. Ids count from 1. */
final class Desk {
    static final int PAIR = 7;

    final Memory memory = new Memory();

    private final MatchingMachine machine = new MatchingMachine(memory);
    private final Pair pair;
    private long lastId;
    private RequestOptions nextOptions = RequestOptions.NONE;
    private long micros;

    /** Stories of plain orders leave their states out. The reference shard checks those. */
    private boolean showsStates;

    /** A lot and a tick are one unit each, there are no fees, and the band is 10%. */
    Desk() {
        this(new Pair(PAIR, "A-B", 0, 1, 1, 1, 0, 0, 1000, 0));
    }

    Desk(Pair pair) {
        this.pair = pair;
        Encoder slice = new Encoder();
        new SliceWriter(slice).beginRules(Rulebook.LATEST);
        machine.apply(0, 0, new Decoder().wrap(slice), new Encoder());
        list(pair);
    }

    void list(Pair listed) {
        Encoder slice = new Encoder();
        new SliceWriter(slice).pair(listed);
        machine.apply(0, 0, new Decoder().wrap(slice), new Encoder());
    }

    /** For the next request only. */
    Desk with(RequestOptions options) {
        nextOptions = options;
        showsStates |= new Request().with(options).isTracked();
        return this;
    }

    Desk at(long newMicros) {
        micros = newMicros;
        return this;
    }

    List<String> limit(long account, Side side, long lots, long price) {
        return limit(account, side, lots, price, TimeInForce.GTC);
    }

    List<String> limit(long account, Side side, long lots, long price, TimeInForce tif) {
        return send(new Request().limit(account, ++lastId, PAIR, side, tif, price, lots), pair.paid(side, price, lots));
    }

    List<String> market(long account, Side side, long lots, long locked) {
        return send(new Request().market(account, ++lastId, PAIR, side, lots, 0), locked);
    }

    List<String> cancel(long account, long target) {
        return send(new Request().cancel(account, ++lastId, PAIR, target), 0);
    }

    List<String> replace(long account, long target, Side side, long lots, long price, long addedLock) {
        Request request = new Request().replace(account, ++lastId, PAIR, target, price, lots);
        request.side = side;
        return send(request, addedLock);
    }

    List<String> quote(long account, Ladder.Builder levels, long forBids, long forAsks) {
        Request quote =
                new Request().quote(account, ++lastId, PAIR, levels.build()).with(OrderField.LOCKED_BASE, forAsks);
        return send(quote, forBids);
    }

    List<String> protect(long account, long lots, long windowMillis) {
        return send(new Request().protect(account, ++lastId, PAIR, lots, windowMillis), 0);
    }

    /** Gives the pair new terms, and prompts the shard as funds does after an operator's action. */
    List<String> change(Pair terms) {
        list(terms);
        return prompt(true, 0);
    }

    List<String> prompt(boolean endsPause, long reference) {
        Encoder slice = new Encoder();
        new SliceWriter(slice).prompt(new Prompt(PAIR, endsPause, reference));
        return apply(slice);
    }

    List<String> take(Consumer<SliceWriter> records) {
        Encoder slice = new Encoder();
        records.accept(new SliceWriter(slice));
        return apply(slice);
    }

    List<String> send(Request request, long locked) {
        request.with(request.isOfLadder() ? request.options() : nextOptions).locked = locked;
        nextOptions = RequestOptions.NONE;
        Encoder slice = new Encoder();
        new SliceWriter(slice).request(request);
        return apply(slice);
    }

    private List<String> apply(Encoder slice) {
        Encoder out = new Encoder();
        machine.apply(0, Stamp.next(0, micros, 0), new Decoder().wrap(slice), out);

        List<String> events = new ArrayList<>();
        ResultReader in = new ResultReader().wrap(new Decoder().wrap(out));
        while (in.hasNext()) {
            LaneRecord kind = in.next();
            Stream.of(in.states.requester, in.states.maker)
                    .filter(state -> state != null && showsStates)
                    .forEach(state -> events.add(describe(state)));
            switch (kind) {
                case REQUEST -> {
                    if (in.request.action == Action.REMOVE) {
                        events.add(Words.of(in.request.removal) + " takes " + in.pairSeq);
                    } else if (in.request.isTriggered()) {
                        events.add("#" + in.request.clientOrderId + " enters as " + in.pairSeq);
                    }
                }
                case TRADE -> events.add(describe(in.trade));
                case RESTING ->
                    events.add("#" + in.clientOrderId + (in.waits() ? " waits " : " rests ") + in.quantity
                            + frees(in.released));
                case DONE ->
                    events.add("#" + in.clientOrderId + " " + Words.of(in.outcome)
                            + (in.detail == null ? "" : " by " + Words.of(in.detail)) + frees(in.released));
                case LADDER -> events.add(describe(in.ladder));
                case PHASE -> events.add(describe(in.phase()));
                default -> {}
            }
        }
        return events;
    }

    private static String describe(PhaseChange change) {
        return Words.of(change.kind()) + " takes " + change.pairSeq()
                + (change.price() == 0 ? "" : ": " + change.volume() + "@" + change.price())
                + (change.endsAtMicros() == 0 ? "" : " until " + change.endsAtMicros());
    }

    private static String describe(LadderChange change) {
        return "%s %d frees %d/%d ends %s leaves %s"
                .formatted(
                        Words.of(change.cause),
                        change.pairSeq,
                        change.released(Side.BUY),
                        change.released(Side.SELL),
                        change.ended,
                        change.standing);
    }

    private static String describe(Trade trade) {
        String fees = trade.makerFee + trade.takerFee == 0 ? "" : " fees " + trade.makerFee + "/" + trade.takerFee;
        return trade.quantity + "@" + trade.price + " with #" + trade.makerOrder + fees + frees(trade.takerReleased)
                + (trade.makerReleased != 0 ? " and saves it " + trade.makerReleased : "")
                + (trade.nextPartId == 0 ? "" : " shows " + trade.nextPartId);
    }

    private static String describe(OrderState state) {
        return "[%s %d/%d@%d for %d]"
                .formatted(state.label(), state.filled(), state.total(), state.price(), state.filledValue());
    }

    private static String frees(long units) {
        return units == 0 ? "" : " frees " + units;
    }
}
