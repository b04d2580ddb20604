package kestrel.bench.api;

import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import kestrel.client.Event;
import kestrel.client.Markets;
import kestrel.client.Report;
import kestrel.client.TextBuffer;
import kestrel.protocol.Action;
import kestrel.protocol.Outcome;
import kestrel.protocol.Pair;
import kestrel.protocol.Reason;
import kestrel.protocol.Request;
import kestrel.protocol.Side;
import kestrel.protocol.TimeInForce;
import kestrel.protocol.Words;
import kestrel.protocol.funds.Balance;
import org.agrona.collections.Long2ObjectHashMap;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Requests into JSON, and reports out of it. One for each client. */
final class JsonCodec {
    static final JsonMapper JSON = new JsonMapper();

    private static final Long2ObjectHashMap<Event> EVENTS = byWord(Event.values());
    private static final Long2ObjectHashMap<Side> SIDES = byWord(Side.values());
    private static final Long2ObjectHashMap<Reason> REASONS = byWord(Reason.values());
    private static final Long2ObjectHashMap<Outcome> OUTCOMES = byWord(Outcome.values());

    private static final List<String> TIFS =
            Stream.of(TimeInForce.values()).map(Words::of).toList();

    private static final Long2ObjectHashMap<Name> NAMES = byWord(Name.values());
    private static final Long2ObjectHashMap<Liquidity> LIQUIDITIES = byWord(Liquidity.values());

    /** The fields of a report that a run needs. */
    private enum Name {
        EVENT,
        ACCOUNT,
        CLIENT_ORDER_ID,
        PAIR,
        SIDE,
        PAIR_SEQ,
        TRADE_SEQ,
        LIQUIDITY,
        REASON,
        PRICE,
        QUANTITY,
        LOCKED,
        FEE
    }

    private enum Liquidity {
        MAKER,
        TAKER
    }

    /** Whether the last report read was an {@code accepted} that does not say what was locked. */
    boolean lacksLocked;

    private final Markets markets;
    private final Long2ObjectHashMap<Pair> pairs;
    private final Report report = new Report();
    private final JsonScanner.Text price = new JsonScanner.Text();
    private final JsonScanner.Text quantity = new JsonScanner.Text();
    private final JsonScanner.Text locked = new JsonScanner.Text();
    private final JsonScanner.Text fee = new JsonScanner.Text();

    JsonCodec(ApiEndpoints endpoints) {
        markets = endpoints.markets;
        pairs = endpoints.pairsByWord;
    }

    /** Writes the fields, and the closing brace. */
    void write(Request request, TextBuffer out) {
        if (!request.isPlain()) {
            throw new IllegalArgumentException("generated traffic has no options: " + request);
        }
        Pair pair = markets.pair(request.pair);
        out.ascii("\"account\":")
                .number(request.account)
                .ascii(",\"client_order_id\":")
                .number(request.clientOrderId);
        out.ascii(",\"pair\":\"").ascii(pair.name()).put('"');
        if (request.action == Action.NEW) {
            out.ascii(request.side == Side.BUY ? ",\"side\":\"buy\"" : ",\"side\":\"sell\"");
            out.ascii(request.market ? ",\"type\":\"market\"" : "")
                    .ascii(",\"tif\":\"")
                    .ascii(TIFS.get(request.tif.ordinal()))
                    .put('"');
        } else {
            out.ascii(",\"target_client_order_id\":").number(request.target);
        }
        if (request.price != 0) {
            out.ascii(",\"price\":\"")
                    .multiple(request.price, markets.tickSize(pair.id()))
                    .put('"');
        }
        if (request.quantity != 0) {
            out.ascii(",\"quantity\":\"")
                    .multiple(request.quantity, markets.lotSize(pair.id()))
                    .put('"');
        }
        if (request.maxSpend != 0 && request.side == Side.BUY) {
            out.ascii(",\"max_spend\":\"")
                    .multiple(request.maxSpend, markets.unitSize(pair.quote()))
                    .put('"');
        }
        out.put('}');
    }

    /** Reads the object at whose start the scanner stands, into a reused report. With no event it is {@code unknown}. */
    Report read(JsonScanner in) {
        report.start(Event.UNKNOWN, 0, 0, 0);
        long reason = 0;
        price.clear();
        quantity.clear();
        locked.clear();
        fee.clear();
        while (in.hasMember()) {
            switch (NAMES.get(in.name())) {
                case EVENT -> report.event = Objects.requireNonNull(EVENTS.get(in.word()));
                case ACCOUNT -> report.account = in.number();
                case CLIENT_ORDER_ID -> report.clientOrderId = in.number();
                case PAIR ->
                    report.pair = Objects.requireNonNull(pairs.get(in.word())).id();
                case SIDE -> report.side = SIDES.get(in.word());
                case PAIR_SEQ -> report.pairSeq = in.number();
                case TRADE_SEQ -> report.tradeSeq = in.number();
                case LIQUIDITY -> report.maker = LIQUIDITIES.get(in.word()) == Liquidity.MAKER;
                case REASON -> reason = in.word();
                case PRICE -> in.text(price);
                case QUANTITY -> in.text(quantity);
                case LOCKED -> in.text(locked);
                case FEE -> in.text(fee);
                case null -> in.skipValue();
            }
        }
        report.outcome = report.event == Event.DONE ? OUTCOMES.get(reason) : null;
        report.reason = report.event == Event.DONE ? null : REASONS.get(reason);
        report.price = price.isEmpty() ? 0 : markets.ticks(report.pair, price);
        report.quantity = quantity.isEmpty() ? 0 : markets.lots(report.pair, quantity);
        if (report.side != null) {
            report.locked = units(markets.pair(report.pair).paidAsset(report.side), locked);
            report.fee = units(markets.pair(report.pair).receivedAsset(report.side), fee);
        }
        lacksLocked = report.event == Event.ACCEPTED && locked.isEmpty();
        return report;
    }

    List<Balance> balances(JsonNode answer) {
        long account = answer.required("account").asLong();
        return answer.required("balances")
                .valueStream()
                .map(row -> {
                    int asset = markets.asset(row.required("asset").asString()).id();
                    return new Balance(
                            account,
                            asset,
                            units(asset, row.required("available").asString()),
                            units(asset, row.required("locked").asString()),
                            units(asset, row.required("unsettled").asString()));
                })
                .toList();
    }

    private long units(int asset, CharSequence amount) {
        if (amount.isEmpty() || "0".contentEquals(amount)) {
            return 0;
        }
        return amount.charAt(0) == '-'
                ? -markets.units(asset, amount.subSequence(1, amount.length()))
                : markets.units(asset, amount);
    }

    private static <E extends Enum<E>> Long2ObjectHashMap<E> byWord(E[] constants) {
        return JsonScanner.byWord(List.of(constants), Words::of);
    }
}
