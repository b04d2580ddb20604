package kestrel.bench.api;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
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
import kestrel.protocol.Words;
import kestrel.protocol.funds.Balance;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonParser;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Requests into JSON, and reports out of it. One for each client. */
final class JsonCodec {
    static final JsonMapper JSON = new JsonMapper();

    private static final Map<String, Event> EVENTS = byWord(Event.values());
    private static final Map<String, Side> SIDES = byWord(Side.values());
    private static final Map<String, Reason> REASONS = byWord(Reason.values());
    private static final Map<String, Outcome> OUTCOMES = byWord(Outcome.values());

    /** Whether the last report read was an {@code accepted} that does not say what was locked. */
    boolean lacksLocked;

    private final Markets markets;
    private final Report report = new Report();
    private final StringBuilder price = new StringBuilder();
    private final StringBuilder quantity = new StringBuilder();
    private final StringBuilder locked = new StringBuilder();
    private final StringBuilder fee = new StringBuilder();

    JsonCodec(Markets markets) {
        this.markets = markets;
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
                    .ascii(Words.of(request.tif))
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

    /** Reads the object at whose start the parser stands, into a reused report. With no event it is {@code unknown}. */
    Report read(JsonParser in) {
        report.start(Event.UNKNOWN, 0, 0, 0);
        String reason = "";
        price.setLength(0);
        quantity.setLength(0);
        locked.setLength(0);
        fee.setLength(0);
        for (String name = in.nextName(); name != null; name = in.nextName()) {
            in.nextToken();
            switch (name) {
                case "event" -> report.event = Objects.requireNonNull(EVENTS.get(in.getString()));
                case "account" -> report.account = in.getLongValue();
                case "client_order_id" -> report.clientOrderId = in.getLongValue();
                case "pair" -> report.pair = markets.pair(in.getString()).id();
                case "side" -> report.side = SIDES.get(in.getString());
                case "pair_seq" -> report.pairSeq = in.getLongValue();
                case "trade_seq" -> report.tradeSeq = in.getLongValue();
                case "liquidity" -> report.maker = in.getString().equals("maker");
                case "reason" -> reason = in.getString();
                case "price" -> copy(in, price);
                case "quantity" -> copy(in, quantity);
                case "locked" -> copy(in, locked);
                case "fee" -> copy(in, fee);
                default -> in.skipChildren();
            }
        }
        report.outcome = report.event == Event.DONE ? OUTCOMES.get(reason) : null;
        report.reason = report.event == Event.DONE ? null : reason(reason);
        report.price = price.isEmpty() ? 0 : markets.ticks(report.pair, price);
        report.quantity = quantity.isEmpty() ? 0 : markets.lots(report.pair, quantity);
        if (report.side != null) {
            report.locked = units(markets.pair(report.pair).paidAsset(report.side), locked);
            report.fee = units(markets.pair(report.pair).receivedAsset(report.side), fee);
        }
        lacksLocked = report.event == Event.ACCEPTED && locked.isEmpty();
        return report;
    }

    static @Nullable Reason reason(String word) {
        return REASONS.get(word);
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

    private static void copy(JsonParser in, StringBuilder to) {
        to.append(in.getStringCharacters(), in.getStringOffset(), in.getStringLength());
    }

    private static <E extends Enum<E>> Map<String, E> byWord(E[] constants) {
        return Arrays.stream(constants).collect(Collectors.toUnmodifiableMap(Words::of, constant -> constant));
    }
}
